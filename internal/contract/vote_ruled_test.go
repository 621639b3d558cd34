package contract

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/rules/payout"
)

// nearSites returns a question that pays for over 45.1 hours, on a cover that ends at noon on 10 June.
func nearSites() (*Case, func(hour int, hours float64) Answer) {
	template := must(Parse(edited(sevenSites, "quorum: 2", "answer: {hours: number, began: time}", "equivalence: {hours: {within: 2}, began: {within: 12h}}",
		"incident: {began: began, within: 72h}", "award: 'answer.hours > 45.1 ? 900 : 0'")))
	c := must(Cover{{june(1, 0), june(10, 12), must(template.Bind([]byte("{" + sites + "}")))}}.Ask(nil, june(20, 0)))
	return c, func(hour int, hours float64) Answer {
		return c.answer(fmt.Sprintf(`{"hours":%g,"began":%q}`, hours, june(10, hour).Format(time.RFC3339)))
	}
}

// Two sites of three have one ruling, though not the same values. The third says anything, and any of them is heard last.
func TestOneSiteOfThreeDecidesNothingWithinTheTolerance(t *testing.T) {
	c, report := nearSites()
	for _, honest := range [][2]Answer{
		{report(22, 55), report(22, 55)}, {report(22, 54), report(22, 56)}, {report(13, 55), report(22, 55)}, // after the cover
		{report(11, 46), report(11, 46)}, {report(11, 46), report(11, 47.5)}, {report(2, 46), report(11, 46)}, // due
		{report(11, 45), report(11, 45)}, {report(11, 45), report(11, 43.5)}, // too short
	} {
		due := must(c.Award(honest[0]))
		for _, hour := range []int{0, 11, 13, 17, 23} {
			for _, hours := range []float64{20, 44.2, 45.5, 46.5, 55} {
				for place := range 3 {
					reports := slices.Insert([]Answer{honest[0], honest[1]}, place, report(hour, hours))
					for unknown := range 2 {
						got := c.heard(reports[:3-unknown], unknown)
						if (unknown == 0 || !got.Waits) && got.Ruling.Award != due {
							t.Fatalf("%s with %d unheard give %s, though %d is due", reports, unknown, got, due)
						}
					}
				}
			}
		}
	}
}

// spanSites returns a question that pays for over 48 hours between two times, which are given in hours from 10 June.
func spanSites() (*Case, func(began, ended int) Answer) {
	c := editedCase(sevenSites, "quorum: 2", "answer: {began: time, ended: time}", "equivalence: {began: {within: 3h}, ended: {within: 3h}}",
		"award: 'hours(answer.ended - answer.began) > 48.0 ? 900 : 0'")
	return c, func(began, ended int) Answer {
		return c.answer(fmt.Sprintf(`{"began":%q,"ended":%q}`, june(10, began).Format(time.RFC3339), june(10, ended).Format(time.RFC3339)))
	}
}

// Two sites agree, though not to the hour. A third is far off, or silent. The award is theirs, and so is that of the answer which is shown.
func TestASiteThatBacksNothingCannotMixTwoOthersValues(t *testing.T) {
	span, lasted := spanSites()
	for _, reports := range [][3]Answer{
		{lasted(0, 47), lasted(2, 49), lasted(-100, 200)},
		{lasted(0, 49), lasted(2, 51), lasted(20, 30)},
		{lasted(0, 53), lasted(2, 51), NothingReported},
	} {
		for place := range 3 {
			got := span.heard(slices.Concat(reports[place:], reports[:place]), 0)
			if due := must(span.Award(reports[0])); got.Ruling.Award != due || must(span.Award(got.Shown)) != due {
				t.Errorf("%s give %s", reports, got)
			}
		}
	}
}

