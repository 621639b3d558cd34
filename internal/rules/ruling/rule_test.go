package ruling_test

import (
	"cmp"
	"iter"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
)

var (
	allWords   = strings.Fields("- ? ! no 31 47 48 49 49/2 51/2 53 55 70 110 20+ 50+ 47..49 55@3 49@2 55@0..5 55@14 3@96 55@96 53|31 49|47 47|48 48|49 53|70 55|no 55|55@96")
	fewWords   = strings.Fields("- ? ! 31 47 49 55 20+ 49|31 55@96")
	oldAnswers = strings.Fields("55 49 31 48 110 50+")
)

// A hearing is one seat's sites, in the oracle's words, and all else that a ruling takes.
type hearing struct {
	words                    []string
	policy, old, combine     string
	quorum                   int // 2, if it is 0
	primary, once, impatient bool
	refuted                  bool // the old answer is
	market                   bool // the time is one of the numbers, and no beginning
}

var voiceOf = remembered(func(word string) ruling.Voice {
	if kind, mute := map[string]ruling.Kind{"-": ruling.Silent, "?": ruling.Unheard, "!": ruling.Unclear}[word]; mute {
		return ruling.Voice{Kind: kind}
	}
	ends := func(text string) ruling.Bounds {
		return ruling.Bounds{Least: float64(slices.Min(whole(text))), Most: float64(slices.Max(whole(text)))}
	}
	v := ruling.Voice{Kind: ruling.Speaks}
	for page := range strings.SplitSeq(word, "|") {
		x, y, t := partsOf(page)
		s := ruling.Statement{Facts: "yes", Began: ruling.Bounds{Least: ends(t).Least * hour, Most: ends(t).Most * hour}, Numbers: []ruling.Bounds{ends(x), ends(y)}}
		if isUndated(page) {
			s.Began.Least = ruling.Ever
		}
		if x == "no" {
			s.Facts = "no"
		}
		v.Statements = append(v.Statements, s)
	}
	return v
})

const hour = 3600

// voice returns a word as the hearing's template has it.
func (h hearing) voice(word string) ruling.Voice {
	v := voiceOf(word)
	if h.market {
		v.Statements = slices.Clone(v.Statements)
		for i, s := range v.Statements {
			v.Statements[i].Began, v.Statements[i].Numbers = ruling.Anything, append(slices.Clip(s.Numbers), s.Began)
		}
	}
	return v
}

func (h hearing) whenOf(s ruling.Statement) ruling.Bounds {
	if h.market {
		return s.Numbers[2]
	}
	return s.Began
}

type valuation struct {
	policy  string
	x, y, t ruling.Bounds
}

var worth = remembered(func(v valuation) ruling.Sums {
	held := func(end float64) int { return int(min(max(end, 0), top)) }
	sums := ruling.Sums{Least: ruling.Unbounded}
	for x := held(v.x.Least); x <= held(v.x.Most); x++ {
		for y := held(v.y.Least); y <= held(v.y.Most); y++ {
			for t := held(v.t.Least / hour); t <= held(v.t.Most/hour); t++ {
				sum := policyNamed(v.policy)(x, y, t)
				sums = ruling.Sums{Least: min(sums.Least, sum), Most: max(sums.Most, sum)}
			}
		}
	}
	return sums
})

func (h hearing) terms() ruling.Terms {
	return ruling.Terms{TopsUp: !h.once, Awards: func(s ruling.Statement) ruling.Sums {
		if s.Facts == "no" {
			return ruling.Sums{}
		}
		return worth(valuation{h.policy, s.Numbers[0], s.Numbers[1], h.whenOf(s)})
	}}
}

