package snapshot

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/shelf"
)

// The members who ask share one allowance equally. Liars who ask for ever can then
// slow an honest one, but neither lock it out nor keep the donor from its own work.
const (
	bytesPerSecond = 32 << 20
	frameCost      = 512 // bytes, for finding and sending one
	wantPatience   = 5 * time.Second
	// A gift keeps a replaced checkpoint on the disk, so its time is bounded. A large state gets longer, at a megabyte a second.
	longestGift, giftAByte = time.Hour, time.Microsecond
)

var errNothingNewer = errors.New("the donor has no checkpoint as new as that, or lacks some history")

// A Donor serves snapshots from a node's store. It is safe for concurrent use.
type Donor struct {
	// AtWork, if set, reports whether this node has the state, and would take requests if the log moved. Askers are told.
	AtWork func() bool
	// LeastSaving is how much time a leap must save an asker.
	LeastSaving time.Duration

	store     *store.Store
	anchor    func(height uint64) ([]byte, error)
	allowance *mesh.Allowance
}

// NewDonor returns a donor that gets the log's anchors from anchor.
func NewDonor(s *store.Store, anchor func(height uint64) ([]byte, error)) *Donor {
	return &Donor{LeastSaving: 2 * time.Second, store: s.ForClients(), anchor: anchor, allowance: mesh.NewAllowance(bytesPerSecond)}
}

// A gift is one snapshot on its way.
type gift struct {
	*Donor
	ctx   context.Context
	asker int
	link  interface{ Write(frames ...[]byte) error }
	want  want
}

// Serve answers one asker. Its error says why that asker went without.
func (d *Donor) Serve(ctx context.Context, asker int, link Link) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	alarm := time.AfterFunc(longestGift, cancel)
	defer alarm.Stop()
	g := gift{Donor: d, ctx: ctx, asker: asker, link: link}
	frame, err := link.Read(maxWantBytes, wantPatience)
	if err != nil {
		return err
	}
	if err := errors.Join(record.Decode(frame, &g.want), g.spend(chunkBytes)); err != nil {
		return err
	}
	if g.want.Least > 0 && d.AtWork != nil && d.AtWork() {
		if err := g.send(record.Encode(heading{AtWork: true})); err != nil {
			return err
		}
	}
	if d.store.Hole().Exists() {
		return g.sendNone()
	} else if g.want.Through > 0 {
		return g.sendOnlyHistory()
	}
	saved, rows, err := d.store.OpenState()
	if saved == nil {
		return errors.Join(g.sendNone(), err)
	}
	defer saved.Close()
	defer rows.Close()
	label, err := replica.ReadLabel(saved)
	if err != nil || label.Height < g.want.Least {
		return errors.Join(g.sendNone(), err)
	}
	content := bufio.NewReaderSize(saved, replica.MostIDSumBytes)
	base, sealed, err := g.leapTo(label, content)
	if err != nil {
		return err
	}
	alarm.Reset(longestGift + time.Duration(label.Size+label.Shelf.Bytes+sealed.Bytes())*giftAByte)
	steps := []func() error{
		func() error { return g.sendHistory(g.want.After, label.Proof.Height) },
		func() error { return g.sendCheckpoint(heading{Label: &label}, content) },
	}
	if base != nil {
		steps = []func() error{
			func() error { return g.sendCheckpoint(heading{Label: &label, Level: base}, content) },
			func() error { return g.sendIDs(sealed) },
			func() error { return g.sendHistory(base.Height, label.Proof.Height) },
			func() error { return g.send(record.Encode(heading{Label: &label})) },
		}
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return g.sendShelf(rows)
}

// sendOnlyHistory gives as much as the donor has.
func (g gift) sendOnlyHistory() error {
	last, err := g.store.LastSealed()
	if err != nil || last <= g.want.After {
		return errors.Join(g.sendNone(), err)
	}
	return g.sendHistory(g.want.After, min(last, g.want.Through))
}

// sendNone is silent if this donor has more history than the asker, who would take it to lack the vote records too.
func (g gift) sendNone() error {
	last, err := g.store.LastSealed()
	if hole := g.store.Hole(); hole.Exists() {
		last = hole.After.Height
	}
	if err != nil || last > g.want.After {
		return errors.Join(errNothingNewer, err)
	}
	return errors.Join(errNothingNewer, g.send(record.Encode(heading{None: true})))
}

