package view

import (
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Entry returns all of an open question that changes only with a notice. Seals cover it, so a change here is a change of the rules.
func Entry(h *hall.Hall, q *certificate.Question) record.Entry {
	s := standing(h, &kernel.Open{Question: q}, appealable{})
	s.State.Rounds, s.State.Tokens = 0, record.Tokens{}
	entry := record.Entry{State: s.State, Disputed: s.Disputed, Heard: s.Heard, Overturns: s.Overturns}
	for side, opened := range q.Windows {
		entry.Windows[side] = record.Opening{Height: opened.Height, Ends: (opened.Clock + q.Limits.Window).Milliseconds(), Left: s.Windows[side].Left}
	}
	return entry
}

// Reading returns the time by which the windows of entries are now read.
func Reading(h *hall.Hall) record.Reading {
	now, run := h.Now(), h.Elapsed()
	return record.Reading{
		Unix: now.Unix, Clock: now.Clock.Milliseconds(),
		PassedHeight: min(max(run.Spanned, 1)-1, run.Sealed), PassedClock: run.Clock.Milliseconds(),
	}
}
