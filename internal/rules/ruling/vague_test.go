package ruling_test

import (
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/rules/ruling"
)

// The cover of these policies runs from hour 10. So 55@20 is within it, and so is the vague 55@12..90, while 55@0..90 may be before it.
var (
	vagueWords = strings.Fields("- ? ! 55@20 47@20 31@20 20+@20 55@80 55@12..90 31@12..90 55@0..90 55@..90 49@..90 31@..90 55@..5")
	vagueTerms = []hearing{{policy: "bought", quorum: 2}, {policy: "bought", quorum: 2, combine: "largest"}, {policy: "bought", quorum: 2, market: true}}
)

// vagueHearings yields first hearings of two to five sites.
var vagueHearings iter.Seq[hearing] = func(yield func(hearing) bool) {
	for sites := 2; sites <= 5; sites++ {
		for _, words := range multisets(vagueWords, sites) {
			for _, h := range vagueTerms {
				if h.words = words; !yield(h) {
					return
				}
			}
		}
	}
}

func TestNoVagueReportPaysOrDeniesMoreThanItProves(t *testing.T) {
	t.Parallel()
	for h := range vagueHearings {
		for _, h.old = range []string{"", "55@20", "31@20"} {
			if r := h.rule(); h.combine == "" && vagueFault(h, r.Low, isFinal(r)) != "" {
				t.Fatalf("%+v is %s: %+v", h, vagueFault(h, r.Low, isFinal(r)), r)
			}
		}
	}
}

// Undated sites may bear a report out, where the dated ones would be too few. But they add nothing to the sum.
func TestNoPaymentRestsOnAnUndatedReport(t *testing.T) {
	t.Parallel()
	for h := range vagueHearings {
		dated := h
		for site, word := range h.words {
			if isUndated(word) {
				dated = dated.with(site, "-")
			}
		}
		dated.impatient = true
		if r := h.rule(); r.Low > dated.rule().Low && !slices.Contains([]ruling.Note{ruling.Conflict, ruling.Waits}, dated.rule().Note) {
			t.Fatalf("%+v gives %+v, and without its undated sites %+v", h, r, dated.rule())
		}
	}
}

func TestASiteThatOnlySaysLessStopsNothing(t *testing.T) {
	t.Parallel()
	for _, h := range vagueTerms {
		for vague := 1; vague <= 3; vague++ {
			for _, words := range multisets([]string{"55@12..90", "55@0..90", "55@..90"}, vague) {
				for _, h.old = range []string{"", "55@20"} {
					h.words = append([]string{"55@20", "55@20"}, words...)
					if r := h.rule(); r.Low != 5000 || r.Note != ruling.Exact || h.whenOf(r.Answer) != h.whenOf(h.voice("55@20").Statements[0]) {
						t.Fatalf("%+v gives %+v", h, r)
					}
				}
			}
		}
	}
}

// The last site names a period that holds both the others' dates.
func TestAnAppealOnTheSamePagesKeepsWhatAMonthBoreOut(t *testing.T) {
	known.Bug(t, "MONTH1", "the appeal pays 0")
	h := hearing{policy: "bought", words: strings.Fields("55@20 47@20 55@80 55@12..90")}
	first := h.rule()
	if again := ruling.Rule(h.vote(), h.form(), h.terms(), &first, true); again.Low != first.Low {
		t.Errorf("the first hearing paid %d, and the appeal pays %d", first.Low, again.Low)
	}
}

func TestASiteThatIsDownIsWaitedForThoughOnlyAMonthWouldPay(t *testing.T) {
	known.Bug(t, "MONTH1", "it is not waited for")
	h := hearing{policy: "bought", words: strings.Fields("? 55@20 47@20 20+@20 55@80")}
	if r, then := h.rule(), h.with(0, "55@12..90").rule(); r.Note != ruling.Waits && r.Low != then.Low {
		t.Errorf("the site would bring %d, and it is not waited for", then.Low)
	}
}

func TestAmongVagueSitesOneThatIsDownCostsOnlyTime(t *testing.T) {
	t.Parallel()
	for h := range vagueHearings {
		down, r := slices.Index(h.words, "?"), h.rule()
		if down < 0 || r.Note == ruling.Waits {
			continue
		}
		for _, word := range vagueWords {
			if joinsTwo := r.Low == 0 && isVague(word) && slices.Contains(h.words, "55@80"); joinsTwo {
				continue // This is the open bug MONTH1.
			}
			if then := h.with(down, word).rule(); then.Note != ruling.Waits && then.Low != r.Low {
				t.Fatalf("%+v is paid %d, and %d once the site says %s", h, r.Low, then.Low, word)
			}
		}
	}
}

