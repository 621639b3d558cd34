package judge_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A change is what some sites say to a first hearing, and then to an appeal against its answer. A site that says "quiet" is silent.
type change struct {
	template, first, then string
	stands                bool
}

// sitesSay has a seat hear them to the end, and returns its vote and its reveal.
func (s *stage) sitesSay(t *testing.T, said string, h record.HearingID) (contract.Answer, record.Reveal) {
	for i, says := range strings.Fields(said) {
		site := string(rune('a' + i))
		s.pages[site] = pageOf(site, says)
	}
	s.play(t, "advance 20s", fmt.Sprint("reveal h", h))
	s.judge.OnDuties(s.now(), s.hallClock(), s.duties)
	s.duties = nil
	for _, g := range s.disk {
		if g.Hearing == h {
			return must(s.terms.Template().ParseResult(g.Answer)), s.judge.Ready().Records.Reveals[0]
		}
	}
	t.Fatalf("it has not voted:\n%s", s.out.String())
	return contract.Answer{}, record.Reveal{}
}

// check has the appeal's seat know only what the hall would tell it. Its first site is slow.
func (c change) check(t *testing.T) {
	name, edit, _ := strings.Cut(c.template, ", ")
	template := string(must(os.ReadFile("testdata/" + name + ".yaml")))
	if key, _, _ := strings.Cut(edit, ":"); edit != "" {
		template = strings.Replace(template, "\n"+key+":", "\n#", 1) + edit
	}
	s := newStage(template, 16)
	s.play(t, "sit h1")
	report, reveal := s.sitesSay(t, c.first, 1)
	s.play(t, "restart", "slow a", "sit h2 appeal")
	m := s.matters[2]
	m.Report, m.Voices = report, reveal.Voices
	vote, _ := s.sitesSay(t, c.then, 2)
	if stands := m.Case.Misses(vote, report) || must(m.Case.Rule(vote)) == must(m.Case.Rule(report)) && m.Case.Alike(report, vote); stands != c.stands {
		t.Errorf("%+v: against %s it votes %s", c, report, vote)
	}
}

func TestASiteThatGoesSilentOverturnsNothing(t *testing.T) {
	for _, c := range []change{
		{"three", "47 49 50", "47 49 quiet", true},
		{"three", "47 49 50", "47 quiet 50", true},
		{"three", "47 48 50", "quiet 48 50", true},
		{"three", "0 55 55", "0 quiet 55", true},
		{"largest", "40 60 72", "40 60 quiet", true},
		{"largest, combine: {hours: smallest}", "30 40 72", "quiet 40 72", true},
		{"five, quorum: 3", "0 0 55 55 55", "0 0 quiet quiet quiet", true},
		{"three", "55 55 55", "31 quiet quiet", true},
		{"five, quorum: 3", "55 55 55 quiet quiet", "70 70 quiet quiet quiet", true},
	} {
		c.check(t)
	}
}

func TestACorrectionBesideASilentSiteOverturns(t *testing.T) {
	for _, c := range []change{
		{"three", "55 55 55", "31 55 quiet", false},
		{"three", "55 55 quiet", "31 55 quiet", false},
		{"three", "49 49 50", "47 49 quiet", false},
		{"three", "47 49 50", "quiet 47 50", false},
		{"three", "31 55 55", "quiet 31 55", false},
		{"three", "31 55 55", "31 31 quiet", false},
		{"largest", "40 60 72", "quiet 40 72", false},
		{"five, quorum: 3", "55 55 55 quiet quiet", "31 31 quiet quiet quiet", false},
		{"three, quorum: 3", "55 55 55", "31 55 quiet", false},
	} {
		c.check(t)
	}
}

// Liars who hold a whole count say that it heard what the sites do say, and one more.
func TestMadeUpVoicesKeepNoPayoutThatTheSitesOutvote(t *testing.T) {
	for _, said := range []string{"31 32 quiet", "47 48 quiet", "31 32 33"} {
		s := newStage(string(must(os.ReadFile("testdata/three.yaml"))), 16)
		s.play(t, "sit h1")
		_, reveal := s.sitesSay(t, said, 1)
		s.play(t, "restart", "sit h2 appeal")
		m := s.matters[2]
		m.Report, m.Voices = must(s.terms.Template().ParseAnswer(answerOf("49"))), append(reveal.Voices, "fake"...)
		if vote, _ := s.sitesSay(t, said, 2); m.Case.Misses(vote, m.Report) || must(m.Case.Award(vote)) > 0 {
			t.Errorf("%s: it votes %s", said, vote)
		}
	}
}

func TestASiteThatHasGoneOnToALaterIncidentIsSilent(t *testing.T) {
	day := func(n int) string { return epoch.AddDate(0, 0, n-epoch.Day()).Format(time.RFC3339) }
	closure := func(hours float64, began int) []any {
		return []any{map[string]any{"hours": hours, "began": day(began)}}
	}
	for _, c := range []struct {
		quorum, asked int
		first         []any
		want          string
	}{
		{2, 14, closure(53, 10), "nothing_reported"},
		{2, 14, closure(31, 10), "sources_conflict"},
		{3, 16, nil, "nothing_reported"}, // It began before the question, and one denial would be enough.
	} {
		s := newStage(`
name: dated
quorum: `+fmt.Sprint(c.quorum)+`
args: {place: slug}
sources:
  - data: '["a", "b", "c"].map(s, "http://" + s + ".example/" + args.place)'
    select: $[*]
    row: {hours: number, began: time}
    answer: {hours: "rows[0].hours", began: "rows[0].began"}
answer: {hours: number, began: time}
equivalence: {hours: {within: 2}, began: {within: 1h}}
incident: {began: began, within: 72h}
award: 'answer.hours > 48.0 ? 1000 : 0'`, 16)
		for site, rows := range map[string][]any{"a": c.first, "b": closure(3, 15), "c": nil} {
			feed := pageOf(site, "")
			feed.Values = rows
			s.pages[site] = feed
		}
		s.play(t, "sit h1 appeal")
		m := s.matters[1]
		m.Case = must(contract.Cover{{Terms: s.terms}}.Ask([]byte(`{"place":"kessa"}`), epoch.AddDate(0, 0, c.asked-epoch.Day())))
		m.Report = must(m.Case.Template().ParseAnswer(fmt.Appendf(nil, `{"hours":53,"began":%q}`, day(10))))
		if s.play(t, "advance 10s"); !strings.Contains(s.out.String(), c.want) {
			t.Errorf("%+v:\n%s", c, s.out.String())
		}
	}
}

// The first hearing votes once two sites agree, so it never hears the third. An appeal cannot tell that from a correction.
func TestASiteThatWasNotHeardOverturnsNothingOnceAnotherIsSilent(t *testing.T) {
	known.Bug(t, "H53")
	change{"three", "55 55 0", "55 quiet 0", true}.check(t)
}

// The one site that is left may have been false all along, and not heard.
func TestACorrectionOnTheLastSiteThatReportsOverturns(t *testing.T) {
	known.Bug(t, "H53")
	change{"three", "55 55 quiet", "31 quiet quiet", false}.check(t)
}
