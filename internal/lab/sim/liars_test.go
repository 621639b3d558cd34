package sim

import (
	"fmt"
	"testing"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/record"
)

// deeds counts what liars were seen to do, by name.
type deeds map[string]int

// observe runs a network in which three in ten lie in one way and no model errs.
// The rules are plain, so that nobody is benched and every seat is heard out.
func observe(t *testing.T, behaviour scenario.Behaviour) deeds {
	s := parse(fmt.Sprintf(`
duration: 20s
drain: 300s
cluster: {validators: 20}
policies: {count: 100, places: 20}
load: {rate: 15, fraud: 0.4, borderline: 0}
web: {errors: 0, misleading: 0, injected: 0}
models: {wrong: 0, hard: 0, ambiguous: 0, malformed: 0}
faults: {paused: {share: 0}, liars: {%s: 0.3}}`, behaviour))
	sim, did := must(newSimulation(s, options("plain"))), deeds{}
	lies := func(v record.Validator) bool { return sim.cast[v].Liar == behaviour }

	var latest *bulletin
	for turn := 1; !sim.over(turn); turn++ {
		latest = sim.advance(latest, turn)
		if latest != nil && len(sim.log.waiting) > 0 {
			did["leave entries out"]++
		}
		for _, event := range sim.clients.events {
			if event.Rejected && lies(record.Validator(event.Node)) {
				did["make up replies"]++
			}
		}
		for _, story := range sim.clients.ended {
			truth, _ := sim.traffic.Oracle().Lookup(story.record.Contract, story.Args, story.At)
			for _, round := range story.record.Rounds {
				did.noteRound(round, truth, lies)
			}
		}
	}
	for v, standing := range sim.hall.Standings() {
		if len(standing.Misconduct) > 0 && !lies(record.Validator(v)) {
			t.Errorf("honest validator %d was convicted: %+v", v, standing.Misconduct[0])
		}
		for _, m := range standing.Misconduct {
			did["be convicted of "+m.Kind]++
		}
	}
	if r := sim.conclude(); r.Violations > 0 {
		t.Errorf("promises were broken: %v", r.Verdict.Examples)
	}
	return did
}

func (did deeds) noteRound(round *hall.Round, truth traffic.Claim, lies func(record.Validator) bool) {
	note := func(deed string, done bool) {
		if done {
			did[deed]++
		}
	}
	for _, appeal := range round.Appeals {
		note("appeal", appeal.App != insurer)
	}
	if round.Proposal == nil {
		note("never propose", lies(round.Leader))
		return
	}
	right, stolen := truth.IsRight(round.Proposal.Answer), truth.Fraud && round.Proposal.Award > 0
	if lies(round.Leader) {
		note("propose", true)
		note("propose a fraud", stolen)
		note("propose a fraud and lose", stolen && round.Ballots[0].Verdict != ballot.Passed)
		note("propose wrongly on an honest claim", !right && !truth.Fraud)
	}
	for _, b := range round.Ballots {
		for _, seat := range b.Seats {
			if lies(seat.Validator) {
				note("commit", seat.Committed > 0)
				note("reveal", seat.Revealed > 0)
				note("endorse a fraud", stolen && seat.Vote == record.Agree)
				note("reject a denial", truth.Fraud && right && seat.Vote.Dissents())
				note("dissent and lose", seat.Vote.Dissents() && b.Verdict == ballot.Passed)
				note("reject the truth on an honest claim", !truth.Fraud && right && seat.Vote.Dissents())
			}
		}
	}
}

func TestEachLiarDoesWhatItSays(t *testing.T) {
	onHonestClaims := []string{"propose wrongly on an honest claim", "reject the truth on an honest claim"}
	onTheLog := append([]string{"propose a fraud", "reject a denial"}, onHonestClaims...)
	for behaviour, want := range map[scenario.Behaviour]struct{ does, never []string }{
		scenario.Cheat: {[]string{"propose a fraud and lose", "endorse a fraud", "reject a denial"}, onHonestClaims},
		scenario.Sleeper: {
			[]string{"propose a fraud", "endorse a fraud", "reject a denial"},
			append([]string{"propose a fraud and lose", "dissent and lose"}, onHonestClaims...),
		},
		scenario.Contrarian: {append([]string{"endorse a fraud"}, onHonestClaims...), nil},
		scenario.Withhold:   {[]string{"commit", "propose"}, []string{"reveal"}},
		scenario.Lazy:       {[]string{"reveal", "be convicted of a reveal that does not open its commitment"}, onTheLog},
		scenario.Silent:     {[]string{"never propose"}, []string{"propose", "commit"}},
		scenario.Equivocate: {[]string{"be convicted of two commitments", "propose wrongly on an honest claim"}, nil},
		scenario.Censor:     {[]string{"leave entries out"}, onTheLog},
		scenario.Spam:       {[]string{"appeal"}, onTheLog},
		scenario.Deceive:    {[]string{"make up replies"}, onTheLog},
	} {
		t.Run(string(behaviour), func(t *testing.T) {
			t.Parallel()
			did := observe(t, behaviour)
			for _, deed := range want.does {
				if did[deed] == 0 {
					t.Errorf("it did not %s: %v", deed, did)
				}
			}
			for _, deed := range want.never {
				if did[deed] > 0 {
					t.Errorf("it did %s: %v", deed, did)
				}
			}
		})
	}
}

// The bars suppose that an honest seat endorses a false proposal one time in twenty
// at most. Rechecks, races and other versions of a page must not add up to more,
// even with models that err that often, and pages that never stay the same.
func TestTheHonestSeldomEndorseAFraud(t *testing.T) {
	for _, sources := range []int{1, 3} {
		o := options("ladder")
		o.Rules.Bench = false // or the cheats would soon stop leading
		sim := must(newSimulation(parse(fmt.Sprintf(`
duration: 30s
cluster: {validators: 30}
policies: {count: 3000, places: 300}
load: {rate: 30, fraud: 0.5}
web: {sources: %d, revise_every: 1s, misleading: 0, injected: 0}
models: {wrong: 0.05}
faults: {liars: {cheat: 0.3}}`, sources)), o))
		votes := map[record.Vote]int{}
		var latest *bulletin
		for turn := 1; !sim.over(turn); turn++ {
			latest = sim.advance(latest, turn)
			for _, story := range sim.clients.ended {
				if truth, _ := sim.traffic.Oracle().Lookup(story.record.Contract, story.Args, story.At); truth.Fraud {
					sim.countHonestVotesOnPayouts(story.record, votes)
				}
			}
		}
		all := votes[record.Agree] + votes[record.Differs] + votes[record.Moved]
		t.Logf("%d sources: %d of %d honest votes endorsed a fraud", sources, votes[record.Agree], all)
		if all < 1000 || 20*votes[record.Agree] > all {
			t.Fail()
		}
	}
}

func (sim *simulation) countHonestVotesOnPayouts(q *hall.Question, votes map[record.Vote]int) {
	for _, round := range q.Rounds {
		for _, b := range round.Ballots {
			for _, seat := range b.Seats {
				if round.Proposal != nil && round.Proposal.Award > 0 && sim.cast[seat.Validator].Liar == scenario.Honest {
					votes[seat.Vote]++
				}
			}
		}
	}
}
