package node

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/store"
)

// A condition is what a node knows about whether it is working.
type condition struct {
	still   time.Duration // since it last applied a block
	members int
	foreign []int // the validators that run other rules

	caughtUp, rebuilding, needsSnapshot bool
	hole                                store.Hole

	// These say why it may not help to restart the log, if that has halted.
	barred                error
	unconfirmed, outdated bool
}

// trouble says why a node that has not halted is not working, and what to do.
func (n *node) trouble() (trouble, nextStep string) {
	return condition{
		still: time.Since(*n.moved.Load()), members: n.replica.Epoch().Size(), foreign: n.log.OnOtherRules(),
		caughtUp: n.caughtUp(), rebuilding: n.rebuilding.Load(), needsSnapshot: n.leastSnapshot() > 0, hole: n.store.Hole(),
		barred: n.log.Barred(), unconfirmed: n.log.Unconfirmed(), outdated: n.log.Outdated(),
	}.trouble()
}

func (c condition) trouble() (trouble, nextStep string) {
	// A node that needs a snapshot gets no blocks however well the others are, so it cannot tell that the log has halted.
	isHalted := c.still >= longSilence && !c.needsSnapshot
	switch {
	case len(c.foreign) > ballot.Liars(c.members) && !c.caughtUp:
		return fmt.Sprintf("validators %v run other rules than this node's, which are %s", c.foreign, epoch.Fingerprint()),
			"Compare tallyhall --version with the other operators, and run the release that they do. See docs/UPGRADING.md."
	case c.barred != nil && isHalted:
		return fmt.Sprintf("the log has halted, and this node may not help to restart it: %v", c.barred),
			`Start every node that still has its data. If the log stays halted, run tallyhall recover: see "A third or more are lost" in docs/OPERATING.md.`
	case c.unconfirmed && c.outdated && isHalted:
		return "the log has halted, and this node's key has run elsewhere, or its disk has gone back",
			`Start every validator. If some stay away, run tallyhall recover: see "A third or more are lost" in docs/OPERATING.md.`
	case c.unconfirmed && isHalted:
		return "the log has halted, and since its machine started this node cannot tell that its disk was not rolled back",
			`Start every validator. If some stay away, this disk is not from an image or a copy, and the validator has never run elsewhere since, run tallyhall vouch: see "After an outage" in docs/OPERATING.md.`
	case c.caughtUp && c.hole.Exists():
		return fmt.Sprintf("it votes, but has yet to fetch the old results of blocks %d to %d", c.hole.After.Height+1, c.hole.Last.Height),
			`Wait, and replace no other disk meanwhile. If the first of those blocks stays the same, see "When it fails" in docs/ARCHIVE.md.`
	case c.caughtUp:
		return "", ""
	case c.rebuilding:
		return "its data was damaged, and it is getting it again from its peers", "Wait, and have the disk checked."
	case c.needsSnapshot:
		return "it is too far behind for the log, and is fetching a snapshot", "Wait. The log says how each peer has answered."
	case c.still < longSilence:
		return "it is catching up", "Wait."
	}
	return fmt.Sprintf("no block has come for %s: it is cut off, or a third of the validators are down or may not vote", c.still.Round(time.Second)),
		`Run tallyhall doctor, which says who can be reached. If disks were lost or restored, see "A third or more are lost" in docs/OPERATING.md.`
}

// tellTrouble keeps a node that is stuck from being silent.
func (n *node) tellTrouble(ctx context.Context) error {
	var told time.Time
	var advised string
	for sleep(ctx, longSilence); ctx.Err() == nil; sleep(ctx, longSilence) {
		trouble, next := n.trouble()
		if trouble != "" && (next != advised || time.Since(told) >= reminders) {
			n.logger.Warn("not working", "reason", trouble, "next_step", next)
			told = time.Now()
		}
		advised = next
	}
	return ctx.Err()
}
