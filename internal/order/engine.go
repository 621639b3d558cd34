package order

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
)

// An engine is a stock CometBFT node, with its own gossip, block sync, stores
// and write-ahead log. It has no mempool, and calls nobody by itself.
type engine struct {
	*Comet
	node   *node.Node
	config *config.Config
	// consensus is the node's state machine. While it calls the app or the
	// signer, they may read its exported fields.
	consensus *consensus.State
	guard     *guard
	log       cometLogger
}

// engineConfig has the settings that were measured at 400 validators. See journal/stock-or-ours.md.
func engineConfig(cfg Config) *config.Config {
	c := config.DefaultConfig().SetRoot(cfg.Dir)
	c.Moniker, c.RPC.ListenAddress, c.TxIndex.Indexer, c.Mempool.Type = "tallyhall", "", "null", config.MempoolTypeNop
	c.Storage.DiscardABCIResponses, c.EventBusBufferCapacity = true, 4096
	// Consensus runs while blocks are fetched, so a peer that lies about its height holds nothing up.
	c.BlockSync.AdaptiveSync = true

	// Its only peers are tunnels, which are limited in number and speed already.
	p := c.P2P
	p.ListenAddress, p.PexReactor, p.AddrBookStrict, p.AllowDuplicateIP = "tcp://127.0.0.1:0", false, false, true
	p.MaxNumInboundPeers, p.SendRate, p.RecvRate = 1<<10, 1<<30, 1<<30
	p.FlushThrottleTimeout, p.MaxPacketMsgPayloadSize = 5*time.Millisecond, 32<<10

	c.Consensus.WalPath, c.Consensus.TimeoutCommit = filepath.Join(walDir, "wal"), cfg.Pace
	c.Consensus.PeerGossipSleepDuration = 5 * time.Millisecond
	c.Consensus.BlockTimeTolerance = 0 // A wrong clock must not make a node refuse blocks.
	return c
}

func newEngine(c *Comet, app *app) (_ *engine, err error) {
	defer catch(&err)
	e := &engine{Comet: c, config: engineConfig(c.cfg), guard: newGuard(c), log: cometLogger{c.disk.fuse, new(atomic.Value)}}
	c.engine = e // The app needs it for a block that was saved and not yet applied.
	genesis := func() (*types.GenesisDoc, error) { return genesisOf(c.cfg, c.chain), nil }
	e.node, err = node.NewNode(e.config, c.signer, &p2p.NodeKey{PrivKey: c.tunnels.key}, proxy.NewLocalClientCreator(app),
		genesis, c.disk.provide, node.DefaultMetricsProvider(e.config.Instrumentation), e.log, e.guardReactors)
	if err != nil {
		return nil, err
	}
	parts, err := e.node.ConfigureRPC() // No server is started. This is how a node shows its state machine.
	if err != nil {
		return nil, err
	}
	e.consensus = parts.ConsensusState.(*consensus.State)
	app.setTimeouts(position{height: c.disk.height() + 1})
	return e, mendWAL(e.config.Consensus.WalFile(), c.disk.height())
}

// guardReactors puts the guard before the two reactors that are needed, and
// takes out the two that are not.
func (e *engine) guardReactors(n *node.Node) {
	fetcher, _ := n.Switch().Reactor("BLOCKSYNC")
	node.CustomReactors(map[string]p2p.Reactor{
		"CONSENSUS": guardedConsensus{n.ConsensusReactor(), e.guard},
		"BLOCKSYNC": guardedSync{fetcher.(*blocksync.Reactor), e.guard},
		"EVIDENCE":  p2p.NewBaseReactor("no evidence", &p2p.BaseReactor{}),
		"STATESYNC": p2p.NewBaseReactor("no state sync", &p2p.BaseReactor{}),
	})(n)
}

// catch turns a panic into an error. That is how CometBFT reports a store that fails.
func catch(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("CometBFT stopped: %v", cause)
	}
}

const walDir = "wal"

