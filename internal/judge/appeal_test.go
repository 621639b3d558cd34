package judge_test

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A change is what some sites say to a first hearing, and then to an appeal against its answer. A site that says "quiet" is silent.
type change struct {
	template, first, then string
	stands                bool
}

// sitesSay has a seat hear them to the end, and returns what its vote comes to against what stands. With no vote, it waits.
func (s *stage) sitesSay(t *testing.T, said string, h record.HearingID, old *contract.Ruled) contract.Ruled {
	for i, says := range strings.Fields(said) {
		site := string(rune('a' + i))
		s.pages[site] = pageOf(site, says)
	}
	s.play(t, "advance 20s")
	vote, voted := s.votes[h]
	if !voted {
		return contract.Ruled{Waits: true}
	}
	return must(s.matters[h].Case.RuleVote(vote, old, true))
}

// edited returns a template of the test data, with one line changed if the name goes on, as in "three, quorum: 3".
func edited(name string) string {
	name, edit, _ := strings.Cut(name, ", ")
	template := string(must(os.ReadFile("testdata/" + name + ".yaml")))
	if key, _, _ := strings.Cut(edit, ":"); edit != "" {
		template = strings.Replace(template, "\n"+key+":", "\n#", 1) + edit
	}
	return template
}

// check has the appeal's first site be slow.
func (c change) check(t *testing.T) {
	s := newStage(edited(c.template), 16)
	s.play(t, "sit h1")
	old := s.sitesSay(t, c.first, 1, nil)
	s.play(t, "restart", "slow a", "sit h2 appeal")
	now := s.sitesSay(t, c.then, 2, &old)
	if stands := s.matters[2].Case.IsReport(now) && now.Ruling.Agrees(old.Ruling); stands != c.stands || now.Waits {
		t.Errorf("%+v: against %s it comes to %s, %+v, waits: %t", c, old.Shown, now.Shown, now.Ruling, now.Waits)
	}
}

func TestASiteThatGoesSilentOverturnsNothing(t *testing.T) {
	for _, c := range []change{
		{"three", "55 55 55", "55 quiet quiet", true},
		{"three", "55 55 55", "quiet quiet quiet", true},
		{"three", "49 50 51", "49 50 quiet", true},
		{"three", "31 31 55", "31 quiet quiet", true},
		{"three", "70 55 55", "70 quiet 55", true},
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
		{"five, quorum: 4", "55 55 55 55 quiet", "31 31 quiet quiet quiet", false},
		{"three, quorum: 3", "55 55 55", "31 55 quiet", false},
	} {
		c.check(t)
	}
}

// The first site had corrected before the first hearing, and those that lagged then withdraw their pages.
func TestAPayoutIsNotKeptAgainstMostOfTheSitesThatAreLeft(t *testing.T) {
	for _, c := range []change{
		{"three", "31 55 55", "31 quiet 55", false},
		{"five, quorum: 3", "31 31 55 55 55", "31 31 quiet quiet 55", false},
		{"five", "31 31 55 55 55", "31 31 quiet quiet quiet", false},
		{"five", "47 47 49 49 49", "47 47 quiet quiet quiet", false},
	} {
		c.check(t)
	}
}

func TestASiteThatIsDownIsWaitedForIfItCouldRetractAPayout(t *testing.T) {
	for _, c := range []struct {
		template, said string
		waits          bool
	}{
		{"three", "down quiet quiet", true},
		{"three, quorum: 3", "down quiet quiet", true},
		{"five, quorum: 4", "31 down quiet quiet quiet", true},
		{"five", "55 55 down quiet quiet", false},
	} {
		s := newStage(edited(c.template), 16)
		s.play(t, "sit h1")
		old := s.sitesSay(t, "55 55 55 55 55", 1, nil)
		if s.play(t, "sit h2 appeal"); s.sitesSay(t, c.said, 2, &old).Waits != c.waits {
			t.Errorf("%+v:\n%s", c, s.out.String())
		}
	}
}

func datedFeeds(quorum int) string {
	return `
name: dated
quorum: ` + fmt.Sprint(quorum) + `
args: {place: slug}
sources:
  - data: '["a", "b", "c"].map(s, "http://" + s + ".example/" + args.place)'
    select: $[*]
    row: {hours: number, began: time}
    answer: {hours: "rows[0].hours", began: "rows[0].began"}
answer: {hours: number, began: time}
equivalence: {hours: {within: 2}, began: {within: 1h}}
incident: {began: began, within: 72h}
award: 'answer.hours > 48.0 ? 1000 : 0'`
}

