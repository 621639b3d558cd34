package kernel_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// FuzzKernel replaces steering, the validators and the applications by free choice.
func FuzzKernel(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed, []byte(nil))
	}
	f.Fuzz(func(t *testing.T, seed uint64, nudges []byte) {
		if _, err := play(seed, nudges); err != nil {
			t.Fatal(err)
		}
	})
}

// A player makes its choices from a seed. Nudges let a fuzzer bend them one at a time.
type player struct {
	*world
	random   *rand.Rand
	nudges   []byte
	matters  map[record.HearingID]*kernel.Matter
	opinions map[record.HearingID]opinion
}

// An opinion is what most of a hearing's seats answer, and how many do not.
type opinion struct {
	most, others float64
	dissent      int // in percent
}

func (p *player) below(n int) int {
	choice := p.random.IntN(n)
	if len(p.nudges) > 0 {
		choice, p.nudges = (choice+int(p.nudges[0]))%n, p.nudges[1:]
	}
	return choice
}

func (p *player) oneIn(n int) bool { return p.below(n) == 0 }

func pick[T any](p *player, from ...T) T { return from[p.below(len(from))] }

func play(seed uint64, nudges []byte) (*world, error) {
	p := &player{random: rand.New(rand.NewPCG(seed, 0)), nudges: nudges, matters: map[record.HearingID]*kernel.Matter{}, opinions: map[record.HearingID]opinion{}}
	limits := certificate.Limits{Window: pick(p, window, window/10), Appeals: pick(p, 2, 2, 1, 0), Patience: patience, MaxAge: pick(p, 0, window/2)}
	p.world = newWorld(members(pick(p, 4, 7, 16, 40, 40, 40, 100), !p.oneIn(3)), 5, nil, limits)
	contracts := pick(p, []string{"low", "high"}, []string{"strict"}, []string{"ordered"}, []string{"worded", "low"})
	for range 80 {
		censored := p.proposer
		lasts, before := pick(p, time.Second, time.Second, time.Second, window/4), p.world
		if p.oneIn(8) {
			if err := p.restart(); err != nil {
				return before, err
			}
		}
		if p.oneIn(10) {
			p.held[pick(p, contracts...)] = p.oneIn(4)
		}
		if p.k.Now().Height%16 == 15 {
			p.halted += time.Hour
		}
		effects, err := p.block(lasts, func() { p.act(contracts) })
		if err != nil {
			return p.world, fmt.Errorf("at height %d: %w", p.k.Now().Height, err)
		}
		for _, duty := range effects.Duties {
			p.matters[duty.Hearing] = duty.Matter
		}
		if seed%4 == 0 && !p.oneIn(8) {
			p.proposer = censored
		}
	}
	return p.world, nil
}

// restart goes on with a kernel that was restored, which must be in the same state.
func (p *player) restart() error {
	snapshot := p.snapshot()
	p.world = p.fork(snapshot)
	if !bytes.Equal(p.snapshot(), snapshot) {
		return errors.New("a restored kernel has another snapshot")
	}
	return nil
}

func (p *player) act(contracts []string) {
	validators := len(p.k.Roster().Members)
	if p.oneIn(60) {
		p.change(record.Validator(p.below(validators)), p.k.Roster().Size() > 4 && p.oneIn(2))
	}
	if p.oneIn(4) {
		share := p.below(70)
		p.k.DrawLast(ballot.SetOf(validators, func(int) bool { return p.random.IntN(100) < share }))
	}
	if !p.oneIn(5) {
		p.seal()
	}
	for len(p.asked) < 8 && p.oneIn(4) {
		p.ask(pick(p, contracts...), pick(p, "gale", "strike"))
	}
	for _, id := range p.asked {
		if p.oneIn(6) {
			p.appeal(id, pick(p, certificate.Sides[:]...))
		}
	}
	for _, h := range p.k.Hearings() {
		p.vote(h)
	}
	if p.oneIn(3) {
		by, outage, most := kernel.Order(p.below(2)), p.below(2) == 0, p.below(3)
		if outage {
			p.k.NoteOutage()
		}
		for _, line := range p.k.Lines() {
			p.k.Resume(line, by, most)
		}
	}
	for _, h := range p.k.Hearings() {
		p.move(h)
	}
}

// change begins an epoch, in which one validator has left or has new keys.
func (w *world) change(v record.Validator, leaves bool) {
	if !w.k.Roster().Has(v) {
		return
	}
	next, newKeys := slices.Clone(w.k.Roster().Members), []record.Validator{v}
	if leaves {
		next[v].Gone, newKeys = true, nil
	}
	w.k.Change(certificate.NewRoster(next, 5), newKeys)
	w.changes = append(slices.Clip(w.changes), change{v, w.k.Now().Height})
}