func (h hearing) form() ruling.Form {
	f := ruling.Form{Quorum: cmp.Or(h.quorum, 2), Primary: ruling.NoPrimary, BeganWithin: 12 * hour, Numbers: []ruling.Combination{ruling.Combination(h.combine), ruling.Agreement}}
	if h.primary {
		f.Primary = 0
	}
	tolerances := []float64{2, 2, 12 * hour}
	if h.market {
		f.Numbers, f.When = append(f.Numbers, ruling.Agreement), 3
	}
	f.Near = func(event, report ruling.Statement) bool {
		for i, a := range event.Numbers {
			if b := report.Numbers[i]; f.Numbers[i] == ruling.Agreement && max(a.Least, b.Least)-min(a.Most, b.Most) > tolerances[i] {
				return false
			}
		}
		return true
	}
	return f
}

func (h hearing) vote() (vote []ruling.Voice) {
	for _, word := range h.words {
		vote = append(vote, h.voice(word))
	}
	return vote
}

func (h hearing) rule() ruling.Ruling {
	var stands *ruling.Ruling
	if h.old != "" {
		answer := h.voice(h.old).Statements[0]
		sums := h.terms().Awards(answer)
		stands = &ruling.Ruling{Low: sums.Least, High: sums.Most, Refuted: h.refuted, Answer: answer}
	}
	return ruling.Rule(h.vote(), h.form(), h.terms(), stands, !h.impatient)
}

// with returns the hearing with another word for one site.
func (h hearing) with(site int, word string) hearing {
	h.words = slices.Clone(h.words)
	h.words[site] = word
	return h
}

func isFinal(r ruling.Ruling) bool { return r.Note == ruling.Exact || r.Note == ruling.SourcesGone }
func decides(r ruling.Ruling) bool { return r.Low > 0 || isFinal(r) }

// multisets lists every choice of so many words, in any order and with repeats.
func multisets(words []string, size int) (all [][]string) {
	if size == 0 {
		return [][]string{nil}
	}
	for i, word := range words {
		for _, rest := range multisets(words[i:], size-1) {
			all = append(all, append([]string{word}, rest...))
		}
	}
	return all
}

// hearings yields 121,072 first hearings, of one to five sites.
var hearings iter.Seq[hearing] = func(yield func(hearing) bool) {
	for sites, quorums := range map[int][]int{1: {1}, 2: {2}, 3: {2, 3}, 4: {2}, 5: {2, 4}} {
		for _, words := range multisets(wordsFor(sites), sites) {
			for policy := range policies {
				for _, quorum := range quorums {
					if !yield(hearing{words: words, policy: policy, quorum: quorum}) {
						return
					}
				}
			}
		}
	}
}

func wordsFor(sites int) []string {
	if sites > 3 {
		return fewWords
	}
	return allWords
}

func TestNoFirstHearingOverpaysOrDenies(t *testing.T) {
	t.Parallel()
	for h := range hearings {
		if r := h.rule(); fault(h, r.Low, isFinal(r)) != "" {
			t.Fatalf("%+v is %s: %+v", h, fault(h, r.Low, isFinal(r)), r)
		}
	}
}

func TestNoAppealOverpaysOrDenies(t *testing.T) {
	t.Parallel()
	for h := range hearings {
		for _, h.old = range oldAnswers {
			if r := h.rule(); fault(h, r.Low, isFinal(r)) != "" {
				t.Fatalf("%+v is %s: %+v", h, fault(h, r.Low, isFinal(r)), r)
			}
		}
	}
}

func TestNoSiteThatIsDownCostsMoreThanTime(t *testing.T) {
	t.Parallel()
	for h := range hearings {
		for _, h.old = range []string{"", "55"} {
			down, r := slices.Index(h.words, "?"), h.rule()
			if down < 0 || r.Note == ruling.Waits {
				continue
			}
			for _, word := range wordsFor(len(h.words)) {
				if then := h.with(down, word).rule(); then.Note != ruling.Waits && then.Low != r.Low {
					t.Fatalf("%+v is paid %d, and %d once the site says %s", h, r.Low, then.Low, word)
				}
			}
		}
	}
}

