package opentree

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

func idOf(n int) record.QuestionID { return record.QuestionFor("app", fmt.Sprint(n)) }

func TestARingProvesOnlyWhatItLastHadAndOutlastsARestart(t *testing.T) {
	const depth, questions = 4, 40
	r, random := newRing(depth), rand.New(rand.NewPCG(1, 2))
	latest, earlier := map[record.QuestionID][]byte{}, map[record.QuestionID][]byte{}
	for step := range 2000 {
		id := idOf(random.IntN(questions))
		earlier[id], latest[id] = latest[id], fmt.Append(nil, step)
		if random.IntN(4) == 0 {
			r.remove(id)
		} else {
			r.put(id, seal.Leaf(latest[id]))
		}
		if random.IntN(3) > 0 {
			continue
		}
		root, restored := r.root(), newRing(depth)
		if err := restored.restore(r.save()); err != nil || restored.root() != root || restored.next != r.next || len(r.slots) > 1<<depth {
			t.Fatalf("step %d: %d questions, and restored as another ring: %v", step, len(r.slots), err)
		}
		for id := range latest {
			proof, proved := r.prove(id, latest[id])
			if to, _ := proof.Root(); proved != r.has(id) || proved != (to == root) {
				t.Fatalf("step %d: question %s is proved: %t, to the root %s", step, id, proved, to)
			}
			if _, proved := r.prove(id, earlier[id]); proved {
				t.Fatalf("step %d: an earlier entry is proved", step)
			}
		}
	}
}

// BenchmarkAQuestionsBranches is the tree's work at the peak: each block asks 1,000 questions, and as many are accepted and end, at scattered times.
func BenchmarkAQuestionsBranches(b *testing.B) {
	const inBlock = 1000
	r, ids := newRing(Depth), make([]record.QuestionID, 1<<16)
	for i := range ids {
		ids[i] = idOf(i)
	}
	for n := len(ids); b.Loop(); n++ {
		delay := inBlock * (6 + int(ids[n%inBlock][0])%12)
		r.put(ids[n%len(ids)], record.Digest{1})
		r.put(ids[(n-delay)%len(ids)], record.Digest{2})
		r.remove(ids[(n-delay-13*inBlock)%len(ids)])
		if n%inBlock == 0 {
			r.root()
		}
	}
}
