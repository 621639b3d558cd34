package order

import (
	"errors"
	"fmt"
	"time"

	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/durable"
)

// CometBFT's state follows from the chain of epochs and the newest block, which
// is what lets a node take up the log at any height.

func consensusParams() *types.ConsensusParams {
	params := types.DefaultConsensusParams()
	params.Block.MaxBytes = -1 // The guard and the app set the limits.
	// Blocks hold no evidence, since a node that has just joined could not check it.
	params.Evidence = types.EvidenceParams{MaxAgeNumBlocks: 1, MaxAgeDuration: time.Millisecond}
	return params
}

func genesisOf(cfg Config, c *chain) *types.GenesisDoc {
	genesis := &types.GenesisDoc{ChainID: c.id, GenesisTime: cfg.Genesis.Round(0).UTC(), InitialHeight: 1, ConsensusParams: consensusParams()}
	for _, v := range c.all()[0].set.Validators {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: v.PubKey, Power: v.VotingPower})
	}
	return genesis
}

// stateAfter returns the state that follows a proven block, or the genesis if that is nil.
func stateAfter(cfg Config, c *chain, last *decided) sm.State {
	state := sm.State{
		Version: sm.InitStateVersion, ChainID: c.id, InitialHeight: 1, ConsensusParams: *consensusParams(),
		LastBlockTime: cfg.Genesis.Round(0).UTC(), LastValidators: types.NewValidatorSet(nil),
		LastHeightValidatorsChanged: 1, LastHeightConsensusParamsChanged: 1,
	}
	var height int64
	if last != nil {
		height = last.block.Height
		state.LastBlockHeight, state.LastBlockID, state.LastBlockTime = height, last.commit.BlockID, last.block.Time
		state.LastValidators = c.at(height).validators(height)
		state.LastHeightValidatorsChanged, state.LastHeightConsensusParamsChanged = height+epochDelay, height+1
		state.AppHash, state.LastResultsHash = c.after(height).digest, sm.TxResultsHash(emptyResults(len(last.block.Txs)))
	}
	state.Validators, state.NextValidators = c.at(height+1).validators(height+1), c.at(height+2).validators(height+2)
	return state
}

// resume checks the newest block on the disk, and returns its header. A disk
// with no block is given the state of the genesis.
func (c *Comet) resume() (*types.SignedHeader, error) {
	height := c.disk.height()
	if height == 0 {
		return nil, c.disk.saveGenesis(stateAfter(c.cfg, c.chain, nil))
	}
	data, err := c.disk.decided(height)
	if err != nil {
		return nil, err
	}
	last, err := c.chain.prove(height, data)
	if errors.Is(err, errUnknownEpoch) {
		return nil, durable.Failure(c.cfg.Dir, fmt.Errorf("block %d: %w", height, err)) // epochs are saved first
	} else if err != nil {
		return nil, fmt.Errorf("block %d is corrupt, or belongs to another network: %w", height, err)
	}
	return &types.SignedHeader{Header: &last.block.Header, Commit: last.commit}, nil
}
