package certificate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

const delays = `
name: delay
sources: '["http://a.example", "http://b.example"]'
prompt: How late was it?
answer: {minutes: number}
equivalence: {minutes: {within: 10}}
award: "answer.minutes > 60 ? 100 : 0"
pays: every_time
`

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func caseOf(source string) *contract.Case {
	return must(must(must(contract.Parse([]byte(source))).Bind([]byte("{}"))).Ask([]byte("{}")))
}

// A group is some seats that give one answer.
type group struct {
	seats  int
	answer string // JSON, or "" for silence
}

func late(seats, minutes int) group { return group{seats, fmt.Sprintf(`{"minutes":%d}`, minutes)} }

// hearingOf seats some groups, each spread evenly over the draw.
func hearingOf(c *contract.Case, groups ...group) *Hearing {
	type seat struct {
		at     float64
		vote   int
		answer string
	}
	var seats []seat
	h, t := new(Hearing), c.Template()
	for _, g := range groups {
		vote := 0
		if g.answer != "" {
			vote = h.Take(t, t.PackVote(c.VoteOf(must(t.ParseAnswer([]byte(g.answer))))))
		}
		for i := range g.seats {
			seats = append(seats, seat{float64(i) / float64(g.seats), vote, g.answer})
		}
	}
	slices.SortStableFunc(seats, func(a, b seat) int { return cmp.Compare(a.at, b.at) })
	for v, s := range seats {
		h.Seats = append(h.Seats, Seat{Validator: record.Validator(v), Vote: uint16(s.vote)})
		h.Accounts = append(h.Accounts, Account{Seat: v, Explanation: &record.Explanation{Wording: []byte(s.answer)}})
	}
	return h
}

func among(validators int) *Roster { return NewRoster(make([]Member, validators), 5) }

// roundOf returns what a hearing comes to, if it ends as it stands.
func roundOf(q *Question, c *contract.Case, h *Hearing, validators int, wordings ...Wording) Round {
	k := NewCounter(q, c, h, among(validators))
	r := NewRound(q.Stage(), h, k.Tally())
	r.Wordings = wordings
	if r.Count.Verdict == Passed {
		must(0, k.Find(&r))
	}
	return r
}

// appealOf returns a question whose payer has appealed a sure answer.
func appealOf(c *contract.Case, answer string) *Question {
	q := &Question{Limits: Limits{Appeals: 2}}
	q.Conclude(roundOf(q, c, hearingOf(c, group{30, answer}), 400))
	q.File(Appeal{Side: Payer})
	return q
}

// The honest all lie within the tolerance of 200 minutes. A third who say 300 would be paid
// alike, and they put the median among the highest honest answers, too far from the lowest.
func TestLiarsCannotStopAClaimByDraggingItsMedian(t *testing.T) {
	c := caseOf(delays)
	h := hearingOf(c, late(33, 300), late(10, 193), late(14, 197), late(20, 200), late(14, 205), late(9, 207))
	if tally := roundOf(new(Question), c, h, 100).Count; tally.Verdict != Passed || tally.Agreed.Len() != 67 {
		t.Errorf("it is %v, with %d agreeing", tally.Verdict, tally.Agreed.Len())
	}
}

// The same among 400, where 250 seats can show a split.
func TestACountIsNotSplitAroundADraggedMedian(t *testing.T) {
	c := caseOf(delays)
	h := hearingOf(c, late(83, 300), late(35, 190), late(60, 200), late(72, 210))
	if tally := roundOf(new(Question), c, h, 400).Count; tally.Verdict == Split {
		t.Errorf("it is split, with %d agreeing", tally.Agreed.Len())
	}
}

