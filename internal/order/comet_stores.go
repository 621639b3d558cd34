package order

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/consensus"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/durable"
)

// This file presents the disk as the three stores that consensus expects.
// Methods left to an embedded nil interface serve only parts of CometBFT that
// do not run here.

// A blockStore is asked only about the newest block.
type blockStore struct {
	sm.BlockStore
	disk    *disk
	chain   *chain
	fail    func(error)
	inspect func(*types.Block, *types.Commit) error // sees each block before the disk does
	newest  atomic.Pointer[types.SignedHeader]      // nil before the first
	stamped time.Time                               // the newest block's time, or the genesis's; for consensus's goroutine alone
	counted time.Time                               // likewise: when it got the last block by which readers count time, or zero
}

func (s *blockStore) Height() int64                      { return s.disk.height() }
func (s *blockStore) LoadSeenCommit(int64) *types.Commit { return s.newest.Load().Commit }

func (s *blockStore) LoadBlockMeta(height int64) *types.BlockMeta {
	newest := s.newest.Load()
	if newest == nil || height != newest.Height {
		return nil
	}
	return &types.BlockMeta{BlockID: newest.Commit.BlockID, Header: *newest.Header}
}

func (s *blockStore) SaveBlock(block *types.Block, parts *types.PartSet, commit *types.Commit) {
	err := s.chain.onBlock(block, commit)
	if err == nil {
		err = s.inspect(block, commit)
	}
	if err == nil {
		err = s.disk.appendBlock(decidedPieces(parts, commit)...)
	}
	if err != nil {
		s.fail(err)
		panic(unsaved{err}) // Consensus recovers and stops, or else startConsensus does.
	}
	s.newest.Store(&types.SignedHeader{Header: new(block.Header), Commit: commit})
	stamp, _ := stampOf(block.Txs, block.Time)
	if stamp.Sub(s.stamped) != timeStep {
		s.counted = time.Now()
	}
	s.stamped = stamp
}

// A stateStore stores nothing: resume can derive the whole state from the
// chain and the newest block.
type stateStore struct {
	sm.Store
	chain *chain
}

func (stateStore) SaveFinalizeBlockResponse(int64, *abci.ResponseFinalizeBlock) error { return nil }

func (s stateStore) LoadValidators(height int64) (*types.ValidatorSet, error) {
	return s.chain.at(height).set, nil
}

// resume returns the state after the newest block on the disk.
func resume(cfg Config, c *chain, d *disk) (sm.State, *blockStore, error) {
	params := *types.DefaultConsensusParams()
	// CometBFT would take 3.3 kB from a limit for each validator's signature. The proposer and gossip keep to ours.
	params.Block.MaxBytes = types.MaxBlockSizeBytes
	params.Evidence.MaxBytes = 0 // Nothing here acts on evidence of double votes.
	height := d.height()
	state := sm.State{
		Version:         sm.InitStateVersion,
		ChainID:         c.id,
		InitialHeight:   1,
		ConsensusParams: params,
		LastBlockTime:   cfg.Genesis.Round(0).UTC(),
		LastValidators:  types.NewValidatorSet(nil),
		Validators:      c.at(height + 1).validators(height + 1),
		NextValidators:  c.at(height + 2).validators(height + 2),
		AppHash:         c.past(height + 1),
	}
	blocks := &blockStore{disk: d, chain: c, stamped: state.LastBlockTime}
	if height == 0 {
		return state, blocks, nil
	}
	data, err := d.block(height)
	if err != nil {
		return state, nil, err
	}
	last, err := c.prove(height, data)
	if errors.Is(err, errUnknownEpoch) {
		return state, nil, durable.Failure(cfg.Dir, fmt.Errorf("block %d: %w", height, err)) // epochs are saved first
	} else if errors.Is(err, ErrGivenUp) {
		return state, nil, fmt.Errorf("block %d: %w", height, err)
	} else if err != nil {
		return state, nil, fmt.Errorf("block %d is corrupt, or belongs to another network: %w", height, err)
	}
	state.LastBlockHeight = height
	state.LastBlockID = last.commit.BlockID
	state.LastBlockTime = last.block.Time
	state.LastValidators = c.at(height).validators(height)
	state.LastResultsHash = sm.TxResultsHash(emptyResults(len(last.block.Txs)))
	blocks.newest.Store(&types.SignedHeader{Header: new(last.block.Header), Commit: last.commit})
	blocks.stamped, _ = stampOf(last.block.Txs, last.block.Time)
	return state, blocks, nil
}

