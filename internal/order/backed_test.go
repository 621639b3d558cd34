package order

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestAReaderHearsOnceThatItsBlockIsBackedAndBeforeTheLastCall(t *testing.T) {
	for name, c := range map[string]struct {
		play func(s script)
		want []string
	}{
		"two thirds prevote it": {
			func(s script) {
				x := s.propose(0, "x")
				time.Sleep(time.Millisecond)
				s.hear(0, prevote, x, turnL, turnB, turnC)
			},
			[]string{"proposed", "backed", "last call"},
		},
		"it comes after its prevotes": {
			func(s script) {
				_, x := s.block(0, "x")
				s.hear(0, prevote, x, turnL, turnB, turnC)
				s.propose(0, "x")
			},
			[]string{"last call", "proposed", "backed"},
		},
		"they prevote another block": {
			func(s script) {
				s.propose(0, "x")
				time.Sleep(time.Millisecond)
				_, y := s.block(0, "y")
				s.hear(0, prevote, y, turnL, turnB, turnC)
			},
			[]string{"proposed", "last call"},
		},
	} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			var mu sync.Mutex
			var heard []string
			hear := func(what string) {
				mu.Lock()
				defer mu.Unlock()
				heard = append(heard, what)
			}
			s := script{newLiar(t, func(cfg *Config) {
				cfg.Pace = time.Hour
				cfg.Proposed, cfg.Backed, cfg.LastCall = func(Block) { hear("proposed") }, func(uint64) { hear("backed") }, func() { hear("last call") }
			})}
			c.play(s)
			time.Sleep(time.Millisecond)
			mu.Lock()
			defer mu.Unlock()
			if !slices.Equal(heard, c.want) {
				t.Errorf("it heard %q", heard)
			}
		})
	}
}
