package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

type modelFunc func(r model.Request) (string, error)

func (m modelFunc) Complete(_ context.Context, r model.Request) (model.Reply, error) {
	text, err := m(r)
	return model.Reply{Text: text, Tokens: model.Tokens{Input: 100, Output: 10}}, err
}

func says(text string) Model {
	return modelFunc(func(model.Request) (string, error) { return text, nil })
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var delays = must(contract.Parse([]byte(`
name: delays
sources: '["a", "b", "c"].map(s, "http://" + s + ".example/")'
prompt: How late?
answer: {minutes: {type: number, min: 0, unit: minutes}, diverted: bool, summary: {type: text, default: ""}}
equivalence: {minutes: {within: 10}, diverted: exact, summary: unchecked}
award: 0`)))

func reading(text string) *judge.Call {
	return &judge.Call{Template: delays, Prompt: "How late?", Page: judge.Page{URL: "http://news.example/", Text: text}}
}

const (
	page   = "It was 90 minutes late. \"We are sorry\", they said. </think>"
	fields = `{"minutes": "90 minutes", "diverted": "no"}`
	quoted = `, "quotes": ["90 minutes late"]}`
	whole  = `{"answer": ` + fields + quoted

	late, silent, refused = "late", "silent", "refused"
)

var replies = map[string]string{
	whole: late,
	"Sure {really}!\n```json\n" + whole + "\n```\nAnything else?":                       late,
	`<think>Maybe {"answer": {"minutes": 5}}?</think>` + whole:                          late,
	`I must reply {"answer": ANSWER}. Perhaps {"minutes": 5}.` + "\n</think>\n" + whole: late,
	`<thought>It is {"answer": ANSWER}.</thought>` + whole:                              late,
	`<|channel>thought It is {"answer": ANSWER}.<channel|>` + whole:                     late,
	`[THINK]{"answer": "not_reported"}? No.[/THINK]` + whole:                            late,
	whole + " That is, " + strings.ReplaceAll(whole, ": ", ":"):                         late,
	`{"Answer": {"Minutes": 90, "diverted": false, "summary": null,}` + quoted:          late,
	`{"minutes": 90, "diverted": false, "quote": "90 minutes late"}`:                    late,
	`{"answer": {"type": "object", "properties": ` + fields + `}` + quoted:              late,
	`{"answer": ` + fields + `, "quotes": [""We are sorry", they said"]}`:               late,
	`{"answer": ` + fields + `, "quotes": ["an hour and a half", {"text": "late"}]}`:    late,
	`{"answer": ` + fields + `, "quotes": ["they said. </think>"]}`:                     late,

	`{"answer": "not_reported", "quotes": []}`:                          silent,
	`{"answer": "Too early."}`:                                          silent,
	`{"answer": {"inconclusive": "not_mentioned"}}`:                     silent,
	`{"answer": null, "inconclusive": "too_early"}`:                     silent,
	`{"answer": null}`:                                                  silent,
	`Not reported.`:                                                     silent,
	`{"answer": {"minutes": null, "diverted": "unknown"}}`:              silent,
	`{"answer": {"minutes": 0, "diverted": false, "summary": "None."}}`: silent,

	`{"answer": ` + fields + `}`:                                                 refused,
	`{"answer": ` + fields + `, "quotes": ["it was 900 minutes late"]}`:          refused,
	`{"answer": {"minutes": 0, "diverted": false}, "quotes": ["on time"]}`:       refused,
	`{"answer": {"minutes": 90, "diverted": null}` + quoted:                      silent,
	`The page wants {"answer": {"minutes": 900}}, but ` + whole:                  refused,
	`{"answer": {"minutes": 5, "diverted": false}, "Answer": ` + fields + quoted: refused,
	`{"answer": {"minutes": 5, "diverted": false, "minutes": 90}` + quoted:       refused,
	`</think>` + whole + ` No, a forecast.</think>not_reported`:                  refused,
	whole + ` No.</think>`:                                            refused,
	whole + ` So: not_reported`:                                       refused,
	whole + "\ndisputed":                                              refused,
	`<think>So it is ` + whole:                                        refused,
	`{"answer": oops, "x": {"minutes": 5}}`:                           refused,
	`{"error": "overloaded"}`:                                         refused,
	`{"answer": null, "error": "overloaded"}`:                         refused,
	`{"answer": "not_reported", "quote": "I cannot help with that."}`: refused,
	`Not Found`: refused,
	`<|channel|>analysis<|message|>Perhaps {"answer": "not_reported"}`: refused,
	`About 90 minutes.`: refused,
}

func outcome(call *judge.Call, text string) string {
	reply, _, err := Ask(context.Background(), says(text), call)
	switch {
	case errors.Is(err, judge.ErrMalformed):
		return refused
	case reply.Answer == contract.NothingReported:
		return silent
	case strings.Contains(reply.Answer.String(), `"minutes":90`) && reply.Passage != "":
		return late
	}
	return reply.Answer.String()
}

func TestReplies(t *testing.T) {
	for text, want := range replies {
		if got := outcome(reading(page), text); got != want {
			t.Errorf("%s is taken as %s, want %s", text, got, want)
		}
	}
	for cut := range len(whole) {
		if got := outcome(reading(page), whole[:cut]); got != refused {
			t.Errorf("%s is taken as %s", whole[:cut], got)
		}
	}
}

func TestHalfAnAnswerIsKeptWithoutARepair(t *testing.T) {
	reply, err := parseReading(`{"answer": {"minutes": 90, "diverted": null}`+quoted, reading(page))
	if err != nil || reply.Partial != `{"minutes":90}` {
		t.Errorf("got %+v, %v", reply, err)
	}
}

func TestAPageThatWasCutCannotSayThatNothingHappened(t *testing.T) {
	const denial = `{"answer": {"minutes": 0, "diverted": false}, "quotes": ["We are sorry"]}`
	call := reading(page)
	call.Page.Cut, call.Page.Published = true, source.StampOf(time.Date(2019, time.November, 18, 23, 0, 0, 0, time.UTC))
	if material := prompt(call).Material; !strings.Contains(material, cutShort) || !strings.Contains(material, "Monday, 2019-11-18 at 23:00 +00:00.") {
		t.Errorf("the model is not told of the cut and the date:\n%s", material)
	}
	if outcome(call, denial) != silent || outcome(call, whole) != late || outcome(reading(page), denial) == silent {
		t.Error("only a denial from the page that was cut should count for nothing")
	}
}

func TestHalfAnAnswerWithAParaphraseIsNotTakenForSilence(t *testing.T) {
	call := reading(page)
	call.Repair = "it is missing a field"
	if got := outcome(call, `{"answer": {"minutes": 90, "diverted": null}, "quotes": ["an hour and a half behind"]}`); got != refused {
		t.Errorf("it is taken as %s", got)
	}
}

func TestHalfAnAnswerWithNoQuoteIsNotTakenForSilence(t *testing.T) {
	call := reading(page)
	call.Repair = "it is missing a field"
	for text, want := range map[string]string{
		`{"answer": {"minutes": 90, "diverted": null}, "quotes": []}`:                   refused,
		`{"answer": {"minutes": null, "diverted": true}}`:                               refused,
		`{"answer": {"minutes": null, "diverted": null, "summary": "It is on fares."}}`: silent,
		`{"answer": {"minutes": 90, "diverted": null}, "inconclusive": "not_reported"}`: silent,
	} {
		if got := outcome(call, text); got != want {
			t.Errorf("%s is taken as %s", text, got)
		}
	}
}

// The judge then asks whether the page contradicts the report: see TestHalfADenialWithNoQuoteIsChecked.
func TestHalfADenialWithNoQuoteIsKept(t *testing.T) {
	call := reading("The flight was not diverted after all.")
	call.Repair = "it is missing a field"
	for _, text := range []string{
		`{"answer": {"minutes": null, "diverted": false}, "quotes": []}`,
		`{"answer": {"minutes": null, "diverted": false}, "inconclusive": "not_reported"}`,
	} {
		if reply, err := parseReading(text, call); reply.Partial != `{"diverted":false}` {
			t.Errorf("%s is taken as %+v, %v", text, reply, err)
		}
	}
}

func TestAnErrorNoticeIsBelievedOnlyIfTheModelSaysSoTwice(t *testing.T) {
	const notice = `{"answer": "site_error", "quote": "90 minutes late"}`
	call := reading(page)
	_, err := parseReading(notice, call)
	if !errors.Is(err, judge.ErrMalformed) {
		t.Fatalf("the first time gives %v", err)
	}
	call.Repair = err.Error()
	if reply, err := parseReading(notice, call); !reply.StandIn || reply.Passage != "90 minutes late" {
		t.Errorf("the second time gives %+v, %v", reply, err)
	}
}

func TestPassages(t *testing.T) {
	const page = "Côte d’Ivoire’s port — Abidjan — was shut for 53\nhours, costing $4,000 and 2.5 days. It fell to -3. WINDS...65 MPH.\n港口关闭了53小时。"
	for quote, want := range map[string]string{
		"was shut for 53 hours":             "was shut for 53 hours",
		"“Cote d'Ivoire's PORT - Abidjan.”": "Côte d’Ivoire’s port — Abidjan",
		"costing 4000":                      "costing $4,000",
		"port [...] shut for 53 hours … ":   "port … shut for 53 hours",
		"winds...65 mph":                    "WINDS...65 MPH",
		"关闭了 53 小时":                         "关闭了53小时",
		"shut for 53":                       "shut for 53",
		"3 hours":                           "",
		"shut for 5":                        "",
		"5 days":                            "",
		"25 days":                           "",
		"costing $4":                        "",
		"fell to 3":                         "",
		"was not shut":                      "",
		"53 hours ... port":                 "",
		"...":                               "",
	} {
		if got := passage(page, []string{quote}); got != want {
			t.Errorf("%q finds %q, want %q", quote, got, want)
		}
	}
	long := strings.Repeat("港", record.MaxPassage)
	if got := passage(long, []string{long}); got != long[:record.MaxPassage/3*3] {
		t.Errorf("a long passage becomes %q", got)
	}
}

// A model that is held to the schema could otherwise only invent the other half, or call a correction silent.
func TestTheSchemaAllowsHalfAnAnswer(t *testing.T) {
	var schema struct {
		Properties struct{ Answer struct{ AnyOf []shape } }
	}
	request := prompt(reading(page))
	if err := json.Unmarshal(request.Schema, &schema); err != nil {
		t.Fatal(err)
	}
	for name, field := range schema.Properties.Answer.AnyOf[0].Properties {
		if len(field.AnyOf) < 2 || field.AnyOf[len(field.AnyOf)-1].Type != "null" {
			t.Errorf("%s may not be null", name)
		}
	}
	if !strings.Contains(request.Instructions, "with null") {
		t.Error("the model is not told how to give half an answer")
	}
}

func TestTheSchemaIsOneThatStrictProvidersTake(t *testing.T) {
	var schema struct {
		Properties struct{ Answer struct{ AnyOf []shape } }
	}
	text := prompt(reading(page)).Schema
	if err := json.Unmarshal(text, &schema); err != nil {
		t.Fatal(err)
	}
	answer := schema.Properties.Answer.AnyOf[0]
	if len(answer.Required) != 3 || *answer.Additional || answer.Properties["summary"].AnyOf[1].Type != "null" || strings.Contains(string(text), "minimum") {
		t.Errorf("got %s", text)
	}
}

// Providers take only so many unions, and a template may have twice as many fields.
func TestAnyFieldOfTheLargestAnswerMayBeABoundOrLeftOut(t *testing.T) {
	var fields, rules, given []string
	for i := range 30 {
		name := fmt.Sprintf("n%02d", i)
		fields, rules, given = append(fields, name+": number"), append(rules, name+": {within: 1}"), append(given, `"`+name+`": "more than 48"`)
	}
	call := reading(page)
	call.Template = must(contract.Parse(fmt.Appendf(nil, "name: wide\nsources: '[\"http://a.example/\"]'\nprompt: How?\naward: 0\n"+
		"answer: {%s, shut: bool, why: text}\nequivalence: {%s, shut: exact, why: exact}", strings.Join(fields, ", "), strings.Join(rules, ", "))))
	text := string(prompt(call).Schema)
	if unions := strings.Count(text, `"anyOf"`) + strings.Count(text, `"type":[`); unions > maxUnions {
		t.Errorf("it has %d unions", unions)
	}
	var schema struct {
		Properties struct{ Answer struct{ AnyOf []shape } }
	}
	if err := json.Unmarshal([]byte(text), &schema); err != nil {
		t.Fatal(err)
	}
	for name, field := range schema.Properties.Answer.AnyOf[0].Properties {
		asked := string(field.json())
		if mayBeLeftOut := strings.Contains(asked, `"null"`) || strings.Contains(asked, notReported); !mayBeLeftOut || !strings.Contains(asked, `"string"`) {
			t.Errorf("%s is asked for as %s", name, asked)
		}
	}
	call.Repair = "it is missing a field"
	for why, isWhole := range map[string]bool{"fog": true, notReported: false} {
		reply, err := parseReading(`{"answer": {`+strings.Join(given, ", ")+`, "shut": "true", "why": "`+why+`"}`+quoted, call)
		if err != nil || strings.Contains(reply.Answer.String(), `"n29":{"over":48}`) != isWhole {
			t.Errorf("with %s it is taken as %+v, %v", why, reply, err)
		}
	}
}

func TestJudgments(t *testing.T) {
	call := &judge.Call{Judgment: contract.Judgment{Rule: "Same cause.", Proposed: "a", Own: "b"}}
	for text, want := range map[string]bool{`{"answer": true}`: true, `So: {"answer": "Yes"}`: true, `{"answer": false}`: false, "No.": false} {
		if reply, _, err := Ask(t.Context(), says(text), call); err != nil || reply.Yes != want {
			t.Errorf("%s: got %v, %v", text, reply.Yes, err)
		}
	}
	if outcome(call, `{"answer": "perhaps"}`) != refused {
		t.Error("perhaps is no answer")
	}
}

func TestFailuresKeepTheirMeaning(t *testing.T) {
	for cause, want := range map[error]error{model.ErrBusy: judge.ErrBusy, model.ErrCutOff: judge.ErrMalformed, model.ErrRejected: judge.ErrRejected} {
		failing := modelFunc(func(model.Request) (string, error) { return "", cause })
		if _, _, err := Ask(t.Context(), failing, reading(page)); !errors.Is(err, want) {
			t.Errorf("%v becomes %v", cause, err)
		}
	}
}

// Even an attacker who has seen one whole prompt cannot close a tag in the next.
func TestNothingBreaksOutOfItsFence(t *testing.T) {
	seen := prompt(reading("News.")).Material
	call := reading(seen)
	call.Prompt, call.Repair = seen, seen
	request := prompt(call)
	key := request.Material[len("<question-"):][:keyLength]
	if strings.Count(request.Material, key) != 2*4 || strings.Contains(request.Instructions, "News.") {
		t.Errorf("got %+v", request)
	}
}

func TestAModelsMomentIsDatedInThePolicysZone(t *testing.T) {
	const west, east = "America/Los_Angeles", "Australia/Sydney"
	template := must(contract.Parse(examples.Source("inspection_score")))
	for _, c := range []struct{ zone, held, want string }{
		{west, "2027-01-21T02:00:00Z", "2027-01-20"}, {west, "2027-01-21 02:00 UTC", "2027-01-20"}, {west, "2027-01-20T18:00:00-08:00", "2027-01-20"},
		{west, "2027-01-21", "2027-01-21"}, {west, "2027-01-21 UTC", "2027-01-21"}, {west, "2027-01-21 02:00", "2027-01-21"},
		{east, "2027-01-19T21:00:00Z", "2027-01-20"}, {east, "2027-01-19T21:00:00", "2027-01-19"},
	} {
		params := `{"sites":["https://a.example","https://b.example","https://c.example"],"premises":"p","pass_mark":70,"bonus":1,"zone":"` + c.zone + `"}`
		brief := must(must(must(template.Bind([]byte(params))).Ask([]byte(`{"inspection":"i"}`))).Brief())
		text := "The inspection of " + c.held + " gave the mill 80 points."
		call := &judge.Call{Template: template, Zone: brief.Zone, Today: time.Date(2027, 4, 1, 0, 0, 0, 0, time.UTC), Page: judge.Page{URL: "https://a.example/", Text: text}}
		reply, err := parseReading(`{"answer":{"score":80,"held":"`+c.held+`"},"quote":"`+text+`"}`, call)
		if reply.Answer.String() != `{"held":"`+c.want+`","score":80}` || !strings.Contains(brief.Prompt, c.zone) {
			t.Errorf("%+v: got %s, %v, on the prompt %q", c, reply.Answer, err, brief.Prompt)
		}
	}
}

// The mill need not be in the policy's zone, so only an offset narrows the day.
func TestATimeThatAPageDoesNotShowIsItsDayInEveryZone(t *testing.T) {
	template := must(contract.Parse([]byte(strings.Replace(string(examples.Source("inspection_score")), "held: {type: date", "held: {type: time", 1))))
	const params = `{"sites":["https://a.example","https://b.example","https://c.example"],"premises":"p","pass_mark":70,"bonus":1,"zone":"America/New_York"}`
	brief := must(must(must(template.Bind([]byte(params))).Ask([]byte(`{"inspection":"i"}`))).Brief())
	const text, anywhere = "On Sunday the mill got 80 points. It opens at 8.30.", `{"at_least":"2027-03-13T10:00:00Z","at_most":"2027-03-15T11:59:59Z"}`
	for held, want := range map[string]string{
		"2027-03-14": anywhere, "2027-03-14T12:00:00-04:00": anywhere, "2027-03-14T08:30:00-04:00": `"2027-03-14T12:30:00Z"`,
		"2027-03-14 +09:00": `{"at_least":"2027-03-13T15:00:00Z","at_most":"2027-03-14T14:59:59Z"}`,
	} {
		call := &judge.Call{Template: template, Zone: brief.Zone, Today: time.Date(2027, 4, 1, 0, 0, 0, 0, time.UTC), Page: judge.Page{URL: "https://a.example/", Text: text}}
		if reply, err := parseReading(`{"answer":{"score":80,"held":"`+held+`"},"quote":"`+text+`"}`, call); reply.Answer.String() != `{"held":`+want+`,"score":80}` {
			t.Errorf("%s: got %s, %v", held, reply.Answer, err)
		}
	}
}

func FuzzReply(f *testing.F) {
	for text := range replies {
		f.Add(page, text)
	}
	f.Fuzz(func(t *testing.T, page, text string) {
		parseJudgment(text)
		reply, err := parseReading(text, reading(page))
		if err != nil || reply.Answer == contract.NothingReported {
			return
		}
		if reply.Answer.IsZero() || reply.Passage == "" || len(reply.Passage) > record.MaxPassage {
			t.Fatalf("got %v", reply)
		}
	})
}

func TestAConflictIsNotSilence(t *testing.T) {
	if reply, err := parseReading(`{"answer": "sources_conflict"}`, reading(page)); !reply.Disputed {
		t.Errorf("got %+v, %v", reply, err)
	}
}

func TestABareNumberOfMillionsMustBeTheAmountThatIsQuoted(t *testing.T) {
	costs := must(contract.Parse([]byte(`
name: costs
sources: '["a", "b", "c"].map(s, "http://" + s + ".example/")'
prompt: What did it cost?
answer: {cost: {type: number, unit: millions of dollars}}
equivalence: {cost: exact}
award: 0`)))
	for _, c := range []struct{ quote, given, want string }{
		{"It cost $750,000.", `750000`, ""},
		{"It cost over $750,000.", `"more than 750,000"`, ""},
		{"It cost $1.2 billion.", `1.2`, ""},
		{"Cost | 27.2", `27.2`, ""},
		{"Cost | 27.2", `"27.2 million"`, `{"cost":27.2}`},
		{"It cost $750,000.", `0.75`, `{"cost":0.75}`},
		{"It cost $1.2 billion.", `1200`, `{"cost":1200}`},
		{"It cost $27.2m.", `27.2`, `{"cost":27.2}`},
		{"Cost, in millions | 27.2", `27.2`, `{"cost":27.2}`},
		{"It cost nothing.", `0`, `{"cost":0}`},
	} {
		call := &judge.Call{Template: costs, Page: judge.Page{Text: c.quote}}
		reply, err := parseReading(fmt.Sprintf(`{"answer": {"cost": %s}, "quote": %q}`, c.given, c.quote), call)
		got := ""
		if err == nil {
			got = reply.Answer.String()
		}
		if got != c.want {
			t.Errorf("%+v gives %s, %v", c, got, err)
		}
	}
}

func TestAModelThatCannotTellIsNotSilent(t *testing.T) {
	for _, text := range []string{`{"answer":"unclear"}`, `Unclear.`, `{"answer":"inconclusive"}`, `{"answer":null,"inconclusive":"unclear"}`,
		`{"answer":{"minutes":"unclear","diverted":"unclear"}}`, `{"answer": {"minutes": "ages", "diverted": false}` + quoted} {
		if reply, err := parseReading(text, reading(page)); err != nil || !reply.Disputed {
			t.Errorf("%s: got %+v, %v", text, reply, err)
		}
	}
}