// A notebook is consensus's write-ahead log. Consensus writes each input before
// acting on it, and has all of them synced before it asks for a signature. What
// is signed needs no sync of its own: a replay asks again, and the sign state has it.
type notebook struct {
	disk    *disk
	encoder *consensus.WALEncoder // onto the disk
	unread  []byte                // what the disk held on the open height at the start
	resumed int64                 // the height of the newest block at the start
	// proposed receives this node's own messages, such as its proposal and then its parts.
	proposed func(consensus.Message)
	signer   *signer
	convoys  convoys
	count    func(convoy []*types.Vote)
	ready    atomic.Pointer[readyBlock] // whose parts are in consensus's queue
	install  func(*readyBlock)
	// opening is the height, if any, at which the very next signature is a first round's proposal or prevote.
	opening int64
}

func (n *notebook) WriteSync(message consensus.WALMessage) error { return n.Write(message) }

func (n *notebook) Write(message consensus.WALMessage) error {
	switch message.(type) {
	case types.EventDataRoundState, consensus.EndHeightMessage:
		return nil // A replay ignores steps, and a block is its own marker.
	}
	input, fromPeer := inputOf(message)
	write := func() error { return n.encoder.Encode(&consensus.TimedWALMessage{Msg: message}) }
	var err error
	if m, ok := input.(*consensus.BlockPartMessage); ok {
		err = n.disk.notePart(m.Part.Bytes, write)
		if b := n.ready.Load(); err == nil && b.endsWith(m.Part) {
			n.install(b)
		}
	} else {
		if m, ok := input.(*consensus.VoteMessage); ok {
			n.admit(n.convoys.take(m.Vote))
		}
		err = write()
	}
	if err == nil && !fromPeer {
		n.proposed(input)
	}
	return err
}

// A readyBlock is a proposed block that gossip has decoded.
type readyBlock struct {
	at    position
	parts *types.PartSet
	block *types.Block
}

// endsWith reports whether this very part is the last of the block's to be queued.
func (b *readyBlock) endsWith(part *types.Part) bool {
	return b != nil && b.parts.GetPart(int(b.parts.Total())-1) == part
}

// admit notes a convoy's votes, and has them counted.
func (n *notebook) admit(convoy []*types.Vote) {
	n.disk.noteVotes(convoy)
	n.count(convoy)
}

func (n *notebook) SearchForEndHeight(height int64, _ *consensus.WALSearchOptions) (io.ReadCloser, bool, error) {
	if height != n.resumed {
		return nil, false, nil
	}
	notes := bytes.NewReader(n.unread)
	n.unread = nil
	return io.NopCloser(notes), true, nil
}

// FlushAndSync is called before signing. Consensus signs a proposal even if it fails,
// and the sign state would then be ahead of the disk, as if that were an old one.
//
// A first round's proposal and prevote need no notes. They follow from no lock and set none, and the sign state has them.
func (n *notebook) FlushAndSync() error {
	opening := n.opening > n.disk.height()
	n.opening = 0
	if opening {
		return nil
	}
	err := n.disk.sync()
	if err != nil {
		n.signer.revoke()
	}
	return err
}

func (*notebook) Start() error  { return nil }
func (n *notebook) Stop() error { return n.disk.sync() }
func (*notebook) Wait()         {}