// The third site is nearer to one in its date, and to the other in its number. At most one site would have the claim paid.
func TestASiteThatIsFarOffBreaksNoTieByItsDate(t *testing.T) {
	c, closure := nearSites()
	for _, reports := range [][3]Answer{
		{closure(11, 45), closure(13, 46), closure(-200, 500)}, // too short, and after the cover
		{closure(0, 46), closure(11, 44.5), closure(-48, 41)},
	} {
		for place := range 3 {
			if got := c.heard(slices.Concat(reports[place:], reports[:place]), 0); got.Ruling.Award > 0 {
				t.Errorf("%s give %s, which is paid", reports, got)
			}
		}
	}
}

func TestATieOnTwoNumbersIsPaidWhatBothSitesWouldPay(t *testing.T) {
	for _, award := range []string{"1", "'answer.before - answer.after >= 10.0 ? 900 : 0'"} {
		c := editedCase(sevenSites, "quorum: 2", "answer: {began: time, before: number, after: number}", "equivalence: {began: {within: 2h}, before: {within: 3}, after: {within: 3}}", "award: "+award)
		got := c.heard([]Answer{
			c.answer(`{"began":"2027-06-10T10:00:00Z","before":102,"after":91}`), c.answer(`{"began":"2027-06-10T11:00:00Z","before":100,"after":89}`),
		}, 0)
		if got.Ruling.Award == 0 || must(c.Award(got.Shown)) != got.Ruling.Award {
			t.Errorf("under the award %s: got %s", award, got)
		}
	}
}

// Two sites say 47 hours. A third is within the tolerance of both, and has the earlier beginning with the later end.
func TestOneSiteWithinTheToleranceCannotMixTwoOthersValues(t *testing.T) {
	c, lasted := spanSites()
	if got := c.counted(lasted(0, 47), lasted(2, 49), lasted(0, 49)); got.Ruling.Award > 0 {
		t.Errorf("%s is paid on one site's word", got)
	}
}

func TestChoicesAreNotWeighedByTheirSpelling(t *testing.T) {
	c := editedCase(sevenSites, "quorum: 2", "answer: {level: {type: choice, of: [low, medium, high]}}", `award: '{"low": 1, "medium": 2, "high": 3}[answer.level]'`,
		`equivalence: {level: {predicate: 'proposed == own || proposed == "medium" || own == "medium"'}}`)
	for said, want := range map[string]string{"low medium high": "medium", "low low medium": "low", "high medium medium": "medium", "high high medium": "high"} {
		var reports []Answer
		for level := range strings.FieldsSeq(said) {
			reports = append(reports, c.answer(`{"level":"`+level+`"}`))
		}
		for place := range 3 {
			for unknown := range 2 {
				got := c.heard(slices.Concat(reports[place:], reports[:place])[:3-unknown], unknown)
				if (unknown == 0 || !got.Waits) && got.Shown.String() != `{"level":"`+want+`"}` {
					t.Errorf("%s, turned by %d, with %d unheard give %s, want %s", said, place, unknown, got, want)
				}
			}
		}
	}
}

// Two sites put a number on either side of a threshold, and a third gives a bound.
func TestABoundHasItsSayInATie(t *testing.T) {
	for _, c := range []struct {
		bound, pays string
		want        int64
	}{{"over 48", "> 48.0", 900}, {"over 48", "> 48.5", 0}, {"under 48", "< 48.0", 900}, {"under 48", "> 48.0", 0}, {"over 24", "> 48.0", 0}} {
		k := editedCase(sevenSites, "quorum: 2", "answer: {hours: {type: number, min: 0}}", "equivalence: {hours: {within: 2}}", "award: 'answer.hours "+c.pays+" ? 900 : 0'")
		reports := []Answer{k.answer(`{"hours":49}`), k.answer(`{"hours":"` + c.bound + `"}`), k.answer(`{"hours":47.5}`)}
		for place := range 3 {
			if got := k.heard(slices.Concat(reports[place:], reports[:place]), 0); got.Ruling.Award != c.want {
				t.Errorf("%s give %s, though %d is due if it is %s", reports, got, c.want, c.pays)
			}
		}
	}
}