// mendWAL starts the write-ahead log afresh unless it ends within the open
// height. CometBFT would go on with such a one, but could not replay it later.
func mendWAL(file string, head int64) error {
	wal, err := consensus.NewWAL(file)
	if err != nil {
		return err
	}
	ends := func(height int64) bool {
		rest, found, _ := wal.SearchForEndHeight(height, &consensus.WALSearchOptions{IgnoreDataCorruptionErrors: true})
		return found && rest.Close() == nil
	}
	fits := ends(head) && !ends(head+1)
	wal.Group().Close()
	if fits {
		return nil
	}
	if err := os.RemoveAll(filepath.Dir(file)); err != nil {
		return err
	}
	if wal, err = consensus.NewWAL(file); err != nil {
		return err
	}
	defer wal.Group().Close()
	return wal.WriteSync(consensus.EndHeightMessage{Height: head})
}

// start replays the open height, which may decide a block, and then runs.
func (e *engine) start() (err error) {
	defer catch(&err)
	steps, err := e.node.EventBus().SubscribeUnbuffered(context.Background(), "order", types.EventQueryNewRoundStep)
	if err != nil {
		return err
	}
	go e.followSteps(steps)

	// CometBFT does not say which port it was given, so it is told a free one.
	probe, err := listenLocally()
	if err != nil {
		return err
	}
	e.tunnels.entrance = probe.Addr().String()
	e.config.P2P.ListenAddress = "tcp://" + e.tunnels.entrance
	if err := errors.Join(probe.Close(), e.node.Start()); err != nil {
		return err
	}
	go func() {
		e.consensus.Wait()
		e.fail(fmt.Errorf("consensus stopped (if the disk is full, make room and start the node again): %v", e.log.lastError.Load()))
	}()
	return nil
}

func listenLocally() (*net.TCPListener, error) {
	return net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
}

// stop ends consensus first. Block sync may be waiting for its answer, and is
// released only by that, if it has failed.
func (e *engine) stop() error {
	return errors.Join(e.node.ConsensusReactor().Stop(), e.node.Stop())
}

// followSteps tells the rest of the log where consensus is, a moment later.
func (e *engine) followSteps(steps types.Subscription) {
	named := map[string]cstypes.RoundStepType{}
	for step := cstypes.RoundStepNewHeight; step <= cstypes.RoundStepCommit; step++ {
		named[step.String()] = step
	}
	for {
		select {
		case <-steps.Canceled():
			return
		case event := <-steps.Out():
			news := event.Data().(types.EventDataRoundState)
			at, step := position{news.Height, news.Round}, named[news.Step]
			if was := e.progress.get(); at.height == was.height && at.round > was.round && step != cstypes.RoundStepCommit {
				e.cfg.Watch.RoundFailed()
			}
			e.progress.advance(at, step)
			if step <= cstypes.RoundStepPropose {
				signal(e.courier.wake)
			}
		}
	}
}

// A cometLogger keeps CometBFT quiet: most of what it calls an error is a peer's doing.
// But when its write-ahead log cannot be written, it only logs that, and goes on
// without voting. So an error of the file system blows the fuse.
type cometLogger struct {
	*fuse
	lastError *atomic.Value // of consensus, for when it stops; nil for other modules
}

func (cometLogger) Debug(string, ...any) {}
func (cometLogger) Info(string, ...any)  {}
func (cometLogger) Warn(string, ...any)  {}

func (l cometLogger) With(fields ...any) cmtlog.Logger {
	if len(fields) == 2 && fields[0] == "module" && fields[1] != "consensus" {
		l.lastError = nil
	}
	return l
}

func (l cometLogger) Error(message string, fields ...any) {
	l.logger.Debug(message, fields...)
	for _, field := range fields {
		if err, ok := field.(error); ok && isDiskFailure(err) {
			l.blow(err)
		}
	}
	if l.lastError != nil {
		l.lastError.Store(fmt.Sprint(message, " ", fields[:min(2, len(fields))]))
	}
}

func isDiskFailure(err error) bool {
	_, ofFile := errors.AsType[*fs.PathError](err)
	return ofFile && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrClosed)
}
