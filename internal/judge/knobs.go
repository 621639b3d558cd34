package judge

import (
	"errors"
	"github.com/tallyhall/tallyhall/internal/knob"
)

var (
	kFore      = knob.Get("fore", 0)
	kRace      = knob.Get("race", 0)
	kCrowd     = knob.Get("crowd", 18)
	kRoomy     = knob.Get("roomy", 18)
	kCancel    = knob.Get("cancel", 0)
	ErrDropped = errors.New("dropped")
)

func (j *Judge) cancelFor(t *task) {
	if kCancel == 0 || j.roomy() {
		return
	}
	for _, s := range t.sites {
		for _, p := range s.pages {
			if p.own == nil {
				continue
			}
			for _, c := range p.own.calls {
				if c == nil || c.phase != running {
					continue
				}
				wanted := false
				for _, w := range c.waiting {
					wanted = wanted || !w.done && w != t
				}
				if !wanted && !t.isForeseen() && !t.Case.Template().Judged() {
					j.work.Cancels = append(j.work.Cancels, c)
				}
			}
		}
	}
}
