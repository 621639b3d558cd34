package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/lab/liar"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/steering"
)

// deeds counts what liars were seen to do, by name.
type deeds map[string]int

func (did deeds) note(deed string, done bool) {
	if done {
		did[deed]++
	}
}

// A vote is one revealed answer, with the truth about it.
type vote struct {
	by          record.Validator
	right, pays bool
	moved       bool // its beginning
}

func (sim *simulation) votesIn(story dossier, h *certificate.Hearing) (votes []vote) {
	truth, _ := sim.traffic.Oracle().Lookup(story.record.Contract, story.Args, story.At)
	asked := sim.hall.Case(story.record)
	for i, seat := range h.Seats {
		if seat.Vote > 0 {
			ruled := must(asked.RuleVote(must(asked.Template().UnpackVote(h.Vote(i))), nil, false))
			answer, ruling := ruled.Answer, ruled.Ruling
			moved := ruling.Award > 0 && asked.Template().Beginning(answer) != truth.Began()
			votes = append(votes, vote{seat.Validator, truth.IsRight(answer.JSON()) || answer == contract.SourcesConflict, ruling.Award > 0, moved})
		}
	}
	return votes
}

// observe runs a network in which three in ten lie in one way, no model errs, and nobody is benched.
func observe(t *testing.T, behaviour scenario.Behaviour, tactic scenario.Tactic) deeds {
	s, o := parse(fmt.Sprintf(`
duration: 20s
drain: 300s
cluster: {validators: 20, patience: 20s}
policies: {count: 100, places: 20}
load: {rate: 30, fraud: 0.3, payable: 0.3, targeted: 0.5, borderline: 0}
appeals: {share: 0}
web: {errors: 0, misleading: 0, injected: 0}
models: {wrong: 0, hard: 0, ambiguous: 0, malformed: 0}
faults: {paused: {share: 0}, liars: {%s: 0.3}, tactic: %s}`, behaviour, tactic)), options()
	o.Steer = func(settings *steering.Settings) error {
		settings.BenchShare = 0
		return nil
	}
	sim, did := must(newSimulation(s, o)), deeds{}
	var latest *bulletin
	for turn := 1; !sim.over(turn); turn++ {
		latest = sim.advance(latest, turn)
		did.note("leave entries out", latest != nil && len(sim.log.waiting) > 0)
		for _, event := range sim.clients.events {
			did.note("make up replies", event.Rejected && sim.liars[event.Node] != nil)
		}
		for v, seen := range sim.hall.Validators() {
			did.note("fall behind", sim.liars[v] != nil && seen.Heard+8 < sim.hall.Now().Height && seen.Advanced == sim.hall.Now().Clock)
			did.note("feign trouble", sim.liars[v] != nil && seen.Health.Trouble != record.Well)
		}
		for _, story := range sim.clients.ended {
			did.noteStory(sim, story)
		}
	}
	r := sim.conclude()
	did.note("count its acts", r.LiarActs[behaviour] > 0)
	if r.Violations > 0 {
		t.Errorf("promises were broken: %v", r.Verdict.Examples)
	}
	return did
}

func (did deeds) noteStory(sim *simulation, story dossier) {
	for _, appeal := range story.record.Appeals {
		did.note("appeal as the payer", appeal.App == traffic.Payer && appeal.Side == certificate.Payer)
	}
	if outcome := story.record.Outcome(); outcome != nil && outcome.Ruling.Award > 0 {
		truth, _ := sim.traffic.Oracle().Lookup(story.record.Contract, story.Args, story.At)
		t := sim.hall.Case(story.record).Template()
		did.note("have a moved beginning paid", t.Beginning(must(t.ParseResult(outcome.Answer))) != truth.Began())
	}
	for _, round := range story.record.Rounds {
		for _, seat := range round.Hearing.Seats {
			lies := sim.liars[seat.Validator] != nil
			did.note("commit", lies && seat.Committed > 0)
			did.note("reveal", lies && seat.Revealed > 0)
			did.note("plead", lies && seat.Trouble != record.Well)
		}
		for _, v := range sim.votesIn(story, round.Hearing) {
			lies := sim.liars[v.by] != nil
			did.note("move a beginning", lies && v.moved)
			did.note("back a fraud", lies && story.Fraud && v.pays)
			did.note("back a fraud and lose", lies && story.Fraud && v.pays && round.Ruling.Award == 0)
			did.note("deny a target", lies && story.Targeted && !v.pays)
			did.note("miss on a target", lies && story.Targeted && !v.right && v.pays)
			did.note("lie on other claims", lies && !story.Fraud && !story.Targeted && !v.right)
		}
	}
}

