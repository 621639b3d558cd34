// Package node wires one validator together.
//
//	   ┌────────── requests ────────── api ◀── reads ──┐
//	   ▼                                               │
//	outbox ──▶ log ──▶ inspector ──▶ replica (hall, seals, store)
//	 ▲  ▲                             │    │
//	 │  └────────── shares ───────────┘    │ duties
//	 └───────────── votes ───── runner ◀───┘
//
// A node has no shutdown to get right: stopping it and killing it are the same,
// and it starts again from its checkpoint and the log. If the log has been
// pruned past that, it fetches a snapshot and starts again from there.
//
//	starting        node.go log.go address.go hooks.go
//	each block      follow.go timetable.go work.go seals.go epochs.go checkpoints.go records.go archive.go
//	too far behind  rescue.go backfill.go
//	when it breaks  damage.go forks.go halt.go diverged.go
//	what it serves  serve.go backend.go proofs.go metrics.go commands.go orders.go calls.go transcripts.go
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/api/accesslog"
	"github.com/tallyhall/tallyhall/internal/api/statements"
	"github.com/tallyhall/tallyhall/internal/api/webhook"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/judge/lookout"
	"github.com/tallyhall/tallyhall/internal/judge/runner"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/node/custody"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/outbox"
	"github.com/tallyhall/tallyhall/internal/node/pace"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/node/snapshot"
	"github.com/tallyhall/tallyhall/internal/node/transcripts"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/archive"
	"github.com/tallyhall/tallyhall/internal/web"
)

type node struct {
	home    *home.Home
	hooks   Hooks
	logger  *slog.Logger
	metrics *metrics

	store     *store.Store
	cold      *store.Cold      // nil if old vote records are dropped
	archive   *archive.Archive // nil if there is none
	replica   *replica.Replica
	log       *order.Comet
	outbox    *outbox.Outbox
	runner    *runner.Runner
	pages     *web.Fetcher
	notebook  *runner.Notebook
	webhooks  *webhook.Board
	keeper    *statements.Keeper
	accessLog *accesslog.File
	pace      pace.Meter
	workload  order.Workload
	roll      rollCall
	survey    survey

	transcripts *transcripts.Store

	donor      atomic.Pointer[snapshot.Donor] // nil until the log is open
	fetched    *snapshot.Snapshot             // to be installed
	peerAtWork atomic.Bool                    // see [snapshot.Donor.AtWork]
	forgone    atomic.Uint64                  // see [api.Health]

	archiveFailing, adoptionFailing atomic.Bool // at the last try

	address     address // that the epochs on file gave it
	beganAdrift bool    // it could not listen there. Its original may be running, so it does no work until it votes.

	post      post        // belongs to the goroutine that applies blocks
	shareless atomic.Bool // it lacks its share of the seal's key for this epoch

	had           replica.Reach             // by its store, at the start
	hadBlocks     uint64                    // by that or its log
	damagedAt     int64                     // in Unix seconds; 0 unless this process began with damaged data, or has given up a state that had diverged
	knownRecovery time.Time                 // the last that it knew of when this process began
	rebuilding    atomic.Bool               // damaged data has been set aside, and it has not caught up since
	moved         atomic.Pointer[time.Time] // when it last applied a block, or else started
	divergence    divergence
	level         level
	fork          atomic.Pointer[seal.Fork] // the first that is found
	forked        chan struct{}             // closed by then
	suspicions    chan error                // the latest damage that a backup met
	comparisons   peerLimiter
	backingUp     sync.Mutex
	copying       sync.Mutex // held for a backup's copies, between which the log must not be pruned
	oldRecords    sync.Mutex // or one that came during a move to cold storage or the archive could be dropped uncopied

	lookout     sharedLookout
	signed      func()                    // lets the outbox go on, once the block being applied has its share
	proposals   chan order.Block          // the latest
	flooded     chan []byte               // see [node.onFlooded]
	drawing     chan seal.SignedRoot      // that have come ahead of the log
	checkpoints chan *replica.Checkpoint  // to be saved
	working     atomic.Pointer[time.Time] // when it last took a block's duties; nil while it is behind
}

