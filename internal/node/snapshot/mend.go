package snapshot

import (
	"context"
	"errors"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Mend gives each donor a turn to supply the vote records and notices that were done without. No wait can tell
// a slow donor from a silent liar, so a transfer must end, and its owner call this until none are left or still wanted.
func (a *Asker) Mend(ctx context.Context) error {
	a.without = 0
	for _, donor := range a.Donors {
		if err := a.mendFrom(ctx, donor); err != nil {
			a.Logger.Debug("no missing vote records yet", "donor", donor, "reason", err)
		} else {
			a.without++
		}
		if err := errors.Join(ctx.Err(), a.Store.Err()); err != nil {
			return err
		}
	}
	return nil
}

// Hopeless reports whether over two thirds of the validators, this one among them, lacked all that the last [Asker.Mend] left.
// A third may stay silent for ever, so nobody can wait for more.
func (a *Asker) Hopeless() bool { return a.without >= len(a.Donors)-a.Liars }

// mendFrom returns nil once the donor has given each height, or said that it lacks it.
func (a *Asker) mendFrom(ctx context.Context, donor int) error {
	ctx, cancel := context.WithTimeout(ctx, a.Turn)
	defer cancel()
	for from := uint64(1); ctx.Err() == nil; {
		height, err := a.nextLacking(from)
		if err != nil || height == 0 {
			return err
		}
		if from, err = (&transfer{Asker: a, donor: donor}).mend(ctx, height); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// nextLacking forgets, on its way, the heights whose records are too old to be wanted.
func (a *Asker) nextLacking(from uint64) (uint64, error) {
	since, err := a.sinceByLog()
	if err != nil {
		return 0, err
	}
	for {
		height, err := a.Store.NextLacking(from)
		if err != nil || height == 0 {
			return 0, err
		}
		level, err := a.Store.Level(height)
		if err != nil || level.Total.Unix >= since {
			return height, err
		}
		if err := a.Store.ForgetLack(height); err != nil {
			return 0, err
		}
		from = height + 1
	}
}

// mend stores whole heights from this one on, for as long as they are lacking
// and the donor has them. It returns the height from which to ask it again.
func (t *transfer) mend(ctx context.Context, height uint64) (next uint64, err error) {
	before, err := t.Store.SealedBefore(height)
	if err = errors.Join(err, t.resumeAfter(before)); err != nil {
		return 0, err
	}
	if t.link, err = t.Call(ctx, t.donor); err != nil {
		return 0, err
	}
	defer t.link.Close()
	t.want = want{After: before}
	if err := t.link.Write(record.Encode(t.want)); err != nil {
		return 0, err
	}
	for {
		var h heading
		switch err := t.read(maxHeadingBytes, &h); {
		case err != nil:
			return 0, err
		case h.Level == nil:
			return 0, errUnrecorded
		case h.Level.Height != height && t.last.Height == before:
			return 0, errLie
		case h.Level.Height != height:
			return height, nil
		case t.lacks(h.Level):
			return max(h.Level.Recorded, height+1), nil
		}
		if err := t.readLevel(h.Level); err != nil {
			return 0, err
		}
		if err := t.Store.ForgetLack(height); err != nil {
			return 0, err
		}
		last := height
		if height, err = t.Store.NextLacking(last + 1); err != nil || height == 0 {
			return last + 1, err
		}
	}
}
