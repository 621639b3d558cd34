package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/shelf"
)

const (
	// FirstTurn is how long a donor is listened to, unless the network proves slow.
	FirstTurn   = 10 * time.Second
	longestTurn = 5 * time.Minute
	// A checkpoint and its shelf must come whole from one donor, who gets a further turn for
	// each so many bytes of them.
	bytesPerTurn = 16 << 20
	// A shelf can be far larger, and a lie in it shows only at its end. So it is first
	// wanted this many times as fast, and half as fast after each donor that falls behind.
	firstHaste = 8
	rest       = 100 * time.Millisecond // between donors
	// Trickle is far fewer heights and results than an honest donor gives in a turn.
	Trickle = 1000
)

var (
	errLie     = errors.New("the donor lied")
	errTurnEnd = errors.New("the donor's turn is over")
)

// An Asker gets a snapshot from the other validators.
//
// They take turns, each for a bounded time, and what one has delivered is kept.
// So a liar, however it stalls or trickles, costs one turn in each round.
type Asker struct {
	Network     record.Network
	Verifier    *seal.Verifier
	Store       *store.Store
	CheckAnchor func(height uint64, anchor []byte) error
	Logger      *slog.Logger

	Donors []int // all other validators, in an order that they cannot foresee
	Liars  int   // how many of them may be faulty
	// Call opens a link to a donor, which closes when ctx ends.
	Call func(ctx context.Context, donor int) (Link, error)
	Turn time.Duration
	// Trickle is how many heights and results the donors may give in a round, and still be of no help.
	Trickle int
	// KeepRecords is how far back from the log's date vote records are wanted.
	KeepRecords time.Duration
	// AlsoSince, unless it is zero, is a date from which they are wanted however old.
	AlsoSince time.Time
	// Began, or else the present, stands in for the log's date until a transfer has proved that. It only
	// says what to ask for. Whatever does not come is marked as lacking, and is given up by the log's date alone.
	Began time.Time
	// Recovered returns the height up to which a recovery may have left the history on one disk.
	Recovered func() uint64
	// GivenUp, if set, reports whether a recovery has given up a sealed height.
	GivenUp func(height uint64, total record.Total) bool
	// AtWork, if set, hears of each donor that says so. See [Donor.AtWork].
	AtWork func()

	slow     map[int]bool // the donors whose turns, at this length, ran out with nothing to show
	haste    uint64
	recorded map[int]uint64 // for each donor that withheld vote records, the height from which it has them
	empty    map[int]bool   // the donors that had no history to give, when last asked
	given    int            // heights and results so far
	givenBy  map[int]int    // and by the end of each donor's last turn
	fills    int            // turns at filling the hole
	without  int            // the donors that had no more to give, at the last mending
}

