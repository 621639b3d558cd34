package snapshot

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/archive"
)

// A pack in an archive can stand in for a donor. It is trusted no more than one, so it does not matter who made it.

// FillFromPacks copies to the disk what one pack has of the hole's next heights. It does nothing if the search has no sound one.
// Heights that come without vote records are marked as lacking.
func (a *Asker) FillFromPacks(ctx context.Context, search *archive.Search) error {
	for before := a.Store.Hole(); before.Exists() && a.Store.Hole() == before; {
		p, err := search.Next(ctx, before.After.Height+1)
		if p == nil {
			return err
		}
		err = a.askPack(ctx, p, func(of *Asker) error {
			_, err := of.turnOf(ctx, 0, want{After: before.After.Height, Through: before.Last.Height})
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// MendFromPacks takes the vote records and notices that were done without, from this height on, out of any packs that have them.
func (a *Asker) MendFromPacks(ctx context.Context, search *archive.Search, from uint64) error {
	for from > 0 {
		height, err := a.Store.NextLacking(from)
		if err != nil || height == 0 {
			return err
		}
		p, err := search.Next(ctx, height)
		if p != nil {
			err = a.askPack(ctx, p, func(of *Asker) error { return of.mendWithin(ctx, height, p.Last) })
		} else {
			from = search.Skip(height)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Asker) mendWithin(ctx context.Context, from, last uint64) error {
	for {
		height, err := a.Store.NextLacking(from)
		if err != nil || height == 0 || height > last {
			return err
		} else if from, err = (&transfer{Asker: a}).mend(ctx, height); err != nil {
			return err
		}
	}
}

// askPack lends an asker whose only donor is a pack. A pack that is lost or false is passed over, so
// it fails only if ctx ends, or if this store or the archive as a whole has failed.
func (a *Asker) askPack(ctx context.Context, p *archive.Pack, ask func(*Asker) error) error {
	packed, err := store.OpenPack(ctx, a.Store.Archive, p)
	if err == nil {
		defer packed.Close()
		of := *a
		of.Donors, of.Liars, of.Turn = []int{0}, 0, longestGift
		of.Call = func(ctx context.Context, _ int) (Link, error) {
			return &packLink{gift: gift{Donor: NewDonor(packed, nil), ctx: ctx}, own: a.Store, last: p.Last}, nil
		}
		of.begin()
		err = ask(&of)
	}
	if errors.Is(err, archive.ErrUnavailable) && !archive.IsLost(err) && !archive.IsClosed(err) {
		return err
	} else if err != nil && err != io.EOF {
		a.Logger.Debug("a pack is passed over", "after", p.After, "reason", err)
	}
	return cmp.Or(ctx.Err(), a.Store.Err())
}

// A packLink runs a donor for as long as its asker waits for a frame. It gives [io.EOF] at the pack's end.
type packLink struct {
	gift gift
	own  *store.Store // the asker's
	last uint64

	next func() ([]byte, bool)
	stop func()
	err  error
}

// Write takes the want.
func (l *packLink) Write(frames ...[]byte) error {
	if err := record.Decode(frames[0], &l.gift.want); err != nil {
		return err
	}
	after := l.gift.want.After
	ended, err := gift{Donor: &Donor{store: l.own}}.endedBy(after)
	if err != nil {
		return err
	}
	l.next, l.stop = iter.Pull(func(yield func([]byte) bool) {
		defer l.gift.store.Rescue(&l.err)
		l.gift.link = yielding(yield)
		l.err = l.gift.sendHeights(after, ended, l.last)
	})
	return nil
}

func (l *packLink) Read(int, time.Duration) ([]byte, error) {
	if frame, more := l.next(); more {
		return frame, nil
	}
	return nil, cmp.Or(l.err, io.EOF)
}

func (l *packLink) Close() {
	if l.stop != nil {
		l.stop()
	}
}

type yielding func([]byte) bool

func (yield yielding) Write(frames ...[]byte) error {
	for _, frame := range frames {
		if !yield(frame) {
			return io.ErrClosedPipe
		}
	}
	return nil
}
