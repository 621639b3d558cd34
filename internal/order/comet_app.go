package order

import (
	"bytes"
	"context"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/time/rate"
)

// An app is all that consensus calls: it supplies blocks' contents and hears
// what happened. The only state to agree on is the chain of epochs.
//
// Every method runs on consensus's goroutine.
type app struct {
	abci.BaseApplication
	*Comet
	untimely  []byte // the hash of the last block that it refused for its stamp
	overruled int    // how many blocks in a row were decided all the same
	warning   rate.Sometimes
	decided   glance // when it got the last block, or else started
	busy      bool   // that block had entries
	lent      lent
}

func (a *app) PrepareProposal(_ context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	draft := a.gossip.draftAt(position{req.Height, a.round()})
	if draft != nil {
		draft.addLastCommit(a.lastCommit())
	}
	if a.cfg.Gather != nil && a.round() == 0 {
		ctx, cancel := context.WithTimeout(a.ctx, a.progress.gathering)
		a.cfg.Gather(ctx, uint64(req.Height))
		cancel()
	}
	if a.round() == 0 {
		a.notebook.opening = req.Height
	}
	share, m := backOff(MaxBlockBytes, a.round()), a.openMotion()
	moving := m != nil && m.follows.first <= req.Height
	if moving {
		share -= len(m.tx)
	}
	txs, most := a.pool.take(share), MaxBlockBytes
	if moving {
		most -= len(m.tx)
	}
	txs = withDemanded(txs, a.gossip.demanded(req.Height), most)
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
	txs = slices.Insert(txs, 0, stampTx(a.newStamp(req.Time)))
	const framing = 8
	room := maxEncodedBlockBytes - int(types.MaxHeaderBytes) - commitBytes(len(req.LocalLastCommit.Votes))
	for i, tx := range txs {
		if room -= len(tx) + framing; room < 0 {
			txs = txs[:i]
			break
		}
	}
	if draft != nil {
		draft.finish(txs)
	}
	return &abci.ResponsePrepareProposal{Txs: txs}, nil
}

// withDemanded puts what is demanded first, and leaves off as much of the rest as then has no room.
func withDemanded(taken, demanded [][]byte, room int) [][]byte {
	if len(demanded) == 0 {
		return taken
	}
	first := map[string]bool{}
	for _, tx := range demanded {
		first[string(tx)] = true
	}
	txs := append(demanded, slices.DeleteFunc(taken, func(tx []byte) bool { return first[string(tx)] })...)
	for i, tx := range txs {
		if room -= len(tx); room < 0 || i == maxBlockEntries {
			return txs[:i]
		}
	}
	return txs
}

