package trial

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/lab/saved"
	"github.com/tallyhall/tallyhall/internal/lab/stubmodel"
	"github.com/tallyhall/tallyhall/internal/model"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func example(name string) (Trial, []Case) {
	return Trial{must(contract.Parse(examples.Source(name))), Stubs(7), saved.Pages{examples.Pages}, 0.8, Plan{}}, must(ParseCases(examples.Cases(name)))
}

func told(r Result) string {
	var text strings.Builder
	r.Tell(&text, true)
	Summarise(&text, []Result{r})
	return text.String()
}

func TestEveryExampleEndsAsItsCasesExpect(t *testing.T) {
	for _, name := range examples.All {
		trial, cases := example(name)
		for _, c := range cases {
			if r := trial.Run(t.Context(), c); !r.Passed || c.Expect != Split && r.Agreement() < 1 {
				t.Errorf("%s:\n%s", name, told(r))
			}
		}
	}
}

// A trial must tell "nothing is owed" from "it cannot be told", though both are awarded 0.
func TestATrialGivesTheOutcomeAndTheNote(t *testing.T) {
	const quote = "The port of Tarn was closed from 2025-03-04T06:00:00Z for more than 24 hours, and in the end for 53 hours."
	for _, c := range []struct{ hours, more, want string }{
		{`53`, ``, "award 1000 (awarded)"},
		{`53`, `params: {cover: 600}`, "award 1000 (awarded, pays 600)"},
		{`53`, `params: {threshold_hours: 72}, expect: denied`, "award 0 (denied)"},
		{`{"over": 24}`, `expect: unresolved`, "award 0 (unresolved: across_threshold)"},
		{`53`, `cover: {from: 2025-01-01, until: 2026-01-01}, expect: awarded`, "award 1000 (awarded)"},
		{`53`, `cover: {from: 2025-04-01}`, "award 0 (denied: outside_cover)"},
		{`53`, `cover: {until: 2025-03-01}`, "award 0 (denied: outside_cover)"},
	} {
		trial, _ := example("port_closure")
		page := &fstest.MapFile{Data: []byte(quote)}
		trial.Web = saved.Pages{fstest.MapFS{"a.example/port/tarn/gale.txt": page, "b.example/port/tarn/gale.txt": page}}
		reply := says(`{"quote": "` + quote + `", "answer": {"closed": true, "began": "2025-03-04T06:00:00Z", "hours": ` + c.hours + `}}`)
		trial.Panel = []Member{{Model: reply}, {Model: reply}}
		cases := must(ParseCases([]byte(`
params: {sites: [http://a.example, http://b.example], place: tarn, threshold_hours: 48, payout: 1000, cover: 5000}
cases: [{args: {incident: gale}, asked: 2025-06-01, ` + c.more + `}]`)))
		if r := trial.Run(t.Context(), cases[0]); !r.Passed || !strings.Contains(told(r), c.want) {
			t.Errorf("%s hours, %s: want %q in:\n%s", c.hours, c.more, c.want, told(r))
		}
	}
	if _, err := ParseCases([]byte("cases: [{cover: {from: 2026-01-01, until: 2025-01-01}}]")); err == nil {
		t.Error("a cover may end before it begins")
	}
}

func TestAShockThatIsDatedInTheFutureHidesNoTrueOne(t *testing.T) {
	trial, cases := example("earthquake_cover")
	asked := time.Date(2025, time.March, 5, 12, 0, 0, 0, time.UTC)
	shock := func(magnitude float64, at time.Time, status string) string {
		return fmt.Sprintf(`{"properties":{"time":%d,"mag":%v,"status":%q},"geometry":{"coordinates":[22,38,0]}}`, at.UnixMilli(), magnitude, status)
	}
	for _, future := range []string{shock(7.5, asked.AddDate(8, 0, 0), "reviewed"), shock(7.5, asked.Add(3*time.Hour), "reviewed"), shock(7.5, asked.AddDate(0, 1, 0), "automatic")} {
		feed := `{"features":[` + future + `,` + shock(6.3, asked.AddDate(0, 0, -1), "reviewed") + `]}`
		trial.Web = saved.Pages{fstest.MapFS{"open-data.example/earthquake/week.json": {Data: []byte(feed)}}}
		cases[0].Asked = asked
		if r := trial.Run(t.Context(), cases[0]); r.Result.Award != 5000 {
			t.Errorf("beside %s:\n%s", future, told(r))
		}
	}
}

