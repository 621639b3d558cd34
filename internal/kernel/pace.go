package kernel

import "time"

// Questions are paid for as they are asked, and then any number may wait on disk: behind one
// answer, in a window, or for a site. Their asker chooses when all of them can go on. So a block
// takes up only so much of what has waited, by the same prices, and leaves the rest to the next.
const (
	mostTakenUp = 1 << 14 // questions in a block, for each purpose
	leastWork   = 120 * time.Microsecond
	mostWork    = mostTakenUp * leastWork

	heldByteWork = 20 * time.Nanosecond // to read a question's terms again
	gapWork      = 5 * time.Microsecond
)

// spent is what the present block has used.
type spent struct{ admitting, settling, resuming work }

type work time.Duration

func (w work) over() bool { return w >= work(mostWork) }
func (w *work) passGap()  { *w += work(gapWork) }

func (w *work) takeUp(q *Question) {
	*w += work(max(q.asked.Template().Work.Question+time.Duration(q.is.Size)*heldByteWork, leastWork))
}