func TestOneSiteOfThreeMovesNothing(t *testing.T) {
	t.Parallel()
	for truth := range strings.FieldsSeq("no 31 47 48 49 49/2 55 110 50+ 20+ 55@3 55@0..5") {
		for policy := range policies {
			for _, old := range []string{"", truth} {
				h := hearing{words: []string{truth, truth, truth}, policy: policy, old: old}
				for i := range 3 * len(allWords) {
					if odd := h.with(i%3, allWords[i/3]); !reflect.DeepEqual(odd.rule(), h.rule()) {
						t.Fatalf("%+v gives %+v, and not %+v", odd, odd.rule(), h.rule())
					}
				}
			}
		}
	}
}

func TestADoubtNeverPays(t *testing.T) {
	t.Parallel()
	for _, words := range multisets(allWords, 3) {
		for _, policy := range []string{"flat", "graded", "cover ends"} {
			was := hearing{words: words, policy: policy, impatient: true}.rule()
			for site, word := range words {
				for doubt := range strings.FieldsSeq("31 49 55 110 no 55@3 55@96") {
					doubted := hearing{words: words, policy: policy}.with(site, word+"|"+doubt)
					if voiceOf(word).Kind == ruling.Speaks && doubted.rule().Low > was.Low {
						t.Fatalf("%+v is paid more than %d", doubted, was.Low)
					}
				}
			}
		}
	}
}

func TestAnAppealOnTheSamePagesChangesNothing(t *testing.T) {
	t.Parallel()
	for plain := range hearings {
		combining, primary := plain, plain
		combining.combine, primary.primary = "largest", true
		for _, h := range []hearing{plain, combining, primary} {
			r := h.rule()
			if !decides(r) {
				continue
			}
			again := ruling.Rule(h.vote(), h.form(), h.terms(), &r, true)
			if reopened := isFinal(r) && !isFinal(again); reopened || again.Low != r.Low {
				t.Fatalf("%+v gives %+v, and on appeal %+v", h, r, again)
			}
		}
	}
}

func TestSilenceAloneVoidsNothing(t *testing.T) {
	t.Parallel()
	for _, old := range oldAnswers {
		for policy := range policies {
			for _, size := range [][2]int{{1, 1}, {3, 2}, {3, 3}, {5, 2}, {5, 4}} {
				h := hearing{words: slices.Repeat([]string{old}, size[0]), policy: policy, quorum: size[1]}
				due := h.rule().Low
				h.old = old
				for site := range h.words {
					if h = h.with(site, "-"); h.rule().Low != due {
						t.Fatalf("%+v is not paid %d", h, due)
					}
				}
			}
		}
	}
}

func TestTheAnswerThatIsShownEarnsWhatIsPaid(t *testing.T) {
	t.Parallel()
	for h := range hearings {
		if r := h.rule(); decides(r) && h.terms().Awards(r.Shown(h.vote(), h.form(), h.terms())).Least != r.Low {
			t.Fatalf("%+v gives %+v", h, r)
		}
	}
}

func TestCombiningNeitherOverpaysNorDenies(t *testing.T) {
	t.Parallel()
	plain := fewWords[:len(fewWords)-1]
	for _, words := range append(multisets(plain, 3), multisets(plain, 5)...) {
		for _, how := range []string{"largest", "smallest", "median"} {
			for _, policy := range []string{"flat", "graded", "falling"} {
				h := hearing{words: words, policy: policy, combine: how, quorum: 2}
				r := h.rule()
				if !decides(r) {
					continue
				}
				sums := combined(h)
				if denied := isFinal(r) && r.Low < slices.Max(sums); denied || r.Low > slices.Min(sums) {
					t.Fatalf("%+v gives %+v", h, r)
				}
			}
		}
	}
}