func TestWhatAnAppealCountsForASurePayout(t *testing.T) {
	c := caseOf(delays)
	for name, test := range map[string]struct {
		groups  []group
		verdict Verdict
		upholds bool
	}{
		"the pages are gone":       {[]group{{400, `{"inconclusive":"nothing_reported"}`}}, Passed, true},
		"the sources conflict":     {[]group{{400, `{"inconclusive":"sources_conflict"}`}}, Passed, false},
		"a bound that may not pay": {[]group{{400, `{"minutes":{"under":70}}`}}, Passed, false},
		"liars in a split":         {[]group{late(133, 90), late(165, 30), late(30, 10), {72, ""}}, Open, false},
		"liars and 28 slips":       {[]group{late(161, 90), late(200, 30), late(39, 10)}, Split, false},
		"one short of the bar":     {[]group{late(176, 90), late(224, 30)}, Split, false},
		"just at the bar":          {[]group{late(177, 90), late(223, 30)}, Split, true},
		"more than they could be":  {[]group{late(190, 90), late(210, 30)}, Split, true},
	} {
		q, h := appealOf(c, `{"minutes":90}`), hearingOf(c, test.groups...)
		got := roundOf(q, c, h, 400).Count
		if got.Verdict != test.verdict || got.Upholds != test.upholds {
			t.Errorf("%s: it is %v, and upholds is %v", name, got.Verdict, got.Upholds)
		}
		if lost := q.Conclude(Round{Appeal: 1, Hearing: h, Count: got}); lost != (test.verdict != Passed && !test.upholds) {
			t.Errorf("%s: whether it is left with no answer is %v", name, lost)
		}
	}
}

// The honest now say 108 minutes. Liars say 99, which is within the tolerance both of that and of the old 90.
func TestACountAroundAnAnswerInBetweenUpholdsNothing(t *testing.T) {
	c := caseOf(delays)
	if got := roundOf(appealOf(c, `{"minutes":90}`), c, hearingOf(c, late(20, 99), late(19, 108)), 400).Count; got.Verdict != Passed || got.Upholds {
		t.Errorf("it is %v, and upholds is %v", got.Verdict, got.Upholds)
	}
}

const closures = `
name: closure
sources: '["http://a.example", "http://b.example"]'
prompt: How long was it closed, and why?
answer: {hours: number, began: time, cause: text}
equivalence: {hours: {within: 2}, began: {within: 5s}, cause: {principle: They name the same cause.}}
incident: {began: began, within: 30s}
award: "answer.hours > 48 ? 100 : 0"
`

func closed(seats int, hours float64, second int, cause string) group {
	return group{seats, fmt.Sprintf(`{"began":"2020-01-01T09:00:%02dZ","cause":%q,"hours":%v}`, second, cause, hours)}
}

// missesTheHonestBeginning reports whether a round has passed with a span that leaves out 39 s.
func missesTheHonestBeginning(r Round) bool {
	holdsIt := r.Began.First%60 <= 39 && 39 <= r.Began.Last%60
	return r.Count.Verdict == Passed && !holdsIt
}

// Every honest seat dates the incident at 39 s, but for one that may slip.
func TestACountTakesNoBeginningFromLiars(t *testing.T) {
	c := caseOf(closures)
	for name, groups := range map[string][]group{
		"they hold the middle number":    {closed(67, 60, 41, "gale"), closed(33, 58, 44, "gale"), closed(33, 62, 44, "gale"), closed(134, 59, 39, "gale"), closed(133, 61, 39, "gale")},
		"only their number passes":       {closed(67, 60, 44, "gale"), closed(33, 58, 44, "gale"), closed(33, 62, 44, "gale"), closed(133, 58.5, 39, "gale"), closed(133, 61.5, 39, "gale"), closed(1, 60, 20, "gale")},
		"they are most of those present": {closed(133, 60, 44, "gale"), closed(117, 60, 39, "gale"), {150, ""}},
		"with a slip, in an outage":      {closed(134, 60, 44, "gale"), closed(116, 60, 39, "gale"), {150, ""}},
		"in an outage, in two camps":     {closed(67, 60, 44, "gale"), closed(66, 60, 43, "gale"), closed(1, 60, 55, "gale"), closed(116, 60, 39, "gale"), {150, ""}},
		"with a third missing":           {closed(134, 60, 44, "gale"), closed(133, 60, 39, "gale"), {133, ""}},
	} {
		if r := roundOf(new(Question), c, hearingOf(c, groups...), 400); r.Count.Verdict != Passed || missesTheHonestBeginning(r) || !strings.Contains(string(r.Answer), ":39Z") {
			t.Errorf("%s: it is %v as %s", name, r.Count.Verdict, r.Answer)
		}
	}
	// The honest differ evenly, and the liars withhold.
	h := hearingOf(c, closed(130, 60, 40, "gale"), closed(130, 60, 39, "gale"), closed(7, 12, 39, "gale"), group{133, ""})
	if got := roundOf(new(Question), c, h, 400).Count; got.Verdict != Passed {
		t.Errorf("with 133 missing it is %v", got.Verdict)
	}
}

