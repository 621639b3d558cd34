package kernel_test

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// With -large, up to 1.5 million states are explored. It is off since that took 27 minutes on four cores:
// give it after any change to the kernel's rules (journal/kernel.md).
var large = flag.Bool("large", false, "explore the kernel at the largest sizes, which takes minutes on many cores")

// toy is a ladder of three rungs for four validators, one of whom may be benched.
var toy = &ballot.Ladders{
	Plain: ballot.Ladder{{Seats: 2, Bar: 2}, {Seats: 3, Bar: 2}, {Seats: 4, Bar: 3}},
	Sure:  ballot.Ladder{{Seats: 3, Bar: 3}, {Seats: 4, Bar: 3}},
	Split: ballot.Ladder{{Seats: 4, Bar: 2}},

	Backing: 2,
}

// A size bounds one exploration. Within it, every order of every record and move is tried.
type size struct {
	name      string
	contracts []string  // one question on each, all on one subject
	answers   []float64 // that a seat may give
	appeals   int       // for each side
	repeats   int       // for each stage
	// stepwise lets each seat commit, be closed and reveal apart. Otherwise the three are one step.
	stepwise, parks bool
}

func TestEveryOrderOfRecordsAndMovesKeepsThePromises(t *testing.T) {
	pay, deny := 53.0, 31.0
	sizes := []size{
		{name: "commit, close and reveal", contracts: []string{"low"}, answers: []float64{pay, deny}, stepwise: true},
		{name: "an appeal a side", contracts: []string{"low"}, answers: []float64{pay, deny}, appeals: 1},
	}
	if *large {
		sizes = []size{
			{name: "every step of an appeal a side", contracts: []string{"low"}, answers: []float64{pay, deny}, appeals: 1, stepwise: true},
			{name: "two appeals a side, with silence", contracts: []string{"low"}, answers: []float64{pay, deny, silence}, appeals: 2},
			{name: "reading again, and parking", contracts: []string{"low"}, answers: []float64{pay, deny}, appeals: 1, repeats: 1, parks: true},
			{name: "two thresholds on one hearing", contracts: []string{"low", "high"}, answers: []float64{pay, 51.5, deny}},
			{name: "two questions on one docket", contracts: []string{"low", "low"}, answers: []float64{pay, deny}},
			{name: "two questions in order of submission", contracts: []string{"ordered", "ordered"}, answers: []float64{pay, deny}},
		}
	}
	for _, s := range sizes {
		t.Run(s.name, func(t *testing.T) {
			states, transitions, err := s.explore()
			t.Logf("%d states, %d transitions", states, transitions)
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

// A step is one or more blocks.
type step struct {
	name   string
	lasts  time.Duration
	blocks []func(*world)
}

// A node is a state that has been reached, and the shortest way there.
type node struct {
	world    *world
	snapshot []byte
	from     *node
	by       string
}

func (n *node) path() string {
	if n.from == nil {
		return ""
	}
	return n.from.path() + "\n\t" + n.by
}

// explore goes breadth first, and visits each state once. Every step starts from a restored snapshot.
func (s size) explore() (states, transitions int, err error) {
	first := newWorld(members(4, false), 1, toy, certificate.Limits{Window: window, Appeals: s.appeals, Patience: patience, MaxAge: window})
	seen, frontier := map[record.Digest]bool{}, []*node{{world: first, snapshot: first.snapshot()}}
	var mu sync.Mutex
	for len(frontier) > 0 && err == nil {
		var next []*node
		var workers sync.WaitGroup
		for part := range slices.Chunk(frontier, len(frontier)/runtime.GOMAXPROCS(0)+1) {
			workers.Go(func() {
				for _, from := range part {
					for _, step := range s.steps(from.world.fork(from.snapshot)) {
						reached, failure := from.take(step)
						key := record.Hash("state", []byte(reached.world.abstract()))
						mu.Lock()
						transitions++
						if failure != nil && err == nil {
							err = fmt.Errorf("%w, after%s", failure, reached.path())
						}
						fresh := !seen[key]
						if fresh {
							seen[key], next = true, append(next, reached)
						}
						mu.Unlock()
						if fresh {
							reached.snapshot, reached.world.k = reached.world.snapshot(), nil
						}
					}
					from.world, from.snapshot = nil, nil
				}
			})
		}
		workers.Wait()
		frontier = next
	}
	return len(seen), transitions, err
}

func (n *node) take(s step) (reached *node, err error) {
	reached = &node{world: n.world.fork(n.snapshot), from: n, by: s.name}
	for i := 0; i < len(s.blocks) && err == nil; i++ {
		_, err = reached.world.block(max(s.lasts, time.Millisecond), func() { s.blocks[i](reached.world) })
	}
	return reached, err
}

func (s size) steps(w *world) (steps []step) {
	add := func(name string, blocks ...func(*world)) { steps = append(steps, step{name: name, blocks: blocks}) }
	// Nothing waits between a block and its seal, so the two are one step.
	seal := (*world).seal
	add("a block passes", seal)
	steps = append(steps, step{"a window's time passes", window, []func(*world){func(*world) {}}})
	if n := len(w.asked); n < len(s.contracts) {
		add("ask", func(w *world) { w.ask(s.contracts[n], "gale") }, seal)
		add("bench v0, and ask", func(w *world) {
			w.k.DrawLast(ballot.SetOf(4, func(v int) bool { return v == 0 }))
			w.ask(s.contracts[n], "gale")
		}, seal)
		add("bench two, and ask", func(w *world) {
			w.k.DrawLast(ballot.SetOf(4, func(v int) bool { return v < 2 }))
			w.ask(s.contracts[n], "gale")
		}, seal)
	}
	for i, id := range w.asked {
		for _, side := range certificate.Sides {
			add(fmt.Sprintf("the %s appeals question %d", side, i), func(w *world) { w.appeal(id, side) }, seal)
		}
	}
	if s.parks {
		add("resume", func(w *world) {
			for _, line := range w.k.Lines() {
				if w.k.Resume(line, kernel.ByTurn, 1).Resumed != nil {
					return
				}
			}
		})
	}
	for _, h := range w.k.Hearings() {
		id := h.ID()
		// A hearing that nobody waits on is retired, unless a question is still to come that could share it.
		on := func(move func(*kernel.Kernel, *kernel.Hearing)) func(*world) {
			return func(w *world) {
				if h := w.k.Hearing(id); h != nil {
					move(w.k, h)
					if len(w.asked) == len(s.contracts) {
						w.k.Retire(h)
					}
				}
			}
		}
		name := func(what string) string { return fmt.Sprintf("hearing %d: %s", id, what) }
		closes := on(func(k *kernel.Kernel, h *kernel.Hearing) { k.Close(h, nil, 0, 0) })
		add(name("one more seat"), on(func(k *kernel.Kernel, h *kernel.Hearing) { k.Seat(h, h.Seats()+1, 0) }))
		add(name("decide"), on((*kernel.Kernel).Decide), seal)
		add(name("retire"), on((*kernel.Kernel).Retire))
		add(name("give up on withholders"), on(func(k *kernel.Kernel, h *kernel.Hearing) { k.GiveUp(h, record.Well) }), seal)
		add(name("give up on a fault"), on(func(k *kernel.Kernel, h *kernel.Hearing) { k.GiveUp(h, record.NoModel) }), seal)
		if waiting := h.Waiting(); len(waiting) > 0 && waiting[0].Repeats() < s.repeats {
			add(name("read again"), on((*kernel.Kernel).Repeat))
		}
		if s.parks {
			add(name("park"), on(func(k *kernel.Kernel, h *kernel.Hearing) { k.Park(h, 0, record.NoModel) }))
		}
		if s.stepwise {
			add(name("close"), closes)
		}
		for i := range h.Seats() {
			v := h.Seat(i).Validator
			reveals := func(w *world) { w.reveal(id, v) }
			if s.stepwise {
				add(name(fmt.Sprintf("seat %d reveals", i)), reveals)
			}
			for _, hours := range s.answers {
				commits := func(w *world) { w.commit(id, v, voteFor(policies[s.contracts[0]].template, hours)) }
				if s.stepwise {
					add(name(fmt.Sprintf("seat %d commits to %g", i, hours)), commits, func(w *world) { w.noteCommitment(id, i, hours) })
				} else if !h.Seat(i).Revealed() {
					add(name(fmt.Sprintf("seat %d answers %g", i, hours)), commits, closes, reveals)
				}
			}
		}
	}
	return steps
}

// noteCommitment remembers what a seat has hidden, since that is part of the state.
func (w *world) noteCommitment(h record.HearingID, seat int, hours float64) {
	if key := fmt.Sprint("hidden ", h, " ", seat); w.shelf[key] == nil {
		w.shelf[key] = fmt.Append(nil, hours)
	}
}

// abstract describes all of a state that could matter later. It leaves out heights,
// numbers and who sits where, and keeps of each timer only how far it has run.
func (w *world) abstract() string {
	var b strings.Builder
	now := w.k.Now()
	run := func(m certificate.Moment, windows time.Duration) {
		fmt.Fprint(&b, m.IsZero(), min((now.Clock-m.Clock)/window, windows), ";")
	}
	fmt.Fprint(&b, len(w.asked), w.k.Census(), len(w.pending) > 0)
	for _, id := range w.asked {
		o := w.k.Question(id)
		if o == nil {
			fmt.Fprint(&b, "|", w.ended[id].Status, w.ended[id].Position)
			continue
		}
		mayAppeal := func(side certificate.Side) bool { return w.k.MayAppeal(o.Question, side) == nil }
		fmt.Fprint(&b, "|", o.Status, o.Position, o.Sure, mayAppeal(certificate.Payer), mayAppeal(certificate.Claimant), o.RoundsLeft(), o.Parked.IsZero())
		for _, opened := range append(o.Windows[:], o.Since) {
			if !opened.IsZero() {
				run(opened, 1)
				fmt.Fprint(&b, min(now.Height-opened.Height, 2))
			}
		}
		for _, side := range certificate.Sides {
			fmt.Fprint(&b, o.AppealsLeft(side), o.Windows[side].IsZero())
		}
		for _, a := range o.Appeals[max(o.Stage()-1, 0):] {
			if a.Result == certificate.Undecided {
				fmt.Fprint(&b, a.Side)
			}
		}
		least := 0
		for _, r := range o.Rounds {
			if r.Count.Verdict == certificate.Passed {
				least = max(least, r.Count.Seats)
			}
			if r.Decided.IsZero() {
				run(o.Began(), patience/window)
				fmt.Fprint(&b, r.Hearing.Draw.Height < o.Began().Height, r.Hearing.Repeat, r.Hearing.Draw.Last, r.Hearing.ID == w.lastHearing())
				w.describeSeats(&b, r.Hearing.ID, r.Hearing.Seats, r.Hearing.Vote)
			}
		}
		if outcome := o.Outcome(); outcome != nil {
			fmt.Fprint(&b, string(outcome.Answer), least)
		}
	}
	for _, h := range w.k.Hearings() {
		if shared, _ := h.Sharing(); shared && len(h.Waiting()) == 0 || len(w.asked) == 1 && shared {
			run(h.Called(), 2)
			seats := make(certificate.Seats, h.Seats())
			for i := range seats {
				seats[i] = certificate.Seat{Committed: h.Recorded(i).Committed, Closed: h.Recorded(i).Closed}
			}
			w.describeSeats(&b, h.ID(), seats, h.Vote)
		}
	}
	return b.String()
}

func (w *world) lastHearing() record.HearingID {
	if hearings := w.k.Hearings(); len(hearings) > 0 {
		return hearings[len(hearings)-1].ID()
	}
	return 0
}

func (w *world) describeSeats(b *strings.Builder, h record.HearingID, seats certificate.Seats, vote func(int) record.Vote) {
	for i, seat := range seats {
		fmt.Fprint(b, "[", seat.Committed > 0, seat.Closed > 0, vote(i), w.shelf[fmt.Sprint("hidden ", h, " ", i)], "]")
	}
}