func TestASiteThatHasGoneOnToALaterIncidentIsSilent(t *testing.T) {
	day := func(n int) string { return epoch.AddDate(0, 0, n-epoch.Day()).Format(time.RFC3339) }
	closure := func(hours float64, began int) []any {
		return []any{map[string]any{"hours": hours, "began": day(began)}}
	}
	for _, c := range []struct {
		quorum, asked int
		first         []any
		award         int64
	}{
		{2, 14, closure(53, 10), 1000},
		{2, 14, closure(31, 10), 0},
		{3, 16, nil, 0}, // It began before the question, so it may be a correction.
	} {
		s := newStage(datedFeeds(c.quorum), 16)
		for site, rows := range map[string][]any{"a": c.first, "b": closure(3, 15), "c": nil} {
			feed := pageOf(site, "")
			feed.Values = rows
			s.pages[site] = feed
		}
		s.play(t, "sit h1 appeal")
		m := s.matters[1]
		m.Case = must(contract.Cover{{Terms: s.terms}}.Ask([]byte(`{"place":"kessa"}`), epoch.AddDate(0, 0, c.asked-epoch.Day())))
		m.Report = must(m.Case.Template().ParseAnswer(fmt.Appendf(nil, `{"hours":53,"began":%q}`, day(10))))
		old := must(m.Case.RuleVote(m.Case.VoteOf(m.Report), nil, true))
		if s.sitesSay(t, "", 1, &old).Ruling.Award != c.award {
			t.Errorf("%+v:\n%s", c, s.out.String())
		}
	}
}

// Two sites that agree would settle a first hearing. Against the old report they are unclear, so the slow third could decide.
func TestAnAppealHearsEverySiteOnceTheFirstGiveAnotherBeginning(t *testing.T) {
	day := func(n int) string { return epoch.AddDate(0, 0, -n).Format(time.RFC3339) }
	s := newStage(datedFeeds(2), 16)
	for _, site := range []string{"a", "b", "c"} {
		feed := pageOf(site, "")
		feed.Values = []any{map[string]any{"hours": 53.0, "began": day(1)}}
		s.pages[site] = feed
	}
	s.play(t, "slow a", "sit h1 appeal")
	m := s.matters[1]
	m.Report = must(m.Case.Template().ParseAnswer(fmt.Appendf(nil, `{"hours":53,"began":%q}`, day(10))))
	m.Against = new(must(m.Case.RuleVote(m.Case.VoteOf(m.Report), nil, true)))
	if now := s.sitesSay(t, "", 1, m.Against); now.Answer != contract.SourcesConflict {
		t.Errorf("it comes to %+v:\n%s", now, s.out.String())
	}
}

// The one site that is left may have been false all along, and not heard.
func TestACorrectionOnTheLastSiteThatReportsOverturns(t *testing.T) {
	change{"three", "55 55 quiet", "31 quiet quiet", false}.check(t)
}

// The two may have been false all along, and not heard: a first hearing needs only three.
func TestCorrectionsThatAreTooFewForAQuorumOverturn(t *testing.T) {
	change{"five, quorum: 3", "55 55 55 quiet quiet", "31 31 quiet quiet quiet", false}.check(t)
}

// A false site may have been the first to correct, and a silent one may have withdrawn its report. The pages are the same, so nothing is paid or denied.
func TestADissenterBesideASilentSiteLeavesNoAnswer(t *testing.T) {
	for _, c := range []change{
		{"three", "55 55 0", "55 quiet 0", false},
		{"three", "0 55 55", "0 quiet 55", false},
		{"three", "47 49 50", "47 49 quiet", false},
		{"three", "47 49 50", "47 quiet 50", false},
		{"three", "47 48 50", "quiet 48 50", false},
		{"five", "47 49 50 50 50", "47 49 quiet quiet quiet", false},
		{"three", "55 31 31", "55 quiet 31", false},
		{"five, quorum: 3", "0 55 55 55 55", "0 55 55 quiet quiet", false},
		{"five, quorum: 3", "55 55 55 31 31", "quiet quiet quiet 31 31", false}, // The first hearing never heard the last two.
		{"largest", "40 60 72", "40 60 quiet", false},
		{"largest, combine: {hours: smallest}", "30 40 72", "quiet 40 72", false},
		{"five, quorum: 3", "0 0 55 55 55", "0 0 quiet quiet quiet", false},
		{"three", "55 55 55", "31 quiet quiet", false},
	} {
		c.check(t)
	}
}

