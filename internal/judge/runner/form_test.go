package runner

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	validator "github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func answering(answer, equivalence, more string) *contract.Template {
	return must(contract.Parse(fmt.Appendf(nil, "name: t\nsources: '[\"http://a.example/\"]'\nprompt: What?\naward: 0\nanswer: %s\nequivalence: %s\n%s", answer, equivalence, more)))
}

// takenAs tells what is made of an answer that quotes the whole of its page.
func takenAs(template *contract.Template, page, answer string) string {
	return verdictOn(&judge.Call{Template: template, Page: judge.Page{Text: page}}, answer, page)
}

func verdictOn(call *judge.Call, answer, quote string) string {
	reply, err := parseReading(fmt.Sprintf(`{"answer": %s, "quote": %q}`, answer, quote), call)
	switch {
	case err != nil:
		return refused
	case reply.Disputed:
		return disputed
	case reply.Partial != "":
		return "half " + reply.Partial
	case reply.Answer == contract.NothingReported:
		return silent
	}
	return reply.Answer.String()
}

func allows(schema []byte, value string) bool {
	compiler := validator.NewCompiler()
	if err := compiler.AddResource("reply.json", must(validator.UnmarshalJSON(strings.NewReader(string(schema))))); err != nil {
		panic(err)
	}
	return compiler.MustCompile("reply.json").Validate(must(validator.UnmarshalJSON(strings.NewReader(value)))) == nil
}

func TestTheValueOfAnOnlyFieldMayBeBare(t *testing.T) {
	const winner = "{type: choice, of: [corran, westmoor, unknown]}"
	for _, c := range []struct{ field, given, want string }{
		{"int", `17`, `{"length":17}`},
		{"int", `"17"`, `{"length":17}`},
		{"int", `"more than 17"`, `{"length":{"over":17}}`},
		{"bool", `true`, `{"length":true}`},
		{"bool", `"no"`, `{"length":false}`},
		{"date", `"2027-01-05"`, `{"length":"2027-01-05"}`},
		{winner, `"Westmoor"`, `{"length":"westmoor"}`},
		{winner, `"unknown"`, `{"length":"unknown"}`},
		{winner, `"Halden"`, refused},
		{winner, `"not_reported"`, silent},
		{"text", `"not mentioned"`, silent},
		{"int", `"unknown"`, silent},
		{"int", `"disputed"`, disputed},
	} {
		template := asking(c.field)
		if got := takenAs(template, "So it was.", c.given); got != c.want {
			t.Errorf("%s for %s is taken as %s, want %s", c.given, c.field, got, c.want)
		}
		if schema := formOf(template).schema; !allows(schema, `{"answer": `+c.given+`, "quote": ""}`) {
			t.Errorf("a model cannot write %s under %s", c.given, schema)
		}
	}
}

// Held to three words, a model that began to write "yes" would end with "not_reported".
func TestAWordForSeveralFieldsIsAllowedAndThenRepaired(t *testing.T) {
	if !allows(formOf(delays).schema, `{"answer": "yes", "quote": ""}`) || takenAs(delays, page, `"yes"`) != refused {
		t.Errorf("it is taken as %s under %s", takenAs(delays, page, `"yes"`), formOf(delays).schema)
	}
}

var incident = answering(
	`{closed: bool, until: {type: time, only_if: closed}, cause: {type: choice, of: [fog, wind]}, cost: {type: object, fields: {sum: int}}, berths: {type: list, of: int}}`,
	`{closed: exact, until: {within: 1h}, cause: exact, cost: exact, berths: exact}`, "")

func TestBothCopiesOfTheSchemaAllowNull(t *testing.T) {
	const nulls = `{"closed": null, "until": null, "cause": null, "cost": null, "berths": null}`
	request := prompt(&judge.Call{Template: incident, Page: judge.Page{URL: "http://a.example/"}})
	described := request.Instructions[strings.LastIndexByte(request.Instructions, '\n')+1:]
	if !allows([]byte(described), nulls) || !allows(request.Schema, `{"answer": `+nulls+`, "quote": ""}`) {
		t.Errorf("the prompt has %s, and the provider %s", described, request.Schema)
	}
}

func TestANullIsNeverSentBack(t *testing.T) {
	for name, nulls := range map[string][]string{
		"until": {``, `null`, `"null"`, `""`, `"unknown"`}, "cause": {``, `null`, `"unknown"`},
		"cost": {``, `null`, `{"sum": null}`, `{}`}, "berths": {``, `null`, `[null]`},
	} {
		for _, null := range nulls {
			fields := map[string]json.RawMessage{
				"closed": []byte(`true`), "until": []byte(`"2027-01-05"`), "cause": []byte(`"fog"`), "cost": []byte(`{"sum": 1}`), "berths": []byte(`[1]`),
			}
			if fields[name] = []byte(null); null == "" {
				delete(fields, name)
			}
			if got := takenAs(incident, "It was closed.", string(must(json.Marshal(fields)))); !strings.HasPrefix(got, "half ") {
				t.Errorf("with %q for %s it is taken as %s", null, name, got)
			}
		}
	}
	if got := takenAs(delays, page, `{"mins": 90, "diverted": false}`); got != refused {
		t.Errorf("a field by another name is taken as %s", got)
	}
}

func TestAFigureIsReadWithItsOwnUnitOrName(t *testing.T) {
	fire := answering(`{area: {type: number, unit: square metres}, magnitude: number}`, `{area: exact, magnitude: exact}`, "")
	for given, want := range map[string]string{
		`{"area": "at least 2,000 square metres", "magnitude": "Magnitude 6.9"}`: `{"area":{"at_least":2000},"magnitude":6.9}`,
		`{"area": "2,000 square feet", "magnitude": null}`:                       refused, // Half an answer is respelled too.
	} {
		if got := takenAs(fire, "It burned.", given); got != want {
			t.Errorf("%s is taken as %s, want %s", given, got, want)
		}
	}
}

