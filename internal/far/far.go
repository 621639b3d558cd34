// Package far makes 40 validators on one machine keep time as 400 would on
// distant, busy ones. It is for one experiment; see journal/distance.md.
package far

import (
	"os"
	"strconv"
	"time"
)

var (
	// Hop is how long a frame takes to cross a link. Gossip takes twice that,
	// since among 400 it would need twice the hops.
	Hop, _ = time.ParseDuration(os.Getenv("FAR_HOP"))
	// PerRecord is added to the time that a block takes to apply, for each record.
	PerRecord, _ = time.ParseDuration(os.Getenv("FAR_PER_RECORD"))
	// Wait is the share of the time that votes take for which a proposer may gather.
	Wait, _ = strconv.ParseFloat(os.Getenv("FAR_WAIT"), 64)
)

// Scale is how many validators each stands for, in the timers that follow a network's size.
func Scale() int {
	if PerRecord > 0 {
		return 10
	}
	return 1
}
