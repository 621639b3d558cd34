package order

import (
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/libs/events"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// CometBFT's consensus state machine runs unmodified, but with our own disk and
// gossip (journal/stock-or-ours.md has the reasons). This file holds all that
// leans on more than its documented interface: private fields, its lock on a block,
// the text of two log lines, an experimental call, and the order of its own steps.
// Each has a test, in comet_seam_test.go or lock_test.go, that fails if an upgrade changes it.

func private[T any](owner *T, name string) reflect.Value {
	field := reflect.ValueOf(owner).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

func setWriteAheadLog(cs *consensus.State, wal consensus.WAL) {
	private(cs, "wal").Set(reflect.ValueOf(wal))
}

// listen calls f for each such event, on consensus's goroutine and under its lock.
func listen[T any](cs *consensus.State, event string, f func(T)) error {
	source := private(cs, "evsw").Interface().(events.EventSwitch)
	return source.AddListenerForEvent("order", event, func(data events.EventData) { f(data.(T)) })
}

// leaveRound has consensus time out of a round, as it does once two thirds have precommitted there.
// It casts its own precommit first.
func leaveRound(cs *consensus.State, at position) { timeOut(cs, at, cstypes.RoundStepPrecommitWait) }

// skipPace has consensus begin a height's first round, unless it has.
func skipPace(cs *consensus.State, height int64) {
	timeOut(cs, position{height: height}, cstypes.RoundStepNewHeight)
}

// beginRound is skipPace, and also ends the wait for entries.
func beginRound(cs *consensus.State, height int64) {
	skipPace(cs, height)
	timeOut(cs, position{height: height}, cstypes.RoundStepNewRound)
}

// beginOverdueRounds ends the waits at the start of a height, for the pace and for entries, once both are long over.
// Consensus works the first out from two readings of the wall clock, so a step back between them would be added to it.
func (c *Comet) beginOverdueRounds() {
	const slack = 250 * time.Millisecond
	for sleep(c.ctx, slack) {
		now := c.progress.get()
		if now.round == 0 && !now.begun() && time.Since(now.heightSince) > c.cfg.Pace+idleInterval+slack {
			beginRound(c.consensus, now.height)
		}
	}
}

// countEarlyPrevotes has consensus go on to its precommit if it holds prevotes of two thirds. It counts
// them only as one arrives, and relies on its own to come after the step has begun. One from an earlier run may not.
func countEarlyPrevotes(cs *consensus.State) {
	if rs := cs.GetRoundState(); rs.Step == cstypes.RoundStepPrevote && rs.Votes.Prevotes(rs.Round).HasTwoThirdsAny() {
		timeOut(cs, position{rs.Height, rs.Round}, cstypes.RoundStepPrevoteWait)
	}
}

// timeOut ends one of consensus's waits. No timeout can harm safety. One that finds the queue full is dropped.
func timeOut(cs *consensus.State, at position, wait cstypes.RoundStepType) {
	ticker := private(cs, "timeoutTicker").Elem().Elem().FieldByName("tockChan")
	queue := reflect.NewAt(ticker.Type(), ticker.Addr().UnsafePointer()).Elem()
	timeout := reflect.New(queue.Type().Elem()).Elem()
	for name, value := range map[string]any{"Height": at.height, "Round": at.round, "Step": wait} {
		timeout.FieldByName(name).Set(reflect.ValueOf(value))
	}
	queue.TrySend(timeout)
}

// discardStatistics empties a queue that would otherwise fill and block consensus, until
// stop is closed. It makes the queue longer, so that nobody need wake for each vote.
func discardStatistics(cs *consensus.State, stop <-chan struct{}) {
	const room, interval = 1 << 13, 100 * time.Millisecond
	queue := private(cs, "statsMsgQueue")
	queue.Set(reflect.MakeChan(queue.Type(), room))
	go func() {
		for tick := time.Tick(interval); ; {
			select {
			case <-stop:
				return
			case <-tick:
			}
			for queue.Len() > 0 {
				queue.TryRecv()
			}
		}
	}()
}

// discardEvents gives consensus the bus that it insists on. One that has stopped drops each event at once.
func discardEvents(cs *consensus.State) error {
	bus := types.NewEventBus()
	cs.SetEventBus(bus)
	return errors.Join(bus.Start(), bus.Stop())
}

// inputOf returns the message that consensus is noting, or nil for a timeout.
func inputOf(note consensus.WALMessage) (_ consensus.Message, fromPeer bool) {
	fields := reflect.ValueOf(note)
	if message := fields.FieldByName("Msg"); message.IsValid() {
		return message.Interface().(consensus.Message), fields.FieldByName("PeerID").String() != ""
	}
	return nil, false
}

// discardBitmap takes from a set of votes its picture of who has voted, which
// only CometBFT's own gossip reads. Consensus would draw it as text after every
// vote, for a debug line, at a cost that is cubic in the validators for a round.
// The picture's methods accept nil. Call it on consensus's goroutine.
func discardBitmap(votes *types.VoteSet) { private(votes, "votesBitArray").SetZero() }

// lent is what lendKeys last did.
type lent struct {
	height     int64
	roster     *roster
	validators *types.ValidatorSet
}

// lendKeys gives keys that know what the verifier has checked to a new height's sets of votes, and to the check of its last commit.
// Consensus still asks a key about every signature. The present and the next validators, which it hashes, stay as they are.
func (a *app) lendKeys(rs *cstypes.RoundState) {
	if rs.Height == a.lent.height {
		return
	}
	if rs.Height == a.lent.height+1 && a.lent.validators != nil {
		*rs.LastValidators = *a.lent.validators
	}
	if r := a.chain.at(rs.Height); r != a.lent.roster {
		a.lent.roster, a.lent.validators = r, a.gossip.checked.lend(rs.Validators)
	}
	a.lent.height = rs.Height
	a.gossip.checked.age()
	set := reflect.ValueOf(a.lent.validators)
	private(rs.Votes, "valSet").Set(set)
	private(rs.Votes.Prevotes(0), "valSet").Set(set)
	private(rs.Votes.Precommits(0), "valSet").Set(set)
}

// ingestBlock moves consensus past a block that was decided without it, through
// a call that CometBFT marks as experimental. The block follows state.
func ingestBlock(cs *consensus.State, executor *sm.BlockExecutor, state sm.State, d decided) (news bool, err error) {
	parts := types.NewPartSetFromData(d.raw, types.BlockPartSizeBytes)
	// Those who signed this block have checked the commit inside it.
	candidate, err := consensus.NewIngestCandidate(d.block, parts, d.commit, nil, executor.ValidateBlockSkipLastCommit)
	if err == nil {
		err = candidate.Verify(state)
	}
	if err != nil {
		return false, junk(fmt.Errorf("block %d: %w", state.LastBlockHeight+1, err))
	}
	err = cs.IngestVerifiedBlock(candidate)
	if errors.Is(err, consensus.ErrAlreadyIncluded) {
		return false, nil
	}
	return err == nil, err
}

// These use consensus's state without its lock, which it holds while it calls
// the app or the signer. They may be called from there alone.

func (a *app) roundState() *cstypes.RoundState     { return &a.consensus.RoundState }
func (a *app) round() int32                        { return a.consensus.Round }
func (a *app) proposer() []byte                    { return a.consensus.Validators.GetProposer().Address }
func (a *app) prevotes(round int32) *types.VoteSet { return a.consensus.Votes.Prevotes(round) }
func (a *app) proposedCommit() *types.Commit       { return a.consensus.ProposalBlock.LastCommit }

// lastCommit is the one that consensus is putting in this node's own block.
func (a *app) lastCommit() *types.Commit {
	return a.consensus.LastCommit.MakeExtendedCommit(types.ABCIParams{}).ToCommit()
}

// heldBlocks are those that consensus can vote for. Either may be nil.
func (a *app) heldBlocks() []*types.Block {
	return []*types.Block{a.consensus.LockedBlock, a.consensus.ProposalBlock}
}

// releaseStaleLock applies consensus's own rule, that a polka for something else ends an older lock. Consensus
// looks only when a prevote arrives, so a node that hears a polka before its round, and passes through
// that round without voting, would stay locked against the rest for ever.
func (a *app) releaseStaleLock() {
	rs := a.roundState()
	for round := rs.LockedRound + 1; rs.LockedBlock != nil && round < rs.Round; round++ {
		if block, ok := a.prevotes(round).TwoThirdsMajority(); ok && !rs.LockedBlock.HashesTo(block.Hash) {
			rs.LockedRound, rs.LockedBlock, rs.LockedBlockParts = -1, nil, nil
		}
	}
}

// countConvoy adds votes to consensus's sets, by the call that it would make for each. It runs between two steps,
// when consensus notes its next input, and the sets have locks of their own. See votes_convoy.go.
func (a *app) countConvoy(votes []*types.Vote) {
	rs := a.roundState()
	for _, v := range votes {
		if v.Height == rs.Height {
			_, _ = rs.Votes.AddVote(v, fromPeer, false) // Consensus too would only log why one is refused.
		}
	}
}

// installBlock spares consensus joining a block's parts and decoding them, which makes three copies of its bytes. It runs between two steps,
// when consensus has noted the last part and is about to add it. Consensus then finds that part a repeat, and prevotes at the timeout that follows.
//
// It does so only in the usual case: a first round's own block, before any majority. A replay takes the parts from the notes, and comes to the same state.
func (a *app) installBlock(b *readyBlock) {
	lock := private(a.consensus, "mtx").Addr().Interface().(sync.Locker)
	lock.Lock()
	defer lock.Unlock()
	rs, first := a.roundState(), position{height: b.block.Height}
	isAwaited := b.at == first && first == position{rs.Height, rs.Round} && rs.Step <= cstypes.RoundStepPropose && rs.ProposalBlock == nil
	if !isAwaited || rs.Proposal == nil || !b.parts.HasHeader(rs.Proposal.BlockID.PartSetHeader) || !rs.ProposalBlockParts.HasHeader(b.parts.Header()) {
		return
	}
	if !a.prevotes(0).HasTwoThirdsAny() {
		rs.ProposalBlock, rs.ProposalBlockParts = b.block, b.parts
		timeOut(a.consensus, first, cstypes.RoundStepPropose)
	}
}

// skipDelayMetrics spares consensus sorting all votes twice by their times, for metrics that nobody collects. It does so only while it
// holds a proposal, for which it has no further use once it is about to store the decided block.
func (a *app) skipDelayMetrics() {
	rs := a.roundState()
	if block, _ := rs.Votes.Precommits(rs.CommitRound).TwoThirdsMajority(); rs.ProposalBlock.HashesTo(block.Hash) {
		rs.Proposal = nil
	}
}

// halt is the panic that ends consensus between two steps. See [Comet.start].
type halt struct{}

// TxsAvailable ends the wait for entries at the start of a height. Consensus
// asks for it before every step, and holds no lock then.
func (a *app) TxsAvailable() <-chan struct{} {
	if a.closing.Load() {
		panic(halt{})
	}
	return a.work
}

// unsaved is the panic by which SaveBlock, which can return no error, stops consensus.
type unsaved struct{ error }

// errBadNotes means that consensus cannot replay what it heard at the open height.
var errBadNotes = errors.New("the notes on the open height cannot be replayed")

// startConsensus replays the open height on this goroutine, which may decide a
// block. If that cannot be saved, the log has failed just as it would have while
// running: consensus never begins, and Err says why.
func (c *Comet) startConsensus() (running bool, err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil, unsaved:
		default:
			err = errors.Join(fmt.Errorf("%w: %v", errBadNotes, cause), c.consensus.Stop())
		}
	}()
	if err := c.consensus.Start(); err != nil {
		return false, fmt.Errorf("%w: %w", errBadNotes, err)
	}
	return true, nil
}