// As many sites say 44.2 hours as 46, and the rest are silent or vague. A policy is paid what both would give it, whichever way its award runs.
func TestAnEvenTieOnANumberPaysNothingOnOneSitesWord(t *testing.T) {
	for award, want := range map[string]Ruling{
		"answer.hours < 45.1 ? 900 : 0":   {Note: AcrossThreshold},
		"answer.hours > 45.1 ? 900 : 0":   {Note: AcrossThreshold},
		"answer.hours < 45.1 ? 900 : 300": {Note: AcrossThreshold},
		"answer.hours < 48.0 ? 900 : 0":   {Award: 900},
		"answer.hours > 48.0 ? 900 : 0":   {},
	} {
		c := editedCase(sevenSites, "quorum: 2", "answer: {hours: {type: number, min: 0}}", "equivalence: {hours: {within: 2}}", "award: '"+award+"'")
		for _, said := range []string{"44.2, 46", "46, 44.2, 46, 44.2", "44.2, 46, over 24"} {
			var reports []Answer
			for hours := range strings.SplitSeq(said, ", ") {
				reports = append(reports, c.answer(`{"hours":"`+hours+`"}`))
			}
			for heard := 2; heard <= len(reports); heard++ {
				got := c.heard(reports[:heard], len(reports)-heard)
				if (heard == len(reports) || !got.Waits) && !got.Ruling.Agrees(want) {
					t.Errorf("%d of %s give %s, and under %s that is %+v", heard, said, got, award, got.Ruling)
				}
			}
		}
	}
}

// Only two sites report. One says that it began within the cover, and the other that it did not.
func TestOneSiteOfTwoDecidesNothingWithinTheTolerance(t *testing.T) {
	c, report := nearSites()
	if got := c.counted(report(11, 55), report(22, 55)); got.Ruling.Award > 0 {
		t.Errorf("%s is paid on one site's word", got)
	}
}

// Two sites have one ruling, whether or not they back each other, and the third says anything.
func TestOneSiteOfThreeDecidesNoRulingOnTwoFields(t *testing.T) {
	span, lasted := spanSites()
	cover, closure := nearSites()
	var spans, closures []Answer
	for _, a := range []int{-3, 0, 2, 4} {
		for _, b := range []int{46, 47, 49, 51, 53} {
			spans, closures = append(spans, lasted(a, b)), append(closures, closure(11+3*a, float64(b)/2+21))
		}
	}
	for c, reports := range map[*Case][]Answer{span: spans, cover: closures} {
		for i, a := range reports {
			for _, b := range reports[i:] {
				due := must(c.Award(a))
				for _, third := range reports {
					got := c.counted(third, a, b)
					if due == must(c.Award(b)) && due != got.Ruling.Award && (c.Alike(a, b) || c.IsReport(Ruled(got))) {
						t.Fatalf("%s and %s are both worth %d, and with %s give %s", a, b, due, third, got)
					}
				}
			}
		}
	}
}

