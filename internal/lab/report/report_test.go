package report

import (
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// perfectRun ends every question final and right, 7 s after it was due. The penalty is 40 s.
func perfectRun(t *testing.T) Run {
	s, err := scenario.Parse([]byte("{duration: 10s, drain: 30s, cluster: {validators: 7}, policies: {count: 50, places: 10}, load: {rate: 40, fraud: 0.1}, models: {ambiguous: 0.05}}"))
	if err != nil {
		t.Fatal(err)
	}
	run := Run{Scenario: s, Traffic: traffic.New(s, world.New(s)), Mode: "sim"}
	for i := range run.Traffic.Len() {
		at := run.Traffic.At(i)
		run.Summaries = append(run.Summaries, Summary{
			Index: i, Acked: at + time.Second, Accepted: at + 2*time.Second, Ended: at + 7*time.Second, Final: true, Votes: Votes{Rounds: []Round{{Hearing: uint64(i / 2), Seats: 6 + i%2}}},
		})
	}
	return run
}

func first(run Run, is func(traffic.Labels) bool) *Summary {
	return &run.Summaries[slices.IndexFunc(run.Summaries, func(s Summary) bool { return is(run.Traffic.Question(s.Index).Labels) })]
}

func plain(l traffic.Labels) bool { return !l.Contested && !l.Payable }
func fraud(l traffic.Labels) bool { return l.Fraud }

func TestWhatAWaitCountsAs(t *testing.T) {
	for _, c := range []struct {
		name                  string
		of                    func(traffic.Labels) bool
		fate                  func(*Summary)
		longest               float64
		undetermined, unended int
	}{
		{"final", plain, func(*Summary) {}, 7, 0, 0},
		{"refused", plain, func(s *Summary) { *s = Summary{Index: s.Index, Refused: true} }, 40, 0, 0},
		{"never ended", fraud, func(s *Summary) { s.Ended = 0 }, 40, 0, 1},
		{"never sent", plain, func(s *Summary) { s.Index = -1 }, 40, 0, 1},
		{"ended after the drain", plain, func(s *Summary) { s.Ended = 41 * time.Second }, 40, 0, 1},
		{"undetermined", plain, func(s *Summary) { s.Final = false }, 40, 1, 0},
		{"too early to say", plain, func(s *Summary) { s.Grade.Mark = traffic.Inconclusive }, 40, 1, 0},
		{"contested and undetermined", fraud, func(s *Summary) { s.Final = false }, 7, 1, 0},
	} {
		run := perfectRun(t)
		c.fate(first(run, c.of))
		if r := New(run); *r.WaitMax != c.longest || *r.WaitP50 != 7 || r.Undetermined != c.undetermined || r.Unfinished != c.unended {
			t.Errorf("%s: the longest wait is %v, with %d undetermined and %d unfinished", c.name, *r.WaitMax, r.Undetermined, r.Unfinished)
		}
	}
}

func TestSharesHaveTheirOwnDenominators(t *testing.T) {
	run := perfectRun(t)
	first(run, func(l traffic.Labels) bool { return l.Payable }).Grade.Mark = traffic.Wrong
	first(run, func(l traffic.Labels) bool { return l.Ambiguous }).Final = false
	first(run, fraud).Final = false
	first(run, plain).Final = false
	var all, uncontested, ambiguous, payable float64
	for i := range run.Traffic.Len() {
		q := run.Traffic.Question(i)
		all, uncontested, ambiguous = all+1, uncontested+float64(count(!q.Contested)), ambiguous+float64(count(q.Ambiguous))
		payable += float64(count(q.Payable))
	}
	r := New(run)
	for name, c := range map[string][2]float64{
		"wrong":        {*r.WrongShare, 1 / (all - 3)},
		"worst class":  {*r.WrongShareWorstClass, 1 / payable},
		"undetermined": {*r.UndeterminedShare, 1 / uncontested},
		"contested":    {*r.ContestedUndeterminedShare, 1 / (all - uncontested - ambiguous)},
		"ambiguous":    {*r.AmbiguousFinalShare, (ambiguous - 1) / ambiguous},
	} {
		if math.Abs(c[0]-c[1]) > 1e-12 {
			t.Errorf("%s: got %v, want %v", name, c[0], c[1])
		}
	}
}

func TestPublish(t *testing.T) {
	run, dir := perfectRun(t), t.TempDir()
	files := Files{JSON: filepath.Join(dir, "report.json"), HTML: filepath.Join(dir, "report.html")}
	run.Scenario.Expect["story_wait_p99_s"], run.Scenario.Expect["wait_p99_s"] = 1, 7
	var table strings.Builder
	if err := New(run).Publish(&table, files); err != nil {
		t.Fatalf("a limit that is only reached, and one with nothing to measure, must pass: %v", err)
	}
	if !strings.HasSuffix(table.String(), "wait_p99_s 7\nviolations 0\n") {
		t.Errorf("the table ends badly:\n%s", &table)
	}
	var keys map[string]any
	text, _ := os.ReadFile(files.JSON)
	if err := json.Unmarshal(text, &keys); err != nil {
		t.Fatal(err)
	}
	for _, key := range append([]string{"scenario", "mode", "rules", "timeline", "record_digest"}, scenario.ExpectKeys...) {
		if _, ok := keys[key]; !ok {
			t.Errorf("the report lacks %s", key)
		}
	}
	if keys["story_wait_p99_s"] != nil || keys["rss_mb_max"] != nil {
		t.Error("what was not measured must be null")
	}
	if page, _ := os.ReadFile(files.HTML); !strings.Contains(string(page), "<polyline") || strings.Contains(string(page), "http") {
		t.Error("the page must have charts, and load nothing")
	}

	first(run, fraud).Grade.CheaterPaid = true
	if err := New(run).Publish(&table, Files{}); !errors.Is(err, ErrMissed) || !strings.Contains(err.Error(), "cheaters_paid") {
		t.Errorf("a paid cheater gave %v", err)
	}
}

func TestOrderOfSummariesDoesNotMatter(t *testing.T) {
	run := perfectRun(t)
	run.Summaries[3].Votes.Digest[0] = 1
	before := New(run)
	slices.Reverse(run.Summaries)
	after := New(run)
	if last := after.Timeline[len(after.Timeline)-1]; after.RecordDigest != before.RecordDigest || last.Open != 0 {
		t.Errorf("digests %s and %s; %d open at the end", before.RecordDigest, after.RecordDigest, last.Open)
	}
}

func TestWrongClocksDoNotMoveALastBallotOutOfItsQuestionsLife(t *testing.T) {
	const sent = 10
	for _, c := range []struct{ stamped, ended, want time.Duration }{{15, 20, 15}, {45, 20, 20}, {5, 20, sent}, {45, 0, 45}} {
		if got := between(sent, c.stamped, c.ended); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestPhases(t *testing.T) {
	at := func(second int64) certificate.Moment {
		return certificate.Moment{Height: uint64(second), Unix: 1000 * second}
	}
	const s = time.Second
	h := new(certificate.Hearing)
	votes := votesOf(&certificate.Question{
		Status: certificate.Final, Limits: certificate.Limits{Window: 5 * s}, Asked: at(1), Since: at(7), Ended: at(30),
		Rounds: []certificate.Round{
			{Hearing: h, Count: certificate.Count{Verdict: certificate.Repeated}, Decided: at(2)},
			{Hearing: h, Decided: at(7)},
			{Hearing: h, Appeal: 1, Decided: at(16)},
		},
		Appeals: []certificate.Appeal{{Filed: at(9)}}, Windows: [...]certificate.Moment{at(7), at(16)},
	})
	if want := ([...]time.Duration{retrying: s, voting: 5 * s, window: 7 * s, hearing: 7 * s, queueing: 9 * s}); votes.Phases != want {
		t.Errorf("got %v", votes.Phases)
	}
}

func TestASeatThatServesTwoQuestionsCountsOnce(t *testing.T) {
	if seats := *New(perfectRun(t)).SeatsPerQuestion; math.Abs(seats-3.5) > 0.01 {
		t.Errorf("pairs of questions share seven seats, and each has %v", seats)
	}
}

func TestAnIncidentIsPaidOnceInFull(t *testing.T) {
	for paid, want := range map[[2]int64][2]int{{5, 2}: {0, 0}, {5, 7}: {1, 0}, {5, 0}: {0, 1}} {
		policy := &perfectRun(t).Traffic.Policies[0]
		var r Report
		r.countPayments([]row{
			{Summary: Summary{Award: 5, Paid: paid[0]}, policy: policy},
			{Summary: Summary{Award: 7, Paid: paid[1]}, policy: policy},
			{Summary: Summary{Award: 7, Paid: 7}, policy: policy, incident: world.Kessa},
		})
		if got := [2]int{r.PaidTwice, r.Underpaid}; got != want {
			t.Errorf("awards of 5 and 7 that paid %v: %v paid twice and underpaid", paid, got)
		}
	}
}

func TestOnlyTheBlamelessCountAsWronglyBenched(t *testing.T) {
	s, err := scenario.Parse([]byte("{cluster: {validators: 10}, faults: {paused: {share: 0}, events: [{at: 0s, do: kill, share: 0.5, for: 1s}]}}"))
	if err != nil {
		t.Fatal(err)
	}
	killed := func(v int) bool { return len(s.Downtime()[v]) > 0 }
	for at, want := range map[time.Duration]float64{time.Minute: 0, time.Minute + time.Second: 0.5} {
		watch := WatchBench(s)
		if watch.See(at, killed); *watch.Most != want {
			t.Errorf("at %v: %v", at, *watch.Most)
		}
	}
}
