package statements

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestATextThatManyNodesPassOnIsCheckedOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		r, text := letter(0)
		pass := func(r *record.Request, text record.Text) bool {
			return n.keepers[0].answerPeer(t.Context(), &message{Request: r, Text: text}).Done
		}
		var witnesses sync.WaitGroup
		for range 13 {
			witnesses.Go(func() {
				if !pass(r, text) || len(n.holders(text.Words)) != 1 {
					t.Error("a witness was refused, or was answered before the text was kept")
				}
			})
		}
		witnesses.Wait()
		if checked := n.rules.checked.Load(); checked != 1 {
			t.Errorf("it was checked %d times", checked)
		}

		if _, other := letter(1); pass(r, other) {
			t.Error("other words passed for the text that is kept")
		}
		again := *r
		again.Signature = []byte("another")
		if !pass(&again, text) || n.rules.checked.Load() != 2 {
			t.Error("another signing of the request was not checked")
		}
		n.keepers[0].safe.generation.Add(1)
		if !pass(r, text) || n.rules.checked.Load() != 3 {
			t.Error("a keeper that may have lost the text did not look for it")
		}
	})
}

func TestKeepersThatDivideTheQuestionsGetOnlyTheirOwn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const texts = 40
		n := newNetwork(t)
		n.rules.divide.Store(true)
		had := map[int][]int{}
		n.give(5, 0, texts)
		for _, all := range [][]record.Validator{{0, 1, 2, 3, 4}, {0, 1, 3, 4}} { // Those that stay take the share of one that leaves.
			n.name(all...)
			time.Sleep(10 * time.Second)
			for i := range texts {
				r, text := letter(i)
				want := append(had[i], 5)
				for _, v := range n.rules.Keepers("").Of(record.QuestionFor(r.App, r.Key)) {
					if v != 1 && v != 2 { // These are down.
						want = append(want, int(v))
					}
				}
				had[i] = slices.Compact(slices.Sorted(slices.Values(want)))
				if got := n.holders(text.Words); !slices.Equal(got, had[i]) {
					t.Errorf("with the keepers %v, text %d is at %v, and not at %v", all, i, got, had[i])
				}
			}
		}
	})
}
