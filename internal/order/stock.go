package order

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// This file is a trial. With TALLYHALL_LOG=stock, a whole stock CometBFT node
// orders the log through its public API alone: its own peers, gossip,
// write-ahead log, stores and block sync, and no mempool. The pool, the courier,
// the clearance and the timeouts are the same as ours. Members cannot change,
// and nothing is pruned.
var useStock = os.Getenv("TALLYHALL_LOG") == "stock"

// knob reads a setting of the trial from the environment.
func knob(name string, standard int) int {
	if n, err := strconv.Atoi(os.Getenv("STOCK_" + name)); err == nil {
		return n
	}
	return standard
}

func milliseconds(name string, standard int) time.Duration {
	return time.Duration(knob(name, standard)) * time.Millisecond
}

// A stock is the application of a stock node.
type stock struct {
	abci.BaseApplication
	*Comet
	node *node.Node
}

// stockAddress is where a stock node listens, beside the courier's port.
func stockAddress(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+knob("PORTS", 1000)))
}

func (c *Comet) stockConfig() *config.Config {
	cfg := config.DefaultConfig().SetRoot(filepath.Join(c.cfg.Dir, "comet"))
	cfg.DBBackend = cmp.Or(os.Getenv("STOCK_DB"), "pebbledb")
	cfg.RPC.ListenAddress, cfg.TxIndex.Indexer, cfg.Mempool.Type = "", "null", config.MempoolTypeNop
	cfg.Storage.DiscardABCIResponses, cfg.EventBusBufferCapacity = true, 4096
	cfg.BlockSync.AdaptiveSync = knob("ADAPTIVE", 1) == 1

	p := cfg.P2P
	p.ListenAddress, p.PexReactor, p.AllowDuplicateIP, p.AddrBookStrict = "tcp://"+stockAddress(c.cfg.Listen), false, true, false
	p.SendRate, p.RecvRate = 1<<30, 1<<30
	p.FlushThrottleTimeout, p.MaxPacketMsgPayloadSize = milliseconds("FLUSH", 5), knob("PACKET", 32<<10)

	timeouts := c.progress.config // Every step sets them afresh, as for ours.
	timeouts.RootDir, timeouts.WalPath = cfg.RootDir, cfg.Consensus.WalPath
	timeouts.CreateEmptyBlocks, timeouts.CreateEmptyBlocksInterval = true, 0 // No mempool says when there are entries.
	timeouts.TimeoutCommit = milliseconds("COMMIT", 100)
	timeouts.PeerGossipSleepDuration, timeouts.PeerQueryMaj23SleepDuration = milliseconds("SLEEP", 5), 2*time.Second
	cfg.Consensus = timeouts
	return cfg
}

func (c *Comet) stockGenesis() (*types.GenesisDoc, error) {
	r := c.chain.latest()
	genesis := &types.GenesisDoc{ChainID: r.chainID, GenesisTime: c.cfg.Genesis.Round(0).UTC(), ConsensusParams: types.DefaultConsensusParams()}
	genesis.ConsensusParams.Block.MaxBytes, genesis.ConsensusParams.Evidence.MaxBytes = maxEncodedBlockBytes, 64<<10
	for _, v := range r.set.Validators {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: v.PubKey, Power: v.VotingPower})
	}
	return genesis, genesis.ValidateAndComplete()
}

func (c *Comet) startStock() (err error) {
	if c.chain, err = openChain(c.cfg, c.disk); err != nil {
		return err
	}
	s := &stock{Comet: c}
	if c.signer, err = newSigner(c.cfg.Key, c.disk, func(v *cmtproto.Vote) time.Time { return v.Timestamp }); err != nil {
		return err
	}
	c.stock, c.recent.grown = s, make(chan struct{})
	c.progress = newProgress(position{height: 1}, c.chain.latest(), c.cfg.Pace)
	c.pool = newPool(c.cfg.Self, c.cfg.Self+1, 1)
	c.conduct = newConduct(c.cfg, c.mesh, func() bool { return c.progress.get().halted() })
	c.courier = newCourier(c)
	c.clearance = &clearance{key: c.cfg.Key, chainID: c.chain.id, signer: c.signer, pool: c.pool}
	c.clearance.offerNonce(0)
	c.regroup()
	c.progress.advance(&cstypes.RoundState{Height: 1, Step: cstypes.RoundStepNewHeight}, c.courier.silent)

	cfg := c.stockConfig()
	config.EnsureRoot(cfg.RootDir)
	s.node, err = node.NewNode(cfg, durableSigner{c.signer}, &p2p.NodeKey{PrivKey: cmted.PrivKey(c.cfg.Key)},
		proxy.NewLocalClientCreator(s), c.stockGenesis, config.DefaultDBProvider,
		node.DefaultMetricsProvider(cfg.Instrumentation), cometLogger{c.cfg.Logger, c.fail})
	if err != nil {
		return err
	}
	steps, err := s.node.EventBus().Subscribe(c.ctx, "order", query.MustCompile("tm.event = 'NewRoundStep'"), 4096)
	if err != nil {
		return err
	}
	if err := s.node.Start(); err != nil {
		return err
	}
	c.close = sync.OnceValue(func() error {
		c.fail(ErrClosed)
		return errors.Join(c.mesh.Close(), s.node.Stop(), c.disk.close())
	})
	go c.mesh.Serve(c.ctx,
		mesh.Service{Name: c.courier.service(), Serve: c.courier.serve},
		mesh.Service{Name: c.callService(), Serve: c.serveCall})
	go s.follow(steps)
	calls, _ := c.chain.latest().neighbours(c.cfg.Self, knob("PEERS", 6))
	for _, member := range calls {
		go s.keepCalling(c.cfg.Members[member])
	}
	go c.courier.run()
	go c.reviveHaltedLog()
	return nil
}

