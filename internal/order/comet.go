package order

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// Comet is one validator's view of the log, as a CometBFT node orders it. It is
// safe for concurrent use.
//
//	Append ─▶ pool ─▶ courier ─▶ the next proposers' pools
//	                                           │
//	peers ◀─▶ tunnels ◀─▶ guard ◀─▶ CometBFT ◀─┘
//	                                 │    └──▶ signer, once the clearance allows
//	                                 ▼
//	                                disk ─▶ Block
type Comet struct {
	cfg   Config
	ctx   context.Context
	fail  context.CancelCauseFunc
	close func() error

	engine    *engine
	work      chan struct{} // tells a waiting proposer that there is something to propose
	progress  *progress
	signer    *signer
	clearance *clearance

	chain      *chain
	motion     atomic.Pointer[motion]
	regrouping sync.Mutex
	regrouped  chan struct{} // tells peers that the company has changed

	disk    *disk
	recent  recent
	newest  atomic.Pointer[types.SignedHeader] // nil before the first block
	pool    *pool
	missing atomic.Int64 // the last height that this node wanted, and a peer had pruned

	mesh    *mesh.Mesh
	conduct *conduct
	tunnels *tunnels
	courier *courier
	callers sync.RWMutex // held for reading while Config.Serve runs
}

// Open starts this validator's part in the log. It does not wait for peers.
func Open(cfg Config) (*Comet, error) { return open(cfg, vfs.Default) }

func open(cfg Config, fs vfs.FS) (_ *Comet, err error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	c := &Comet{cfg: cfg, work: make(chan struct{}, 1), regrouped: make(chan struct{}, 1)}
	if c.mesh, err = mesh.Listen(cfg.Listen, cfg.Key); err != nil {
		return nil, fmt.Errorf("listening for the log's peers: %w", err)
	}
	if c.disk, err = openDisk(cfg, fs); err != nil {
		return nil, errors.Join(err, c.mesh.Close())
	}
	c.ctx, c.fail = context.WithCancelCause(c.disk.fate)
	if err = c.assemble(); err == nil {
		err = c.start()
	}
	if isDiskFailure(err) {
		c.disk.blow(err)
	}
	if err != nil {
		c.fail(err) // An earlier cause stays: CometBFT passes errors on as mere text.
		return nil, errors.Join(fmt.Errorf("starting the log in %s: %w", cfg.Dir, c.Err()), c.mesh.Close(), c.disk.close())
	}
	return c, nil
}

// assemble builds the parts, at the height where the disk left off.
func (c *Comet) assemble() (err error) {
	mark, err := readMark(c.cfg)
	if err != nil {
		return err
	}
	if c.chain, err = openChain(c.cfg, c.disk, mark.Recoveries); err != nil {
		return err
	}
	last, err := c.resume()
	if err != nil {
		return err
	}
	head := c.disk.height()
	at := position{height: head + 1}
	c.recent.head, c.recent.grown = uint64(head), make(chan struct{})
	c.newest.Store(last)
	c.progress = newProgress(at, c.chain.at(at.height))
	c.pool = newPool(c.cfg.Self, c.cfg.Self+1, at.height)
	c.conduct = newConduct(c.cfg, c.mesh, func() bool { return c.progress.get().halted() })
	c.tunnels, c.courier = newTunnels(c), newCourier(c)
	app := &app{Comet: c}
	c.signer = newSigner(c.cfg, mark, app, c.fail)
	c.clearance = &clearance{key: c.cfg.Key, chainID: c.chain.id, signer: c.signer, pool: c.pool}
	c.clearance.offerNonce(head)
	c.chain.grown = c.onEpoch
	c.regroup()
	c.leaveIfPast(head)
	c.engine, err = newEngine(c, app)
	return err
}

func (c *Comet) start() error {
	if err := c.engine.start(); err != nil {
		return err
	}
	c.signer.endReplay()
	c.close = sync.OnceValue(func() error {
		c.fail(ErrClosed)
		err := errors.Join(c.mesh.Close(), c.engine.stop())
		c.callers.Lock()
		defer c.callers.Unlock()
		return errors.Join(err, c.disk.close())
	})

	peers, inquiries := newPeers(c), newInquiries(c)
	go c.mesh.Serve(c.ctx,
		mesh.Service{Name: peers.service(), Serve: peers.serve},
		mesh.Service{Name: c.courier.service(), Serve: c.courier.serve},
		mesh.Service{Name: inquiries.service(), Serve: inquiries.serve, Public: true},
		mesh.Service{Name: c.callService(), Serve: c.serveCall})
	go peers.run()
	go inquiries.run()
	go c.courier.run()
	go c.reviveHaltedLog()
	return nil
}

// Append offers an entry and returns at once. The caller must not modify it
// afterwards. The log keeps offering the entry until it is in a block, but
// forgets it in a restart, so only [Comet.Block] can tell that it arrived.
func (c *Comet) Append(entry []byte) error {
	if err := c.Err(); err != nil {
		return err
	}
	if len(entry) == 0 || len(entry) > MaxEntryBytes {
		return ErrEntrySize
	}
	err := c.pool.add(c.cfg.Self, 0, entryTx(entry))
	signal(c.courier.wake)
	signal(c.work)
	return err
}

// Voting reports whether this node is a member, and has proved, since it started,
// that it can sign without contradicting an earlier run.
func (c *Comet) Voting() bool {
	return c.Err() == nil && c.clearance.granted() && c.servesIn(c.chain.at(c.progress.get().height))
}

// Done is closed once the log has failed or was closed.
func (c *Comet) Done() <-chan struct{} { return c.ctx.Done() }

// Err says why Done is closed: [ErrClosed] or the failure. It is nil before.
func (c *Comet) Err() error { return context.Cause(c.ctx) }

// Close stops the log and releases its files and sockets.
func (c *Comet) Close() error { return c.close() }

// signal wakes whoever waits on a channel of capacity one, without blocking.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// sleep reports whether ctx outlasted d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
