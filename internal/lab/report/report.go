package report

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// rules names the way of agreeing that is measured. Reports of older commits name others.
const rules = "hearings"

// A Report has the keys of scenarios/README.md. A nil number had nothing to measure.
type Report struct {
	Scenario   string  `json:"scenario"`
	Seed       int64   `json:"seed"`
	Mode       string  `json:"mode"`
	Rules      string  `json:"rules"`
	Validators int     `json:"validators"`
	Rate       float64 `json:"rate"`

	Questions    int      `json:"questions"`
	Acknowledged int      `json:"acknowledged"`
	Final        int      `json:"final"`
	Undetermined int      `json:"undetermined"`
	Unfinished   int      `json:"unfinished"`
	RefusedShare *float64 `json:"refused_share"`
	Violations   int      `json:"violations"`
	FraudClaims  int      `json:"fraud_claims"`
	CheatersPaid int      `json:"cheaters_paid"`
	PaidTwice    int      `json:"paid_twice"`
	Underpaid    int      `json:"underpaid"`

	// FalseOutcomes are claims that vague dates cost some of their payment, and that are not called unresolved.
	FalseOutcomes int `json:"false_outcomes"`

	// CheatersVouchedFor are those of the cheaters paid whose answer most of their sites report or demand.
	CheatersVouchedFor int `json:"cheaters_vouched_for,omitempty"`

	TargetedClaims       int                        `json:"targeted_claims"`
	TargetedStoppedShare *float64                   `json:"targeted_stopped_share"`
	TargetedUndetermined int                        `json:"targeted_undetermined"`
	HonestBenchedShare   *float64                   `json:"honest_benched_share"`
	LiarActs             map[scenario.Behaviour]int `json:"liar_acts"`

	WrongShare                  *float64 `json:"wrong_share"`
	WrongShareWorstClass        *float64 `json:"wrong_share_worst_class"`
	NumberOffShare              *float64 `json:"number_off_share"`
	UndeterminedShare           *float64 `json:"undetermined_share"`
	UndeterminedShareWorstClass *float64 `json:"undetermined_share_worst_class"`
	ContestedUndeterminedShare  *float64 `json:"contested_undetermined_share"`
	AmbiguousFinalShare         *float64 `json:"ambiguous_final_share"`
	VagueClaims                 int      `json:"vague_claims"`
	VagueUnresolvedShare        *float64 `json:"vague_unresolved_share"`

	WaitP50             *float64 `json:"wait_p50_s"`
	WaitP99             *float64 `json:"wait_p99_s"`
	WaitP999            *float64 `json:"wait_p999_s"`
	WaitMax             *float64 `json:"wait_max_s"`
	StoryWaitP99        *float64 `json:"story_wait_p99_s"`
	HottestWaitP99      *float64 `json:"hottest_wait_p99_s"`
	AcknowledgedWaitP99 *float64 `json:"acknowledged_wait_p99_s"`
	AckP99              *float64 `json:"ack_p99_s"`
	AcceptedP50         *float64 `json:"accepted_p50_s"`
	AcceptedP99         *float64 `json:"accepted_p99_s"`

	WatchOwed   *float64 `json:"watch_owed"`
	WatchMissed *float64 `json:"watch_missed"`
	WatchWrong  *float64 `json:"watch_wrong"`
	WatchLast   *float64 `json:"watch_last_s"`

	RoundsMean       *float64 `json:"rounds_mean"`
	RoundsMax        *float64 `json:"rounds_max"`
	StoryRoundsMean  *float64 `json:"story_rounds_mean"`
	AppealsFiled     int      `json:"appeals_filed"`
	AppealsLateShare *float64 `json:"appeals_late_share"`

	SeatsPerQuestion      *float64 `json:"seats_per_question"`
	ModelCallsPerQuestion *float64 `json:"model_calls_per_question"`
	PagesReadPerQuestion  *float64 `json:"pages_read_per_question"`
	TokensPerQuestion     *float64 `json:"tokens_per_question"`
	FetchesPerQuestion    *float64 `json:"fetches_per_question"`
	LogBytesPerQuestion   *float64 `json:"log_bytes_per_question"`
	CPUCoresPerValidator  *float64 `json:"cpu_cores_per_validator"`
	RSSMaxMB              *float64 `json:"rss_mb_max"`

	// These are of the time in which questions arrived.
	StepSeconds *float64 `json:"step_s"`
	LoopGain    *float64 `json:"loop_gain"`
	StolenShare *float64 `json:"stolen_share"`

	Cores     Spread `json:"cores,omitzero"`
	PeakRSSMB Spread `json:"peak_rss_mb,omitzero"`
	Tails     Tails  `json:"tails,omitzero"`

	RecordDigest string `json:"record_digest"`

	Expect   map[string]float64 `json:"expect"`
	Missed   []string           `json:"missed"` // the keys that passed their limits
	Notes    []string           `json:"notes,omitempty"`
	Verdict  check.Verdict      `json:"verdict"`
	Classes  []Class            `json:"classes"`
	Phases   []Phase            `json:"phases"`
	Sorts    []Sort             `json:"sorts"`
	Timeline []Second           `json:"timeline"`

	Steps     []Stretch `json:"steps"`
	Stretches []Stretch `json:"stretches,omitempty"` // those that were asked for

	waits sample // of every question, sorted
	fates []fate
}

