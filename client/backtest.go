package client

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"
)

// The most that a node spends on one back-test. The command runs by itself, and has no such limits.
const (
	MaxBacktestBytes = 6 << 20 // of the request, in JSON
	MaxBacktestTime  = 30 * time.Second
)

// A Backtest asks what a book of policies would have been paid over saved history.
type Backtest struct {
	Template string `json:"template" doc:"The template, as YAML. It need not be published."`
	Against  string `json:"against,omitempty" doc:"Another template, to run the same book under."`
	CSV      string `json:"csv,omitempty" doc:"The book, as text. Give this or file."`
	File     []byte `json:"file,omitempty" doc:"The book's bytes, in base64."`
	BookFormat
	Pages  map[string][]byte `json:"pages" doc:"The saved pages in base64, each by its HOST/PATH, such as gauge.example/daily.csv."`
	From   string            `json:"from" format:"date" doc:"The first day, on which any cover with no start begins."`
	Until  string            `json:"until" format:"date" doc:"The last day."`
	Yearly bool              `json:"yearly,omitempty" doc:"Give each policy its season of cover in every year, with its limits renewed."`
	Cases  []BacktestCase    `json:"cases,omitempty" doc:"The claims to put to every policy, in place of one for each day."`
}

// A BacktestCase is a claim that is put to every policy.
type BacktestCase struct {
	Name  string          `json:"name,omitempty" maxLength:"128"`
	Asked time.Time       `json:"asked"`
	Args  json.RawMessage `json:"args,omitempty"`
}

// A BacktestReport has all that `tallyhall contract backtest` writes.
type BacktestReport struct {
	Versions []BacktestResult `json:"versions" nullable:"false" doc:"Under the template, and then under any other."`
	CSV      string           `json:"csv" doc:"A row for each policy and year."`
	HTML     string           `json:"html" doc:"A page with a chart."`
}

// A BacktestResult is what one book would have been paid under one template.
type BacktestResult struct {
	Version   string            `json:"version"`
	Policies  int               `json:"policies"`
	Uncovered int               `json:"uncovered" doc:"Policies whose cover is all outside the history."`
	Years     []BacktestTotal   `json:"years" nullable:"false" doc:"By currency, and then by year."`
	Totals    []BacktestTotal   `json:"totals" nullable:"false" doc:"By currency."`
	Payments  []BacktestPayment `json:"payments" nullable:"false" doc:"By policy, and then by year."`
	Gaps      []BacktestGap     `json:"gaps" nullable:"false" doc:"Claims that were neither paid nor denied. They count as nothing."`
	BareYears []int             `json:"bare_years,omitempty" doc:"In these no policy has cover, so their sums say nothing of the risk."`
	Missing   []string          `json:"missing,omitempty" doc:"Pages that are not saved, and so report nothing."`
}

// ClaimCounts say how a back-test's claims ended.
type ClaimCounts struct {
	Incidents    int `json:"incidents" doc:"Those that were awarded anything, each once."`
	Undetermined int `json:"undetermined"`
	Inconclusive int `json:"inconclusive"`
}

// A BacktestTotal adds up claims in one currency.
type BacktestTotal struct {
	Currency string `json:"currency,omitempty"`
	Year     int    `json:"year,omitempty"`
	ClaimCounts
	Due  *big.Int `json:"due" doc:"Before deductibles and limits."`
	Paid *big.Int `json:"paid"`
}

// A BacktestPayment is one policy's total for one year.
type BacktestPayment struct {
	Policy string `json:"policy"`
	BacktestTotal
}

// A BacktestGap is a run of claims that were neither paid nor denied, for one reason.
type BacktestGap struct {
	First  string `json:"first"`
	Last   string `json:"last"`
	Claims int    `json:"claims" doc:"On all the policies together."`
	Status string `json:"status" doc:"undetermined or inconclusive."`
	Reason string `json:"reason"`
}

// Span names the gap's claims.
func (g BacktestGap) Span() string {
	return strings.Join(slices.Compact([]string{g.First, g.Last}), " to ")
}

// Backtest has a node run a book over saved pages of data. It changes nothing, and the report is that node's word.
func (c *Client) Backtest(ctx context.Context, test Backtest) (*BacktestReport, error) {
	body, err := json.Marshal(test)
	if err != nil {
		return nil, err
	} else if len(body) >= MaxBacktestBytes {
		return nil, fmt.Errorf("client: the request has %d bytes, and a node takes under %d; use `tallyhall contract backtest`", len(body), MaxBacktestBytes)
	}
	k := dryRun[BacktestReport]("/v1/backtests", body)
	k.hold = MaxBacktestTime
	return k.anywhere(ctx, c)
}
