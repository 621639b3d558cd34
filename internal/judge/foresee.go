package judge

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	// foresightLife is how long a judge works on a seat that it has only foreseen.
	foresightLife = 10 * time.Second
	// maxForeseen bounds the stages for which it remembers having done so.
	maxForeseen = 1 << 9
	// unnumbered is above every hearing's number. Those from there on stand for hearings that have yet to be called.
	unnumbered record.HearingID = 1 << 63
)

// An appeal may be flooded and never filed, as when it misses its window, and it then uses none of its appellant's allowance.
// So a judge only lends its early readings. Each puts a payer in debt for a while, and the call pays that back with interest.
const (
	loan, repayment = 10 * time.Second, 12 * time.Second
	mostDebt        = 8 * loan
	maxDebtors      = 1 << 10
)

// lend reports whether a payer may have one more early reading of a hearing that has not been called.
func (j *Judge) lend(payer string) bool {
	debt := j.debtOf(payer) + loan
	if debt <= mostDebt {
		j.debts.Add(payer, j.now.Add(debt))
	}
	return debt <= mostDebt
}

func (j *Judge) repay(payer string) { j.debts.Add(payer, j.now.Add(j.debtOf(payer)-repayment)) }

func (j *Judge) debtOf(payer string) time.Duration {
	until, _ := j.debts.Peek(payer)
	return max(until.Sub(j.now), 0)
}

// A Renumbering says that the calls which were made for a foreseen hearing served one that now has its number.
type Renumbering struct{ From, To record.HearingID }

// OnForeseen has a judge begin to read for seats to which the log is about to call it. A duty's hearing may have no number yet.
//
// Nothing that a foreseen seat finds goes on the log, and no vote rests on it. The real duty starts a task of its own, under the
// usual rule on fresh pages. That finds the model's readings of unchanged pages made, or under way.
//
// If the call never comes, the loss is one reading of each stage of a question, which ends after [foresightLife]. A model
// with a queue would finish no sooner for an early start, so it gets none.
//
// A foreseen duty to reveal is done at once. The seat is remembered until the hall closes or releases it.
func (j *Judge) OnForeseen(now time.Time, duties []kernel.Duty) {
	j.now = now
	for _, duty := range duties {
		if duty.Kind == kernel.Reveal {
			j.reveal(duty, j.groundsBehind(duty))
			continue
		}
		stage := appeal{duty.Asker.ID, duty.Stage}
		isCalled := j.byHearing[duty.Hearing] != nil || j.spoken.Contains(duty.Hearing)
		if duty.Kind != kernel.Sit || duty.Offered != nil || isCalled || j.crowded() || j.foreseen.Contains(stage) {
			continue
		}
		if duty.Hearing == 0 {
			// The call will fetch its pages again. That is not worth a moment's start on a reading that takes this long.
			if j.calls.latency > foresightLife || !j.lend(duty.Payer) {
				continue
			}
			duty.Matter = new(*duty.Matter)
			duty.Hearing, j.lastUnnumbered = j.lastUnnumbered+1, j.lastUnnumbered+1
		}
		t := j.newTask(duty)
		t.expires = now.Add(foresightLife)
		j.tasks = append(j.tasks, t)
		j.foreseen.Add(stage, t)
		j.progress(t)
	}
}

func (t *task) isForeseen() bool { return !t.expires.IsZero() }

// adopt has a new task take charge of the one that foresaw it, if any. That one is further on, so it runs until this one ends.
func (j *Judge) adopt(t *task) {
	stage := appeal{t.Asker.ID, t.Stage}
	early, _ := j.foreseen.Peek(stage)
	if early == nil {
		return
	}
	t.early = early
	j.foreseen.Add(stage, nil)
	if early.Hearing > unnumbered {
		j.repay(early.Payer)
		j.work.Renumbered = append(j.work.Renumbered, Renumbering{early.Hearing, t.Hearing})
	}
}