func (p *player) vote(h *kernel.Hearing) {
	hours := []float64{53, 53, 31, 31, 49, 47, 51.5, silence}
	o, known := p.opinions[h.ID()]
	if !known {
		o = opinion{pick(p, hours...), pick(p, hours...), pick(p, 0, 0, 10, 25, 37, 50)}
		p.opinions[h.ID()] = o
	}
	m := p.matters[h.ID()]
	for v := 0; v < len(p.k.Roster().Members) && m != nil; v++ {
		voter, dissents := record.Validator(v), p.random.IntN(100) < o.dissent
		vote := p.packed(m, o, dissents)
		switch roll := p.random.IntN(100); {
		case roll < 75:
			p.commit(h.ID(), voter, vote) // even if it has, or has no seat
			p.reveal(h.ID(), voter)       // even if it is too soon
		case roll < 78:
			p.k.Reveal(voter, record.Reveal{Hearing: h.ID(), Salt: saltOf(voter + 1)})
		case roll < 79:
			p.k.Commit(voter, record.CommitTo(p.voter(h.ID(), voter+1), vote, saltOf(voter)))
		case roll < 80:
			p.commit(h.ID(), voter, record.Vote{0xff, 0xff})
		case roll < 82:
			p.k.Excuse(voter, record.Excuse{Hearing: h.ID(), Trouble: record.NoPages}, p.k.Now().Height)
		case roll < 83: // Its check is too short.
			cut := record.CommitTo(p.voter(h.ID(), voter), vote, saltOf(voter))
			cut.Hidden = cut.Hidden[:len(vote)+1]
			p.k.Commit(voter, cut)
		}
	}
}

func (p *player) packed(m *kernel.Matter, o opinion, dissents bool) record.Vote {
	switch {
	case m.Offered != nil && dissents == (o.most > 40):
		return record.Vote{byte(p.random.IntN(1<<len(m.Offered))) &^ 1}
	case m.Offered != nil:
		return record.Vote{1<<len(m.Offered) - 1}
	case dissents:
		return voteFor(m.Case.Template(), o.others)
	}
	return voteFor(m.Case.Template(), o.most)
}

func (p *player) move(h *kernel.Hearing) {
	if !p.oneIn(4) {
		p.k.Decide(h)
	}
	switch roll := p.below(100); {
	case roll < 45:
		p.k.Seat(h, h.Seats()+pick(p, 3, 5, 6, 12, 100), 0)
	case roll < 48:
		p.k.Repeat(h)
	case roll < 54:
		p.k.GiveUp(h, pick(p, record.Well, record.NoModel))
	case roll < 58:
		p.k.Park(h, pick(p, 0, p.k.Now().Clock+time.Second), record.Offline)
	case roll < 75:
		p.k.Retire(h)
	case roll < 85:
		p.k.TakeSpans(h)
	}
	if !p.oneIn(4) {
		p.k.Close(h, nil, 3, 0)
	}
	p.k.Hush(h, kernel.Hush{Reveals: h.Seats(), Closing: p.k.Now().Clock + time.Duration(h.ID()%3)*time.Second, Watched: h.ID()%2 == 0})
	if h.Seats() > 0 {
		p.k.Recall(h, 0)
	}
	if p.oneIn(10) {
		p.vote(h)
	}
}

// The fuzzer is worth only as much as the stories that it reaches.
func TestTheFuzzerReachesEveryKindOfEnding(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(150) {
		w, _ := play(seed, nil)
		for _, q := range w.ended {
			seen[fmt.Sprint(q.Status, " ", q.Cause, " ", q.Paid)] = true
			for _, a := range q.Appeals {
				seen["appeal "+a.Result.String()] = true
			}
			for _, r := range q.Rounds {
				seen[fmt.Sprint("round ", r.Count.Verdict)], seen[fmt.Sprint("wordings ", len(r.Wordings))] = true, true
				seen[fmt.Sprint("joined ", r.Hearing.Called.Height < q.Asked.Height)] = true
			}
		}
	}
	for _, want := range []string{
		"final  0", "final  100", "undetermined disagreement 0", "undetermined fault 0", "appeal won", "appeal lost", "appeal lapsed",
		"round passed", "round short", "round repeated", "wordings 1", "wordings 2", "joined true",
	} {
		if !seen[want] {
			t.Errorf("no story had %q, only %q", want, slices.Sorted(maps.Keys(seen)))
		}
	}
}