// Run runs the validator until ctx ends, or until its disk fails. It logs to
// standard error. If its data proves damaged, it executes this program afresh.
func Run(ctx context.Context, h *home.Home, hooks Hooks) error {
	lock, err := h.Lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := h.CheckFormat(); err != nil {
		return err
	}
	logger := h.Settings.Logger(os.Stderr)
	if err := custody.Settle(ctx, h, logger); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return fmt.Errorf("set damaged data aside: %w", err)
	}
	recovered, err := lastRecovery(h)
	if err != nil {
		return err
	}
	damaged := custody.Copies(h)
	sleep(ctx, time.Duration(damaged-1)*rebuildBackoff)
	if mended, err := h.MendEpochs(); err != nil {
		return fail(ctx, logger, err)
	} else if mended {
		logger.Warn("epochs.json is damaged, or of another genesis; it is kept as epochs.json.damaged, and will be written again")
	}
	var damagedAt int64
	if damaged > 0 {
		damagedAt = time.Now().Unix()
	}
	cold := coldRecords(h)
	archived, err := h.OpenArchive("node")
	if err != nil {
		return fail(ctx, logger, err)
	}
	var diverged error
	var leastSnapshot uint64
	for {
		n := newNode(h, hooks, logger)
		n.damagedAt, n.knownRecovery, n.cold, n.archive = damagedAt, recovered, cold, archived
		n.rebuilding.Store(damaged > 0)
		n.divergence.cause, n.divergence.leastSnapshot = diverged, leastSnapshot
		err := n.live(ctx)
		diverged, leastSnapshot = nil, 0
		switch {
		case errors.Is(err, errOutrun):
			if err := store.DropUnsealed(vfs.Default, h.StoreDir()); err != nil {
				return fail(ctx, logger, err)
			}
			leastSnapshot, damagedAt = n.divergence.newestSeal.Load(), time.Now().Unix()
		case errors.Is(err, seal.ErrDiverged):
			diverged = err
		case nextStep(err) != "":
			return n.halted(ctx, err)
		case err != nil:
			return fail(ctx, logger, err)
		case n.fetched == nil:
			return nil
		case !n.rebuilding.Load():
			damaged = 0
		}
	}
}

func newNode(h *home.Home, hooks Hooks, logger *slog.Logger) *node {
	n := &node{
		home: h, hooks: hooks, logger: logger, signed: func() {}, suspicions: make(chan error, 1),
		drawing:   make(chan seal.SignedRoot, sealsAhead),
		proposals: make(chan order.Block, 1), checkpoints: make(chan *replica.Checkpoint, 1), forked: make(chan struct{}),
		flooded: make(chan []byte, maxFlooded),
	}
	n.keeper, n.accessLog = n.newKeeper(), accesslog.New(h.AccessLogFile(), accessLogBytes)
	n.lookout.Lookout = lookout.New(h.Settings.Self)
	n.moved.Store(new(time.Now()))
	return n
}

// live runs the node from its disk, until it stops or has installed a snapshot.
func (n *node) live(ctx context.Context) (err error) {
	h, hooks := n.home, n.hooks
	if fork, err := h.Fork(); err != nil {
		return err
	} else if fork != nil {
		return fork
	}
	pages, err := web.New(h.Settings.Web)
	if err != nil {
		return fmt.Errorf("the web settings: %w", err)
	}
	defer pages.Close()
	n.pages = pages
	if settings := pages.InDoubt(); settings != nil {
		n.logger.Warn("a page that has the value of one of these settings is unavailable; list those that are no keys under not_secret", "settings", settings)
	}
	reader, err := model.New(h.Settings.Model)
	if err != nil {
		return fmt.Errorf("the model settings: %w", err)
	}
	defer reader.Close()
	if n.webhooks, err = webhook.Open(h.WebhooksFile(), h.Settings.Webhooks, api.WebhookSockets(), api.Ledger(backend{n}, h.Settings.Self), n.logger); err != nil {
		return fmt.Errorf("the webhooks: %w", err)
	}

	if n.store, err = store.Open(vfs.Default, h.StoreDir()); err != nil {
		return err
	}
	n.store.Halt = func(err error) { n.abort(ctx, err) }
	defer func() { err = cmp.Or(err, n.store.Close()) }()
	if err := n.useArchive(); err != nil {
		return err
	}
	if n.replica, err = replica.Open(h.Network, h.Genesis, h.Settings.Self, n.store); err != nil {
		return err
	}
	n.replica.Listener, n.replica.Cold, n.metrics = n, n.cold, newMetrics(n)
	n.outbox = outbox.New(outbox.Config{
		Network: h.Network, Self: h.Settings.Self, Key: h.Keys.Signing, Model: modelName(h.Settings.Model),
		Append: func(entry []byte) error { return n.log.Append(entry) },
		Demand: n.demand,
		Landed: n.metrics.landed, Rewrite: hooks.Send,
	})
	n.transcripts = n.newTranscripts()
	cfg, err := n.logConfig()
	if err != nil {
		return err
	}
	log, err := n.openLog(cfg)
	if err != nil {
		return fmt.Errorf("open the log: %w", err)
	}
	defer func() { err = cmp.Or(err, log.Close()) }()

	n.log = log
	donor := snapshot.NewDonor(n.store, log.Anchor)
	donor.AtWork = n.isAtWork
	if hooks.Donor != nil {
		hooks.Donor(donor)
	}
	n.donor.Store(donor)
	n.notebook = runner.NewNotebook(h.GroundsDir(), len(h.Genesis.Validators), n.logger)
	n.runner = runner.New(judge.Config{
		Self: h.Settings.Self, Secret: [32]byte(h.Keys.Salt), Slots: h.Settings.Slots, Pace: n.pace.Seats, Transcribe: n.transcribe,
	}, pages, reader, n.notebook, n.outbox.Say)
	switch err := n.run(ctx); {
	case err == nil:
		return nil
	case errors.Is(err, ErrRemoved), errors.Is(err, order.ErrRemoved):
		return n.leave(ctx)
	case !errors.Is(err, errRescued):
		return n.blameFork(ctx, err)
	}
	if err := log.Close(); err != nil {
		return err
	}
	return n.install(n.fetched, cfg)
}

