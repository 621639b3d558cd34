package view

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestOneTrueSentenceSaysWhy(t *testing.T) {
	const (
		sites     = `{"sites":["https://a.example","https://b.example"],"place":"kessa","cover":5000,`
		port      = sites + `"threshold_hours":48,"payout":1000}`
		closed    = `{"closed":true,"began":"2026-03-01T00:00:00Z","hours":`
		threshold = "answer.hours > params.threshold_hours"
	)
	newYear := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, story := range []struct {
		template, params, test, answer, ranges, note string
		paid                                         int64
		edition                                      record.Edition
		want                                         string
	}{
		{answer: closed + `31}`, want: "Not paid: two sites report 31 hours, and this policy pays over 48."},
		{answer: closed + `53}`, paid: 1000, want: "Paid 1,000: two sites report 53 hours, and this policy pays over 48."},
		{answer: closed + `30.75}`, ranges: `{"hours":{"min":30,"max":32}}`, want: "Not paid: two sites report what the validators read as 30 to 32 hours, and this policy pays over 48."},
		{answer: closed + `48.25}`, ranges: `{"hours":{"min":48,"max":49}}`, paid: 1000, want: "Paid 1,000: two sites report what the validators read as 48 to 49 hours, and this policy pays over 48."},
		{answer: `{"closed":true,"began":"2026-01-15T00:00:00Z","hours":53}`, want: "Not paid: two sites report 53 hours, and the terms in force at the time pay over 60."},
		{answer: closed + `53}`, paid: 400, want: "Paid 400: two sites report 53 hours, which is worth 1,000 before any deductible, share or limit."},
		{answer: closed + `{"over":24}}`, want: "Unresolved: two sites report “closed: yes” and over 24 hours, which is too vague to show that this policy pays."},
		{answer: closed + `53}`, note: "already_paid", want: "Not paid: two sites report 53 hours, but this policy has settled that incident already, or another that counts as the same."},
		{answer: closed + `53}`, note: "beginning_in_doubt", want: "Unresolved: two sites report 53 hours, but the sum depends on exactly when this incident, or one close to it, began."},
		{answer: closed + `53}`, note: "beginning_in_doubt", paid: 400, want: "Paid 400: two sites report 53 hours, but the sum depends on exactly when this incident, or one close to it, began."},
		{answer: closed + `53}`, note: "beginning_in_doubt", edition: record.Edition{Moves: 1},
			want: "Unresolved: two sites report 53 hours, but the sum depends on what an earlier edition of this policy owes, or on exactly when this incident, or one close to it, began."},
		{answer: closed + `31}`, note: "beginning_in_doubt", edition: record.Edition{Moves: 1},
			want: "Unresolved: two sites report 31 hours, and edition 2 of this policy pays over 48. An earlier edition, or a better date, may still bring a payment."},
		{answer: closed + `53}`, note: "outside_cover", edition: record.Edition{Until: newYear.AddDate(0, 3, 0).UnixMilli()},
			want: "Not paid: two sites report 53 hours, but the incident began after this policy moved, so only a later edition can judge it."},
		{answer: `{"closed":true,"began":"2024-03-01T00:00:00Z","hours":53}`, edition: record.Edition{Moves: 1, From: newYear.UnixMilli()},
			want: "Not paid: two sites report “closed: yes” and 53 hours, but only an earlier edition of this policy can judge the incident. " +
				"It began on 1 March 2024, 00:00 UTC, and edition 2 judges only incidents that began from 1 January 2026, 00:00 UTC."},
		{answer: `{"closed":true,"began":"2024-03-01T00:00:00Z","hours":53}`, want: "Not paid: two sites report “closed: yes” and 53 hours, but the incident falls outside this policy’s period of cover. It began on 1 March 2024, 00:00 UTC, and cover runs from 1 January 2026, 00:00 UTC."},
		{answer: `{"closed":false,"hours":0}`, want: "Not paid: two sites report “closed: no” and 0 hours, which this policy does not pay for."},
		{answer: `{"inconclusive":"too_early"}`, want: "Too early to say: the sources had not yet reported enough to settle this."},
		{answer: `{"inconclusive":"sources_conflict"}`, want: "Not settled yet: the sources contradict each other."},
		{test: "answer.hours < params.threshold_hours", answer: closed + `53}`, want: "Not paid: two sites report 53 hours, and this policy pays under 48."},

		// No line is named unless it is the whole truth.
		{test: threshold + " * 2.0", answer: closed + `53}`, want: "Not paid: two sites report “closed: yes” and 53 hours, which this policy does not pay for."},
		{test: threshold + " && answer.hours < 50.0", answer: closed + `53}`, want: "Not paid: two sites report “closed: yes” and 53 hours, which this policy does not pay for."},

		{template: "flight_delay", params: sites + `"tiers":[{"minutes":120,"payout":100},{"minutes":240,"payout":300}]}`,
			answer: `{"began":"2026-03-01T00:00:00Z","minutes":95}`, want: "Not paid: two sites report 95 minutes, and this policy pays from 120."},
		{template: "port_reports", params: `{"feeds":["https://a.example/feed","https://b.example/feed"],"articles":["/*"],"port":"Kessa","payout":1000}`,
			answer: closed + `60}`, paid: 1000, want: "Paid 1,000: two sites, taken together, report 60 hours, and this policy pays over 48."},
		{template: "wildfire_order", params: sites + `"pays_from":"warning","payout":1000}`, answer: `{"began":"2026-03-01T00:00:00Z","level":"advisory"}`,
			want: "Not paid: two sites report “level: advisory”, and this policy pays for “warning” or “order”."},
	} {
		if story.template == "" {
			story.template, story.params = "port_closure", port
		}
		source := string(must(os.ReadFile("../../../examples/" + story.template + ".yaml")))
		if story.test != "" {
			source = strings.Replace(source, threshold, story.test, 1)
		}
		template, from := must(contract.Parse([]byte(source))), newYear
		amended, first := from.AddDate(0, 1, 0), strings.Replace(story.params, ":48", ":60", 1)
		c := must(contract.Cover{
			{From: from, Until: amended, Terms: must(template.Bind([]byte(first)))}, {From: amended, Terms: must(template.Bind([]byte(story.params)))},
		}.Ask([]byte("{}"), from.AddDate(1, 0, 0)))
		ruling := must(c.Rule(must(template.ParseResult([]byte(story.answer)))))
		r := &client.Record{Status: client.Final, Standing: 1, Paid: story.paid, Note: story.note, Rounds: []client.Round{{
			Proposal: &client.Proposal{Answer: []byte(story.answer), Ranges: []byte(story.ranges), Award: ruling.Award, Note: ruling.Note},
			Evidence: []client.Evidence{{URL: "https://a.example/1"}, {URL: "https://a.example/2"}, {URL: "https://b.example/1"}},
		}}}
		if got := Summary(r, c, story.edition, nil, "").Why; got != story.want {
			t.Errorf("got  %s\nwant %s", got, story.want)
		}
	}
}