func TestACountTakesOnlyItsTextFromAWording(t *testing.T) {
	c := caseOf(closures)
	h := hearingOf(c, closed(29, 60, 39, "strike"), closed(1, 61.5, 41, "gale"))
	if r := roundOf(new(Question), c, h, 400, Wording{Count: Count{Verdict: Passed, Leader: 1}}); string(r.Answer) != closed(1, 60, 39, "gale").answer {
		t.Errorf("it found %s", r.Answer)
	}
}

func TestACountWaitsUntilItsArticlesAreKnown(t *testing.T) {
	c := caseOf(delays)
	for seats, known := range map[int]bool{30: false, 250: true} {
		h := hearingOf(c, late(seats, 90))
		tally := NewCounter(new(Question), c, h, among(400)).Tally()
		n := NamingOf(h, c.Template(), among(400), tally.Ladders, nil, func(seat int) []string { return []string{[]string{"planted", "true", "true"}[seat%3]} })
		n.Delay(&tally)
		if want := []Article{{Address: "true", Relied: known, Spoke: known}, {Address: "planted"}}; !slices.Equal(n.Articles, want) || tally.State.Passes() != known {
			t.Errorf("with %d seats it is %v, and names %v", seats, tally.State, n.Articles)
		}
	}
}

// The honest divide evenly between two beginnings that are equivalent. One liar gives the
// one between, which is then the median, with a number that cannot pass. The others withhold.
func TestACountIsNotVoidedByALiarWhoHoldsTheMedianBeginning(t *testing.T) {
	c := caseOf(closures)
	h := hearingOf(c, closed(130, 60, 50, "gale"), closed(130, 60, 52, "gale"), closed(7, 12, 50, "gale"), closed(1, 90, 51, "gale"), group{132, ""})
	if got := roundOf(new(Question), c, h, 400).Count; got.Verdict != Passed {
		t.Errorf("it is %v", got.Verdict)
	}
}

// seatedAs seats some groups one after another.
func seatedAs(c *contract.Case, groups ...group) *Hearing {
	h := hearingOf(c, groups...)
	h.Seats = nil
	for _, g := range groups {
		one := hearingOf(c, g)
		for _, seat := range one.Seats {
			if seat.Vote > 0 {
				seat.Vote = uint16(h.Take(c.Template(), one.Votes[0]))
			}
			h.Seats = append(h.Seats, seat)
		}
	}
	return h
}

// The first seats are honest, and give one beginning. Of a wide call beyond them, only liars have revealed so far.
func TestACountTakesNoBeginningFromLiarsWhoRevealFirst(t *testing.T) {
	c := caseOf(closures)
	if r := roundOf(new(Question), c, seatedAs(c, closed(22, 60, 39, "gale"), closed(25, 60, 44, "gale"), group{50, ""}), 400); missesTheHonestBeginning(r) {
		t.Errorf("%s passes", r.Answer)
	}
}

