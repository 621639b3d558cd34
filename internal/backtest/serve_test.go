package backtest

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
)

const wetDay = "date,mm\n2025-03-01,30\n2025-03-02,0\n"

func requestOf(template, page string) *client.Backtest {
	return &client.Backtest{Template: template, Pages: map[string][]byte{"rain.example/daily.csv": []byte(page)}, From: "2025-03-01", Until: "2025-03-03"}
}

// Each policy's metadata is written again for each year.
func TestASmallRequestCannotMakeAHugeReport(t *testing.T) {
	test, rows := requestOf(rain, wetDay), []byte("id,mm,payout,limit,metadata.note\n")
	for i := range 400 {
		rows = fmt.Appendf(rows, "p%d,25,1,1,%s\n", i, strings.Repeat("x", 1000))
	}
	test.Until, test.Cases = "2124-01-01", []client.BacktestCase{{Asked: date("2025-03-09"), Args: []byte(`{"day":"2025-03-01"}`)}}
	if _, err := Serve(t.Context(), test, rows); !errors.Is(err, ErrTooLarge) || !strings.Contains(err.Error(), "32 MiB") {
		t.Errorf("it says %v", err)
	}
}

func FuzzServe(f *testing.F) {
	f.Add(rain, "id,mm,payout,limit,cover_from,cover_until,currency\na,25,100,250,2024-02-29,2025-06-01,EUR\nb,1,1,1,,,\n", wetDay, true)
	f.Fuzz(func(t *testing.T, template, rows, page string, yearly bool) {
		test := requestOf(template, page)
		test.Against, test.Yearly = rain, yearly
		report, err := Serve(t.Context(), test, []byte(rows))
		if err == nil && strings.Count(report.CSV, "\n") != 1+len(report.Versions[0].Payments) {
			t.Errorf("the payments are %v, and the CSV is\n%s", report.Versions[0].Payments, report.CSV)
		}
	})
}
