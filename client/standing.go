package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

const resultTypes = string(EventFinal) + "," + string(EventUndetermined)

// pagesLast is how long a page bears out its results. A reader may pause through a recovery.
const pagesLast = 10 * time.Second

// confirm has over a third of the nodes bear out a streamed result, since one that a recovery gave up still has its proof.
// No seq is used twice, so it is enough that they list it. Their pages bear out those that follow it too.
func (f *follower) confirm(ctx context.Context, e *Event) error {
	if time.Since(f.listedAt) > pagesLast {
		clear(f.listed)
		f.listedAt = time.Now()
	}
	if e.Seq == 0 || f.toBelieve() == 1 || f.cfg.NeverRecovered || f.isListed(e) {
		return nil
	}
	err := f.list(ctx, e)
	if err == nil && !f.isListed(e) { // Their pages may end before it.
		var q *Question
		if q, err = f.Get(ctx, e.Question.ID); err == nil && stands(q) != stands(&e.Question) {
			err = errors.New("its question stands otherwise")
		}
	}
	if _, forked := errors.AsType[*Fork](err); err == nil || forked {
		return err
	}
	return fmt.Errorf("the other nodes do not bear out result %d: %v", e.Seq, err) // Their refusal is not this node's.
}

func (f *follower) isListed(e *Event) bool {
	nodes := 0
	for _, seqs := range f.listed {
		if seqs[e.Seq] {
			nodes++
		}
	}
	return nodes >= f.toBelieve()
}

// list asks nodes for the results after the cursor, until enough agree on whether e is among them.
func (f *follower) list(ctx context.Context, e *Event) error {
	type result struct{ Seq uint64 }
	type page struct{ Events []result }
	query := maps.Clone(f.query)
	query.Set("after", f.after)
	query.Set("types", resultTypes)
	k := get[page]("results", "/v1/events/page?"+query.Encode())
	k.patient, k.hurried = true, true
	k.heed = func(node int, p *page) {
		f.listed[node] = map[uint64]bool{}
		for _, r := range p.Events[:min(len(p.Events), maxPage)] {
			f.listed[node][r.Seq] = true
		}
	}
	k.word = func(p *page) string { return fmt.Sprint(slices.Contains(p.Events, result{e.Seq})) }
	_, err := k.anywhere(ctx, f.Client)
	return err
}