func TestAFigureThatLosesItsBoundOrMultiplierIsAskedForOnceMore(t *testing.T) {
	for _, c := range []struct {
		page, given string
		isDoubted   bool
	}{
		{"Of that, $850 million was insured.", `850`, true},
		{"It was at least 180 minutes late.", `180`, true},
		{"It cost more than $1.1 billion.", `"$1.1 billion"`, true},
		{"It cost more than $1.1 billion.", `1100000000`, true},
		{"It was nearly 1,200 minutes late.", `"1,200"`, true},
		{"It has been closed for 20 hours so far.", `20`, true},
		{"Of that, $850 million was insured.", `850000000`, false},
		{"Of that, $850 million was insured.", `"850 million"`, false},
		{"It was at least 180 minutes late.", `"at least 180"`, false},
		{"At least 180 was feared, and 180 it was.", `180`, false},
		{"It was closed for five days, and at least 9 ships waited.", `120`, false},
		{"The 53 km of road were shut over 53 hours.", `53`, false},
	} {
		call := &judge.Call{Template: asking("number"), Page: judge.Page{Text: c.page}}
		if got := verdictOn(call, c.given, c.page); (got == refused) != c.isDoubted {
			t.Errorf("%+v is taken as %s", c, got)
		}
		if call.Repair = "it was doubted"; verdictOn(call, c.given, c.page) == refused {
			t.Errorf("%+v is refused twice", c)
		}
	}
}

func TestARepairNamesWhatWasRefused(t *testing.T) {
	for text, named := range map[string]string{
		`{"answer": ` + fields + `, "quote": "an hour and a half behind"}`:           "an hour and a half behind",
		`{"answer": "Yes, by 90 minutes"` + quoted:                                   "Yes, by 90 minutes",
		`{"answer": {"minutes": "90 whole minutes", "diverted": false}` + quoted:     "90 whole minutes",
		`{"answer": {"minutes": 5, "diverted": false}, "quote": "nearly 5 of them"}`: "nearly 5",
	} {
		call := reading(page + " It hit nearly 5 of them.")
		_, err := parseReading(text, call)
		if !errors.Is(err, judge.ErrMalformed) {
			t.Fatalf("%s gives %v", text, err)
		}
		if strings.Contains(err.Error(), notReported) || !strings.Contains(err.Error(), named) {
			t.Errorf("%s is answered with %q", text, err)
		}
	}
}

func TestAllBetweenThePagesTagsMayBeQuoted(t *testing.T) {
	call := reading(page)
	for _, call.Page.Rest = range []bool{false, true} {
		if shown := regexp.MustCompile(`(?s)<page-\w+>\n(.*)\n</page-`).FindStringSubmatch(prompt(call).Material)[1]; shown != page {
			t.Errorf("the page is shown as %q", shown)
		}
	}
}

func TestTodayIsNamedOnlyForAPageWithNoDate(t *testing.T) {
	call := reading(page)
	call.Today = time.Date(2027, time.January, 8, 0, 0, 0, 0, time.UTC)
	if material := prompt(call).Material; !strings.Contains(material, "Today is Friday, 2027-01-08") {
		t.Error(material)
	}
	call.Page.Published = source.StampOf(call.Today.AddDate(0, 0, -3))
	if material := prompt(call).Material; strings.Contains(material, "2027-01-08") || !strings.Contains(material, "Tuesday, 2027-01-05.") {
		t.Error(material)
	}
}

func TestLongPassagesMayBeQuotedInAnyOrder(t *testing.T) {
	const page = "The port was shut on Monday. It had not been since May. It opened after 53 hours."
	for quote, want := range map[string]string{
		"It opened after 53 hours … The port was shut on Monday":  "It opened after 53 hours … The port was shut on Monday",
		"It opened after 53 hours … The port was shut on Tuesday": "",
		"It had not been since May … shut":                        "",
	} {
		if got := passage(page, []string{quote}); got != want {
			t.Errorf("%q finds %q, want %q", quote, got, want)
		}
	}
}

func TestWorkFailsByQuotingWhatItLacks(t *testing.T) {
	review := answering(`{priced: bool, counted: bool}`, `{priced: exact, counted: exact}`, "reads: work")
	const price, count = "It costs £24.", "It states the number of pages."
	const neither, one = `{"counted":false,"priced":false}`, `{"counted":false,"priced":true}`
	call := &judge.Call{Template: review, Prompt: "Does it meet these?\n- It states the price.\n- " + count, Page: judge.Page{Text: "A fine manual. " + price}}
	for _, c := range []struct{ answer, quote, want string }{
		{neither, count, neither},
		{one, count + " … " + price, one},
		{one, count, refused},
		{neither, "", refused},
		{neither, "It gives a verdict.", refused},
	} {
		if got := verdictOn(call, c.answer, c.quote); got != c.want {
			t.Errorf("%+v is taken as %s", c, got)
		}
	}
	if call.Page.Cut = true; verdictOn(call, neither, count) == neither {
		t.Error("work fails by what may be in the part that was cut")
	}
	call.Page.Cut, call.Template = false, answering(`{priced: bool, counted: bool}`, `{priced: exact, counted: exact}`, "")
	if got := verdictOn(call, neither, count); got != refused || call.Template.AuditAll || !review.AuditAll {
		t.Errorf("a report that quotes the question is taken as %s; audits of all: %t, and for work %t", got, call.Template.AuditAll, review.AuditAll)
	}
}