// The one site that is left has corrected 110 hours to 90, and the report needed all three. It passes for silence, since it would still pay.
func TestACorrectionToALowerTierBesideSilenceOverturns(t *testing.T) {
	const tiers = "three, award: 'answer.hours > 96.0 ? 6000 : answer.hours > 48.0 ? 5000 : 0'\nquorum: 3"
	change{tiers, "110 110 110", "90 quiet quiet", false}.check(t)
}

// The mirror of "47 49 50": the truth is 47, and the last site has withdrawn its page.
func TestAnEarlyCorrectionWithinTheToleranceOverturns(t *testing.T) {
	change{"three", "47 49 49", "47 49 quiet", false}.check(t)
}

// Two sites of five are a quorum. The old text is offered first, and so is the last digit of the vote.
func TestAnOldTextNeedsHalfOfTheSites(t *testing.T) {
	template := strings.Replace(edited("causes"), `"c"]`, `"c", "d", "e"]`, 1) + "quorum: 2\n"
	for sites, vote := range map[string]string{
		"a=(53 storm) b=(53 storm) c=(53 fog) d=(53 fog) e=(53 fog)":   "10",
		"a=(53 fog) b=(53 fog) c=(53 storm) d=(53 storm) e=(53 storm)": "01",
		"a=(53 fog) b=(53 fog) c=(53 storm) d=(53 storm) e=(quiet)":    "01",
	} {
		s := newStage(template, 16)
		s.play(t, "sites "+sites, "sit h1 appeal", "advance 5s", "sit h2 appeal after=h1 offered=(storm, fog)")
		s.matters[2].OldText = s.matters[2].Offered[0]
		if s.play(t, "advance 20s"); !strings.Contains(s.out.String(), "h2 commits to texts "+vote) {
			t.Errorf("%s:\n%s", sites, s.out.String())
		}
	}
}

// keepsStorm reports whether a seat's vote keeps the text of a sure report of 55 hours and a storm.
func keepsStorm(t *testing.T, template, sites string, lines ...string) bool {
	s := newStage(template, 16)
	s.play(t, "sites "+sites, "sit h1 appeal")
	m := s.matters[1]
	m.Report = must(s.terms.Template().ParseAnswer(answerOf("55 storm")))
	m.OldText = m.Report
	if s.play(t, append(lines, "advance 20s")...); len(s.votes) == 0 {
		t.Fatalf("it has not voted:\n%s", s.out.String())
	}
	return s.votes[1].KeepsText
}

// causesOf has so many sites, of which two are a quorum.
func causesOf(sites int) string {
	names := `"a", "b", "c", "d", "e"`[:5*sites-2]
	return strings.Replace(edited("causes"), `"a", "b", "c"`, names, 1) + "quorum: 2\n"
}

// Two sites that are left of five may be the only ones that ever reported, or two false ones. They look the same, so the text stands.
func TestOnlyMostOfTheSitesCorrectAText(t *testing.T) {
	for sites, keeps := range map[string]bool{
		"a=(quiet) b=(quiet) c=(55 fog) d=(55 fog) e=(55)":        true,
		"a=(quiet) b=(quiet) c=(quiet) d=(55 fog) e=(55 fog)":     true,
		"a=(55 fog) b=(55 storms) c=(55 storms) d=(55) e=(quiet)": true,
		"a=(55 stormy) b=(55 stormy) c=(55 storms)":               true,
		"a=(down) b=(55) c=(55 fog)":                              true,
		"a=(54 fog) b=(quiet) c=(56 fog)":                         false,
		"a=(55) b=(55 fog) c=(55 fog)":                            false,
		"a=(55) b=(55 ice) c=(55 fog) d=(55 fog) e=(55 fog)":      false,
	} {
		for _, slow := range []string{"a", "c"} {
			if keepsStorm(t, causesOf(strings.Count(sites, "=")), sites, "slow "+slow) != keeps {
				t.Errorf("on %s it keeps the text: %t", sites, !keeps)
			}
		}
	}
}

