package backtest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/book"
	"github.com/tallyhall/tallyhall/internal/lab/saved"
	"github.com/tallyhall/tallyhall/internal/lab/trial"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

const rain = `name: rain
params: {zone: {type: zone, default: UTC}, mm: number, payout: int, limit: int}
args: {day: date}
sources:
  - data: '"http://rain.example/daily.csv"'
    format: csv
    select: $[?@.date == {{ args.day }}]
    row: {date: date, mm: number}
    answer: {mm: 'rows[0].mm', day: 'rows[0].date'}
quorum: authority
answer: {mm: number, day: date}
equivalence: {mm: {within: 0.01}, day: exact}
incident: {began: day, zone: zone, within: 7d}
award: "answer.mm >= 2.0 * params.mm ? 2 * params.payout : answer.mm >= params.mm ? params.payout : 0"
state: {so_far: {type: int, initial: 0}}
settle:
  pay: math.least(award, math.greatest(params.limit - state.so_far, 0))
  state: {so_far: state.so_far + paid}
`

func date(text string) time.Time {
	t, _ := time.Parse(time.DateOnly, text)
	return t
}

// historyOf has a row for each day, unless its rain is "-".
func historyOf(from, until string, mm func(day string) string) History {
	file := []byte("date,mm,high,low,wind,sky\n")
	for d := date(from); !d.After(date(until)); d = d.Add(day) {
		if rain := mm(d.Format(time.DateOnly)); rain != "-" {
			file = fmt.Appendf(file, "%s,%s,12.8,5.0,4.7,drizzle\n", d.Format(time.DateOnly), rain)
		}
	}
	pages := saved.Pages{fstest.MapFS{"rain.example/daily.csv": {Data: file}}}
	return History{From: date(from), Until: date(until), Web: pages, Reader: trial.Stubs(1)[0]}
}

func twoYears(wet map[string]string) History {
	return historyOf("2024-01-01", "2025-12-31", func(day string) string {
		if mm, isWet := wet[day]; isWet {
			return mm
		}
		return "0.5"
	})
}

func (h History) try(t testing.TB, source, rows string) (*Result, error) {
	t.Helper()
	template, err := accounts.Unpublished([]byte(source))
	if err != nil {
		t.Fatal(err)
	}
	b, err := book.Read([]byte(rows), template.Parsed(), book.Format{})
	if err != nil {
		t.Fatal(err)
	}
	return h.Run(t.Context(), template, b)
}

func (h History) expect(t *testing.T, rows, want string, sources ...string) *Report {
	t.Helper()
	var results []*Result
	for _, source := range sources {
		result, err := h.try(t, source, rows)
		if err != nil {
			t.Fatal(err)
		}
		results = append(results, result)
	}
	var sheet strings.Builder
	report := h.Report(results...)
	if err := report.WriteCSV(&sheet); err != nil {
		t.Fatal(err)
	}
	if _, got, _ := strings.Cut(sheet.String(), "\n"); strings.Join(strings.Fields(got), " ") != strings.Join(strings.Fields(want), " ") {
		t.Errorf("the payments are\n%s\nwant %s", &sheet, want)
	}
	return report
}

// Three of these days are one incident, whose last tops it up. Another runs over the new year.
// Once a renewal has brought a fresh limit, the policy counts that one by its greater day, 2 January, and so pays 100 more.
var storms = map[string]string{
	"2024-03-01": "30", "2024-03-02": "26", "2024-03-04": "60", "2024-07-01": "30", "2024-12-30": "30", "2025-01-02": "55", "2025-06-15": "25",
}

func TestIncidentsCoverAndLimitsAllCount(t *testing.T) {
	const rows = "id,cover_from,cover_until,mm,payout,limit,currency\nall,,,25,100,400,EUR\nsummer,2024-06-01,2024-08-31,25,7,400,USD\n"
	h := twoYears(storms)
	h.expect(t, rows, `
		all,2024,EUR,3,400,400,0,0,  all,2025,EUR,1,200,0,0,0,
		summer,2024,USD,1,7,7,0,0,   summer,2025,USD,0,0,0,0,0,`, rain)
	h.Yearly = true
	report := h.expect(t, rows, `
		all,2024,EUR,3,400,400,0,0,  all,2025,EUR,1,200,200,0,0,
		summer,2024,USD,1,7,7,0,0,   summer,2025,USD,1,7,7,0,0,`, rain)
	if got := fmt.Sprint(report.Versions[0].Totals); got != "[{EUR 0 {4 0 0} 600 600} {USD 0 {2 0 0} 14 14}]" {
		t.Errorf("the totals are %s", got)
	}
}