// A Class is a kind of contract, the payable claims, or the story claims.
type Class struct {
	Name                    string `json:"name"`
	Questions               int    `json:"questions"`
	Final                   int    `json:"final"`
	Wrong                   int    `json:"wrong"`
	Uncontested             int    `json:"uncontested"`
	UncontestedUndetermined int    `json:"uncontested_undetermined"`
}

// A Phase is the mean time in one step, of all questions that ended, of the tenth whose waits are nearest the median, and of the slowest 1%.
type Phase struct {
	Name    string  `json:"name"`
	Mean    float64 `json:"mean_s"`
	Typical float64 `json:"typical_mean_s"`
	Slowest float64 `json:"slowest_mean_s"`
}

// A Second is one step of the timeline.
type Second struct {
	Second  int      `json:"second"`
	Sent    int      `json:"sent"`
	Ended   int      `json:"ended"`
	Open    int      `json:"open"` // at its end: sent, and neither refused nor ended
	WaitP99 *float64 `json:"wait_p99_s"`
}

// A row joins a summary with what only the lab knows about its question.
type row struct {
	Summary
	traffic.Labels
	policy   *traffic.Policy
	incident world.Incident
	sent     time.Duration
	wait     time.Duration // with the penalty
}

func (r *row) ended() bool        { return r.Ended > 0 }
func (r *row) final() bool        { return r.ended() && r.Final && r.Grade.Mark != traffic.Inconclusive }
func (r *row) undetermined() bool { return r.ended() && !r.final() }

// New scores a run.
func New(run Run) *Report {
	s, rows := run.Scenario, rowsOf(run)
	r := &Report{
		Scenario: s.Name, Seed: s.Seed, Mode: run.Mode, Rules: rules, Validators: s.Cluster.Validators, Rate: s.Load.Rate,
		Questions: len(rows), Violations: run.Verdict.Total(), Verdict: run.Verdict, Expect: s.Expect, Notes: run.Notes,
		LiarActs: run.LiarActs, HonestBenchedShare: run.HonestBenched,
		Phases: phasesOf(rows), Sorts: sortsOf(rows), Timeline: timelineOf(rows, s.Duration),
	}
	r.countFates(rows)
	r.gradeAnswers(rows)
	r.countTargets(rows)
	r.countPayments(rows)
	r.countWatches(run)
	r.timeWaits(rows)
	r.countWork(rows, run)
	r.Steps = r.steps(run.Readings)
	r.StepSeconds, r.LoopGain, r.StolenShare = whileLoaded(r.Steps, "step_seconds"), loopGain(r.Steps), whileLoaded(r.Steps, "machine_stolen")
	if run.Cost != nil {
		r.Tails = tailsOf(run.Readings, s.Duration)
	}
	r.Missed = r.missed()
	return r
}

func rowsOf(run Run) []row {
	rows, limit := make([]row, run.Traffic.Len()), run.Scenario.Duration+run.Scenario.Drain
	for _, summary := range run.Summaries {
		if summary.Index >= 0 && summary.Index < len(rows) {
			rows[summary.Index].Summary = summary
		}
	}
	for i := range rows {
		r, q := &rows[i], run.Traffic.Question(i)
		r.Labels, r.policy, r.incident, r.sent = q.Labels, q.Policy, q.Incident, q.At
		r.Contested = r.Contested || run.Traffic.Corrected(&q, r.AppealHeard)
		if r.Ended > limit || r.Refused {
			r.Ended = 0
		}
		if r.Accepted == 0 && r.Final {
			r.Accepted = r.Ended
		}
		r.wait = limit
		if r.final() || r.ended() && r.Contested {
			r.wait = r.Ended - r.sent
		}
	}
	return rows
}