// Only two sites report. A policy gets what both would give it, and is not denied on the word of one.
func TestAnEvenTieIsRuledOnForEachPolicy(t *testing.T) {
	const conflict = -1
	for _, c := range []struct {
		field, rule, award, a, b string
		want                     int64
	}{
		{"time", "within: 3h", `answer.x < timestamp("2027-06-10T12:00:00Z") ? 900 : 0`, `"2027-06-10T11:00:00Z"`, `"2027-06-10T13:00:00Z"`, conflict},
		{"time", "within: 3h", `answer.x > timestamp("2027-06-10T12:00:00Z") ? 900 : 0`, `"2027-06-10T11:00:00Z"`, `"2027-06-10T13:00:00Z"`, conflict},
		{"time", "within: 3h", `answer.x > timestamp("2027-06-01T12:00:00Z") ? 900 : 0`, `"2027-06-10T11:00:00Z"`, `"2027-06-10T13:00:00Z"`, 900},
		{"time", "within: 3h", `answer.x < timestamp("2027-06-01T12:00:00Z") ? 900 : 0`, `"2027-06-10T11:00:00Z"`, `"2027-06-10T13:00:00Z"`, 0},
		{"duration", "within: 3h", `answer.x < duration("48h") ? 900 : 0`, `"47h"`, `"49h"`, conflict},
		{"duration", "within: 3h", `answer.x < duration("48h") ? 900 : 300`, `"47h"`, `"49h"`, conflict},
		{"{type: choice, of: [low, high]}", "predicate: 'true'", `answer.x == "low" ? 900 : 0`, `"low"`, `"high"`, conflict},
		{"{type: choice, of: [low, high]}", "predicate: 'true'", `answer.x == "low" ? 900 : 300`, `"low"`, `"high"`, conflict},
	} {
		k := editedCase(sevenSites, "quorum: 2", "answer: {x: "+c.field+"}", "equivalence: {x: {"+c.rule+"}}", "award: '"+c.award+"'")
		a, b := k.answer(`{"x":`+c.a+`}`), k.answer(`{"x":`+c.b+`}`)
		for _, got := range []finding{k.counted(a, b), k.counted(b, NothingReported, a)} {
			if k.IsReport(Ruled(got)) == (c.want == conflict) || got.Ruling.Award != max(c.want, 0) {
				t.Errorf("%s and %s give %s under %s", c.a, c.b, got, c.award)
			}
		}
	}
}

// Two sites are outside the bracket, one on each side. They do not deny the middle, or every bracket would be closed unpaid.
func TestABracketIsNotDeniedThoughMostSitesAreOutsideIt(t *testing.T) {
	for low, want := range map[int]int64{70: 0, 72: 900, 74: 0} {
		c := editedCase(sevenSites, "quorum: 2", "answer: {high: int, at: time}", "equivalence: {high: {within: 2}, at: {within: 3h}}",
			fmt.Sprintf(`award: 'answer.at > timestamp("2027-06-01T00:00:00Z") && answer.high >= %d && answer.high <= %d ? 900 : 0'`, low, low+1))
		at := func(hour, high int) Answer {
			return c.answer(fmt.Sprintf(`{"high":%d,"at":%q}`, high, june(10, hour).Format(time.RFC3339)))
		}
		if got := c.counted(at(14, 71), at(15, 72), at(16, 74)); got.Ruling.Award != 0 || got.Ruling.High != want || c.IsReport(Ruled(got)) != (want == 0) {
			t.Errorf("the bracket from %d gets %s", low, got)
		}
	}
}

// One of the sites on either side is beyond the tolerance. Every bracket is told the median, so just one of them pays.
func TestOneBracketPaysThoughASiteIsFarOutsideIt(t *testing.T) {
	for median, sites := range map[int][][]int{72: {{71, 72, 75}, {71, 72, 90}, {60, 71, 72, 72, 76}}, 73: {{60, 73, 74}}} {
		for low := 68; low < 78; low += 2 {
			c := editedCase(sevenSites, "quorum: 2", "answer: {high: int}", "equivalence: {high: {within: 2}}", fmt.Sprintf("award: 'answer.high >= %d && answer.high <= %d ? 900 : 0'", low, low+1))
			high := func(n int) Answer { return c.answer(fmt.Sprintf(`{"high":%d}`, n)) }
			for _, highs := range sites {
				var reports []Answer
				for _, n := range highs {
					reports = append(reports, high(n))
				}
				if got := c.counted(reports...); got.String() != high(median).String() {
					t.Errorf("of %v, the bracket from %d is told %s", highs, low, got)
				}
			}
		}
	}
}

