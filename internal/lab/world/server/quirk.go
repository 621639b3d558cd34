package server

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// A Quirk makes some readers' models wrong or slow when they read pages, so that
// a test or a demonstration can stage a rotation or an overturning.
type Quirk struct {
	Readers []int  `json:"readers,omitempty"` // all by default
	Place   string `json:"place,omitempty"`   // all by default
	Says    *Facts `json:"says,omitempty"`    // the answer to give, whatever the pages say
	Wrong   bool   `json:"wrong,omitempty"`   // or else: make the mistake that all models are prone to
	Delay   string `json:"delay,omitempty"`   // added to each call, such as "3s"
	For     string `json:"for,omitempty"`     // until the quirks are ended, by default
	Calls   int    `json:"calls,omitempty"`   // only each reader's next so many calls, if not 0
}

const maxQuirks = 256 // further ones are refused

type quirks struct {
	mu     sync.Mutex
	active []activeQuirk
}

type activeQuirk struct {
	Quirk
	delay time.Duration
	until time.Time
	spent map[int]int // calls, by reader
}

// AddQuirk starts a quirk now.
func (s *Server) AddQuirk(q Quirk) error {
	delay, badDelay := time.ParseDuration(cmp.Or(q.Delay, "0"))
	lasts, badFor := time.ParseDuration(cmp.Or(q.For, "100000h"))
	if err := cmp.Or(badDelay, badFor); err != nil {
		return fmt.Errorf(`"delay" and "for" must be durations such as "3s": %w`, err)
	}
	if q.Says != nil {
		for section, text := range map[world.Section]string{world.Wildfire: q.Says.Level, world.Outage: q.Says.Cause} {
			if _, err := q.Says.value(section); text != "" && err != nil {
				return err
			}
		}
	}
	now := time.Now()
	s.quirks.mu.Lock()
	defer s.quirks.mu.Unlock()
	s.quirks.active = slices.DeleteFunc(s.quirks.active, func(q activeQuirk) bool { return now.After(q.until) })
	if len(s.quirks.active) >= maxQuirks {
		return errors.New("too many quirks; DELETE /quirks ends them all")
	}
	s.quirks.active = append(s.quirks.active, activeQuirk{q, delay, now.Add(lasts), map[int]int{}})
	return nil
}

// EndQuirks ends every quirk.
func (s *Server) EndQuirks() {
	s.quirks.mu.Lock()
	defer s.quirks.mu.Unlock()
	s.quirks.active = nil
}

// bend applies a reader's quirks to its reply about a page.
func (qs *quirks) bend(reply *world.Reply, reader int, m *world.Model, page world.Facts) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	for i := range qs.active {
		q := &qs.active[i]
		if !q.touches(reader, page.Place) {
			continue
		}
		q.spent[reader]++
		reply.Latency += q.delay
		if q.Says != nil {
			if value, err := q.Says.value(page.Section); err == nil {
				reply.Answer.Value, reply.Answer.Inconclusive = value, ""
			}
		} else if q.Wrong {
			reply.Answer.Value, reply.Answer.Inconclusive = m.CommonMistake(page.Incident, page.Value), ""
		}
	}
}

func (q *activeQuirk) touches(reader int, place string) bool {
	return (len(q.Readers) == 0 || slices.Contains(q.Readers, reader)) && (q.Place == "" || q.Place == place) &&
		(q.Calls == 0 || q.spent[reader] < q.Calls) && time.Now().Before(q.until)
}
