package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// A victim is a local validator, with what is being done to it.
type victim struct {
	*cluster.Node
	down, paused bool
}

// inject follows the schedule until ctx ends, and then undoes every fault.
//
// Three faults need nothing here. The world refuses a reader during its model
// or web outage, and a skewed validator runs with a clock that reads the schedule.
func (s *shard) inject(ctx context.Context) {
	// A shard that has resumed passes over the faults that were over by then.
	began := s.now()
	schedule := slices.DeleteFunc(s.Scenario.Schedule(), func(a scenario.Action) bool { return a.Until < began })
	var injecting sync.WaitGroup
	injecting.Go(func() {
		for _, a := range schedule {
			if a.Do == scenario.Partition && sleepUntil(ctx, s.start.Add(a.At)) {
				s.wires.set(a.ID, !a.Undo)
			}
		}
		<-ctx.Done()
		s.wires.heal()
	})
	// Each validator has a goroutine, so that copying one's disk delays no other's fault.
	for _, node := range s.cluster.Nodes {
		spares := func(a scenario.Action) bool { return !slices.Contains(a.Victims, node.Index) }
		injecting.Go(func() { s.afflict(ctx, node, slices.DeleteFunc(slices.Clone(schedule), spares)) })
	}
	injecting.Wait()
}

// afflict strikes one validator with each action in its time, and watches it until ctx ends.
func (s *shard) afflict(ctx context.Context, node *cluster.Node, actions []scenario.Action) {
	v := &victim{Node: node}
	for _, a := range actions {
		if s.watch(ctx, v, time.After(time.Until(s.start.Add(a.At)))) && !s.hasLeft(node) {
			s.strike(v, a)
		}
	}
	s.watch(ctx, v, nil)
	s.noticeCrash(v)
	v.Resume()
	if !v.down && v.Status(context.Background()).Halted != "" {
		v.Kill() // so that it counts as the crash that it is
		s.noticeCrash(v)
	}
}

// watch reports whether the time came before ctx ended. It notices a crash
// meanwhile, so that the logbook has it before the machine can lose power.
func (s *shard) watch(ctx context.Context, v *victim, until <-chan time.Time) bool {
	for {
		var exited <-chan struct{}
		if !v.down {
			exited = v.Exited()
		}
		select {
		case <-exited:
			sleepUntil(ctx, time.Now().Add(meterEvery)) // if the whole machine is going down, so are we by then
			s.noticeCrash(v)
		case <-until:
			return ctx.Err() == nil
		case <-ctx.Done():
			return false
		}
	}
}

func (s *shard) strike(v *victim, action scenario.Action) {
	s.noticeCrash(v)
	var err error
	switch action.Do {
	case scenario.Pause:
		if v.paused = !action.Undo; !v.paused {
			v.Resume()
		}
	case scenario.Kill, scenario.Wipe, scenario.Rollback, scenario.Corrupt:
		switch v.down = !action.Undo; {
		case action.Undo:
			err = s.restart(v.Node)
		case action.Do == scenario.Wipe:
			err = v.Wipe()
		case action.Do == scenario.Rollback:
			err = v.Rollback()
		case action.Do == scenario.Corrupt:
			var harm string
			harm, err = v.Corrupt(rand.New(rand.NewPCG(uint64(s.Scenario.Seed)+uint64(action.At), uint64(v.Index))))
			s.tell("validator %d: %s", v.Index, harm)
		default:
			v.Kill()
		}
	}
	if v.paused && !v.down {
		v.Pause()
	}
	if err != nil {
		s.note("the %s of validator %d at %v failed: %v", action.Do, v.Index, action.At, err)
	}
}

// restart starts a validator that is down, and times it until it has caught up.
func (s *shard) restart(n *cluster.Node) error {
	if n.PID() != 0 || s.hasLeft(n) {
		return nil
	}
	at := s.now()
	if err := n.Start(); err != nil {
		return err
	}
	var entry int
	s.write(func(b *logbook) {
		entry, b.Restarts = len(b.Restarts), append(b.Restarts, Restart{Validator: n.Index, At: at})
	})
	s.timing.Go(func() {
		if n.WaitReady(context.Background()) == nil { // it ends with the process
			took := s.now() - at
			s.write(func(b *logbook) { b.Restarts[entry].Took = took })
			s.tell("validator %d caught up, %v after its restart", n.Index, took.Round(100*time.Millisecond))
		}
	})
	return nil
}

// noticeCrash tells a validator that ended by itself from one that was killed.
func (s *shard) noticeCrash(v *victim) {
	if v.down || v.PID() != 0 {
		return
	}
	v.down = true
	if s.hasLeft(v.Node) {
		s.write(func(b *logbook) { b.Replacement.Left = append(b.Replacement.Left, s.now()) })
		s.tell("validator %d has stopped, since it was removed", v.Index)
	} else if s.honest(v.Index) {
		lastWords := v.LastWords()
		s.checker.Crashed(v.Index, lastWords)
		s.write(func(b *logbook) { b.Crashes = append(b.Crashes, crash{v.Index, lastWords}) })
	} else {
		s.note("validator %d, a liar, stopped by itself, so the attack was weaker than the scenario's: %s", v.Index, v.LastWords())
	}
}

// backUp copies the disks that will be rolled back, as they are at the start.
func (s *shard) backUp() error {
	rollbacks := s.Scenario.Spans(scenario.Rollback)
	for _, node := range s.cluster.Nodes {
		if len(rollbacks[node.Index]) == 0 {
			continue
		}
		node.Pause()
		err := node.Backup()
		node.Resume()
		if err != nil {
			return err
		}
	}
	return nil
}