func TestEverydayCases(t *testing.T) {
	for _, c := range []struct {
		sites, policy string
		hearing
		paid int64
		note ruling.Note
	}{
		{"55 55 55", "flat", hearing{}, 5000, ruling.Exact},
		{"31 31 31", "flat", hearing{}, 0, ruling.Exact},
		{"no no no", "flat", hearing{}, 0, ruling.Exact},
		{"55 55 ?", "flat", hearing{}, 5000, ruling.Exact},
		{"55 55 -", "flat", hearing{}, 5000, ruling.Exact},
		{"55 55 !", "flat", hearing{}, 5000, ruling.Exact},
		{"53 55@3 ?", "flat", hearing{}, 5000, ruling.Exact},
		{"55 55 - - -", "flat", hearing{}, 5000, ruling.Exact},
		{"55 55 ? - -", "flat", hearing{}, 5000, ruling.Exact},
		{"20+ 53 53", "flat", hearing{}, 5000, ruling.Exact},
		{"50+ 53 -", "flat", hearing{}, 5000, ruling.Exact},
		{"50+ 60+ 70", "flat", hearing{}, 5000, ruling.Exact},
		{"53|70 53|70 53|70", "flat", hearing{}, 5000, ruling.Exact},
		{"50+ 50+ ?", "tiers", hearing{}, 5000, ruling.AtLeast},
		{"50+ 50+ ?", "tiers", hearing{once: true}, 0, ruling.AcrossThreshold},
		{"20+ 20+ ?", "flat", hearing{}, 0, ruling.AcrossThreshold},
		{"53 54 55", "graded", hearing{}, 700, ruling.Exact},
		{"53 55 -", "graded", hearing{}, 600, ruling.AtLeast},
		{"47 49 ?", "flat", hearing{}, 0, ruling.Waits},
		{"47 48 49", "bracket", hearing{}, 0, ruling.AcrossThreshold},
		{"55 - -", "flat", hearing{}, 0, ruling.Nothing},
		{"31 49|31 49 49", "flat", hearing{}, 0, ruling.AcrossThreshold},
		{"55@0..5 55@0..5 55@0..5", "short cover", hearing{}, 0, ruling.AcrossThreshold},
		{"50 60 72 - -", "flat", hearing{combine: "largest"}, 5000, ruling.Exact},
		{"50 60 ? - -", "flat", hearing{combine: "largest"}, 5000, ruling.Exact},
		{"55 31 31", "flat", hearing{primary: true}, 5000, ruling.Exact},
		{"- 55 55", "flat", hearing{primary: true}, 5000, ruling.Exact},
		{"? 55 55", "flat", hearing{primary: true}, 0, ruling.Waits},
		{"- 31 31", "flat", hearing{primary: true, old: "55"}, 0, ruling.AcrossThreshold},
		{"55 - -", "flat", hearing{old: "55"}, 5000, ruling.SourcesGone},
		{"- - -", "flat", hearing{old: "55"}, 5000, ruling.SourcesGone},
		{"70 - 55", "flat", hearing{old: "55"}, 5000, ruling.Exact},
		{"70 70 55", "tiers", hearing{old: "53"}, 6000, ruling.Exact},
		{"55 55 ?", "flat", hearing{old: "55"}, 5000, ruling.Exact},
		{"55 70 110", "flat", hearing{old: "55"}, 5000, ruling.Exact},
		{"60 70 -", "flat", hearing{old: "55"}, 5000, ruling.Exact},
		{"31 31 -", "flat", hearing{old: "55"}, 0, ruling.Exact},
		{"no no -", "flat", hearing{old: "55"}, 0, ruling.Exact},
		{"31 - -", "flat", hearing{old: "55"}, 0, ruling.AcrossThreshold},
		{"3@96 3@96 3@96", "flat", hearing{old: "55"}, 0, ruling.Conflict},
		{"! ! - - -", "flat", hearing{old: "55"}, 0, ruling.Conflict},
		{"? ? - - -", "flat", hearing{old: "55"}, 0, ruling.Waits},
		{"- - ?", "flat", hearing{old: "55"}, 0, ruling.Waits},
		{"47|48 48 48|49", "bracket", hearing{}, 0, ruling.AcrossThreshold},
		{"55 70 31", "flat", hearing{old: "55"}, 5000, ruling.Exact},
	} {
		c.words, c.hearing.policy = strings.Fields(c.sites), c.policy
		if r := c.rule(); r.Low != c.paid || r.Note != c.note {
			t.Errorf("%+v gives %+v", c, r)
		}
	}
}