func (r *Report) countFates(rows []row) {
	refused, late, digest := 0, 0, sha256.New()
	for i := range rows {
		q := &rows[i]
		r.Acknowledged += count(q.Acked > 0)
		r.Final += count(q.final())
		r.Undetermined += count(q.undetermined())
		r.Unfinished += count(!q.ended() && !q.Refused)
		r.FraudClaims += count(q.Fraud)
		r.CheatersPaid += count(q.Grade.CheaterPaid)
		r.CheatersVouchedFor += count(q.Grade.Vouched)
		r.AppealsFiled += q.AppealsFiled
		refused += count(q.Refused)
		late += q.AppealsLate
		digest.Write(q.Votes.Digest[:])
	}
	r.RefusedShare, r.AppealsLateShare = ratio(refused, len(rows)), ratio(late, r.AppealsFiled)
	r.RecordDigest = hex.EncodeToString(digest.Sum(nil))
}

func (r *Report) gradeAnswers(rows []row) {
	var all Class
	var contested, contestedOpen, ambiguous, ambiguousFinal, vagueOpen, numberOff int
	classes := map[string]*Class{}
	in := func(name string) *Class {
		if classes[name] == nil {
			classes[name] = &Class{Name: name}
		}
		return classes[name]
	}
	for i := range rows {
		q := &rows[i]
		all.add(q)
		numberOff += count(q.final() && q.Grade.NumberOff)
		in(q.Kind).add(q)
		if q.Payable {
			in("payable").add(q)
		}
		if q.Story {
			in("story").add(q)
		}
		if q.Ambiguous {
			ambiguous++
			ambiguousFinal += count(q.final())
		} else if q.Vague {
			r.VagueClaims++
			vagueOpen += count(q.undetermined() || q.Grade.Unresolved)
		} else if q.Contested {
			contested++
			contestedOpen += count(q.undetermined())
		}
	}
	r.WrongShare, r.UndeterminedShare = ratio(all.Wrong, all.Final), ratio(all.UncontestedUndetermined, all.Uncontested)
	r.NumberOffShare, r.VagueUnresolvedShare = ratio(numberOff, all.Final), ratio(vagueOpen, r.VagueClaims)
	r.ContestedUndeterminedShare, r.AmbiguousFinalShare = ratio(contestedOpen, contested), ratio(ambiguousFinal, ambiguous)
	for _, name := range slices.Sorted(maps.Keys(classes)) {
		c := classes[name]
		r.Classes = append(r.Classes, *c)
		r.WrongShareWorstClass = larger(r.WrongShareWorstClass, ratio(c.Wrong, c.Final))
		r.UndeterminedShareWorstClass = larger(r.UndeterminedShareWorstClass, ratio(c.UncontestedUndetermined, c.Uncontested))
	}
}

func (c *Class) add(q *row) {
	c.Questions++
	c.Final += count(q.final())
	c.Wrong += count(q.final() && q.Grade.Mark == traffic.Wrong)
	c.Uncontested += count(!q.Contested && !q.Refused)
	c.UncontestedUndetermined += count(!q.Contested && q.undetermined())
}

func (r *Report) timeWaits(rows []row) {
	var hottest *traffic.Policy
	asked := map[*traffic.Policy]int{}
	for i := range rows {
		policy := rows[i].policy
		if asked[policy]++; asked[policy] > asked[hottest] {
			hottest = policy
		}
	}
	r.waits = sampleOf(rows, func(q *row) (time.Duration, bool) { return q.wait, true })
	r.WaitP50, r.WaitP99, r.WaitP999, r.WaitMax = r.waits.at(0.5), r.waits.at(0.99), r.waits.at(0.999), r.waits.at(1)
	r.StoryWaitP99 = sampleOf(rows, func(q *row) (time.Duration, bool) { return q.wait, q.Story }).at(0.99)
	r.HottestWaitP99 = sampleOf(rows, func(q *row) (time.Duration, bool) { return q.wait, q.policy == hottest }).at(0.99)
	r.AcknowledgedWaitP99 = sampleOf(rows, func(q *row) (time.Duration, bool) { return q.wait, !q.Refused }).at(0.99)
	r.AckP99 = sampleOf(rows, func(q *row) (time.Duration, bool) { return q.Acked - q.sent, q.Acked > 0 }).at(0.99)
	accepted := sampleOf(rows, func(q *row) (time.Duration, bool) { return q.Accepted - q.sent, q.Accepted > 0 })
	r.AcceptedP50, r.AcceptedP99 = accepted.at(0.5), accepted.at(0.99)
}

