package judge

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
)

// Now and then a model takes four times as long as usual, and a small ballot
// waits for the slowest of its seats' calls. So a few calls are made twice, if
// slots are idle, and the first reply stands. What the replies say plays no
// part in the choice, so a race gives an error no second chance.

// smallHearing is the most seats on an appeal whose readings are raced.
const smallHearing = 23

// races reports whether a call is worth making twice. No window hides the time
// of an appeal, nor that of a judgment which follows a committee's readings.
func (t *task) races(c *Call) bool {
	if len(c.Pages) == 0 {
		return t.Class != hall.AuditBallot
	}
	return t.Class == hall.AppealBallot && t.Ladder[0].Seats <= smallHearing
}

// startRivals repeats calls that have just started, in slots that no queued call needs.
func (q *queue) startRivals(now time.Time, started []*Call) (rivals []*Call) {
	for _, c := range started {
		if c.raced && c.failures == 0 && q.waiting == 0 && q.busy+c.slots() <= q.slots {
			rival := &Call{Template: c.Template, Prompt: c.Prompt, Pages: c.Pages, Judgment: c.Judgment}
			rival.class, rival.app, rival.since, rival.rivalOf = c.class, c.app, now, c
			q.hold(rival, rival.slots())
			rivals = append(rivals, rival)
		}
	}
	return rivals
}