// Two of the seven stubs round 69.6 up to the pass mark.
func TestASplitIsBlamedOnItsField(t *testing.T) {
	trial, cases := example("inspection_score")
	if r := trial.Run(t.Context(), cases[2]); r.Agreed != 5*4+2*1 || r.Dissents["award"] != 2*5*2 || r.Cost.Calls != 7*3 {
		t.Error(told(r))
	}
	trial.Template = must(contract.Parse([]byte(strings.Replace(string(examples.Source("inspection_score")), "{within: 1.5}", "exact", 1))))
	if r := trial.Run(t.Context(), cases[0]); r.Passed || r.Dissents["score"] == 0 || len(r.Dissents) != 1 {
		t.Error(told(r))
	}
}

type says string

func (s says) Complete(context.Context, model.Request) (model.Reply, error) {
	return model.Reply{Text: string(s)}, nil
}

func TestWhatGoesWrongIsSaid(t *testing.T) {
	for want, spoil := range map[string]func(*Trial, *Case){
		"no page is saved as food-register.example/inspection/north-bakery/2025-q1.html": func(t *Trial, _ *Case) { t.Web = saved.Pages{fstest.MapFS{}} },

		"args.inspection":    func(_ *Trial, c *Case) { c.Args = []byte(`{}`) },
		"expected award 1, ": func(_ *Trial, c *Case) { c.Expect = "1" },
		"12 lack an answer":  func(t *Trial, _ *Case) { t.Panel[0].Model = says("Sorry.") },
		"too few members":    func(t *Trial, _ *Case) { t.Panel = []Member{{Model: says("?")}, {Model: says("?")}} },
		"the contract fails": func(t *Trial, _ *Case) {
			t.Template = must(contract.Parse([]byte(strings.Replace(string(examples.Source("inspection_score")), "? params.bonus", "? params.bonus / 0", 1))))
		},
	} {
		trial, cases := example("inspection_score")
		spoil(&trial, &cases[0])
		if r := trial.Run(t.Context(), cases[0]); r.Passed || !strings.Contains(told(r), want) {
			t.Errorf("want %q in:\n%s", want, told(r))
		}
	}
}

func TestAPanelOfProviders(t *testing.T) {
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct{ Messages [2]struct{ Content string } }
		json.NewDecoder(r.Body).Decode(&request)
		reply := must(stubmodel.Model(0).Answer(request.Messages[0].Content, request.Messages[1].Content))
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"choices": [{"message": {"content": %s}}]}`, must(json.Marshal(reply)))
	}))
	defer provider.Close()
	trial, cases := example("bounty")
	trial.Panel = must(ParsePanel(fmt.Appendf(nil, "[{base_url: %q, name: small, timeout: 1m, copies: 3, price: {input: 1000000}}]", provider.URL)))
	if r := trial.Run(t.Context(), cases[0]); !r.Passed || r.Votes != 6 || r.Cost.Money != float64(r.Cost.InputTokens) || r.Cost.Calls != 3*(3+2*3) { // Each comparison is asked twice.
		t.Error(told(r))
	}
}

func TestACaseMayLeaveItsDatesUnquoted(t *testing.T) {
	cases, err := ParseCases([]byte("params: {day: 2027-01-31}\ncases: [{args: {days: [2027-02-01], at: 2027-01-31T18:00:00-05:00}, asked: 2027-03-01}]"))
	if err != nil {
		t.Fatal(err)
	}
	got := string(cases[0].Params) + string(cases[0].Args) + cases[0].Asked.Format("Jan 2")
	if want := `{"day":"2027-01-31"}{"at":"2027-01-31T18:00:00-05:00","days":["2027-02-01"]}Mar 1`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestWhenACaseIsAskedMayBeQuoted(t *testing.T) {
	for _, asked := range []string{`2026-01-05`, `"2026-01-05"`, `'2026-01-05T01:00:00+01:00'`} {
		if cases, err := ParseCases([]byte("cases: [{asked: " + asked + "}]")); err != nil || cases[0].Asked.UTC().String() != "2026-01-05 00:00:00 +0000 UTC" {
			t.Errorf("%s: got %v, %v", asked, cases, err)
		}
	}
	if _, err := ParseCases([]byte("cases: [{asked: Monday}]")); err == nil || !strings.Contains(err.Error(), "line 1: asked must be") {
		t.Errorf("got %v", err)
	}
}