func TestADayThatPaysNothingCanStillChangeWhatALaterOneIsPaid(t *testing.T) {
	for update, want := range map[string]string{
		"state.so_far + 1": "a,2024,,1,1000,340,0,0,", // Sixty days came before.
		`'state.so_far + (args.day == "2024-02-01" ? 5 : 0)'`: "a,2024,,1,1000,395,0,0,",
	} {
		twoYears(map[string]string{"2024-03-01": "30"}).expect(t,
			"id,mm,payout,limit\na,25,1000,400\n", want+" a,2025,,0,0,0,0,0,", strings.Replace(rain, "state.so_far + paid", update, 1))
	}
}

// A state that reads the args is never known to be steady, so under it every day is settled.
func TestPassingOverIdleDaysChangesNoPayment(t *testing.T) {
	dice := rand.New(rand.NewPCG(3, 4))
	h := historyOf("2024-06-01", "2025-12-31", func(string) string { return fmt.Sprint(int(dice.ExpFloat64() * 7)) })
	h.Yearly = true
	rows := []byte("id,cover_from,cover_until,waiting,zone,mm,payout,limit\n")
	for i := range 12 {
		zone := []string{"UTC", "Asia/Tokyo", "America/Lima"}[i%3]
		rows = fmt.Appendf(rows, "p%d,2020-%02d-05,2021-%02d-20,%dd,%s,%d,100,%d\n", i, 1+dice.IntN(12), 1+dice.IntN(12), dice.IntN(20), zone, 10+dice.IntN(20), dice.IntN(3000))
	}
	for _, change := range [][2]string{
		{"7d", "7d"}, {"state.so_far + paid", "state.so_far + paid - (state.so_far > 0 ? 10 : 0)"}, {"math.least(award,", "math.least(award - state.so_far / 300,"},
	} {
		source := strings.Replace(rain, change[0], change[1], 1)
		source = strings.Replace(strings.TrimSuffix(source, "}\n"), "{so_far: state", "{so_far: 'state", 1) + "'}"
		everyDay, err := h.try(t, strings.Replace(source, "'state", `'(args.day == "" ? 1 : 0) + state`, 1), string(rows))
		var sheet strings.Builder
		if err != nil || h.Report(everyDay).WriteCSV(&sheet) != nil || everyDay.Totals[0].Paid.Sign() == 0 {
			t.Fatalf("with %s, nothing was paid: %v", change[1], err)
		}
		_, want, _ := strings.Cut(sheet.String(), "\n")
		h.expect(t, string(rows), want, source)
	}
}

func TestWhatCouldNotBeDecidedIsListedWithItsCause(t *testing.T) {
	failing := strings.Replace(rain, `: 0"`, `: answer.mm == 13.0 ? -1 : 0"`, 1)
	report := twoYears(map[string]string{"2024-02-01": "T", "2024-05-01": "-", "2024-05-02": "-", "2025-03-03": "13"}).expect(t,
		"id,mm,payout,limit\na,25,1,1\nb,25,1,1\n", "a,2024,,0,0,0,1,2, a,2025,,0,0,0,1,0, b,2024,,0,0,0,1,2, b,2025,,0,0,0,1,0,", failing)
	gaps := report.Versions[0].Gaps
	for i, want := range [][2]string{
		{"2024-02-01 2 undetermined", `"T"`}, {"2025-03-03 2 undetermined", "an award must not be negative"}, {"2024-05-01 to 2024-05-02 4 unresolved", "nothing was reported"},
	} {
		if len(gaps) != 3 || fmt.Sprint(gaps[i].Span(), " ", gaps[i].Claims, " ", gaps[i].Status) != want[0] || !strings.Contains(gaps[i].Reason, want[1]) {
			t.Fatalf("want %q; the gaps are %+v", want, gaps)
		}
	}
}

func TestTwoVersionsStandSideBySide(t *testing.T) {
	report := twoYears(storms).expect(t, "id,mm,payout,limit,metadata.by\nBW/1,25,1000,9000,<b>\n",
		`BW/1,2024,,3,4000,4000,0,0,4,5000,5000,0,0,1000,"{""by"":""\u003cb\u003e""}" BW/1,2025,,1,2000,2000,0,0,2,3000,3000,0,0,1000,"{""by"":""\u003cb\u003e""}"`,
		rain, strings.Replace(rain, "7d", "1d", 1)+"version: 2\n")
	var page strings.Builder
	if err := report.WritePage(&page); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"rain against rain@2", "<b>6,000</b>", "<b>8,000</b>", "<b>&#43;2,000</b>", `height: 60.00%" title="2025: 3,000"`, "BW/1"} {
		if !strings.Contains(page.String(), want) {
			t.Errorf("the page lacks %s", want)
		}
	}
}

