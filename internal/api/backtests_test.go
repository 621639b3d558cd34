package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/record"
)

const backtests = "POST /v1/backtests"

// rainBook has so many policies, on so many gauges.
func rainBook(policies, gauges int) string {
	rows := []byte("id,gauge,zone,mm,payout,limit\n")
	for i := range policies {
		rows = fmt.Appendf(rows, "p%d,http://gauge.example/%d.csv,UTC,25,100,900\n", i, i%gauges)
	}
	return string(rows)
}

func rainBacktest(t *testing.T) client.Backtest {
	template, err := os.ReadFile("../../examples/books/rain.yaml")
	check(t, err)
	pages := map[string][]byte{"gauge.example/0.csv": []byte("date,mm\n2025-03-01,30\n2025-03-02,0\n")}
	return client.Backtest{Template: string(template), CSV: rainBook(1, 1), Pages: pages, From: "2025-03-01", Until: "2025-03-02"}
}

func TestABacktestIsRunOrRefusedWithItsCause(t *testing.T) {
	n := newNetwork(t)
	const command = "; use `tallyhall contract backtest"
	const prose = "name: prose\nargs: {day: date}\nprompt: Did it rain on {{ args.day }}?\nsources: [{pages: '[\"http://gauge.example/0.csv\"]'}]\n" +
		"quorum: authority\nanswer: {wet: bool}\nequivalence: {wet: exact}\npays: every_time\naward: 'answer.wet ? 1 : 0'\n"
	body := func(change func(*client.Backtest)) string {
		test := rainBacktest(t)
		change(&test)
		text, err := json.Marshal(test)
		check(t, err)
		return string(text)
	}
	listed := []client.BacktestCase{{Asked: time.Date(2025, 3, 9, 0, 0, 0, 0, time.UTC), Args: []byte(`{"day":"2025-03-01"}`)}}
	blocks := len(n.log)
	for _, c := range []struct {
		status int
		want   string
		change func(*client.Backtest)
	}{
		{200, `"payments":[{"policy":"p0","year":2025,"incidents":1,"undetermined":0,"inconclusive":0,"due":100,"paid":100}]`, func(*client.Backtest) {}},
		{200, `p0,2025,,1,100,100,0,0,1,7,7,0,0,-93,`, func(b *client.Backtest) { b.Against = strings.Replace(b.Template, "? params.payout", "? 7", 1) }},
		{200, `p0,2025,,1,100,100,0,0,`, func(b *client.Backtest) { b.Cases, b.Until = listed, "2025-12-31" }},
		{200, `"missing":["http://gauge.example/1.csv"]`, func(b *client.Backtest) { b.CSV = rainBook(2, 2) }},
		{422, "needs a model", func(b *client.Backtest) { b.Template, b.CSV = prose, "id,currency\na,EUR\n" }},
		{422, "the second template", func(b *client.Backtest) { b.Against = "name: [" }},
		{422, "row 2, column payout", func(b *client.Backtest) { b.CSV = strings.Replace(b.CSV, ",100,", ",many,", 1) }},
		{422, "not both", func(b *client.Backtest) { b.File = []byte(b.CSV) }},
		{422, "none of its pages is saved", func(b *client.Backtest) { clear(b.Pages) }},
		{422, "is not HOST/PATH", func(b *client.Backtest) { b.Pages["http://gauge.example/0.csv"] = []byte("x") }},
		{422, "the last day must be", func(b *client.Backtest) { b.Until = "2024-01-01" }},
		{413, "hides its size" + command, func(b *client.Backtest) { b.Pages["gauge.example/0.csv"] = []byte("\x1f\x8b") }},
		{413, "10000 rows" + command, func(b *client.Backtest) { b.CSV = rainBook(10_001, 1) }},
		{413, "50000 rows" + command, func(b *client.Backtest) { b.CSV, b.Cases, b.Until = rainBook(1000, 1), listed, "2100-01-01" }},
		{413, "10000 readings" + command, func(b *client.Backtest) { b.CSV, b.From = rainBook(30, 30), "2024-01-01" }},
		{413, "10000000" + command, func(b *client.Backtest) { b.CSV, b.From = rainBook(2000, 1), "2005-01-01" }},
		{422, "the first template", func(b *client.Backtest) { b.Template += strings.Repeat("#", record.MaxTemplate) }},
	} {
		n.expect(0, backtests, body(c.change), c.status, c.want)
	}
	_, holder := client.NewHolder()
	n.expect(0, backtests, body(func(*client.Backtest) {}), 401, "unauthenticated", nobody)
	n.expect(0, backtests, body(func(*client.Backtest) {}), 403, "", bearer(holder))
	n.expect(0, backtests, strings.Repeat(" ", client.MaxBacktestBytes), 413, "6 MiB"+command, "Expect: 100-continue")
	if len(n.log) != blocks {
		t.Error("a back-test has put something on the log")
	}
}

// The first would take all of a node's time, which is longer than the second waits for its turn.
func TestABacktestStopsWhenItsClientGoes(t *testing.T) {
	n, long := newNetwork(t), rainBacktest(t)
	long.From, long.Pages["gauge.example/0.csv"] = "2000-01-01", []byte("date,mm\n"+strings.Repeat("1999-01-01,0\n", 5000))
	ctx, leave := context.WithTimeout(t.Context(), time.Second)
	defer leave()
	if _, err := n.client().Backtest(ctx, long); ctx.Err() == nil {
		t.Fatalf("it ended by itself: %v", err)
	}
	short, err := json.Marshal(rainBacktest(t))
	check(t, err)
	n.expect(0, backtests, string(short), 200, `"paid":100`)
}