// endedBy returns the seq of the last result up to a sealed height, or the genesis.
func (g gift) endedBy(height uint64) (uint64, error) {
	if height == 0 {
		return 0, nil
	}
	if signature, err := g.store.Seal(height); signature == nil {
		return 0, errors.Join(fmt.Errorf("height %d has no seal", height), err)
	}
	last, err := g.store.Level(height)
	return last.Total.Ended, err
}

func (g gift) sendHistory(after, through uint64) error {
	if after >= through {
		return nil
	}
	ended, err := g.endedBy(after)
	if err != nil {
		return err
	}
	return g.sendHeights(after, ended, through)
}

// sendHeights takes the seq of the last result up to the height after which it begins.
func (g gift) sendHeights(after, ended, through uint64) error {
	for height := after; height < through; {
		l, err := g.levelAfter(height, through)
		if err != nil {
			return err
		}
		notices, err := g.addNotices(l, ended, height)
		if err != nil {
			return err
		}
		if err := g.send(record.Encode(heading{Level: l})); err != nil {
			return err
		}
		for _, notice := range notices {
			if err := g.send(record.Encode(notice)); err != nil {
				return err
			}
		}
		for height = l.Height; ended < l.Total.Ended; {
			if ended, err = g.sendResultAfter(ended, l.Recorded == height); err != nil {
				return err
			}
		}
	}
	return nil
}

func (g gift) levelAfter(height, through uint64) (*level, error) {
	height, err := g.store.NextSealed(height + 1)
	if err != nil {
		return nil, err
	}
	l, err := g.levelAt(height)
	if err != nil {
		return nil, err
	}
	l.Recorded = through + 1
	if l.Total.Unix < g.want.Since {
		return l, nil
	}
	recorded, err := g.store.NextRecorded(height)
	if recorded > 0 {
		l.Recorded = recorded
	}
	return l, err
}

func (g gift) levelAt(height uint64) (*level, error) {
	stored, err := g.store.Level(height)
	if err != nil {
		return nil, err
	}
	l := &level{Height: height, Total: stored.Total, Chain: stored.Notices}
	for _, leaf := range stored.Leaves {
		l.Leaves = append(l.Leaves, leaf[:]...)
	}
	l.Seal, err = g.store.Seal(height)
	return l, err
}

// addNotices lists in a heading the notices since the last sealed height, and returns them, if they are wanted and all still kept.
func (g gift) addNotices(l *level, ended, last uint64) (notices []store.Placed, err error) {
	if l.Chain == (record.Digest{}) || l.Total.Unix < g.want.Since {
		return nil, nil
	}
	err = g.store.Notices(ended, last+1, func(block store.Notices) bool {
		if block.Height <= l.Height {
			notices = slices.AppendSeq(notices, block.All)
		}
		return block.Height < l.Height
	})
	for _, notice := range notices {
		digest := notice.Digest()
		l.Notices = append(l.Notices, digest[:]...)
	}
	if !l.hasNotices() {
		l.Notices, notices = nil, nil
	}
	return notices, err
}

func (g gift) sendResultAfter(seq uint64, withRecord bool) (sent uint64, _ error) {
	r, err := g.store.ResultAfter(seq)
	if err == nil && withRecord {
		r.Record, err = g.store.Record(r)
	}
	if err != nil {
		return 0, err
	}
	return r.Location.Seq, g.send(record.Encode(result{Leaf: r.Leaf, Statement: r.Statement, Record: r.Record}))
}

func (g gift) sendCheckpoint(h heading, content io.Reader) error {
	label := h.Label
	anchor, err := g.anchor(label.Height)
	if err != nil {
		return err
	}
	if err := errors.Join(g.send(record.Encode(h)), g.send(anchor)); err != nil {
		return err
	}
	chunk := make([]byte, chunkBytes)
	for left := label.Size; left > 0; left -= uint64(len(chunk)) {
		chunk = chunk[:min(left, chunkBytes)]
		if _, err := io.ReadFull(content, chunk); err != nil {
			return err
		}
		if err := g.send(chunk); err != nil {
			return err
		}
	}
	return nil
}

func (g gift) sendShelf(rows *shelf.View) error {
	for {
		piece, err := rows.Next()
		if piece == nil {
			return err
		}
		if err := g.send(piece); err != nil {
			return err
		}
	}
}

func (g gift) send(frame []byte) error {
	if err := g.spend(frameCost + len(frame)); err != nil {
		return err
	}
	return g.link.Write(frame)
}

func (g gift) spend(bytes int) error { return g.allowance.Spend(g.ctx, g.asker, bytes) }