// Up to seven sites differ a little on a value and its beginning, and some are far off or down.
// If the middle is worth what the true median is, whatever those that are down would say, the reports change nothing.
func TestReportsNeverOutvoteATrueMedian(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	for _, field := range []struct{ kind, within, read, form string }{{"number", "2", "answer.x", "%d"}, {"duration", "2h", "hours(answer.x)", `"%dh"`}} {
		for _, award := range []string{"X > 71.5 ? 700 : 0", "X < 71.5 ? 700 : 0", "int(X) * 10", "X >= 72.0 && X <= 73.0 ? 100 : 0", "X >= 74.0 ? 50 : X >= 72.0 ? 100 : 0"} {
			template := must(Parse(edited(sevenSites, "quorum: 2", "answer: {x: "+field.kind+", began: time}", "equivalence: {x: {within: "+field.within+"}, began: {within: 12h}}",
				"incident: {began: began, within: 72h}", "award: '"+strings.ReplaceAll(award, "X", field.read)+"'")))
			c := must(Cover{{june(1, 0), june(15, 0), must(template.Bind([]byte("{" + sites + "}")))}}.Ask(nil, june(20, 0)))
			report := func(x int) Answer {
				return c.answer(fmt.Sprintf(`{"x":`+field.form+`,"began":%q}`, x, june(10, r.IntN(2)).Format(time.RFC3339)))
			}
			for range 2000 {
				var values []int
				var reports []Answer
				for range 2 + r.IntN(5) {
					x := []int{60, 70, 71, 71, 72, 72, 73, 73, 74, 90}[r.IntN(10)]
					values, reports = append(values, x), append(reports, report(x))
				}
				down := r.IntN(2)
				got := c.without(down, reports...)
				if !c.IsReport(Ruled(got)) {
					continue
				}
				slices.Sort(values)
				all := len(values) + down
				medians := values[(all-1)/2-down : all/2+1]
				owed := must(c.Award(report(medians[0])))
				if slices.ContainsFunc(medians, func(x int) bool { return must(c.Award(report(x))) != owed }) {
					continue
				}
				if owed < got.Ruling.Award || owed > max(got.Ruling.Award, got.Ruling.High) {
					t.Errorf("under %s, %s and %d down give %+v, and the median is owed %d", award, reports, down, got.Ruling, owed)
				}
			}
		}
	}
}

// Four sites of five settle the middle. Two would pay and two would not, one because its page is stale, so the fifth would decide.
func TestThoseHeardFirstDenyNothingByATie(t *testing.T) {
	c, report := nearSites()
	if got := c.without(1, report(0, 45), report(0, 46), report(0, 46), report(-400, 46)); got.Ruling.Decides() {
		t.Errorf("got %s", got)
	}
}

// Two sites say 47 hours and two say 49, of which one may be lying. The fifth would decide, and is down.
func TestATieOnTwoFieldsIsNotPaidWhileASiteIsDown(t *testing.T) {
	c, lasted := spanSites()
	if got := c.without(1, lasted(0, 47), lasted(0, 49), lasted(0, 49), lasted(2, 49)); !got.Waits && got.Ruling.Award > 0 {
		t.Errorf("%s is paid on the word of two sites of five", got)
	}
}

// Four sites of five have settled each field's middle, but two of them would pay and two would not.
func TestASiteIsWaitedForIfItCouldTipARulingOnTwoFields(t *testing.T) {
	c, lasted := spanSites()
	if got := c.heard([]Answer{lasted(0, 47), lasted(0, 49), lasted(0, 49), lasted(2, 49)}, 1); !got.Waits {
		t.Errorf("got %s", got)
	}
}

