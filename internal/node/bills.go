package node

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/control"
	"github.com/tallyhall/tallyhall/internal/spending"
)

// bills splits a month, or for "" the present one, by application and validator.
// No application may see another's, so only the node's own operator can ask.
func (n *node) bills(ctx context.Context, month string) (bills control.Bills, _ error) {
	const layout = "2006-01"
	within, err := time.Parse(layout, month)
	if err != nil && month != "" {
		return bills, fmt.Errorf("%q is not a month, like 2027-01", month)
	}
	if err := (backend{n}).Sync(ctx); err != nil {
		return bills, err
	}
	n.replica.Read(func(h *hall.Hall) {
		if month == "" {
			within = time.UnixMilli(h.Now().Unix).UTC()
		}
		end, current := spending.DayOf(within.UnixMilli()).MonthEnd(), n.replica.Epoch()
		bills = control.Bills{Month: within.Format(layout), Closed: end <= h.Now().Unix, Rows: []control.Bill{}}
		for _, app := range h.Books().Applications() {
			for v, share := range h.Books().Shares(app, end) {
				if share != (spending.Share{}) {
					bills.Rows = append(bills.Rows, control.Bill{
						Application: app, Index: v, Name: current.Validators[v].Name, Operator: current.Hall.Members[v].Operator,
						Seats: share.Seats, Billed: client.TokensOf(share.Billed), Reported: client.TokensOf(share.Reported),
					})
				}
			}
		}
	})
	return bills, nil
}
