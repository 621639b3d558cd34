package hall

import "github.com/tallyhall/tallyhall/internal/accounts"

// A proposer gives each validator an equal share of a full block, and takes its appeals first. So appeals crowd one
// another out at most honest nodes only if they fill half of it. Liars can fill a block too, but not with appeals that are filed.
const (
	// FloodWeight is half of a block.
	FloodWeight = 2 << 20
	// appealWeight is what the log counts for an entry with one appeal, apart from its links.
	appealWeight = 1<<10 + 256
)

func weightOf(a *accounts.Appeal) int {
	weight := appealWeight
	for _, link := range a.Links {
		weight += len(link)
	}
	return weight
}

// noteFlood comes after a block's requests, and before any window closes. A closed network shuts appeals out as a flood may.
func (h *Hall) noteFlood() {
	if h.appealed >= FloodWeight || h.books.IsClosed() {
		h.kernel.HoldWindows()
	}
	h.appealed = 0
}