// ProcessProposal refuses a block that breaks what Block promises to readers, or leaves out what was demanded.
// What the entries say is the readers' business.
func (a *app) ProcessProposal(_ context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	numbers := len(a.chain.after(req.Height - 1).members) // Newcomers may send their nonces early.
	stamp, stamped := stampOf(req.Txs, req.Time)
	timely := a.timely(stamp)
	if !timely {
		a.untimely = req.Hash
	}
	// CometBFT lets a block name any validator as its proposer, and readers count distinct proposers to outlast censors.
	fresh := bytes.Equal(req.ProposerAddress, a.proposer()) && timely && a.gossip.meetsDemands(position{req.Height, a.round()}, req.Txs)
	if stamped && withinLimits(req.Txs[1:], numbers) && (fresh || a.hadPolka(req.Hash)) && a.allowsChanges(req.Height, req.Txs) {
		a.txForwarder.promising.Store(&promising{at: position{req.Height, a.round()}, txs: req.Txs})
		a.gossip.beginDraft(req.Height, req.Txs)
		if a.round() == 0 {
			a.notebook.opening = req.Height
		}
		if a.cfg.Proposed != nil {
			a.cfg.Proposed(a.chain.block(req.Height, req.Time, req.ProposerAddress, req.Txs))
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

// hadPolka reports whether a block is proposed again. Its proposer and its stamp were checked the first time.
func (a *app) hadPolka(hash []byte) bool {
	for round := range a.round() + 1 {
		if block, ok := a.prevotes(round).TwoThirdsMajority(); ok && bytes.Equal(block.Hash, hash) {
			return true
		}
	}
	return false
}

func (a *app) FinalizeBlock(_ context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	block := a.chain.block(req.Height, req.Time, req.ProposerAddress, req.Txs)
	a.decided, a.busy = a.glance(), len(block.Entries) > 0
	a.cfg.Watch.Decided(block, time.Since(a.progress.get().heightSince))
	a.recent.add(block)
	a.doubtClock(req.Hash, block.Time)
	a.pool.onBlock(req.Height, req.Txs)
	a.gossip.beginDraft(req.Height, req.Txs) // The block may have come too late for this node's vote.
	if err := a.clearance.onBlock(req.Height, req.Txs); err != nil {
		a.fail(err)
	} else if a.clearance.granted() {
		a.signer.onDecided(req.Height)
	}
	if r := a.chain.at(req.Height + 1); r.epoch > 0 && r.first >= req.Height {
		a.progress.fit(r)
		a.regroup()
		a.leaveIfPast(req.Height)
	}
	past := a.chain.past(req.Height + 1)
	a.appHash.Store(&past)
	return &abci.ResponseFinalizeBlock{TxResults: emptyResults(len(req.Txs)), AppHash: past}, nil
}

// doubtClock takes each decided block. One refusal shows nothing: after a restart or a pause, the first proposal is stale.
func (a *app) doubtClock(hash []byte, stamp time.Time) {
	const telling = 3
	if !bytes.Equal(hash, a.untimely) {
		a.overruled = 0
	} else if a.overruled++; a.overruled >= telling {
		a.warning.Do(func() {
			a.cfg.Logger.Warn("the others take blocks whose times this node refuses; check its clock", "ahead_by", a.cfg.Clock().Sub(stamp))
		})
	}
}

func emptyResults(n int) []*abci.ExecTxResult {
	return slices.Repeat([]*abci.ExecTxResult{{}}, n)
}

func (a *app) onStep(rs cstypes.RoundState) {
	if rs.Step == cstypes.RoundStepNewHeight {
		a.lendKeys(&rs)
		select {
		case <-a.work: // That was for the last height.
		default:
		}
	}
	if was := a.progress.get(); rs.Height == was.height && rs.Round > was.round {
		a.cfg.Watch.RoundFailed()
	}
	if rs.Step == cstypes.RoundStepPropose {
		a.releaseStaleLock()
	}
	if rs.Step == cstypes.RoundStepPrevote {
		a.disk.writeAhead()
	}
	if a.cfg.Lasts != nil && rs.LockedBlock != nil {
		a.cfg.Lasts(uint64(rs.Height - 1))
	}
	if rs.Step == cstypes.RoundStepCommit {
		a.skipDelayMetrics()
	}
	if lock := a.signer.forgottenLock(); lock != nil && lock.Height == rs.Height {
		// The notes do not say which majorities consensus was told of, and it may need this one to lock again.
		expectMajority(rs.Votes, &types.Vote{Type: cmtproto.PrevoteType, Round: lock.Round, BlockID: lock.BlockID})
	}
	// Gossip must be ready for a position before peers are told of it.
	a.gossip.onStep(&rs)
	a.progress.advance(&rs, a.txForwarder.silent)
	if rs.Step == cstypes.RoundStepNewHeight {
		a.gossip.takeEarly()
	}
	if rs.Round < watchedRounds && rs.Step == cstypes.RoundStepPropose {
		go a.txForwarder.watchProposer(position{rs.Height, rs.Round})
	}
	// After a block with entries every peer begins the first round untold.
	foreseen := a.busy && rs.Round == 0 && rs.Step == cstypes.RoundStepPropose
	if rs.Step <= cstypes.RoundStepPropose && !foreseen {
		a.gossip.announce()
	}
	if rs.Step <= cstypes.RoundStepPrevote {
		signal(a.txForwarder.wake)
	}
	// Readers wait for the block after one with entries, which dates them and shows that they will last.
	if rs.Step == cstypes.RoundStepNewHeight && (a.busy || a.pool.hasOwn() || a.ownMotion() != nil) {
		signal(a.work)
	}
	if rs.Step == cstypes.RoundStepNewHeight && a.busy && a.progress.config.TimeoutCommit == 0 && bytes.Equal(a.proposer(), a.address) {
		beginRound(a.consensus, rs.Height) // Its timers would each wait for a thread, just as the reader takes them all.
	}
}

func (c *Comet) isOwn(v *types.Vote) bool { return bytes.Equal(v.ValidatorAddress, c.address) }

func (a *app) onVote(v *types.Vote) {
	own := a.isOwn(v)
	if own && a.signer.hasNotSigned(v) {
		a.signer.onStrayVote(v)
	}
	if v.Type == cmtproto.PrevoteType {
		discardBitmap(a.prevotes(v.Round))
	} else if rs := a.roundState(); v.Height == rs.Height {
		discardBitmap(rs.Votes.Precommits(v.Round)) // It is drawn for each precommit that comes late.
	}
	a.gossip.onVote(a.roundState(), v, own)
}

// onVoting returns the time for a vote. The next header's time is the median of those in the
// votes for this block. Whatever the clock says, it must be later than this one's, and near the stamp.
//
// Only the block that is voted for has a say. That one has been checked,
// while any other bears whatever times its proposer liked.
func (a *app) onVoting(v *cmtproto.Vote) time.Time {
	now := a.cfg.Clock().Round(0).UTC()
	for _, block := range a.heldBlocks() {
		if !block.HashesTo(v.BlockID.Hash) {
			continue
		}
		stamp, _ := stampOf(block.Txs, block.Time)
		if latest := stamp.Add(max(maxVoteDelay, a.staleness())); now.After(latest) {
			now = latest
		}
		now = later(now, block.Time.Add(creep))
	}
	for _, r := range a.chain.recoveries() {
		if now.Before(r.Time) {
			now = r.Time // or the vote would be void
		}
	}
	return now
}

// ReportConflictingVotes hears of two votes whose signatures consensus has checked.
func (a *app) ReportConflictingVotes(first, second *types.Vote) {
	r := a.chain.at(first.Height)
	a.conduct.signedTwice(r, r.index[string(first.ValidatorAddress)],
		SignedMessage{types.VoteSignBytes(r.chainID, first.ToProto()), first.Signature},
		SignedMessage{types.VoteSignBytes(r.chainID, second.ToProto()), second.Signature})
}