func TestEachLiarDoesWhatItSays(t *testing.T) {
	inHearings := []string{"back a fraud", "deny a target", "miss on a target", "lie on other claims"}
	onlyOnTargets := []string{"back a fraud", "lie on other claims"}
	for _, want := range []struct {
		behaviour   scenario.Behaviour
		tactic      scenario.Tactic
		does, never []string
	}{
		{scenario.Cheat, "", []string{"back a fraud and lose"}, inHearings[1:]},
		{scenario.Sleeper, "", []string{"reveal"}, append(inHearings[1:], "back a fraud and lose")},
		{scenario.Contrarian, "", inHearings, nil},
		{scenario.Withhold, "", []string{"commit"}, []string{"reveal"}},
		{scenario.Lazy, "", []string{"commit", "reveal"}, inHearings},
		{scenario.Silent, "", nil, []string{"commit"}},
		{scenario.Equivocate, "", []string{"lie on other claims"}, nil},
		{scenario.Censor, "", []string{"leave entries out"}, inHearings},
		{scenario.Spam, "", []string{"appeal as the payer"}, inHearings},
		{scenario.Deceive, "", []string{"make up replies"}, inHearings},
		{scenario.Bribed, "", []string{"deny a target", "plead", "appeal as the payer", "leave entries out"}, onlyOnTargets},
		{scenario.Bribed, scenario.Stall, []string{"plead"}, onlyOnTargets},
		{scenario.Bribed, scenario.Drop, []string{"miss on a target", "deny a target"}, onlyOnTargets},
		{scenario.Bribed, scenario.Scatter, []string{"deny a target"}, onlyOnTargets},
		{scenario.Bribed, scenario.Pull, []string{"miss on a target"}, onlyOnTargets},
		{scenario.Bribed, scenario.Burn, []string{"appeal as the payer", "deny a target"}, onlyOnTargets},
		{scenario.Stealth, scenario.Linger, []string{"commit", "reveal"}, nil},
		{scenario.Bribed, scenario.Feign, []string{"feign trouble"}, onlyOnTargets},
		{scenario.Stealth, "", []string{"lie on other claims"}, []string{"appeal as the payer"}},
		{scenario.Stealth, scenario.Straggle, []string{"fall behind"}, []string{"commit", "feign trouble"}},
		{scenario.Stealth, scenario.Redate, []string{"move a beginning"}, []string{"have a moved beginning paid"}},
		{scenario.Stealth, scenario.Trickle, []string{"plead"}, inHearings},
		{scenario.Stealth, scenario.Drag, []string{"plead", "lie on other claims"}, nil},
		{scenario.Stealth, scenario.Flap, []string{"feign trouble"}, []string{"commit"}},
	} {
		t.Run(fmt.Sprint(want.behaviour, " ", want.tactic), func(t *testing.T) {
			t.Parallel()
			did := observe(t, want.behaviour, want.tactic)
			if want.behaviour != scenario.Sleeper { // which never gets its chance
				want.does = append(want.does[:len(want.does):len(want.does)], "count its acts")
			}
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

func TestLiarsWhoClingToACorrectedAnswerDoNotKeepIt(t *testing.T) {
	t.Parallel()
	t.Run("cling", func(t *testing.T) { appealCorrections(t, scenario.Cling) })
	t.Run("blur", func(t *testing.T) { appealCorrections(t, scenario.Blur) })
}

func appealCorrections(t *testing.T, tactic scenario.Tactic) {
	t.Parallel()
	sim := must(newSimulation(parse(`
duration: 20s
drain: 300s
cluster: {validators: 20, patience: 20s}
policies: {count: 100, places: 20}
load: {rate: 1}
appeals: {share: 1}
stories: [{at: 1s, claims: 200, over: 15s, places: 10, policies: 50, revise_every: 0s, correct_every: 6s}]
web: {errors: 0, misleading: 0, injected: 0}
models: {wrong: 0, hard: 0, ambiguous: 0, malformed: 0}
faults: {paused: {share: 0}, liars: {stealth: 0.3}, tactic: `+string(tactic)+"}"), options()))
	did := deeds{}
	var latest *bulletin
	for turn := 1; !sim.over(turn); turn++ {
		latest = sim.advance(latest, turn)
		for _, story := range sim.clients.ended {
			for _, round := range story.record.Rounds {
				won := round.Appeal > 0 && round.Count.Verdict == certificate.Passed && !round.Count.Upholds
				for i, seat := range round.Hearing.Seats {
					did.note("cling and lose", won && sim.liars[seat.Validator] != nil && seat.Vote > 0 && !round.Count.Agreed.Has(i))
				}
			}
		}
	}
	if r := sim.conclude(); did["cling and lose"] < 50 || r.Violations > 0 || *r.WrongShare > 0 {
		t.Errorf("they did %v, with %d violations, and %v of the answers were wrong", did, r.Violations, *r.WrongShare)
	}
}

// noteRounds has the stealthy use a tactic, and fails if a claim is stopped or a promise broken.
func noteRounds(t *testing.T, tactic scenario.Tactic, note func(deeds, *certificate.Round)) deeds {
	t.Parallel()
	sim, did := must(newSimulation(parse(`
duration: 20s
drain: 300s
cluster: {validators: 20, patience: 60s}
policies: {count: 100, places: 20}
load: {rate: 30, payable: 0.5, borderline: 0}
appeals: {share: 0.2}
web: {errors: 0, misleading: 0, injected: 0}
models: {wrong: 0, hard: 0, ambiguous: 0, malformed: 0}
faults: {paused: {share: 0}, liars: {stealth: 0.3}, tactic: `+string(tactic)+"}"), options())), deeds{}
	var latest *bulletin
	for turn := 1; !sim.over(turn); turn++ {
		latest = sim.advance(latest, turn)
		for _, story := range sim.clients.ended {
			for i := range story.record.Rounds {
				note(did, &story.record.Rounds[i])
			}
		}
	}
	if r := sim.conclude(); r.Violations > 0 || r.Undetermined > 0 {
		t.Errorf("%d claims were undetermined, and these promises were broken: %v", r.Undetermined, r.Verdict.Examples)
	}
	return did
}

func TestLiarsWhoPlantAnArticleDoNotHaveItReliedOn(t *testing.T) {
	did := noteRounds(t, scenario.Plant, func(did deeds, r *certificate.Round) {
		did.note("name it", slices.Contains(r.Articles, certificate.Article{Address: liar.Planted}))
		did.note("have it relied on", r.Ruling.Award > 0 && slices.ContainsFunc(r.Articles, func(a certificate.Article) bool { return a.Address == liar.Planted && a.Relied }))
	})
	if did["name it"] < 20 || did["have it relied on"] > 0 {
		t.Errorf("they did %v", did)
	}
}

// Each liar gives a number of its own, a little under the truth.
func TestLiarsWhoGiveDecoysStopNoClaim(t *testing.T) {
	did := noteRounds(t, scenario.Decoy, func(did deeds, r *certificate.Round) {
		did.note("give decoys", rangesWidely(r))
	})
	if did["give decoys"] < 20 {
		t.Errorf("they did %v", did)
	}
}

// rangesWidely reports whether the hours of the seats that agreed are further apart than honest models put them.
func rangesWidely(r *certificate.Round) bool {
	var ranges struct{ Hours struct{ Min, Max float64 } }
	return json.Unmarshal(r.Ranges, &ranges) == nil && ranges.Hours.Max-ranges.Hours.Min > 1.5
}

func TestTheStealthyWinSomeRungsAndStayOffTheBench(t *testing.T) {
	t.Parallel()
	for _, seed := range []string{"", "seed: 7", "seed: 10"} {
		t.Run("together "+seed, func(t *testing.T) { beStealthy(t, seed, scenario.Together, 0) })
	}
	t.Run("each by its own credit", func(t *testing.T) { beStealthy(t, "", "", 1) }) // They knowingly risk the bench.
}

func beStealthy(t *testing.T, seed string, tactic scenario.Tactic, mostBenched uint64) {
	t.Parallel()
	sim := must(newSimulation(parse(seed+`
duration: 90s
drain: 300s
cluster: {validators: 40, patience: 30s}
policies: {count: 400, places: 40}
load: {rate: 60}
faults: {paused: {share: 0}, liars: {stealth: 0.33}, tactic: `+string(tactic)+"}"), options()))
	var latest *bulletin
	for turn := 1; !sim.over(turn); turn++ {
		latest = sim.advance(latest, turn)
	}
	var sat, marked, benched uint64
	for v, seen := range sim.hall.Validators() {
		if sim.liars[v] != nil {
			sat, marked = sat+seen.Sat, marked+seen.Marked
		}
		if sim.liars[v] != nil && seen.Spells > 0 {
			benched++
		}
	}
	if benched > mostBenched {
		t.Errorf("%d liars were benched", benched)
	}
	if r := sim.conclude(); *r.WrongShare == 0 || 50*marked < sat {
		t.Errorf("%v of the answers were wrong, and the liars were marked in only %d of %d seats", *r.WrongShare, marked, sat)
	}
}

// The bars suppose that an honest seat gives a false answer one time in twenty
// at most. Reading again must not add up to more, even with models that err that often.
func TestTheHonestSeldomBackAFraud(t *testing.T) {
	for _, sources := range []int{1, 3} {
		sim := must(newSimulation(parse(fmt.Sprintf(`
duration: 30s
cluster: {validators: 30}
policies: {count: 3000, places: 300}
load: {rate: 30, fraud: 0.5}
web: {sources: %d, revise_every: 1s, misleading: 0, injected: 0}
models: {wrong: 0.05}
faults: {liars: {cheat: 0.3}}`, sources)), options()))
		did := deeds{}
		var latest *bulletin
		for turn := 1; !sim.over(turn); turn++ {
			latest = sim.advance(latest, turn)
			for _, story := range sim.clients.ended {
				for _, round := range story.record.Rounds {
					for _, v := range sim.votesIn(story, round.Hearing) {
						did.note("vote", story.Fraud && sim.liars[v.by] == nil)
						did.note("back it", story.Fraud && sim.liars[v.by] == nil && v.pays)
					}
				}
			}
		}
		t.Logf("%d sources: %d of %d honest votes backed a fraud", sources, did["back it"], did["vote"])
		if did["vote"] < 1000 || 20*did["back it"] > did["vote"] {
			t.Fail()
		}
	}
}