// Save is where a new epoch's validators enter consensus, which goes on with the
// very set that it shows here. The usual way, a list of updates, would leave the
// proposers' priorities to CometBFT, and so undo the shuffle.
func (s stateStore) Save(state sm.State) error {
	height := state.LastBlockHeight + epochDelay
	if r := s.chain.at(height); r.first == height {
		*state.NextValidators = *r.validators(height)
	}
	return nil
}

// A cometLogger keeps CometBFT quiet: most of what it calls an error is a
// peer's doing. Its log is also the only place where it says why it stopped.
type cometLogger struct {
	logger *slog.Logger
	fail   func(error)
}

const (
	saidOnFailure   = "CONSENSUS FAILURE!!!"
	saidOnBadReplay = "error on catchup replay; proceeding to start state anyway"
)

func (cometLogger) Debug(string, ...any)        {}
func (cometLogger) Info(string, ...any)         {}
func (cometLogger) Warn(string, ...any)         {}
func (l cometLogger) With(...any) cmtlog.Logger { return l }

func (l cometLogger) Error(message string, fields ...any) {
	if slices.Contains(fields, any(halt{})) {
		return
	}
	l.logger.Debug(message, fields...)
	switch message {
	case saidOnFailure:
		l.fail(fmt.Errorf("consensus stopped: %v", fields[1]))
	case saidOnBadReplay:
		l.fail(fmt.Errorf("resuming the open height: %v", fields[1]))
	}
}
