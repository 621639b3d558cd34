package backtest

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"
)

// How a claim ends whose sum is not settled.
const (
	Undetermined = "undetermined" // a network would give it no answer
	Unresolved   = "unresolved"   // its answer would be final, and too vague to settle the sum, of which a part may be paid
)

// A Result is what one book would have been paid under one template.
type Result struct {
	Version    string    `json:"version"`
	Policies   int       `json:"policies"`
	Uncovered  int       `json:"uncovered"`            // Policies whose cover is all outside the history.
	Years      []Total   `json:"years"`                // By currency, and then by year.
	Totals     []Total   `json:"totals"`               // By currency.
	Payments   []Payment `json:"payments"`             // By policy, and then by year.
	Gaps       []Gap     `json:"gaps"`                 // Claims whose sums were not settled.
	BareYears  []int     `json:"bare_years,omitempty"` // In these no policy has cover, so their sums say nothing of the risk.
	Missing    []string  `json:"missing,omitempty"`    // Pages that are not saved, and so report nothing.
	ModelCalls int       `json:"model_calls"`

	policies []*policy
}

// Counts say how a back-test's claims ended.
type Counts struct {
	Incidents    int `json:"incidents"` // Those that were awarded anything, each once.
	Undetermined int `json:"undetermined"`
	Unresolved   int `json:"unresolved"`
}

// A Total adds up claims in one currency.
type Total struct {
	Currency string `json:"currency,omitempty"`
	Year     int    `json:"year,omitempty"`
	Counts
	Due  *big.Int `json:"due"` // Before deductibles and limits.
	Paid *big.Int `json:"paid"`
}

// A Payment is one policy's total for one year.
type Payment struct {
	Policy string `json:"policy"`
	Total
}

// A Gap is a run of claims whose sums were not settled, for one reason.
type Gap struct {
	First  string `json:"first"`
	Last   string `json:"last"`
	Claims int    `json:"claims"` // On all the policies together.
	Status string `json:"status"` // undetermined or unresolved.
	Reason string `json:"reason"`
}

// Span names the gap's claims.
func (g Gap) Span() string {
	return strings.Join(slices.Compact([]string{g.First, g.Last}), " to ")
}

// Sums are one policy's, for the days of one year.
type Sums struct {
	Counts
	Due, Paid int64 // before and after its deductibles and limits
}

type gapKey struct {
	claim int
	doubt
}

func (r *run) noteGaps(gaps []gapKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, gap := range gaps {
		r.gaps[gap]++
	}
}

func (r *run) result(policies []*policy) *Result {
	result := &Result{ModelCalls: int(r.modelCalls.Load()), policies: policies}
	result.Version, result.Policies, result.Gaps = r.template.Name, len(policies), r.joinGaps()
	result.Missing = slices.Sorted(maps.Keys(r.missing))
	for _, p := range policies {
		if !p.isCovered {
			result.Uncovered++
		}
	}
	for year := r.From.Year(); year <= r.Until.Year(); year++ {
		whole := History{From: time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC), Until: time.Date(year, time.December, 31, 0, 0, 0, 0, time.UTC)}
		if !slices.ContainsFunc(policies, func(p *policy) bool { return slices.ContainsFunc(p.periods, whole.meets) }) {
			result.BareYears = append(result.BareYears, year)
		}
	}
	return result
}

// joinGaps puts the undetermined first, and then those at which a site was at fault.
func (r *run) joinGaps() []Gap {
	keys := slices.SortedFunc(maps.Keys(r.gaps), func(a, b gapKey) int {
		return cmp.Or(cmp.Compare(a.status, b.status), min(len(b.gaps), 1)-min(len(a.gaps), 1), a.claim-b.claim, cmp.Compare(a.reason+a.gaps, b.reason+b.gaps))
	})
	gaps, placeOf := []Gap{}, map[gapKey]int{}
	for _, key := range keys {
		place, goesOn := placeOf[gapKey{key.claim - 1, key.doubt}]
		if !goesOn {
			place, gaps = len(gaps), append(gaps, Gap{First: r.claims[key.claim].name, Status: key.status, Reason: key.reason + key.gaps})
		}
		placeOf[key], gaps[place].Last = place, r.claims[key.claim].name
		gaps[place].Claims += r.gaps[key]
	}
	return gaps
}

// A Report has the results of one book under one or two templates, over the same years.
type Report struct {
	History  `json:"-"`
	Versions []*Result `json:"versions"`

	years []int
}

// Report adds up results that this history gave for the same rows.
func (h History) Report(versions ...*Result) *Report {
	report := &Report{History: h, Versions: versions, years: h.yearsOf(versions)}
	for _, v := range versions {
		v.addUp(report.years)
	}
	return report
}

// ListPayments fills in each version's payments, which take much memory for a large book.
func (r *Report) ListPayments() {
	for _, v := range r.Versions {
		for i, p := range v.policies {
			for _, year := range r.years {
				total := totalOf(v.policies[i:i+1], year)
				total.Year = year
				v.Payments = append(v.Payments, Payment{Policy: p.ID, Total: total})
			}
		}
	}
}

func (h History) yearsOf(versions []*Result) []int {
	years := map[int]bool{}
	for year := h.From.Year(); year <= h.Until.Year(); year++ {
		years[year] = true
	}
	for _, v := range versions {
		for _, p := range v.policies {
			for year := range p.years { // An incident may have begun before the history.
				years[year] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(years))
}

func (r *Result) addUp(years []int) {
	byCurrency := map[string][]*policy{}
	for _, p := range r.policies {
		byCurrency[p.Currency] = append(byCurrency[p.Currency], p)
	}
	for _, currency := range slices.Sorted(maps.Keys(byCurrency)) {
		for _, year := range years {
			total := totalOf(byCurrency[currency], year)
			total.Year = year
			r.Years = append(r.Years, total)
		}
		r.Totals = append(r.Totals, totalOf(byCurrency[currency], years...))
	}
}

// totalOf takes policies that have one currency.
func totalOf(policies []*policy, years ...int) Total {
	t := Total{Currency: policies[0].Currency, Due: new(big.Int), Paid: new(big.Int)}
	for _, p := range policies {
		for _, year := range years {
			s := p.in(year)
			t.Incidents, t.Undetermined, t.Unresolved = t.Incidents+s.Incidents, t.Undetermined+s.Undetermined, t.Unresolved+s.Unresolved
			t.Due.Add(t.Due, big.NewInt(s.Due))
			t.Paid.Add(t.Paid, big.NewInt(s.Paid))
		}
	}
	return t
}

func (p *policy) in(year int) Sums { return *cmp.Or(p.years[year], &Sums{}) }