// Liars hold a bar of the first split rung, and scatter their beginnings to one side. A few of the honest have yet to reveal.
func TestACountTakesNoBeginningOnASplitsBar(t *testing.T) {
	c := caseOf(closures + "risk: 1e-12\n")
	q := &Question{Earlier: 1 << 20}
	rung := among(400).Ladders(new(Hearing), c.Template(), q, 0).Split[0]
	h := hearingOf(c, closed(rung.Bar/2, 60, 43, "gale"), closed(rung.Bar-rung.Bar/2, 60, 44, "gale"), closed(rung.Bar-10, 60, 39, "gale"), group{rung.Seats - 2*rung.Bar + 10, ""})
	if r := roundOf(q, c, h, 400); missesTheHonestBeginning(r) {
		t.Errorf("%s passes", r.Answer)
	}
}

// The pages are gone, and no honest seat finds anything. Liars are most of this draw, and give two new numbers.
func TestACountOfSilenceGivesNoNewAnswer(t *testing.T) {
	c := caseOf(delays)
	h := hearingOf(c, late(11, 100), late(10, 110), group{19, `{"inconclusive":"nothing_reported"}`})
	if r := roundOf(appealOf(c, `{"minutes":90}`), c, h, 400); r.Count.Verdict == Passed && !r.Count.Upholds {
		t.Errorf("%s takes the old answer's place", r.Answer)
	}
}

// The first question on a contract meets 30 seats that agree. They are enough only if it could not have picked them.
func TestACountOfAKnownDrawHasThatDrawsShareOfTheRisk(t *testing.T) {
	c := caseOf(delays)
	h := hearingOf(c, late(30, 90))
	h.ID, h.Draw.Height = 1000, 7
	for asked, want := range map[uint64]Verdict{7: Passed, 8: Open} {
		if got := roundOf(&Question{Asked: Moment{Height: asked}}, c, h, 400).Count; got.Verdict != want {
			t.Errorf("asked at height %d, it is %v", asked, got.Verdict)
		}
	}
}

func TestACountRecordsWhatDoubtItLeaves(t *testing.T) {
	c := caseOf(closures)
	for name, test := range map[string]struct {
		validators  int
		groups      []group
		first, last int64 // seconds
	}{
		"liars, a slip and an outage": {400, []group{closed(134, 60, 44, "gale"), closed(133, 60, 39, "gale"), {133, ""}}, 39, 44},
		"an even division and a slip": {400, []group{closed(133, 60, 44, "gale"), closed(133, 60, 39, "gale"), closed(1, 12, 39, "gale"), {133, ""}}, 39, 44},
		"a few more are earlier":      {400, []group{closed(120, 60, 41, "gale"), closed(147, 60, 39, "gale"), {133, ""}}, 39, 41},
		"liars and three slips":       {16, []group{closed(8, 60, 44, "gale"), closed(8, 60, 39, "gale")}, 39, 44},
		"liars and two misreadings":   {16, []group{closed(5, 60, 44, "gale"), closed(9, 60, 39, "gale"), closed(2, 12, 39, "gale")}, 39, 39},
		"liars alone":                 {400, []group{closed(133, 60, 44, "gale"), closed(267, 60, 39, "gale")}, 39, 39},
		"too many to be liars":        {400, []group{closed(200, 60, 44, "gale"), closed(200, 60, 39, "gale")}, 44, 44},
	} {
		r := roundOf(new(Question), c, hearingOf(c, test.groups...), test.validators)
		if r.Count.Verdict != Passed || r.Began.First%60 != test.first || r.Began.Last%60 != test.last {
			t.Errorf("%s: it is %v as %s", name, r.Count.Verdict, r.Answer)
		}
	}
}

