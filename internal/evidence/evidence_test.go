package evidence_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/evidence"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var closures = must(contract.Parse([]byte(`
name: closures
params: {place: text}
args: {incident: {type: slug, default: latest}}
sources: '["http://a.example/", "http://b.example/"]'
prompt: Was {{ params.place }} closed in the incident {{ args.incident }}?
answer: {began: time, hours: {type: number, min: 0, unit: hours}}
equivalence: {began: {within: 12h}, hours: {within: 2}}
incident: {began: began, within: 72h}
award: 'answer.hours > 48.0 ? 100 : 0'`)))

func noonOf(day string) source.Stamp {
	return source.StampOf(time.Date(2020, time.January, must(strconv.Atoi(day)), 12, 0, 0, 0, time.UTC))
}

func readingOf(says string) evidence.Reading {
	how, hours, _ := strings.Cut(says, ":")
	whole := func(began, hours string) evidence.Reading {
		return evidence.Reading{Answer: must(closures.ParseAnswer(fmt.Appendf(nil, `{"began": "%sT06:00:00Z", "hours": %q}`, began, hours))), Passage: says}
	}
	vague := func(first, last, stated string) evidence.Reading {
		began := fmt.Sprintf(`"began": {"at_least": "%sT00:00:00Z", "at_most": "%sT00:00:00Z"}, `, first, last)
		answer := must(closures.ParseAnswer(fmt.Appendf(nil, `{%s"hours": %s}`, began, hours)))
		return evidence.Reading{Answer: answer, Partial: `{` + strings.ReplaceAll(stated, "began", began) + `"hours": ` + hours + `}`, Passage: says}
	}
	switch how {
	case "undated":
		return vague("1900-01-01", "2020-01-16", "")
	case "week":
		return vague("2020-01-05", "2020-01-13", "began")
	case "next-week":
		return vague("2020-01-12", "2020-01-20", "began")
	case "withdrawn":
		return evidence.Reading{Disputed: true}
	case "half":
		return evidence.Reading{Partial: `{"hours": ` + hours + `}`, Passage: says}
	case "unquoted":
		return evidence.Reading{Partial: `{"hours": ` + hours + `}`}
	case "last-year":
		return whole("2019-01-11", hours)
	}
	return whole("2020-01-11", says)
}

// pagesOf reads pages such as "day=13 own=53; day=14 changed=15 rest=31".
func pagesOf(described string) (pages []evidence.Page) {
	for text := range strings.SplitSeq(described, ";") {
		var p evidence.Page
		for word := range strings.FieldsSeq(text) {
			switch key, value, _ := strings.Cut(word, "="); key {
			case "day":
				p.Span = p.Span.Published(noonOf(value))
			case "changed":
				p.Span = p.Span.Changed(noonOf(value))
			case "own":
				p.Own = readingOf(value)
			case "rest":
				p.Rest = readingOf(value)
			case "down":
				p.Fault.Cause = record.PageDown
			case "pending":
				p.Pending = true
			default:
				p.Role = map[string]evidence.Role{"objects": evidence.Objects, "outside": evidence.Outside, "hides": evidence.Hides}[key]
			}
		}
		pages = append(pages, p)
	}
	return pages
}

func hear(pages []evidence.Page) evidence.Voice {
	return evidence.Hear(closures, &contract.Articles{From: noonOf("10").At}, pages)
}

func told(v evidence.Voice) string {
	var hours []string
	for _, s := range v.Statements {
		_, figure, _ := strings.Cut(strings.TrimSuffix(s.Answer.String(), "}"), `"hours":`)
		hours = append(hours, figure)
	}
	switch {
	case v.Needs != nil:
		return fmt.Sprint("needs ", v.Needs)
	case v.Fault.Cause != record.NoGap:
		return v.Fault.Cause.Code()
	case hours == nil:
		return "silent"
	}
	return strings.Join(hours, " or ") + strings.Repeat(", to be checked", len(v.Unquoted))
}

func TestVoices(t *testing.T) {
	for name, c := range map[string]struct{ pages, want string }{
		"a later report supersedes":                  {"day=13 own=53; day=14 own=31", "31"},
		"even a page that was not read":              {"day=13 down; day=12 pending; day=14 own=31", "31"},
		"or a withdrawal":                            {"day=13 own=withdrawn; day=14 own=31", "31"},
		"but not one that was corrected in place":    {"day=13 changed=15 own=31; day=14 own=53", "53 or 31"},
		"nor one that states no publication":         {"changed=12 own=31 objects; day=14 own=53", "53 or 31"},
		"two reports of one moment":                  {"day=13 own=49; day=13 own=47", "49 or 47"},
		"silence supersedes nothing":                 {"day=13 own=53; day=14", "53"},
		"nor does the rest":                          {"day=13 own=31; day=14 rest=53", "31 or 53"},
		"a later page that is down":                  {"day=13 own=53; day=14 down", "page_down"},
		"a withdrawal with no figure":                {"day=13 own=53; day=14 own=withdrawn", "disputed"},
		"one in a sidebar":                           {"day=13 own=53 rest=withdrawn", "disputed"},
		"a page that is down may supersede that":     {"day=13 own=withdrawn; down", "page_down"},
		"a bound that a report satisfies":            {"own=20+; own=53", "53"},
		"one that it does not":                       {"day=13 changed=15 own=60+; day=14 own=53", `53 or {"at_least":60}`},
		"a stranger drops no bound":                  {"own=20+ rest=53", `{"at_least":20} or 53`},
		"nor does an undated link":                   {"own=20+; own=53 objects", `{"at_least":20} or 53`},
		"the rest agrees":                            {"own=53 rest=53; rest=48+", "53"},
		"the rest never reports":                     {"rest=53", "only_objections"},
		"nor does a page that may only object":       {"own=53 objects", "only_objections"},
		"an old story alone":                         {"day=2 own=53 outside", "silent"},
		"one that has been changed since":            {"day=2 changed=15 own=31 outside; day=13 own=53", "53 or 31"},
		"a teaser for last year's closure":           {"own=53 rest=last-year:20", "53"},
		"half a correction":                          {"day=13 own=49; day=14 own=half:47", "49 or 47"},
		"half of one that makes no answer":           {"day=13 own=49; day=14 own=half:-1", "disputed"},
		"half an answer alone":                       {"own=half:47", "only_objections"},
		"half an answer beside the article":          {"rest=half:47", "silent"},
		"half a correction with no passage":          {"day=13 own=49; day=14 own=unquoted:0", "49, to be checked"},
		"half an agreement with none":                {"day=13 own=49; day=14 own=unquoted:49", "49"},
		"four figures":                               {"own=50 rest=51; own=52 rest=53", "many_statements"},
		"a feed that has rolled over":                {"hides down", "page_down"},
		"hides no later report":                      {"hides down; day=13 own=53", "53"},
		"the latest is read first":                   {"day=13 pending; day=14 pending", "needs [1]"},
		"and then all that it leaves open":           {"day=12 changed=15 pending; day=13 changed=15 pending; day=14 own=53", "needs [1 0]"},
		"an old story is not read for a silent site": {"day=2 pending outside", "silent"},
	} {
		if got := told(hear(pagesOf(c.pages))); got != c.want {
			t.Errorf("%s: %s gives %s, want %s", name, c.pages, got, c.want)
		}
	}
}

func TestVagueVoices(t *testing.T) {
	for name, c := range map[string]struct{ pages, want, since string }{
		"an undated report":                   {"day=13 own=undated:53", "53", "1900-01-01"},
		"a follow-up hides no date":           {"day=13 own=53; day=14 own=undated:53", "53 or 53", "2020-01-11"},
		"nor a week":                          {"day=13 own=week:53; day=14 own=undated:53", "53 or 53", "2020-01-05"},
		"it may correct a figure":             {"day=13 own=53; day=14 own=undated:31", "53 or 31", "2020-01-11"},
		"it supersedes no vague report":       {"day=13 own=undated:53; day=14 own=undated:31", "31 or 53", "1900-01-01"},
		"nor a withdrawal":                    {"day=13 own=withdrawn; day=14 own=undated:53", "disputed", ""},
		"it spares no reading":                {"day=13 pending; day=14 own=undated:53", "needs [0]", ""},
		"a dated report supersedes it":        {"day=13 own=undated:31; day=14 own=53", "53", "2020-01-11"},
		"a later incident supersedes":         {"day=13 own=3; day=20 own=next-week:53", "53", "2020-01-12"},
		"beside the article it is no report":  {"day=13 rest=undated:53", "only_objections", ""},
		"nor on a page that may only object":  {"own=undated:53 objects", "only_objections", ""},
		"there it objects to a site's figure": {"day=13 own=53 rest=undated:31", "53 or 31", "2020-01-11"},
	} {
		v := hear(pagesOf(c.pages))
		if got := told(v); got != c.want || c.since != "" && time.Unix(closures.Span(v.Statements[0].Answer).First, 0).UTC().Format(time.DateOnly) != c.since {
			t.Errorf("%s: %s gives %s, of %v", name, c.pages, got, v.Statements)
		}
	}
}

// A site's pages may all be of one incident. Whatever a vague one among them says, it must leave the site's report as closely dated as it was, and lose no figure.
func TestAVaguePageNeverMakesASiteSilentOrLessExact(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 5000 {
		described := randomPage(random) + ";" + randomPage(random)
		vague := "; day=16 own=" + []string{"undated", "week"}[random.IntN(2)] + ":70"
		was, is := hear(pagesOf(described)), hear(pagesOf(described+vague))
		if is.Fault.Cause != record.NoGap {
			continue
		}
		figures := strings.Split(told(is), " or ")
		if !slices.Contains(figures, "70") || was.Statements != nil && is.Statements[0].Answer.String() != was.Statements[0].Answer.String() {
			t.Fatalf("%q gives %s, and with %q gives %s", described, told(was), vague, told(is))
		}
	}
}

func randomPage(random *rand.Rand) string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] + " " }
	return pick("", "day=13", "day=14", "day=15") + pick("", "", "changed=15") + pick("", "own=31", "own=53", "own=20+", "own=half:47", "own=withdrawn") +
		pick("", "", "", "rest=31", "rest=53") + pick("", "", "", "objects", "outside")
}

func TestNoOrderOfArrivalAndNoOutageChangesAVoice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		described := []string{randomPage(random), randomPage(random), randomPage(random)}
		for range random.IntN(3) {
			described = append(described, fmt.Sprintf("day=%d own=%s:%d", 13+random.IntN(3), []string{"undated", "week"}[random.IntN(2)], 31+22*random.IntN(2)))
		}
		pages := pagesOf(strings.Join(described, ";"))
		want := hear(pages)
		slices.Reverse(pages)
		if got := hear(pages); told(got) != told(want) && !(got.Fault.Cause.Lasts() && want.Fault.Cause.Lasts()) {
			t.Fatalf("%q gives %s, and backward %s", described, told(want), told(got))
		}
		pages[0] = pagesOf("down objects")[0]
		if got := told(hear(pages)); got != "page_down" {
			t.Fatalf("%q gives %s without its last page", described, got)
		}
	}
}

func TestWhichOfTheRestIsRead(t *testing.T) {
	cues := must(must(closures.Bind([]byte(`{"place": "Kessa on Sea"}`))).Ask([]byte(`{}`))).Cues(nil)
	for line, isRead := range map[source.Line]bool{
		{Text: "Kessa was never closed."}:               true,
		{Text: "It was only 31 hours."}:                 true,
		{Text: "A forty-seven hour closure"}:            true,
		{Text: "We have retracted this story."}:         true,
		{Text: "He says he was misheard.", Near: true}:  false,
		{Text: "The port was never shut."}:              true,
		{Text: "The latest on the cup final"}:           false,
		{Text: "Fares rise by 12 percent, 3 hours ago"}: false,
	} {
		if text, _ := evidence.Rest(&source.Page{RestLines: []source.Line{line}}, cues, false); (text == line.Text) != isRead {
			t.Errorf("of %+v it reads %q", line, text)
		}
	}
	page := &source.Page{RestLines: []source.Line{{Text: "He misspoke."}, {Text: "Correction"}, {Text: "It stayed open."}, {Text: "Weather"}}}
	if text, cut := evidence.Rest(page, cues, false); text != "Correction\nIt stayed open." || cut {
		t.Errorf("under a heading it reads %q", text)
	}
	page.RestLines[0].Near = true
	if text, _ := evidence.Rest(page, cues, true); text != "He misspoke.\nCorrection\nIt stayed open." {
		t.Errorf("an appeal reads %q", text)
	}
	page.RestLines = slices.Repeat(page.RestLines, 2000)
	if _, cut := evidence.Rest(page, cues, false); !cut {
		t.Error("a rest that is too long passes for whole")
	}
}