// A liar's vote is well formed, but its statements have nothing to do with each other.
func TestAHostileVoteIsHarmless(t *testing.T) {
	for _, award := range []string{
		`answer.closed && answer.h > 48.0 && answer.d < duration("3h") ? 900 : 0`,
		`answer.h > 47.0 && answer.h < 50.0 && answer.n > 1 ? 900 : 5`,
		`100 / answer.n + size(answer.cause)`,
		`answer.cause.contains("fog") && size(answer.l) > 0 ? int(answer.h) : 0`,
		`answer.l[0] + (answer.k == "a" ? 1 : 0)`,
	} {
		for _, more := range []string{"risk: 1e-9", "too_early_if: answer.n > 2", "combine: {h: interval}", `settle: {pay: "award + answer.n + size(answer.l)"}`,
			`settle: {pay: "award / answer.n - int(answer.h)"}`} {
			template := must(Parse(edited(
				"answer: {closed: bool, began: {type: time, only_if: closed}, h: {type: number, only_if: closed}, n: int, d: {type: duration, only_if: closed},"+
					" k: {type: choice, of: [a, b]}, l: {type: list, of: int, max: 3}, cause: {type: text, only_if: closed}, s: text}",
				"equivalence: {closed: exact, began: {within: 12h}, h: {within: 2}, n: {within: 1}, d: {within: 1h},"+
					" k: {predicate: 'true'}, l: exact, cause: {principle: Same.}, s: unchecked}",
				"incident: {began: began, within: 72h}", "award: '"+award+"'", more)))
			terms := must(template.Bind([]byte("{" + sites + "}")))
			c := must(Cover{{june(1, 0), june(10, 12), terms}, {june(10, 12), june(15, 0), terms}}.Ask(nil, june(20, 0)))
			var old *Ruled
			for i, sent := range hostileVotes(template, 4000) {
				vote := must(template.UnpackVote(template.PackVote(sent)))
				c.VoteWork(vote)
				got, err := c.RuleVote(vote, old, i%2 == 0)
				if old = nil; err != nil || got.Waits {
					continue
				}
				if got.Began.First > got.Began.Last || got.Ruling.Award < 0 {
					t.Fatalf("%v gives %+v", vote, got)
				}
				must(template.ParseResult(got.Shown.JSON()))
				old = &got
			}
		}
	}
}

// hostileVotes returns so many that a node would take for votes.
func hostileVotes(t *Template, n int) (votes []Vote) {
	r := rand.New(rand.NewPCG(1, 1))
	one := func(of ...string) string { return of[r.IntN(len(of))] }
	var pool []Answer
	for range 1000 {
		a, err := t.ParseAnswer(fmt.Appendf(nil, `{"closed":%s,"began":%q,"h":%s,"n":%s,"d":%q,"k":%q,"l":%s,"cause":%q,"s":"x"}`,
			one("true", "true", "true", "false"),
			one("2027-06-10T11:00:00Z", "2027-06-10T13:00:00Z", "2027-06-25T13:00:00Z", "1970-01-01T00:00:00Z", "1969-01-01T00:00:00Z", "2027-06-15T01:00:00Z"),
			one("47", "49", "48", "51", `{"over":3}`, `{"under":49}`, `{"at_least":47,"at_most":49}`),
			one("0", "1", "2", "3", "-1", `{"at_most":2}`), one("2h", "4h"), one("a", "b"), one("[]", "[1]", "[-5,2]"), one("fog", "storm", "")))
		if err == nil {
			pool = append(pool, must(t.Unpack(t.Pack(a))), must(t.Unpack(t.Pack(t.WithoutText(a)))))
		}
	}
	for range n {
		voices := make([]Voice, 2)
		for i := range voices {
			voices[i].Kind = anyOf(r, Silent, Unheard, Unclear)
			if r.IntN(6) > 0 {
				voices[i] = Saying(anyOf(r, pool...), []Answer{anyOf(r, pool...), anyOf(r, pool...)}[:r.IntN(2)*r.IntN(3)]...)
			}
		}
		votes = append(votes, Vote{Voices: voices}, Vote{Voices: []Voice{voices[0], voices[0]}})
	}
	return votes
}

// A finding is what a seat's vote comes to.
type finding Ruled

func (f finding) String() string { return f.Answer.String() }

