package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/sums"
)

// longSilence without a block means that a node is cut off, or the log has
// halted: even an idle log adds a block a second.
const longSilence = 10 * time.Second

// clientLag is how many blocks behind a node may be before a client does better to try another at once.
const clientLag = 12

// backend is the node as an [api.Backend], where its methods are described.
type backend struct{ *node }

func (b backend) Submit(ctx context.Context, request *record.Request) (seal.Proof, *accounts.Refusal, error) {
	if err := b.checkLag(); err != nil {
		return seal.Proof{}, nil, err
	}
	// A node that is replaying could take an old refusal for a new one.
	if b.working.Load() == nil {
		if err := b.Sync(ctx); err != nil {
			return seal.Proof{}, nil, err
		}
	}
	if request.Kind != record.Order && b.replica.IsClosed() {
		return seal.Proof{}, nil, errors.New("the validators have closed the network for a while")
	}
	carry := b.outbox.Carry
	if request.Kind == record.Appeal {
		b.replica.Read(func(h *hall.Hall) {
			if h.Waste(request) > 0 {
				carry = b.outbox.CarryDoubted
			}
		})
	}
	return b.replica.Receipt(ctx, request.Digest(), func() error { return carry(ctx, *request) })
}

func (n *node) checkLag() error {
	if head, applied := n.log.Head(), n.replica.Height(); head > applied+clientLag {
		return fmt.Errorf("it is %d blocks behind the log", head-applied)
	}
	return nil
}

func (b backend) Sync(ctx context.Context) error { return hearBack(ctx, b.outbox.Fence()) }

func hearBack(ctx context.Context, back <-chan struct{}) error {
	select {
	case <-back:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("it has not heard back from the log: %w", context.Cause(ctx))
	}
}

func (b backend) Read(read func(*hall.Hall)) { b.replica.Read(read) }

func (b backend) Ended(id record.QuestionID, withRecord bool) (*api.Ended, error) {
	ended, err := b.replica.Ended(id, withRecord)
	return (*api.Ended)(ended), err
}

func (b backend) Watch(id record.QuestionID) (<-chan struct{}, func()) { return b.replica.Watch(id) }

func (b backend) History(after uint64, limit int, records bool) ([]api.Ended, error) {
	return pageOf(b.replica.History(after, limit, records))
}

func (b backend) HistoryOf(app string, after uint64, limit int) ([]api.Ended, error) {
	return pageOf(b.replica.HistoryOf(app, after, limit))
}

func pageOf(history []replica.Ended, err error) ([]api.Ended, error) {
	page := make([]api.Ended, len(history))
	for i, ended := range history {
		page[i] = api.Ended(ended)
	}
	return page, err
}

func (b backend) WatchHistory() (<-chan struct{}, func()) { return b.replica.WatchHistory() }

func (b backend) Before(owner string, seq uint64, visit func(uint64, *record.Result) bool) error {
	return b.replica.Before(owner, seq, visit)
}

func (b backend) Sums() *sums.View { return b.replica.Sums() }

func (b backend) Among(seqs []uint64, visit func(uint64, *record.Result) bool) error {
	return b.replica.Among(seqs, visit)
}

func (b backend) SeqsOfApp(app string, most int) ([]uint64, error) {
	return b.replica.SeqsOfApp(app, most)
}

func (b backend) SeqsOnContract(contract string, most int) ([]uint64, error) {
	return b.replica.SeqsOnContract(contract, most)
}

func (b backend) EndedBy(height uint64) (uint64, error) { return b.replica.EndedBy(height) }

func (b backend) UneventfulUntil(app string, seq uint64) (uint64, error) {
	return b.replica.UneventfulUntil(app, seq)
}

func (b backend) Notices(ended, height uint64, visit func(ended, height uint64, notices []record.Notice) bool) error {
	return b.replica.Notices(ended, height, visit)
}

func (b backend) Lacking(ended, height uint64) (uint64, error) {
	return b.replica.Lacking(ended, height)
}

func (b backend) RecoveryBefore(height uint64) time.Time { return b.log.RecoveryBefore(height) }

func (b backend) LastRecovery() time.Time { return b.log.LastRecovery() }

func (b backend) OnContract(contract string, rank uint64, downward bool, visit func(uint64, *record.Result) bool) error {
	return b.replica.OnContract(contract, rank, downward, visit)
}

func (b backend) ProveAt(height uint64, statement record.Statement) (*seal.Proof, error) {
	return b.replica.ProveAt(height, statement)
}

func (b backend) SealAt(height uint64) (*seal.Proof, error) { return b.replica.SealAt(height) }

func (b backend) Health() api.Health {
	hogs := b.runner.Hogs()
	return api.Health{CaughtUp: b.caughtUp(), LacksHistory: b.lacksHistory(), Unheard: b.outbox.Unheard() > longSilence, Overloaded: len(hogs) > 0, Hogs: hogs, Backlog: b.runner.Backlog(), Ended: b.replica.EndedCount(), Forgone: b.forgone.Load()}
}

// caughtUp is for people and load balancers. No promise rests on it.
func (n *node) caughtUp() bool {
	last := n.working.Load()
	return last != nil && time.Since(*last) < longSilence && n.checkLag() == nil
}

func (b backend) Epoch() *epoch.Epoch { return b.replica.Epoch().Epoch }

func (b backend) Began(number uint64) (document []byte, first uint64, ok bool) {
	epochs := b.log.Epochs()
	if number > b.Epoch().Number || number >= uint64(len(epochs)) {
		return nil, 0, false
	}
	return epochs[number].Document, epochs[number].First, true
}

func (b backend) HandIn(ctx context.Context, number uint64, document []byte) error {
	if err := b.log.Change(epoch.Trim(document)); err != nil && uint64(len(b.documents())) < number {
		return err
	}
	for b.Epoch().Number < number {
		select {
		case <-time.After(50 * time.Millisecond):
		case <-ctx.Done():
			return fmt.Errorf("the log has not taken the epoch yet: %w", context.Cause(ctx))
		}
	}
	return nil
}
