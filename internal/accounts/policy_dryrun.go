package accounts

import (
	"iter"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// An Effect is what a change would do to one policy.
type Effect int

const (
	NotPicked Effect = iota // by its filter
	Unchanged               // it is so already
	Changed
	Renewed  // by its row
	Proposed // it would wait for the claimant's consent
	Refused
)

// A Trial is the dry run of a change on one policy.
type Trial struct {
	Policy  string
	Effect  Effect
	Refusal *Refusal
	Share   float64 // of the work that one request may take
}

// A DryRun tries one application's change on some policies, each by itself.
type DryRun struct {
	app    string
	key    record.Key
	change *change
	bytes  int // of the change

	requests []*requestState
	edits    []*edit
	work     time.Duration // of planning them
}

// NewDryRun reads a [record.Change], which need list no contracts.
func NewDryRun(app string, key record.Key, body []byte) (*DryRun, *Refusal) {
	ch, refused := readChange(body)
	return &DryRun{app: app, key: key, change: ch, bytes: len(body)}, refused
}

// Filter returns that of the change.
func (d *DryRun) Filter() record.Filter { return d.change.Filter }

// Plan adds a policy if the filter may pick it, and only looks things up. It reports false if no request could hold that too.
// It never does so of another application's policy, whose id is private.
func (d *DryRun) Plan(b *Books, id string) bool {
	v := d.newRequest()
	if c, _ := b.findContract(v, id); c != nil && d.change.mayPick(d.app, c) {
		if len(d.edits) == MaxChanged || d.work > maxCreateWork {
			return false
		}
		d.add(v, b.planChange(v, d.change, c))
	}
	return true
}

func (d *DryRun) newRequest() *requestState {
	return &requestState{Request: &record.Request{Kind: record.ChangeAll, App: d.app}, key: d.key}
}

func (d *DryRun) add(v *requestState, e *edit) {
	d.requests, d.edits, d.work = append(d.requests, v), append(d.edits, e), d.work+v.work
}

// Trials does the costly part for each policy in turn. It may run beside later blocks, and only once.
func (d *DryRun) Trials() iter.Seq[Trial] {
	return func(yield func(Trial) bool) {
		for i, e := range d.edits {
			size, refused := e.finish()
			trial := Trial{Policy: e.ID, Effect: Changed, Share: float64(d.requests[i].work) / float64(maxCreateWork)}
			switch {
			case refused == notPicked:
				trial.Effect = NotPicked
			case refused != nil:
				trial.Effect, trial.Refusal = Refused, refused.of(e.label)
			case e.proposes:
				trial.Effect = Proposed
			case size == 0:
				trial.Effect = Unchanged
			case e.renews:
				trial.Effect = Renewed
			}
			if !yield(trial) {
				return
			}
		}
	}
}
