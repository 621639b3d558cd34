package sim

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// If a question changed without its entry, a liar could prove as news what is no longer so.
func TestTheRegisterHasEveryQuestionAsItStandsAfterEachBlock(t *testing.T) {
	t.Parallel()
	s := parse(`
seed: 5
duration: 10s
cluster: {validators: 10, appeal_window: 3s}
policies: {count: 50, places: 20}
load: {rate: 20}
appeals: {share: 0.5, again: 0.8}
models: {wrong: 0.2}
`)
	options := Options{LogDelay: replayDelay}
	n := newNotary(t, &simulation{stage: newStage(s, options)})
	open, heard := map[record.QuestionID]bool{}, 0
	options.tap = func(block hall.Block) hall.Block {
		block = n.notarise(block)
		n.replica.Read(func(h *hall.Hall) {
			for q := range h.InMemory {
				open[q.ID] = true
				if len(q.Appeals) > 0 && !q.Disputed() {
					heard++
				}
			}
		})
		for id := range open {
			if page, _, err := n.replica.Entry(id); err != nil || (page != nil) != n.replica.OpenTree().Has(id) {
				t.Fatalf("at height %d, the register is out of date on question %s: %v", block.Height, id, err)
			}
		}
		return block
	}
	sim := must(newSimulation(s, options))
	var latest *bulletin
	for turn := 1; sim.timetable.turns[turn] < 30*time.Second; turn++ {
		latest = sim.advance(latest, turn)
	}
	if heard == 0 {
		t.Error("no appeal was decided")
	}
}