// Among 16, the last rung's risk is there in every hearing, and the bars say so. All the rest is shared out.
func TestASmallNetworkSharesOutAllOfItsRiskButTheLastRungs(t *testing.T) {
	const lastRung = 1.1e-4 // five liars, and five slips among eleven
	c, beyond := caseOf(delays+"risk: 1e-3\n"), 0.0
	for earlier := range uint64(100) {
		risk := among(16).Ladders(new(Hearing), c.Template(), &Question{Earlier: earlier}, 0).SureRisk
		if risk < lastRung {
			t.Fatalf("question %d is said to have a risk of only %.2g", earlier+1, risk)
		}
		beyond += risk - lastRung
	}
	if beyond > c.Template().Risk {
		t.Errorf("beyond that, 100 questions give liars a chance of %.2g", beyond)
	}
}

// Liars hold a bar of the first split rung in some draw of very many. That is far likelier than this question's share of the risk.
func TestASplitsBarHasNoArticleReliedOn(t *testing.T) {
	c := caseOf(delays + "risk: 1e-12\n")
	h := hearingOf(c, late(400, 90))
	ladders := among(400).Ladders(h, c.Template(), &Question{Earlier: 1 << 20}, 0)
	rung := ladders.Split[0]
	n := NamingOf(h, c.Template(), among(400), ladders, nil, func(seat int) []string {
		if rung.Seats-rung.Bar <= seat && seat < rung.Seats {
			return []string{"planted"}
		}
		return nil
	})
	if n.Articles[0].Relied {
		t.Errorf("%d of the first %d seats have an article relied on, whatever the risk", rung.Bar, rung.Seats)
	}
}

// Everyone is called and nobody is away, but liars need no model, and so answer first. One honest seat has slipped.
func TestACountTakesNoBeginningFromLiarsWhileTheHonestRead(t *testing.T) {
	c := caseOf(closures)
	k := NewCounter(new(Question), c, hearingOf(c, closed(133, 60, 44, "gale"), closed(1, 60, 45, "gale"), closed(133, 60, 39, "gale"), group{133, ""}), among(400))
	if got := k.Tally(); got.State != count.Dating {
		t.Errorf("it is %v", got.State)
	}
}

// Validators leave during every round of a first answer, so that each has a fresh draw.
func TestFreshDrawsShareTheirStagesRisk(t *testing.T) {
	c, q, total := caseOf(delays), new(Question), 0.0
	for epoch := range uint64(FirstRounds) {
		h := &Hearing{Draw: Draw{Epoch: epoch}}
		total += among(400).Ladders(h, c.Template(), q, 0).SureRisk
		q.Conclude(Round{Hearing: h, Count: Count{Verdict: Repeated}})
	}
	if total > c.Template().Risk/2 {
		t.Errorf("they give liars a chance of %.2g, and the whole contract's risk is %g", total, c.Template().Risk)
	}
}

// Each stage in turn has every round that it can: the earlier ones took one each.
func TestAppealsThatBorrowRoundsKeepToTheRisk(t *testing.T) {
	const appeals = 6
	c, total := caseOf(delays), 0.0
	for stage := range 1 + appeals {
		q := &Question{Rounds: make([]Round, stage), Appeals: make([]Appeal, stage)}
		for i := range q.Rounds {
			q.Rounds[i] = Round{Appeal: i, Hearing: new(Hearing)}
		}
		for i := range stage - 1 {
			q.Appeals[i].Result = Lost
		}
		for h := new(Hearing); q.RoundsLeft() > 0; h = (&Hearing{Repeat: true}) {
			total += among(400).Ladders(h, c.Template(), q, stage).SureRisk
			q.Conclude(Round{Appeal: stage, Hearing: h, Count: Count{Verdict: Repeated}})
		}
	}
	if total > c.Template().Risk/2 { // The first question of a contract has half.
		t.Errorf("they give liars a chance of %.2g, and the whole contract's risk is %g", total, c.Template().Risk)
	}
}