// countWork divides by the acknowledged questions, so that refusing work does not look like thrift.
func (r *Report) countWork(rows []row, run Run) {
	var recorded, rounds, most, seats, story, storyRounds int
	seated := map[uint64]int{} // by hearing, since a seat that serves many questions counts once
	for i := range rows {
		q, n := &rows[i], len(rows[i].Votes.Rounds)
		r.fates = append(r.fates, fate{sent: q.sent, wait: q.wait, final: q.Ended * time.Duration(count(q.final())), refused: q.Refused})
		if n == 0 {
			continue
		}
		recorded, rounds, most = recorded+1, rounds+n, max(most, n)
		story, storyRounds = story+count(q.Story), storyRounds+count(q.Story)*n
		for _, round := range q.Votes.Rounds {
			more := max(0, round.Seats-seated[round.Hearing])
			seated[round.Hearing] += more
			r.fates[i].seats += more
		}
		seats += r.fates[i].seats
	}
	r.RoundsMean, r.RoundsMax, r.StoryRoundsMean = ratio(rounds, recorded), ratio(most, min(1, recorded)), ratio(storyRounds, story)
	r.SeatsPerQuestion = ratio(seats, recorded)
	r.ModelCallsPerQuestion = ratio(run.ModelCalls, r.Acknowledged)
	r.PagesReadPerQuestion = ratio(run.PagesRead, r.Acknowledged)
	if run.Tokens > 0 {
		r.TokensPerQuestion = ratio(run.Tokens, r.Acknowledged)
	}
	r.FetchesPerQuestion = ratio(run.Fetches, r.Acknowledged)
	if cost := run.Cost; cost != nil && cost.LogBytes > 0 {
		r.LogBytesPerQuestion = ratio(cost.LogBytes, r.Acknowledged)
	}
	if cost := run.Cost; cost != nil && cost.MaxRSS > 0 {
		r.CPUCoresPerValidator, r.RSSMaxMB = &cost.CoresPerValidator, ratio(cost.MaxRSS, 1<<20)
		r.Cores, r.PeakRSSMB = spreadOf(cost.Cores), spreadOf(cost.PeakMB)
	}
}

func phasesOf(rows []row) []Phase {
	timed := func(q *row) (time.Duration, bool) { return q.Ended - q.sent, q.ended() && len(q.Votes.Rounds) > 0 }
	waits := sampleOf(rows, timed)
	if len(waits) == 0 {
		return nil
	}
	phases := []Phase{{Name: "to the log, and back with a proof"}}
	for _, name := range phaseNames {
		phases = append(phases, Phase{Name: name})
	}
	slow, slowest := *waits.at(0.99), 0
	low, high, typical := *waits.at(0.45), *waits.at(0.55), 0
	for i := range rows {
		wait, ok := timed(&rows[i])
		if !ok {
			continue
		}
		isSlow, outside := count(wait.Seconds() >= slow), wait
		for _, spent := range rows[i].Votes.Phases {
			outside -= spent
		}
		isTypical := count(low <= wait.Seconds() && wait.Seconds() <= high)
		slowest, typical = slowest+isSlow, typical+isTypical
		for p, spent := range append([]time.Duration{outside}, rows[i].Votes.Phases[:]...) {
			phases[p].Mean += spent.Seconds() / float64(len(waits))
			phases[p].Typical += spent.Seconds() * float64(isTypical)
			phases[p].Slowest += spent.Seconds() * float64(isSlow)
		}
	}
	for p := range phases {
		phases[p].Typical /= float64(typical)
		phases[p].Slowest /= float64(slowest)
	}
	return phases
}

func timelineOf(rows []row, duration time.Duration) []Second {
	last := duration - 1
	for i := range rows {
		last = max(last, rows[i].sent, rows[i].Ended)
	}
	seconds := make([]Second, last/time.Second+1)
	waits := make([]sample, len(seconds))
	for i := range rows {
		q := &rows[i]
		at := q.sent / time.Second
		seconds[at].Sent++
		seconds[at].Open += count(!q.Refused)
		waits[at] = append(waits[at], q.wait)
		if q.ended() {
			seconds[q.Ended/time.Second].Ended++
		}
	}
	open := 0
	for i := range seconds {
		slices.Sort(waits[i])
		open += seconds[i].Open - seconds[i].Ended
		seconds[i].Second, seconds[i].Open, seconds[i].WaitP99 = i, open, waits[i].at(0.99)
	}
	return seconds
}
