package order

import (
	"bytes"
	"context"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// An app is all that CometBFT calls: it supplies blocks' contents and hears
// what happened. The only state to agree on is the chain of epochs.
//
// Every method runs on consensus's goroutine, and may read its fields.
type app struct {
	abci.BaseApplication
	*Comet
	empty int // how many blocks in a row have held nothing
}

// idleInterval is the time between empty blocks.
const idleInterval = time.Second

// idle reports whether the proposer of a first round may wait for something to
// propose. It follows from the log, so the others know to wait for that proposer.
func (a *app) idle() bool { return a.empty >= 2 }

func (a *app) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	head := a.disk.height()
	return &abci.ResponseInfo{LastBlockHeight: head, LastBlockAppHash: a.chain.after(head).digest}, nil
}

// gather waits for the entries of a height's first round.
func (a *app) gather(height int64) {
	if a.idle() {
		ctx, cancel := context.WithTimeout(a.ctx, idleInterval)
		for ctx.Err() == nil && a.pool.empty() && a.openMotion() == nil {
			select {
			case <-a.work:
			case <-ctx.Done():
			}
		}
		cancel()
	}
	if a.cfg.Gather != nil {
		ctx, cancel := context.WithTimeout(a.ctx, floorOf(a.chain.at(height))-leastTimeout)
		a.cfg.Gather(ctx, uint64(height))
		cancel()
	}
}

func (a *app) PrepareProposal(_ context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	round := a.engine.consensus.Round
	if round == 0 && a.signer.mayPropose(position{height: req.Height}) {
		a.gather(req.Height)
	}
	// Rounds may be failing because a backlog makes blocks too slow to spread.
	share, m := MaxBlockBytes>>min(round, 4), a.openMotion()
	moving := m != nil && m.follows.first <= req.Height
	if moving {
		share -= len(m.tx)
	}
	txs := a.pool.take(share)
	if a.cfg.Select != nil {
		chosen := a.cfg.Select(entriesOf(txs))
		txs = slices.DeleteFunc(txs, isEntry)
		for _, entry := range chosen {
			txs = append(txs, entryTx(entry))
		}
	}
	if moving {
		txs = slices.Insert(txs[:min(len(txs), maxBlockEntries-1)], 0, m.tx)
	}
	const framing = 8
	room := min(req.MaxTxBytes, MaxBlockBytes+framing*maxBlockEntries)
	for i, tx := range txs {
		room -= int64(len(tx) + framing)
		if room < 0 {
			txs = txs[:i]
			break
		}
	}
	return &abci.ResponsePrepareProposal{Txs: txs}, nil
}

// ProcessProposal refuses a block that breaks what Block promises to readers.
// What the entries say is the readers' business.
func (a *app) ProcessProposal(_ context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	numbers := len(a.chain.after(req.Height - 1).members) // Newcomers may send their nonces early.
	if withinLimits(req.Txs, numbers) && a.namesItsProposer(req) && a.allowsChanges(req.Height, req.Txs) {
		a.progress.onProposal()
		if a.cfg.Proposed != nil {
			a.cfg.Proposed(a.chain.at(req.Height).block(req.Height, req.Time, req.ProposerAddress, req.Txs))
		}
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
}

func withinLimits(txs [][]byte, members int) bool {
	size, nonces := 0, 0
	for _, tx := range txs {
		if size += len(tx); isNonce(tx) {
			nonces++
		} else if !isEntry(tx) && !isChange(tx) {
			return false
		}
	}
	return size <= MaxBlockBytes && len(txs) <= maxBlockEntries && nonces <= members
}

// namesItsProposer closes a gap: CometBFT lets a block name any validator as
// its proposer, and readers count distinct proposers to outlast censors.
func (a *app) namesItsProposer(req *abci.RequestProcessProposal) bool {
	cs := a.engine.consensus
	if bytes.Equal(req.ProposerAddress, cs.Validators.GetProposer().Address) {
		return true
	}
	for round := range cs.Round + 1 {
		if block, ok := cs.Votes.Prevotes(round).TwoThirdsMajority(); ok && bytes.Equal(block.Hash, req.Hash) {
			return true // It is proposed again, and was checked the first time.
		}
	}
	return false
}

// FinalizeBlock follows the saving of a block. Its error stops consensus, and
// the block is then applied again at the next start.
func (a *app) FinalizeBlock(_ context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	height := req.Height
	err := a.noteDecided(height, req.Txs)
	if err == nil {
		err = a.clearance.onBlock(height, req.Txs)
	}
	if err != nil {
		a.fail(err)
		return nil, err
	}
	block := a.chain.at(height).block(height, req.Time, req.ProposerAddress, req.Txs)
	a.disk.head.Store(height)
	a.recent.add(block)
	a.cfg.Watch.Decided(block, time.Since(a.progress.get().heightSince))
	a.pool.onBlock(height, req.Txs)
	a.engine.guard.onBlock(height)
	if r := a.chain.at(height + 1); r.epoch > 0 && r.first >= height {
		a.progress.fit(r)
		a.regroup()
		a.leaveIfPast(height)
	}
	a.empty++
	if len(req.Txs) > 0 {
		a.empty = 0
	}
	a.setTimeouts(position{height: height + 1})

	next := a.chain.after(height)
	response := &abci.ResponseFinalizeBlock{TxResults: emptyResults(len(req.Txs)), AppHash: next.digest}
	if next.first == height+epochDelay {
		for _, v := range next.changes {
			response.ValidatorUpdates = append(response.ValidatorUpdates, types.TM2PB.ValidatorUpdate(v))
		}
	}
	return response, nil
}

// noteDecided shows the chain a block, as it was saved.
func (a *app) noteDecided(height int64, txs [][]byte) error {
	meta, commit := a.disk.blocks.LoadBlockMeta(height), a.disk.blocks.LoadSeenCommit(height)
	if meta == nil || commit == nil {
		return a.disk.lacks(height)
	}
	if err := a.chain.onBlock(&types.Block{Header: meta.Header, Data: types.Data{Txs: types.ToTxs(txs)}}, commit); err != nil {
		return err
	}
	a.newest.Store(&types.SignedHeader{Header: &meta.Header, Commit: commit})
	return nil
}

func emptyResults(n int) []*abci.ExecTxResult {
	return slices.Repeat([]*abci.ExecTxResult{{}}, n)
}

// setTimeouts prepares for the round that comes next.
func (a *app) setTimeouts(next position) {
	var idle time.Duration
	if next.round == 0 && a.idle() {
		idle = idleInterval
	}
	a.progress.setTimeouts(a.engine.config.Consensus, idle, a.courier.silent(next.height, next.turn()))
}

// onVoting returns the time for a vote. The next block's time is the median of
// those in the votes for this one, and must be later, whatever the clock says.
//
// Only the block that is voted for has a say. Consensus has checked that one,
// while any other bears whatever time its proposer liked.
func (a *app) onVoting(v *cmtproto.Vote) time.Time {
	a.setTimeouts(position{v.Height, v.Round + 1})
	now := a.cfg.Clock().Round(0).UTC()
	for _, block := range []*types.Block{a.engine.consensus.LockedBlock, a.engine.consensus.ProposalBlock} {
		if block.HashesTo(v.BlockID.Hash) && now.Before(block.Time.Add(time.Millisecond)) {
			now = block.Time.Add(time.Millisecond)
		}
	}
	for _, r := range a.chain.recoveries {
		if now.Before(r.Time) {
			now = r.Time
		}
	}
	return now
}