// Only the few who say 52 hours are near all the honest. Each liar gives a number of its own, which more seats are near than most honest ones, and a text of its own.
func TestACountIsNotVoidedByDecoysOfManyKinds(t *testing.T) {
	c := caseOf(closures)
	groups := []group{closed(70, 53.9, 39, "strike")}
	for i := range 133 {
		groups = append(groups, closed(1, 48.4+float64(i)/100, 39, strings.Repeat("x", 1+i)))
	}
	for i := range 190 {
		groups = append(groups, closed(1, 50.3+float64(i)/1e4, 39, "strike"))
	}
	if r := roundOf(new(Question), c, hearingOf(c, append(groups, closed(7, 52, 39, "strike"))...), 400); r.Count.Verdict != Passed || r.Ruling.Award != 100 {
		t.Errorf("it is %v, with %d agreeing", r.Count.Verdict, r.Count.Agreed.Len())
	}
}

// If five seats could pass it, an appeal that found its pages gone would give the deadline's answer.
func TestACountOfAReportAfterTheDeadlineIsSure(t *testing.T) {
	deadline := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	terms := caseOf(delays + `deadline: {at: 'timestamp("2020-01-01T00:00:00Z")', answer: {minutes: 999}}`).Terms(0)
	for asked, want := range map[time.Time]Verdict{deadline.Add(-time.Hour): Passed, deadline: Open} {
		c := must(contract.Cover{{Terms: terms}}.Ask([]byte("{}"), asked))
		if got := roundOf(new(Question), c, hearingOf(c, late(5, 10)), 400).Count.Verdict; got != want {
			t.Errorf("asked at %v, it is %v", asked, got)
		}
	}
}

// The leader's beginning is its own, and its text has not passed.
func TestACountOffersTheTextsOfTheFirstSeatsThatAgree(t *testing.T) {
	c := caseOf(closures)
	h := hearingOf(c, closed(1, 60, 44, "storm"), closed(1, 12, 39, "calm"), closed(48, 60, 39, "gale"))
	r := roundOf(new(Question), c, h, 400, Wording{})
	if offer := NewCounter(new(Question), c, h, among(400)).NextOffer(&r); !slices.Equal(offer, []int{0, 2, 3, 4, 5, 6, 7}) {
		t.Errorf("the texts of seats %v are offered", offer)
	}
}

// The first seat lies, with any three figures. One figure among those that pay is too early, so its middle, its award and what it would show can all differ.
func TestACountIsLedOnlyToWhatTheHonestBearOut(t *testing.T) {
	source := strings.NewReplacer(`"http://b.example"`, `"http://b.example", "http://c.example"`, "> 60", "> 60 && answer.minutes != 70.0").Replace(delays)
	c := caseOf(source + "too_early_if: answer.minutes == 70.0 || answer.minutes < 20\n")
	figures := []int{10, 52, 61, 62, 70, 78, 79, 90}
	for _, honest := range figures {
		owed := roundOf(new(Question), c, hearingOf(c, late(40, honest)), 400)
		for lie := range len(figures) * len(figures) * len(figures) {
			var sites []contract.Answer
			for rest := lie; len(sites) < 3; rest /= len(figures) {
				sites = append(sites, must(c.Template().ParseAnswer([]byte(late(1, figures[rest%len(figures)]).answer))))
			}
			h := hearingOf(c, late(40, honest))
			h.Seats[0].Vote = uint16(h.Take(c.Template(), c.Template().PackVote(c.VoteOf(sites...))))
			r := roundOf(new(Question), c, h, 400)
			if !r.Ruling.Agrees(owed.Ruling) || !c.Alike(owed.Ruled(c.Template()).Answer, r.Ruled(c.Template()).Answer) {
				t.Fatalf("the honest say %d, and a lie of %v passes as %s, with %+v", honest, sites, r.Answer, r.Ruling)
			}
		}
	}
}