func TestAnAppealOnTheSameVaguePagesChangesNothing(t *testing.T) {
	t.Parallel()
	for h := range vagueHearings {
		r := h.rule()
		if !decides(r) || slices.Contains(h.words, "55@80") || slices.Contains(h.words, "55@..5") { // An appeal takes a site that dates another incident for unclear.
			continue
		}
		if again := ruling.Rule(h.vote(), h.form(), h.terms(), &r, true); again.Low != r.Low || isFinal(r) && !isFinal(again) {
			t.Fatalf("%+v gives %+v, and on appeal %+v", h, r, again)
		}
	}
}

func TestEverydayVagueCases(t *testing.T) {
	for name, c := range map[string]struct {
		sites string
		hearing
		paid int64
		note ruling.Note
	}{
		"undated":                                   {"55@..90 55@..90 55@..90", hearing{}, 0, ruling.AcrossThreshold},
		"on pages from before the cover":            {"55@..5 55@..5", hearing{}, 0, ruling.Exact},
		"a month within the cover":                  {"55@12..90 55@12..90", hearing{}, 5000, ruling.Exact},
		"the month in which it was bought":          {"55@0..90 55@0..90", hearing{}, 0, ruling.AcrossThreshold},
		"one site lends no date":                    {"55@20 55@..90 55@..90", hearing{}, 0, ruling.AcrossThreshold},
		"an undated site joins no two incidents":    {"55@20 55@80 55@..90", hearing{}, 0, ruling.AcrossThreshold},
		"undated figures take no date to be paid":   {"31@20 31@20 55@..90 55@..90", hearing{combine: "largest"}, 0, ruling.AcrossThreshold},
		"nor to deny":                               {"49@20 49@20 47@..90 47@..90 47@..90", hearing{}, 0, ruling.AcrossThreshold},
		"a month proves what early reports leave":   {"20+@20 20+@20 55@12..90 55@12..90", hearing{combine: "largest"}, 5000, ruling.Exact},
		"no site that is down could make it pay":    {"31@20 31@12..90 ?", hearing{}, 0, ruling.Exact},
		"one could, beside a dated site that pays":  {"49@20 47@..90 47@..90 47@..90 ?", hearing{}, 0, ruling.Waits},
		"undated sites end no closure that goes on": {"20+@20 20+@20 31@..90 31@..90 31@..90", hearing{}, 0, ruling.AcrossThreshold},
		"a denial stands on the sites that made it": {"31@12..70 20+@20 31@0..90", hearing{old: "31@12..70"}, 0, ruling.Exact},
		"a site that is down may give the day":      {"55@20 55@..90 55@..90 ?", hearing{}, 0, ruling.Waits},
		"follow-ups overturn nothing":               {"55@..90 55@..90 -", hearing{old: "55@20"}, 5000, ruling.Exact},
		"nor does a month across the purchase":      {"55@0..90 55@0..90", hearing{old: "55@20"}, 5000, ruling.Exact},
		"nor a page that was changed since":         {"55@12..110 55@12..110", hearing{old: "55@12..90", policy: "bought and ended"}, 5000, ruling.Exact},
		"an undated correction denies nothing":      {"31@..90 31@..90", hearing{old: "55@20"}, 0, ruling.AcrossThreshold},
		"and pays nothing":                          {"55@..90 55@..90", hearing{old: "31@20"}, 0, ruling.AcrossThreshold},
		"a correction by its month pays":            {"55@12..90 55@12..90", hearing{old: "31@20"}, 5000, ruling.Exact},
		"undated sites outvote no correction":       {"31@20 31@20 55@..90 55@..90 55@..90", hearing{old: "55@20"}, 0, ruling.AcrossThreshold},
		"they keep no answer that is refuted":       {"55@..90 55@..90", hearing{old: "55@20", refuted: true}, 0, ruling.Conflict},
	} {
		if c.words = strings.Fields(c.sites); c.policy == "" {
			c.policy = "bought"
		}
		if r := c.rule(); r.Low != c.paid || r.Note != c.note {
			t.Errorf("%s: %+v gives %+v", name, c.hearing, r)
		}
	}
}
