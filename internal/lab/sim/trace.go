package sim

import (
	"bufio"
	"encoding/json"
	"os"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

type m = map[string]any

var tr = struct {
	times  map[uint64]float64
	calls  map[record.HearingID][][5]int
	pulses []m
	qs     map[*claim]m
	last   time.Duration
}{times: map[uint64]float64{}, calls: map[record.HearingID][][5]int{}, qs: map[*claim]m{}}

var busySum, fullSum, callSum atomic.Int64

var dumpTo = os.Getenv("DUMP")

func (sim *simulation) traceBlock(now time.Duration, e *hall.Effects) {
	if dumpTo == "" {
		return
	}
	tr.times[e.Now.Height] = now.Seconds()
	for _, d := range e.Duties {
		if d.Kind != kernel.Sit {
			continue
		}
		c := tr.calls[d.Hearing]
		if len(c) == 0 || c[len(c)-1][0] != int(e.Now.Height) {
			c = append(c, [5]int{int(e.Now.Height)})
		}
		l := &c[len(c)-1]
		l[1]++
		l[2] += int(bit(d.Spare))
		l[3] += int(bit(d.Urgent))
		tr.calls[d.Hearing] = c
	}
	if now >= tr.last+time.Second {
		tr.last = now
		tr.pulses = append(tr.pulses, m{"t": now.Seconds(), "p": sim.hall.Pulse()})
	}
	for _, q := range e.Ended {
		c := sim.clients.byID[q.ID]
		if c == nil {
			continue
		}
		var rs []m
		for _, r := range q.Rounds {
			o := traceHearing(r.Hearing, r.Count)
			o["ap"], o["dec"], o["pays"] = r.Appeal, r.Decided.Height, r.Ruling.Award > 0
			ws := []m{}
			for _, w := range r.Wordings {
				ws = append(ws, traceHearing(w.Hearing, w.Count))
			}
			o["w"] = ws
			rs = append(rs, o)
		}
		as := [][2]uint64{}
		for _, a := range q.Appeals {
			as = append(as, [2]uint64{a.Filed.Height, a.Decided.Height})
		}
		tr.qs[c] = m{"c": q.Contract, "st": q.Status, "pos": q.Position, "asked": q.Asked.Height, "acc": q.Accepted.Height, "end": q.Ended.Height,
			"win": max(q.Windows[0].Height, q.Windows[1].Height), "r": rs, "a": as}
	}
}

func traceHearing(h *certificate.Hearing, c certificate.Count) m {
	o := m{"id": h.ID, "called": h.Called.Height, "seats": len(h.Seats), "rung": c.Seats, "bar": c.Bar, "sure": c.Sure, "v": c.Verdict.String(), "last": h.Draw.Last.Len()}
	crit, dissent, missing := -1, 0, 0
	for i, s := range h.Seats {
		if s.Revealed > 0 && (c.Seats == 0 || i < c.Seats) && (crit < 0 || s.Revealed > h.Seats[crit].Revealed || s.Revealed == h.Seats[crit].Revealed && s.Committed > h.Seats[crit].Committed) {
			crit = i
		}
		dissent += int(bit(s.Revealed > 0 && !c.Agreed.Has(i)))
		missing += int(bit(s.Revealed == 0))
	}
	o["dis"], o["mis"] = dissent, missing
	if crit >= 0 {
		s := h.Seats[crit]
		o["seat"], o["com"], o["clo"], o["rev"] = crit, s.Committed, s.Closed, s.Revealed
	}
	return o
}

func (sim *simulation) dump() {
	if dumpTo == "" {
		return
	}
	fmt.Printf("  slots %.1f,%.2f\n", float64(busySum.Load())/float64(callSum.Load()), float64(fullSum.Load())/float64(callSum.Load()))
	f, _ := os.Create(dumpTo)
	w := bufio.NewWriter(f)
	e := json.NewEncoder(w)
	work := map[record.HearingID][3]int{}
	for _, v := range sim.validators {
		for id, n := range v.spent {
			t := work[id]
			work[id] = [3]int{t[0] + int(n[0]), t[1] + int(n[1]), t[2] + int(n[2])}
		}
	}
	e.Encode(m{"times": tr.times, "calls": tr.calls, "pulses": tr.pulses, "work": work})
	for _, c := range sim.clients.claims {
		if q := tr.qs[c]; q != nil {
			e.Encode(m{"at": c.At.Seconds(), "seen": c.summary.Ended.Seconds(), "l": c.label(), "k": c.Kind, "q": q})
		}
	}
	w.Flush()
	f.Close()
}
