package backtest

import (
	_ "embed" // for the page
	"html/template"
	"io"
	"math"
	"math/big"
	"slices"
	"strings"
)

//go:embed page.html
var pageSource string

// The page lists so many at most. The CSV has every policy, and the JSON every gap.
const policiesShown, gapsShown = 200, 200

// A section of the page is all that is in one currency.
type section struct {
	Currency string
	Totals   sides
	Years    []yearRow
	Ticks    []*big.Int // of the chart, from the top
	Policies []policyRow
	More     int // policies that are not shown
}

// sides has a total for each version.
type sides []Total

// Change is how much more the last version pays than the first.
func (s sides) Change() *big.Int { return new(big.Int).Sub(s[len(s)-1].Paid, s[0].Paid) }

type yearRow struct {
	Year     int
	Labelled bool // on the chart
	Totals   sides
	Bars     []float64 // in hundredths of the chart's height
}

type policyRow struct {
	ID     string
	Paid   [][]int64 // by year, and then by version
	Totals sides
}

// WritePage writes one file of HTML, which has no script and fetches nothing.
func (r *Report) WritePage(w io.Writer) error {
	page, err := template.New("page").Funcs(template.FuncMap{
		"amount": amount,
		"count":  func(n int) string { return amount(big.NewInt(int64(n))) },
		"paid":   func(n int64) string { return amount(big.NewInt(n)) },
		"signed": func(n *big.Int) string { return strings.Repeat("+", max(n.Sign(), 0)) + amount(n) },
		"shown":  func(gaps []Gap) []Gap { return gaps[:min(len(gaps), gapsShown)] },
	}).Parse(pageSource)
	if err != nil {
		return err
	}
	var sections []section
	for i := range r.Versions[0].Totals {
		sections = append(sections, r.section(i))
	}
	return page.Execute(w, map[string]any{"Report": r, "Sections": sections, "Years": r.years, "Compares": len(r.Versions) > 1})
}

func (r *Report) section(currency int) section {
	const mostLabels = 12
	s := section{Currency: r.Versions[0].Totals[currency].Currency}
	for i, year := range r.years {
		row := yearRow{Year: year, Labelled: i%(1+(len(r.years)-1)/mostLabels) == 0}
		for _, v := range r.Versions {
			row.Totals = append(row.Totals, v.Years[currency*len(r.years)+i])
		}
		s.Years = append(s.Years, row)
	}
	for _, v := range r.Versions {
		s.Totals = append(s.Totals, v.Totals[currency])
	}
	s.scale()
	rows := r.policyRows(s.Currency)
	s.Policies, s.More = rows[:min(len(rows), policiesShown)], max(len(rows)-policiesShown, 0)
	return s
}

// scale gives the chart up to five round steps, and each bar its height.
func (s *section) scale() {
	const mostSteps = 5
	highest := 1.0
	for i, row := range s.Years {
		for _, total := range row.Totals {
			paid, _ := total.Paid.Float64()
			highest, s.Years[i].Bars = max(highest, paid), append(s.Years[i].Bars, paid)
		}
	}
	step := 1.0
	for i := 0; step*mostSteps < highest; i++ {
		step *= []float64{2, 2.5, 2}[i%3]
	}
	steps := math.Ceil(highest / step)
	for i := steps; i >= 0; i-- {
		tick, _ := big.NewFloat(i * step).Int(nil)
		s.Ticks = append(s.Ticks, tick)
	}
	for _, row := range s.Years {
		for i := range row.Bars {
			row.Bars[i] *= 100 / (steps * step)
		}
	}
}

// policyRows puts first those that the versions differ on most, and then those that were paid most.
func (r *Report) policyRows(currency string) (rows []policyRow) {
	for i, p := range r.Versions[0].policies {
		if p.Currency != currency {
			continue
		}
		row := policyRow{ID: p.ID, Paid: make([][]int64, len(r.years))}
		for _, v := range r.Versions {
			row.Totals = append(row.Totals, totalOf(v.policies[i:i+1], r.years...))
			for y, year := range r.years {
				row.Paid[y] = append(row.Paid[y], v.policies[i].in(year).Paid)
			}
		}
		rows = append(rows, row)
	}
	slices.SortStableFunc(rows, func(a, b policyRow) int { return b.Totals[0].Paid.Cmp(a.Totals[0].Paid) })
	slices.SortStableFunc(rows, func(a, b policyRow) int { return b.Totals.Change().CmpAbs(a.Totals.Change()) })
	return rows
}

// amount writes a number with commas between its thousands.
func amount(n *big.Int) string {
	digits := new(big.Int).Abs(n).String()
	for at := len(digits) - 3; at > 0; at -= 3 {
		digits = digits[:at] + "," + digits[at:]
	}
	return strings.Repeat("−", max(-n.Sign(), 0)) + digits
}
