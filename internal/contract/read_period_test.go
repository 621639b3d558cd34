package contract_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
)

// dated returns a template whose answer has one time or date, with some more keys.
func dated(field, award, more string) *contract.Template {
	return must(contract.Parse(fmt.Appendf(nil, `
name: dated
params: {opens: {type: date, default: 2020-03-10}, closes: {type: date, default: 2020-03-20}, zone: {type: zone, default: America/New_York}}
sources: '["http://a.example/", "http://b.example/"]'
prompt: When?
answer: {when: %s}
equivalence: {when: {within: 24h}}
award: '%s ? 100 : 0'
%s`, field, award, more)))
}

const pastTime, pastDate = "{type: time, tense: past}", "{type: date, tense: past}"

func between(first, last string) string {
	return fmt.Sprintf(`{"at_least":%q,"at_most":%q}`, first, last)
}

func TestWhatAPeriodProves(t *testing.T) {
	const zoned, tooLate = "incident: {began: when, zone: zone, within: 7d}", "too late"
	changed := time.Date(2020, 3, 20, 9, 5, 0, 0, time.UTC)
	for _, c := range []struct{ field, more, said, want string }{
		{pastTime, "", "2020-03-15 -04:00", between("2020-03-15T04:00:00Z", "2020-03-16T03:59:59Z")},
		{pastTime, "", "2020-03-15", `"2020-03-15"`},
		{pastTime, "", "2020-03-20", between("2020-03-19T10:00:00Z", "2020-03-20T09:14:59Z")},
		{pastTime, "", "week of 2020-03-02", "vague " + between("2020-02-29T10:00:00Z", "2020-03-09T11:59:59Z")},
		{pastTime, "", "Week of 2020-03-04", "vague " + between("2020-02-29T10:00:00Z", "2020-03-11T11:59:59Z")},
		{pastTime, "", "2020-02", "vague " + between("2020-01-31T10:00:00Z", "2020-03-01T11:59:59Z")},
		{pastTime, "", "2020", "vague " + between("2019-12-31T10:00:00Z", "2020-03-20T09:14:59Z")},
		{pastTime, "", "", "vague " + between("1900-01-01T00:00:00Z", "2020-03-20T09:14:59Z")},
		{pastTime, "", "2020-03-21", tooLate},
		{pastTime, "", "2020-03-20T19:56:00Z", tooLate},
		{pastTime, "", "2020-04", tooLate},
		{"time", "", "2020-04", "vague " + between("2020-03-31T10:00:00Z", "2020-05-01T11:59:59Z")},
		{"time", "", "", ""},
		{"time", zoned, "2020-03-15 +09:00", between("2020-03-14T15:00:00Z", "2020-03-15T14:59:59Z")},
		{pastDate, "", "2020-03-15 +09:00", `"2020-03-15"`},
		{pastDate, "", "week of 2020-03-02", "vague " + between("2020-03-01", "2020-03-08")},
		{pastDate, "", "2020-03", "vague " + between("2020-03-01", "2020-03-20")},
		{pastDate, "", "", "vague " + between("1900-01-01", "2020-03-20")},
		{pastDate, "", "2020-03-21", tooLate},
		{"date", zoned, "2020-03-15 +09:00", between("2020-03-14", "2020-03-15")},
		{"date", zoned, "", "vague " + between("1900-01-01", "2020-03-20")},
	} {
		template, fields := dated(c.field, "true", c.more), map[string]json.RawMessage{}
		if c.said != "" {
			fields["when"] = must(json.Marshal(c.said))
		}
		dates := template.ReadDates("America/New_York", "It was 19:56.", changed, fields)
		got := string(fields["when"])
		if dates.TooLate {
			got = tooLate
		} else if dates.Vague != nil {
			got = "vague " + string(dates.Vague["when"])
			answer := must(template.ParseAnswer(must(json.Marshal(dates.Vague))))
			packed := template.PackVote(contract.Vote{Voices: []contract.Voice{contract.Saying(answer)}})
			if back := must(template.UnpackVote(packed)).Voices[0].Statements[0]; back.String() != answer.String() || len(packed) > 14 {
				t.Errorf("%s comes back from a vote of %d bytes as %s", answer, len(packed), back)
			}
		}
		if got != c.want {
			t.Errorf("%+v gives %s", c, got)
		}
	}
}

