package bench

import (
	"context"
	"slices"
	"sync"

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
	schedule := s.Scenario.Schedule()
	var injecting sync.WaitGroup
	follow := func(concerns func(scenario.Action) bool, do func(scenario.Action)) {
		for _, action := range schedule {
			if concerns(action) && sleepUntil(ctx, s.start.Add(action.At)) {
				do(action)
			}
		}
		<-ctx.Done()
	}
	injecting.Go(func() {
		follow(func(a scenario.Action) bool { return a.Do == scenario.Partition }, func(a scenario.Action) { s.wires.set(a.ID, !a.Undo) })
		s.wires.heal()
	})
	// Each validator has a goroutine, so that copying one's disk delays no other's fault.
	for _, node := range s.cluster.Nodes {
		injecting.Go(func() {
			v := &victim{Node: node}
			follow(func(a scenario.Action) bool { return slices.Contains(a.Victims, v.Index) }, func(a scenario.Action) { s.strike(v, a) })
			s.noticeCrash(v)
			v.Resume()
		})
	}
	injecting.Wait()
}

func (s *shard) strike(v *victim, action scenario.Action) {
	s.noticeCrash(v)
	var err error
	switch action.Do {
	case scenario.Pause:
		if v.paused = !action.Undo; !v.paused {
			v.Resume()
		}
	case scenario.Kill, scenario.Wipe, scenario.Rollback:
		switch v.down = !action.Undo; {
		case action.Undo:
			err = v.Start()
		case action.Do == scenario.Wipe:
			err = v.Wipe()
		case action.Do == scenario.Rollback:
			err = v.Rollback()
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

// noticeCrash tells a validator that ended by itself from one that was killed.
func (s *shard) noticeCrash(v *victim) {
	if v.down || v.PID() != 0 {
		return
	}
	v.down = true
	if s.honest(v.Index) {
		s.checker.Crashed(v.Index, v.LastWords())
	} else {
		s.note("validator %d, a liar, stopped by itself, so the attack was weaker than the scenario's: %s", v.Index, v.LastWords())
	}
}

// backUp copies the disks that will be rolled back, as they are at the start.
func (s *shard) backUp() error {
	schedule := s.Scenario.Schedule()
	for _, node := range s.cluster.Nodes {
		if !slices.ContainsFunc(schedule, func(a scenario.Action) bool {
			return a.Do == scenario.Rollback && slices.Contains(a.Victims, node.Index)
		}) {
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
