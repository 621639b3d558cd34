package upgrade

import (
	"cmp"
	"context"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// A conversion is the new store, which lacks only the seal of its checkpoint.
type conversion struct {
	*replica.Loader
	store  *store.Store
	report *Report
	from   uint64 // the height of the old checkpoint
}

// convert makes the state that the log is to go on from, after the block at height. Every node comes to the same bytes.
func (r *Run) convert(ctx context.Context, old *source, work workingCopy, height uint64) (*conversion, error) {
	head := old.Head
	head.Now.Height, head.Now.Unix, head.Elapsed.Sealed = height, old.sealed.Total.Unix, height
	c, err := r.load(ctx, old, work, head)
	if err != nil {
		return nil, err
	}
	if err := c.Finish(rulesStatement()); err != nil {
		_ = c.store.Close() // It is only a copy.
		return nil, err
	}
	return c, nil
}

// load fills a new hall from the old checkpoint.
func (r *Run) load(ctx context.Context, old *source, work workingCopy, head stream.Head) (_ *conversion, err error) {
	r.Say("Converting the checkpoint of block %d.", old.Head.Now.Height)
	c := &conversion{report: newReport(old), from: old.Head.Now.Height}
	if c.store, err = work.newStore(old.store); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = c.store.Close() // It is only a copy.
		}
	}()
	if c.Loader, err = replica.NewLoader(r.Home.Network, r.Home.Genesis, c.store, head, old.link); err != nil {
		return nil, err
	}
	loaded := r.progress("entries converted")
	err = old.Stream(func(entry stream.Entry) error {
		if err := cmp.Or(ctx.Err(), c.Load(entry)); err != nil {
			return err
		}
		c.Read(func(h *hall.Hall) { c.report.addLoaded(entry, h) })
		loaded()
		return nil
	})
	if err != nil {
		return nil, err
	}
	c.Read(func(h *hall.Hall) { c.report.finish(h.Books()) })
	for _, request := range old.untaken {
		var genuine bool // or a validator could have any request refused, by carrying a forgery of it
		c.Read(func(h *hall.Hall) {
			key, live := h.Books().Key(request.App, request.Signer)
			genuine = live && request.SignedBy(r.Home.Network, key.Public)
		})
		if !genuine {
			continue
		}
		if err := c.Load(&stream.Untaken{App: request.App, Signer: request.Signer, Request: request.Digest(), Until: request.Until}); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// progress returns a function to call for each item. It says how many there have been, every few seconds.
func (r *Run) progress(what string) func() {
	const every = 2 * time.Second
	count, said := 0, time.Now()
	return func() {
		count++
		if time.Since(said) >= every {
			said = time.Now()
			r.Say("  %d %s", count, what)
		}
	}
}
