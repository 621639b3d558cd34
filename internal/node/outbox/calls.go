package outbox

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A proposer that does not wait for responses takes whatever has reached it when the block before is
// decided. So the best time to send is as late as will still do, while that block is being voted on.

// TooLate says that a block has been made. Records then gather until they are called for the next.
func (o *Outbox) TooLate() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.callBy, o.answered, o.mayLead, o.mayReveal = time.Now().Add(blockPatience), false, false, false
}

// FirstCall says that the block at height is being voted on. What is ready leaves now, unless a response to the one before is yet to join it.
func (o *Outbox) FirstCall(height uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	hasApplied := o.height+1 >= height
	o.prompt = o.prompt && hasApplied // A hall that has stalled must not keep back what needs no hall.
	o.call(hasApplied)
}

// LastCall says that those votes are ending. If nothing has left since the block was made, what is ready waits no longer.
// From now on one batch may also lead the response, so that the next proposer can spread it while this block is applied.
//
// So may the reveals that this block brings about once it is decided, since the hall may be too slow for the next.
// If the last block brought some, this one probably will, and all else that is ready waits to go with them.
func (o *Outbox) LastCall() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.heldUntil = time.Time{}
	o.mayLead, o.mayReveal, o.revealed = !o.revealed, true, false
	if o.mayLead && o.isWorthABatch() {
		o.sendBy(time.Now())
	}
	o.call(true)
}

// Flush follows [Outbox.LastCall] if nothing that leaves later can catch the next block. It sends what is ready, however little that is.
func (o *Outbox) Flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.mayReveal = false
	if !o.due.IsZero() {
		o.sendBy(time.Now())
	}
}

// isWorthABatch reports whether what is ready would hold up the next block for longer than
// every node takes to check one more signature. See journal/spreading-ahead.md.
func (o *Outbox) isWorthABatch() bool {
	const leastBytes, commitBytes, requestHeadBytes = 1000, 22, 70 // as they are packed
	return len(o.waiting.Commits)*commitBytes+o.ordinary.requests*requestHeadBytes+o.ordinary.bytes >= leastBytes
}

// call hurries nothing while proposers wait for this node's responses, with which all else can go.
func (o *Outbox) call(hurry bool) {
	o.callBy = time.Time{}
	if hurry && !o.answered && !o.prompt && !o.due.IsZero() {
		o.due = time.Now()
	}
	o.nudge()
}

// Bring appends seals before it returns, for the block that this node is about to make.
func (o *Outbox) Bring(seals []record.Share) {
	o.mu.Lock()
	batch := &record.Batch{From: o.Self, Height: o.height, Records: record.Records{Seals: seals}}
	o.mu.Unlock()
	o.send(batch)
}