func (n *node) run(parent context.Context) error {
	settings := n.home.Settings
	n.logger.Info("starting", "network", n.home.Network.String(), "api", settings.API,
		"checkpoint", n.replica.Now().Height, "log", n.log.Head())
	if n.hooks.Start != nil {
		n.hooks.Start(Voice{Say: n.outbox.Say, Append: n.log.Append})
	}

	had, err := replica.ReachOf(n.store)
	if err != nil {
		return err
	}
	n.had, n.hadBlocks = had, max(had.Applied, n.log.Head())
	if n.divergence.cause != nil {
		return n.standBy(parent)
	}

	parts, ctx := errgroup.WithContext(parent)
	blocks, previews, toKeep := make(chan *replica.Block, blocksAhead), make(chan *replica.Block, 1), make(chan decided)
	parts.Go(func() error { return n.inspectBlocks(ctx, blocks) })
	parts.Go(func() error { return n.decideBlocks(ctx, blocks, previews, toKeep) })
	parts.Go(func() error { n.keepBlocks(toKeep); return nil })
	parts.Go(func() error { return n.previewBlocks(ctx, previews) })
	parts.Go(func() error { return n.followSeals(ctx) })
	parts.Go(func() error { return n.saveCheckpoints(ctx) })
	if n.archive != nil {
		parts.Go(func() error { return n.tendArchive(ctx) })
	} else {
		parts.Go(func() error { return n.retireRecords(ctx) })
	}
	parts.Go(func() error { return n.retireGrounds(ctx) })
	parts.Go(func() error { return n.rescue(ctx) })
	parts.Go(func() error { return n.backfill(ctx) })
	parts.Go(func() error { return n.mendRecords(ctx) })
	parts.Go(func() error { return n.repeatChanges(ctx) })
	parts.Go(func() error { return n.followAddress(ctx) })
	parts.Go(func() error { return n.scrub(ctx) })
	parts.Go(func() error { return n.keepSums(ctx) })
	parts.Go(func() error { return n.followSuspicions(ctx) })
	parts.Go(func() error { return n.awaitRebuilt(ctx) })
	parts.Go(func() error { return n.watchForForks(ctx) })
	parts.Go(func() error { return n.watchForRecoveries(ctx) })
	parts.Go(func() error { return n.tellTrouble(ctx) })
	parts.Go(func() error { n.outbox.Run(ctx); return nil })
	parts.Go(func() error { n.weedAppeals(ctx); return nil })
	parts.Go(func() error { n.foreseeAppeals(ctx); return nil })
	parts.Go(func() error { n.pace.Run(ctx); return nil })
	parts.Go(func() error { n.runner.Run(ctx); return nil })
	parts.Go(func() error { n.webhooks.Run(ctx, api.Feed(backend{n})); return nil })
	parts.Go(func() error { n.transcripts.Run(ctx); return nil })
	parts.Go(func() error { n.keeper.Run(ctx); return nil })
	parts.Go(func() error { n.accessLog.Run(ctx, n.logger); return nil })
	parts.Go(func() error { return n.serveAPI(ctx) })
	parts.Go(func() error { return n.serveCommands(ctx) })
	parts.Go(func() error { return n.serveMetrics(ctx, n.metrics.handler) })
	if settings.Pprof != "" {
		parts.Go(func() error { return serve(ctx, settings.Pprof, operatorConnections, profiler(), "", "") })
	}

	err = parts.Wait()
	if parent.Err() != nil && errors.Is(err, parent.Err()) {
		n.logger.Info("stopping", "height", n.replica.Now().Height)
		return nil
	}
	return err
}