// keepCalling is quicker than CometBFT's persistent peers, which wait for 5 s.
func (s *stock) keepCalling(m Member) {
	id, peers := p2p.PubKeyToID(cmted.PubKey(m.Key)), s.node.Switch()
	for sleep(s.ctx, redialInterval) {
		if peers.Peers().Has(id) {
			continue
		}
		if addr, err := p2p.NewNetAddressString(p2p.IDAddressString(id, stockAddress(m.Addr))); err == nil {
			_ = peers.DialPeerWithAddress(addr)
		}
	}
}

// follow tells the courier and the timeouts where consensus is.
func (s *stock) follow(steps types.Subscription) {
	named := map[string]cstypes.RoundStepType{}
	for step := cstypes.RoundStepNewHeight; step <= cstypes.RoundStepCommit; step++ {
		named[step.String()] = step
	}
	for {
		select {
		case <-s.ctx.Done():
			return
		case event := <-steps.Out():
			at := event.Data().(types.EventDataRoundState)
			rs := cstypes.RoundState{Height: at.Height, Round: at.Round, Step: named[at.Step]}
			if was := s.progress.get(); rs.Height == was.height && rs.Round > was.round {
				s.cfg.Watch.RoundFailed()
			}
			if s.proposed.Load() == at.Height {
				rs.Proposal = &types.Proposal{}
			}
			s.progress.advance(&rs, s.courier.silent)
			if rs.Step <= cstypes.RoundStepPropose {
				signal(s.courier.wake)
			}
		}
	}
}

// cast gives consensus a vote that was withheld, as if a peer had brought it.
func (s *stock) cast(vote *types.Vote) {
	reactor := s.node.ConsensusReactor()
	from := reactor.InitPeer(mock.NewPeer(nil))
	reactor.Receive(p2p.Envelope{Src: from, ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote.ToProto()}})
}

func (s *stock) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	return &abci.ResponseInfo{}, nil // A restart replays every block.
}

func (s *stock) PrepareProposal(_ context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	now := s.progress.get()
	if now.height != req.Height {
		now.round = 0
	} else if now.step >= cstypes.RoundStepPrecommit {
		now.round++ // The news of this round is still on its way.
	}
	if s.cfg.Gather != nil && now.round == 0 {
		ctx, cancel := context.WithTimeout(s.ctx, s.progress.floor-leastTimeout)
		s.cfg.Gather(ctx, uint64(req.Height))
		cancel()
	}
	const framing = 8 * maxBlockEntries
	return &abci.ResponsePrepareProposal{Txs: s.pool.take(min(MaxBlockBytes>>min(now.round, 4), int(req.MaxTxBytes)-framing))}, nil
}

func (s *stock) ProcessProposal(_ context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	r := s.chain.latest()
	if !withinLimits(req.Txs, r.size()) {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	s.proposed.Store(req.Height)
	if s.cfg.Proposed != nil {
		s.cfg.Proposed(r.block(req.Height, req.Time, req.ProposerAddress, req.Txs))
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

func (s *stock) FinalizeBlock(_ context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	block := s.chain.latest().block(req.Height, req.Time, req.ProposerAddress, req.Txs)
	s.recent.add(block)
	s.cfg.Watch.Decided(block, time.Since(s.progress.get().heightSince))
	s.pool.onBlock(req.Height, req.Txs)
	if err := s.clearance.onBlock(req.Height, req.Txs); err != nil {
		s.fail(err)
	}
	return &abci.ResponseFinalizeBlock{TxResults: emptyResults(len(req.Txs))}, nil
}

func (s *stock) readBlock(height int64) (Block, error) {
	b := s.node.BlockStore().LoadBlock(height)
	if b == nil {
		return Block{}, fmt.Errorf("block %d is missing", height)
	}
	return s.chain.latest().block(height, b.Time, b.ProposerAddress, b.Txs.ToSliceOfBytes()), nil
}

// byAddress is the order in which a stock node lets equal validators propose.
func (r *roster) byAddress() []int {
	return slices.SortedFunc(slices.Values(r.turns), func(a, b int) int {
		return bytes.Compare(r.keys[a].Address(), r.keys[b].Address())
	})
}

// A durableSigner syncs its last signature itself, since the stock write-ahead log is another file.
type durableSigner struct{ *signer }

func (s durableSigner) SignProposal(chainID string, p *cmtproto.Proposal) error {
	return cmp.Or(s.signer.SignProposal(chainID, p), s.disk.sync())
}

func (s durableSigner) SignVote(chainID string, v *cmtproto.Vote) error {
	return cmp.Or(s.signer.SignVote(chainID, v), s.disk.sync())
}