func TestAnAwardsCalendarIsWorkedOutOverAnySpan(t *testing.T) {
	const (
		byAt    = `at(params.opens, "00:00", params.zone) <= answer.when && answer.when <= at(params.closes, "23:59:59", params.zone)`
		byDate  = `params.opens <= date(answer.when, params.zone) && date(answer.when, params.zone) <= params.closes`
		onLater = `date(answer.when, params.zone) == add_days(params.closes, 3)`
	)
	undated := between("1900-01-01T00:00:00Z", "2021-01-01T00:00:00Z")
	within, before := between("2020-03-10T04:00:00Z", "2020-03-21T03:59:59Z"), between("1900-01-01T00:00:00Z", "2020-03-10T03:59:59Z")
	for _, c := range []struct{ field, award, when, want string }{
		{pastTime, byAt, within, "100"}, {pastTime, byAt, before, "0"}, {pastTime, byAt, undated, "0 across_threshold"},
		{pastTime, byDate, within, "100"}, {pastTime, byDate, before, "0"}, {pastTime, byDate, undated, "0 across_threshold"},
		{pastTime, onLater, within, "0"}, {pastTime, onLater, undated, "0 across_threshold"},
		{pastTime, `weekday(answer.when, params.zone) != "Sunday"`, within, "0 not_worked_out"},
		{pastTime, `[params.opens].exists(d, at(d, "12:00", params.zone) == answer.when)`, undated, "0 not_worked_out"},
		{pastDate, `answer.when == add_days(params.opens, 2)`, between("2020-03-01", "2020-03-31"), "0 across_threshold"},
		{pastDate, `weekday(at(answer.when, "12:00", "UTC"), "UTC") != "Sunday"`, between("2020-03-02", "2020-03-31"), "0 across_threshold"},
		{pastDate, `!answer.when.startsWith("2020-06")`, between("2020-01-01", "2020-12-31"), "0 not_worked_out"},
	} {
		template := dated(c.field, c.award, "pays: once")
		asCase := must(must(template.Bind([]byte("{}"))).Ask([]byte("{}")))
		r := must(asCase.Rule(must(template.ParseAnswer([]byte(`{"when":` + c.when + `}`)))))
		if got := fmt.Sprint(r.Award, " ", r.Note); got != c.want && got != c.want+" " {
			t.Errorf("%+v gives %s", c, got)
		}
	}
}

func TestAnUndatedReportPaysNoCoverHoweverOld(t *testing.T) {
	template := dated("time", "true", "incident: {began: when, within: 7d}")
	endless := must(must(template.Bind([]byte("{}"))).Ask([]byte("{}")))
	r := must(endless.Rule(must(template.ParseAnswer([]byte(`{"when":` + between("1900-01-01T00:00:00Z", "2020-03-10T03:59:59Z") + `}`)))))
	if r.Award != 0 || r.High != 100 || r.Decides() {
		t.Errorf("it is ruled %+v", r)
	}
}

func TestOnlyATimeOrADateHasATense(t *testing.T) {
	const source = "name: t\nsources: '[\"http://a.example/\", \"http://b.example/\"]'\nprompt: How long?\naward: 0\npays: once\nanswer: {hours: {type: number, tense: past}}\nequivalence: {hours: exact}"
	if _, err := contract.Parse([]byte(source)); err == nil || !strings.Contains(err.Error(), "answer.hours.tense") {
		t.Errorf("got %v", err)
	}
}

func TestADateBefore1900IsStillADate(t *testing.T) {
	const day = 24 * 60 * 60
	for span, want := range map[contract.Span]bool{
		{First: ruling.Ever, Last: 0}:                            true,
		{First: ruling.Ever - day, Last: 0}:                      true,
		{First: ruling.Ever - day, Last: ruling.Ever - day}:      false,
		{First: ruling.Ever - 40*day, Last: ruling.Ever - 9*day}: false,
	} {
		if span.Undated() != want {
			t.Errorf("%+v is undated: %v", span, !want)
		}
	}
	template := dated("time", "true", "incident: {began: when, within: 7d}")
	endless := must(must(template.Bind([]byte("{}"))).Ask([]byte("{}")))
	old := must(template.ParseAnswer([]byte(`{"when":"1891-03-16T15:00:00Z"}`)))
	if found := must(endless.RuleVote(endless.VoteOf(old), nil, false)); found.Ruling.Award != 100 {
		t.Errorf("a loss of 1891 is ruled %+v", found.Ruling)
	}
}