func TestSitesThatAreGoneBearOutTheOldText(t *testing.T) {
	s := newStage(causesOf(5), 16)
	s.play(t, "sites c=(53 storm) d=(53 fog) e=(53 fog)", "sit h2 appeal offered=(storm, fog)")
	m := s.matters[2]
	m.Report, m.OldText = m.Offered[0], m.Offered[0]
	if s.play(t, "advance 20s"); !strings.Contains(s.out.String(), "h2 commits to texts 01") {
		t.Error(s.out.String())
	}
}

// A seat's own words need no comparison. A text on which the model fails may be a liar's, so it holds up no first hearing, and no appeal for good.
func TestAComparisonThatFailsRefusesNoText(t *testing.T) {
	for _, c := range []struct {
		hearing, text string
		linksDue      time.Duration
		waits         bool
	}{
		{"appeal", "crash", time.Hour, true}, {"appeal", "rejected", time.Hour, true}, {"appeal", "crash", 0, false},
		{"", "crash", time.Hour, false}, {"", "rejected", time.Hour, false},
	} {
		if did := weighWithout(t, c.hearing, "up", c.text, c.linksDue); strings.Contains(did, "h2 commits") == c.waits {
			t.Errorf("%+v:\n%s", c, did)
		}
	}
}

// weighWithout has a seat weigh three texts, of which the last is its own.
func weighWithout(t *testing.T, hearing, model, text string, linksDue time.Duration) string {
	s := newStage(edited("causes"), 16)
	s.play(t, "sites a=(53 fog) b=(53 fog) c=(53 fog)", "sit h1 "+hearing, "advance 5s", "model "+model, "sit h2 "+hearing+" after=h1 offered=(storm, "+text+", fog)")
	m := s.matters[2]
	if m.LinksDue = linksDue; m.Appeal {
		m.OldText = m.Offered[0]
	}
	s.play(t, "advance 20s")
	return s.out.String()
}

// The seat would accept "foggy" too, if its model were up.
func TestAnOutageRefusesNoTextInAFirstHearing(t *testing.T) {
	if did := weighWithout(t, "", "down", "foggy", time.Hour); strings.Contains(did, "h2 commits") {
		t.Error(did)
	}
}

const withPrimary = `primary: '"http://a.example"'` + "\n"

// A silent primary site may have overruled the others, and dropped its page since.
func TestOnlyThePrimaryCorrectsAText(t *testing.T) {
	for sites, keeps := range map[string]bool{"a=(quiet) b=(53 fog) c=(53 fog)": true, "a=(53 fog) b=(55) c=(55)": false} {
		if keepsStorm(t, causesOf(3)+withPrimary, sites) != keeps {
			t.Errorf("on %s it keeps the text: %t", sites, !keeps)
		}
	}
}

func TestAFirstHearingTakesTheTextOfMostSites(t *testing.T) {
	for _, sites := range []string{"a=(52 fog) b=(53 storm) c=(53 storm)", "a=(52 storm) b=(53 fog) c=(53 storm)"} {
		s := newStage(edited("causes"), 16)
		s.play(t, "sites "+sites, "sit h1", "advance 20s")
		if wording := string(s.disk[s.logged[1].Commitment()].Answer); !strings.Contains(wording, `"cause":"storm"`) {
			t.Errorf("on %s it explains its vote with %s", sites, wording)
		}
	}
}

// A comparison is asked twice at once. To take either yes would double the chance of a wrong one.
func TestASecondReplyThatSlipsBearsOutNoText(t *testing.T) {
	s := newStage(edited("causes"), 16)
	s.play(t, "sites a=(53 fog) b=(53 fog) c=(53 fog)", "sit h1", "advance 2s", "sit h2 after=h1 offered=(storm)", "advance 100ms")
	raced := slices.Concat(slices.Collect(maps.Values(s.calls))...)
	clear(s.calls)
	for i, c := range raced {
		s.judge.OnAnswered(s.now(), c, judge.Reply{Yes: i%2 == 1}, nil)
	}
	s.play(t, "advance 3s")
	if len(raced) != 6 || !strings.Contains(s.out.String(), "h2 commits to texts 0") {
		t.Error(s.out.String())
	}
}