func TestListedClaimsAreSettledInTheOrderThatTheyWereAsked(t *testing.T) {
	h := twoYears(storms)
	h.Claims = []Case{
		{Name: "late", Args: []byte(`{"day":"2024-03-04"}`), Asked: date("2025-12-01")},
		{Name: "prompt", Args: []byte(`{"day":"2025-06-15"}`), Asked: date("2025-06-20")},
	}
	h.expect(t, "id,mm,payout,limit\na,25,100,250\n", "a,2024,,1,200,150,0,0, a,2025,,1,100,100,0,0,", rain)
}

func TestABookThatCannotBeRunSaysWhy(t *testing.T) {
	for rows, want := range map[string]string{
		"id,mm,payout,limit,zone\na,1,1,1,UTC\nb,1,1,1,Mars\n": `row 3, column zone: "Mars" is not a time zone`,
		"id,mm,payout,limit,cover_from\na,1,1,1,2026-01-01\n":  "--yearly",
	} {
		if _, err := twoYears(nil).try(t, rain, rows); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q; got %v", want, err)
		}
	}
}

func TestAPageThatIsNotSavedDoesNotPassForADryYear(t *testing.T) {
	source := strings.NewReplacer("params: {", "params: {gauge: slug, ", `daily.csv"`, `" + params.gauge + ".csv"`).Replace(rain)
	const rows = "id,gauge,mm,payout,limit\na,other,25,1,1\n"
	if _, err := twoYears(nil).try(t, source, rows); err == nil || !strings.Contains(err.Error(), "as rain.example/other.csv") {
		t.Errorf("with no page at all: %v", err)
	}
	if result, err := twoYears(nil).try(t, source, rows+"b,daily,25,1,1"); err != nil || fmt.Sprint(result.Missing) != "[http://rain.example/other.csv]" {
		t.Errorf("with one of two: %+v, %v", result, err)
	}
}

// BenchmarkFourYears runs books in which no two policies have the same terms.
func BenchmarkFourYears(b *testing.B) {
	dice := rand.New(rand.NewPCG(1, 2))
	h := historyOf("2012-01-01", "2015-12-31", func(string) string { return fmt.Sprintf("%.1f", max(dice.ExpFloat64()*9-8, 0)) })
	h.Yearly = true
	for _, size := range []int{1, 500, 5000} {
		rows := []byte("id,mm,payout,limit\n")
		for i := range size {
			rows = fmt.Appendf(rows, "p%d,%.2f,%d,%d\n", i, 15+30*dice.Float64(), 1000+i, 3000+i)
		}
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for b.Loop() {
				if _, err := h.try(b, rain, string(rows)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestAYearWithNoCoverDoesNotPassForAYearWithNoLoss(t *testing.T) {
	const rows = "id,cover_from,cover_until,mm,payout,limit\na,2025-01-01,2025-12-31,25,100,400\n"
	for yearly, want := range map[bool]string{false: "[2024] true", true: "[] false"} {
		h := twoYears(storms)
		h.Yearly = yearly
		result, err := h.try(t, rain, rows)
		if err != nil {
			t.Fatal(err)
		}
		var page strings.Builder
		err = h.Report(result).WritePage(&page)
		if got := fmt.Sprint(result.BareYears, strings.Contains(page.String(), "No policy has cover in 2024,")); got != want || err != nil {
			t.Errorf("yearly %t gives %s: %v", yearly, got, err)
		}
	}
}

type deadWeb struct{}

func (deadWeb) Read(_ context.Context, request source.Request) source.Page {
	return source.Failed(request.URL, source.Unreachable, "no reply")
}

func TestAHistoryThatCannotBeReadGivesNoSums(t *testing.T) {
	h := twoYears(storms)
	h.Web = deadWeb{}
	if _, err := h.try(t, rain, "id,mm,payout,limit\na,25,100,400\n"); !strings.Contains(fmt.Sprint(err), "none of its pages could be read, such as http://rain.example/daily.csv") {
		t.Errorf("got %v", err)
	}
}