// Fetch returns a snapshot at or above the height that least reports, or nil as
// soon as least reports 0. It fails only if ctx ends or the store fails.
func (a *Asker) Fetch(ctx context.Context, least func() uint64) (*Snapshot, error) {
	a.begin()
	had, err := a.Store.LastSealed()
	if err != nil {
		return nil, err
	}
	for turn := 0; least() > 0; turn++ {
		donor := a.Donors[turn%len(a.Donors)]
		snapshot, err := a.takeTurn(ctx, donor, least())
		a.givenBy[donor] = a.given
		if err == nil {
			_, err = a.nextLacking(had + 1)
			return snapshot, err
		}
		a.Logger.Info("no snapshot yet", "donor", donor, "reason", err)
		select {
		case <-time.After(rest):
		case <-a.Store.Done():
			return nil, a.Store.Err()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, nil
}

func (a *Asker) begin() {
	a.slow, a.recorded, a.empty, a.haste = map[int]bool{}, map[int]uint64{}, map[int]bool{}, firstHaste
	a.givenBy = map[int]int{}
}

// A transfer is one donor's turn.
type transfer struct {
	*Asker
	donor int
	link  Link
	want  want
	alarm *time.Timer
	last  record.Link // the highest sealed height in the store
	ended uint64      // results up to there

	helped             bool // by others, since this donor's last turn
	pastHistory, paced bool
	early              *Snapshot // that came with a leap, and lacks its shelf
}

func (a *Asker) takeTurn(ctx context.Context, donor int, least uint64) (*Snapshot, error) {
	last, err := a.Store.LastSealed()
	if err != nil {
		return nil, err
	}
	return a.turnOf(ctx, donor, want{After: last, Least: least})
}

func (a *Asker) turnOf(ctx context.Context, donor int, w want) (*Snapshot, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	t := &transfer{Asker: a, donor: donor, alarm: time.AfterFunc(a.Turn, func() { cancel(errTurnEnd) })}
	defer t.alarm.Stop()
	t.helped = a.given-a.givenBy[donor] > a.Trickle
	err := t.resumeAfter(w.After)
	if err != nil {
		return nil, err
	}
	if t.link, err = a.Call(ctx, donor); err != nil {
		return nil, err
	}
	defer t.link.Close()
	delete(a.empty, donor)
	t.want, t.want.Since = w, a.since(cmp.Or(a.Began, time.Now()))
	snapshot, err := t.run()
	if err != nil && context.Cause(ctx) == errTurnEnd {
		a.noteSlow(t)
		err = errTurnEnd
	}
	return snapshot, err
}

// since returns the date of the oldest vote records that are wanted at a time.
func (a *Asker) since(now time.Time) int64 {
	kept := now.Add(-a.KeepRecords)
	return min(kept.UnixMilli(), cmp.Or(a.AlsoSince, kept).UnixMilli())
}

// sinceByLog is since, at the date of the newest sealed height in the store.
func (a *Asker) sinceByLog() (int64, error) {
	height, err := a.Store.LastSealed()
	if err != nil || height == 0 {
		return 0, err
	}
	newest, err := a.Store.Level(height)
	return a.since(time.UnixMilli(newest.Total.Unix)), err
}

// noteSlow lengthens the turns once an honest donor must have found them short.
func (a *Asker) noteSlow(t *transfer) {
	if t.last.Height == t.want.After || t.pastHistory {
		a.slow[t.donor] = true
	}
	if t.paced {
		a.haste /= 2
	}
	if len(a.slow) > a.Liars {
		clear(a.slow)
		a.Turn = min(2*a.Turn, longestTurn)
	}
}

func (t *transfer) run() (*Snapshot, error) {
	if err := t.link.Write(record.Encode(t.want)); err != nil {
		return nil, err
	}
	for t.want.Through == 0 || t.last.Height < t.want.Through {
		var h heading
		switch err := t.read(maxHeadingBytes, &h); {
		case err != nil:
			return nil, err
		case h.AtWork:
			if t.AtWork != nil {
				t.AtWork()
			}
			continue
		case h.None:
			t.empty[t.donor] = true
			return nil, errNothingNewer
		case h.Label != nil && (t.want.Through > 0 || h.Level != nil && t.early != nil):
			return nil, fmt.Errorf("%w: a checkpoint that was not asked for", errLie)
		case h.Label != nil && h.Level != nil:
			if err := t.readLeap(*h.Label, h.Level); err != nil {
				return nil, err
			}
			continue
		case h.Label != nil:
			return t.readState(*h.Label)
		case h.Level == nil:
			return nil, fmt.Errorf("%w: an empty heading", errLie)
		}
		if err := t.readLevel(h.Level); err != nil {
			return nil, fmt.Errorf("height %d: %w", h.Level.Height, err)
		}
	}
	return nil, nil
}

func (t *transfer) read(limit int, v any) error {
	frame, err := t.link.Read(limit, 0)
	if err != nil {
		return err
	}
	return record.Decode(frame, v)
}

// readState follows the history. It takes the checkpoint, unless a leap has brought that, and then its shelf.
func (t *transfer) readState(label replica.Label) (snapshot *Snapshot, err error) {
	snapshot = t.early
	if snapshot != nil {
		label = snapshot.Checkpoint.Label
	}
	if label.Proof.Height > t.last.Height {
		return nil, fmt.Errorf("%w: its history stops short of its checkpoint", errLie)
	}
	if snapshot == nil {
		snapshot, err = t.readCheckpoint(label)
	}
	if err == nil {
		err = t.readShelf(label)
	}
	if err != nil {
		return nil, err
	}
	return snapshot, nil
}

func (t *transfer) readCheckpoint(label replica.Label) (*Snapshot, error) {
	_, err := t.Verifier.Verify(label.Proof)
	switch {
	case err != nil || label.Network != t.Network || !bytes.Equal(label.Proof.Statement, record.Encode(label.Statement())):
		return nil, fmt.Errorf("%w: its checkpoint was not sealed", errLie)
	case label.Height < t.want.Least:
		return nil, fmt.Errorf("%w: its checkpoint is too old", errLie)
	}
	t.pastHistory = true
	t.alarm.Reset(t.Turn * time.Duration(1+label.Size/bytesPerTurn))

	anchor, err := t.link.Read(order.MaxAnchorBytes, 0)
	if err != nil {
		return nil, err
	}
	if err := t.CheckAnchor(label.Height, anchor); err != nil {
		return nil, fmt.Errorf("%w: its anchor: %v", errLie, err)
	}
	content := make([]byte, 0, label.Size)
	for len(content) < cap(content) {
		chunk, err := t.link.Read(min(chunkBytes, cap(content)-len(content)), 0)
		if err != nil {
			return nil, err
		}
		content = append(content, chunk...)
	}
	if sha256.Sum256(content) != label.Sum {
		return nil, fmt.Errorf("%w: its checkpoint is not the one that was sealed", errLie)
	}
	return &Snapshot{Checkpoint: &replica.Checkpoint{Label: label, Content: [][]byte{content}}, Anchor: anchor}, nil
}

// readShelf leaves the checkpoint's shelf beside the store's own.
func (t *transfer) readShelf(label replica.Label) error {
	arrival, err := t.Store.Shelf.Receive(label.Height, label.Shelf)
	if err != nil {
		return err
	}
	err = cmp.Or(t.readPaced(arrival), arrival.Close())
	if errors.Is(err, shelf.ErrNotSealed) {
		return fmt.Errorf("%w: %w", errLie, err)
	}
	return err
}

// An arrival is a shelf or an index of ids, which may be large, and in which a lie shows only at the end.
type arrival interface {
	Left() uint64
	Take(piece []byte) error
}

// readPaced has the donor keep up its pace all the way, so one that stalls does not get the whole time.
func (t *transfer) readPaced(to arrival) (err error) {
	t.pastHistory, t.paced = true, true
	for renewed := uint64(math.MaxUint64); err == nil && to.Left() > 0; {
		if renewed-to.Left() >= max(t.haste, 1)*bytesPerTurn {
			renewed = to.Left()
			t.alarm.Reset(t.Turn)
		}
		var piece []byte
		piece, err = t.link.Read(int(min(maxResultBytes, to.Left())), 0)
		if err == nil {
			err = to.Take(piece)
		}
	}
	return err
}