// ruled takes some sites' reports, and so many more sites that are unheard, through the log to their ruling.
func (c *Case) ruled(patient bool, unheard int, reports []Answer) finding {
	voices := c.VoteOf(slices.Concat(reports, make([]Answer, unheard+2))...).Voices[:len(reports)+unheard]
	voices = append(voices, make([]Voice, max(len(c.VoteOf().Voices)-len(voices), 0))...)
	return finding(must(c.RuleVote(must(c.template.UnpackVote(c.template.PackVote(Vote{Voices: voices}))), nil, patient)))
}

func (c *Case) heard(reports []Answer, unheard int) finding { return c.ruled(true, unheard, reports) }
func (c *Case) counted(reports ...Answer) finding           { return c.ruled(true, 0, reports) }
func (c *Case) without(down int, reports ...Answer) finding { return c.ruled(false, down, reports) }

func TestAVoteDoesWithoutASiteOnlyIfThatCouldChangeNothing(t *testing.T) {
	c, report := nearSites()
	for _, test := range []struct {
		a, b    Answer
		settled bool
	}{
		{report(0, 55), report(2, 56), true}, {report(0, 30), report(2, 31), true}, {report(13, 55), report(22, 56), true},
		{report(0, 44.2), report(0, 46), false}, {report(11, 55), report(22, 55), false}, {report(11, 45), report(13, 46), true},
	} {
		got := c.heard([]Answer{test.a, test.b}, 1)
		if got.Waits == test.settled || test.settled && got.Ruling.Award != must(c.Award(test.a)) {
			t.Errorf("%s and %s give %+v", test.a, test.b, Ruled(got))
		}
	}
	if got := c.without(2, report(0, 55), report(2, 56)); !got.Waits {
		t.Errorf("two sites that are down could outvote %s", got)
	}
}

// Any liar can send these. Each is refused, or is ruled on like any other vote.
func TestADamagedVoteIsHarmless(t *testing.T) {
	c, report := nearSites()
	sound := c.template.PackVote(Vote{Voices: []Voice{Saying(report(0, 55), report(2, 56)), Saying(report(3, 56)), {}, {}, {}, {}, {Kind: Unheard}}})
	for i := range sound {
		for b := range 256 {
			for _, packed := range [][]byte{slices.Concat(sound[:i], []byte{byte(b)}, sound[i+1:]), slices.Concat(sound[:i], []byte{byte(b)})} {
				vote, err := c.template.UnpackVote(packed)
				if err != nil {
					continue
				}
				got, _ := c.RuleVote(vote, nil, true)
				if got.Began.First > got.Began.Last || !slices.Equal(c.template.PackVote(vote), packed) {
					t.Fatalf("%x gives %+v", packed, got)
				}
			}
		}
	}
}

// The first second of 1970 is also how a report with no beginning is dated, and the other site's is less than that.
func TestBeginningsAround1970AreHarmless(t *testing.T) {
	c, _ := nearSites()
	at := func(began string) Answer { return c.answer(`{"began":"` + began + `","hours":55}`) }
	if got := c.counted(at("1969-12-31T23:00:00Z"), at("1970-01-01T00:00:00Z")); got.Began.First > -3600 || got.Ruling.Note != OutsideCover {
		t.Errorf("it is %+v", Ruled(got))
	}
}

