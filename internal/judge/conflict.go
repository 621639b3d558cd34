package judge

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	// siteLag is how long sites that conflict are given to come into step, in any reading.
	siteLag = 2 * time.Second
	// longestLag is how long they are given from a hearing's call, before they may cost a question its
	// answer. Its seats then all look together, and those that are called later do not wait again.
	longestLag = 15 * time.Second
)

// mayOutwait reports whether a conflict would leave the question undecided, and its sites have not yet had their time.
func (t *task) mayOutwait(b ballot) bool {
	if !b.conflicts || t.look != lastly || t.Repeat || t.Offered != nil || !t.doubted.Before(t.lagEnds) {
		return false
	}
	if !t.Appeal {
		return true
	}
	ruled := t.Rule(b.vote)
	return !t.Case.IsReport(ruled)
}

// seesLess reports whether the last look lacks a page or a voice that the conflict had. That may be
// the correction, so the seat then votes on what it saw before: only sites that agree end a conflict, and no fault does.
func (t *task) seesLess() bool {
	for i, before := range t.conflicted {
		now := t.sites[i]
		spoke := before.voice.state == reports || before.voice.state == unclear
		if spoke && now.voice.state == silent || now.voice.state == unavailable && before.voice.state != unavailable {
			return true
		}
		for _, p := range before.pages {
			isSame := func(again *page) bool { return again.fetch.URL == p.fetch.URL && again.hasLoaded() }
			if p.hasLoaded() && !slices.ContainsFunc(now.pages, isSame) {
				return true
			}
		}
	}
	return false
}

func (p *page) hasLoaded() bool { return p.fetch.got.Outcome == source.Read && !p.hasMoved() }
