package backtest

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"

	"github.com/tallyhall/tallyhall/client"
)

// WriteCSV writes a row for each policy and year. A second version's sums stand beside the first's.
func (r *Report) WriteCSV(w io.Writer) error {
	names := []string{"incidents", "due", "paid", Undetermined, Unresolved}
	header := slices.Concat([]string{"id", "year", "currency"}, names)
	if len(r.Versions) > 1 {
		for _, name := range names {
			header = append(header, "against_"+name)
		}
		header = append(header, "change")
	}
	out := csv.NewWriter(w)
	_ = out.Write(append(header, "metadata")) // Error reports it.
	for i, p := range r.Versions[0].policies {
		for _, year := range r.years {
			row := []string{client.Inert(p.ID), fmt.Sprint(year), p.Currency}
			for _, v := range r.Versions {
				s := v.policies[i].in(year)
				row = append(row, fmt.Sprint(s.Incidents), fmt.Sprint(s.Due), fmt.Sprint(s.Paid), fmt.Sprint(s.Undetermined), fmt.Sprint(s.Unresolved))
			}
			if len(r.Versions) > 1 {
				row = append(row, fmt.Sprint(r.Versions[1].policies[i].in(year).Paid-p.in(year).Paid))
			}
			_ = out.Write(append(row, string(p.Metadata)))
		}
	}
	out.Flush()
	return out.Error()
}