// Sites and seats agree on these only within a tolerance, or by a model's word, so one site could have moved the payment.
func TestMoneyMayReadOnlyExactThings(t *testing.T) {
	for edit, sound := range map[string]bool{
		`settle: {pay: "award - answer.salvage"}`:                                                false,
		`settle: {pay: "state.claims > 0 ? award - answer.salvage : award"}`:                     false,
		`settle: {pay: "award - answer.count"}`:                                                  false, // which can come as bounds
		`settle: {pay: 'answer.warned < timestamp("2027-06-10T12:00:00Z") ? award : award / 2'}`: false,
		`settle: {state: {claims: "answer.salvage"}}`:                                            false,
		`settle: {state: {claims: "size(answer.cause)"}}`:                                        false,
		`settle: {pay: "[answer][0].salvage"}`:                                                   false,
		`award: 'answer.cause.contains("sabotage") ? 0 : 900'`:                                   false,
		`award: size([answer][0].cause)`:                                                         false,
		`too_early_if: size(answer.cause) > 3`:                                                   false,
		`award: math.greatest(5000 - answer.salvage, 0)`:                                         true,
		`settle: {pay: "answer.sunk ? award : 0"}`:                                               true,
	} {
		c := editedCase(sevenSites, "quorum: 2", "answer: {sunk: bool, salvage: int, count: int, warned: time, cause: text}", "state: {claims: {type: int, initial: 0}}", "award: 900",
			"equivalence: {sunk: exact, salvage: {within: 200}, count: exact, warned: {within: 12h}, cause: {principle: P}}", edit)
		if refusal := c.template.CheckExact(); (refusal == nil) != sound || refusal != nil && refusal.Fix == "" {
			t.Errorf("%s gets %v", edit, refusal)
		}
	}
}

// Two sites tie across a threshold. That pays nothing and closes nothing, and once a third has spoken the whole is paid.
func TestATieUsesUpNoSolePayment(t *testing.T) {
	for _, c := range []struct{ field, within, test, first, second string }{
		{"number", "2", "answer.x > 48.0", "47.5", "49"},
		{"number", "2", "answer.x < 48.0", "49", "47.5"},
		{"number", "2", "answer.x > 48.0", `"over 24"`, "49"},
		{"number", "2", "[24, 48].filter(h, answer.x > h).size() == 2", "47.5", "49"},
		{"duration", "2h", "answer.x > hours(48)", `"47h"`, `"49h"`},
		{"time", "2h", `answer.x > timestamp("2027-06-10T12:00:00Z")`, `"2027-06-10T11:00:00Z"`, `"2027-06-10T13:00:00Z"`},
	} {
		k := editedCase(sevenSites, "quorum: 2", "pays: once", "answer: {x: "+c.field+"}", "equivalence: {x: {within: "+c.within+"}}", "award: '"+c.test+" ? 1000 : 100'",
			"state: {closed: {type: bool, initial: 'false'}}", "settle: {state: {closed: 'true'}}")
		const open = `{"closed":false}`
		first, second := k.answer(`{"x":`+c.first+`}`), k.answer(`{"x":`+c.second+`}`)
		tie, figure := k.counted(first, second), k.counted(first, second, second)
		paid, state, err := k.SettleOn(payout.Basis{State: []byte(open)}, tie.Ruling, tie.Shown, k.Terms(0))
		if paid.Paid != 0 || string(state) != open || err != nil || figure.Ruling.Award != 1000 {
			t.Errorf("%+v: the tie is paid %d and leaves %s (%v), and the figure is %+v", c, paid.Paid, state, err, figure.Ruling)
		}
	}
}

const sevenSites = `sources: '["a", "b", "c", "d", "e", "f", "g"].map(s, "http://" + s + ".example/")'`

// The award is the same at both ends of the day, and another within it.
func TestADayIsNotRuledOnByItsEnds(t *testing.T) {
	for test, decided := range map[string]bool{
		`clock(answer.when, "UTC") >= "18:00" && clock(answer.when, "UTC") < "20:00"`:                      false,
		`weekday(answer.when, "UTC") != "Thursday"`:                                                        false,
		`date(answer.when, "UTC") == "2027-06-10"`:                                                         false,
		`answer.when > at("2027-06-10", "09:00", "UTC") && answer.when < at("2027-06-10", "11:00", "UTC")`: false,
		`answer.when < at("2027-07-01", "09:00", "UTC")`:                                                   true,
	} {
		c := editedCase("answer: {when: time}", "equivalence: {when: {within: 3h}}", "award: '"+test+" ? 900 : 0'")
		if got := must(c.Rule(c.answer(`{"when":"2027-06-10"}`))); got.Decides() != decided {
			t.Errorf("%s gives %+v", test, got)
		}
	}
}
