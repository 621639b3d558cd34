package node

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/judge/runner"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/steering"
)

// metrics count from the start of this process, replayed blocks included,
// unless their help says otherwise.
type metrics struct {
	handler http.Handler

	applySeconds, appendSeconds                        prometheus.Histogram
	batches, skipped, seals, broughtSeals, falseShares prometheus.Counter
	earlySeals, earlyAppeals, earlyReveals             prometheus.Counter
	final, undetermined                                prometheus.Counter
	answerSeconds, waitSeconds                         prometheus.Histogram
	questionTokens                                     prometheus.Histogram
	checkpointBytes                                    prometheus.Gauge

	syncSeconds, storeSeconds, intervalSeconds, blockBytes                        prometheus.Histogram
	gatherSeconds                                                                 prometheus.Histogram
	failedRounds, lateAggregators, streamedBlocks, bans, doubleSignatures, scrubs prometheus.Counter

	laps                                                            laps
	proposalSeconds, partsSeconds, prevoteSeconds, precommitSeconds prometheus.Histogram
	previewSeconds, responseSeconds                                 prometheus.Histogram
}

func newMetrics(n *node) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), spendingMetrics{n})
	own := promauto.With(prometheus.WrapRegistererWithPrefix("tallyhall_", registry))
	counter := func(name, help string) prometheus.Counter {
		return own.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	waits := func(name, help string) prometheus.Histogram { // up to a year, as a window or a patience may be
		return own.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(2, 1.5, 42)})
	}
	seconds := func(name, help string, least float64) prometheus.Histogram {
		return own.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(least, 1.5, 20)})
	}
	gauge := func(name, help string, read func() float64) {
		own.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	total := func(name, help string, read func() uint64) {
		own.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}

	spent := func(name, help string, of func(runner.Counts) time.Duration) {
		own.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return of(n.runner.Counts()).Seconds() })
	}

	gauge("height", "The last block applied.", func() float64 { return float64(n.replica.Now().Height) })
	gauge("log_height", "The last block received.", func() float64 { return float64(n.log.Head()) })
	gauge("log_base", "The oldest block kept.", func() float64 { return float64(n.log.Base()) })
	gauge("near_peers", "Peers within a round trip of 30 ms.", func() float64 { near, _ := n.log.Peers(); return float64(near) })
	gauge("far_peers", "Peers that are further away.", func() float64 { _, far := n.log.Peers(); return float64(far) })
	inHall := func(name, help string, of func(*hall.Hall) float64) {
		gauge(name, help, func() (value float64) {
			n.replica.Read(func(h *hall.Hall) { value = of(h) })
			return value
		})
	}
	inHall("open_questions", "Questions that have not ended.", func(h *hall.Hall) float64 { return float64(h.Open()) })
	pulse := func(name, help string, of func(steering.Pulse) float64) {
		inHall(name, help, func(h *hall.Hall) float64 { return of(h.Pulse()) })
	}
	pulse("benched_validators", "Validators that are benched, for poor standing.", func(p steering.Pulse) float64 { return float64(p.Benched) })
	pulse("late_validators", "Validators that are a little behind the log, and get no new seats meanwhile.", func(p steering.Pulse) float64 { return float64(p.Late) })
	pulse("absent_validators", "Validators whose batches have stopped.", func(p steering.Pulse) float64 { return float64(p.Absent) })
	pulse("troubled_validators", "Validators that report trouble with their models or the web.", func(p steering.Pulse) float64 { return float64(p.Troubled) })
	pulse("open_hearings", "Hearings that are under way.", func(p steering.Pulse) float64 { return float64(p.Hearings) })
	gauge("stated_pace", "Seats that this validator says it can apply a second.", func() float64 { return float64(n.pace.Seats()) })
	pulse("middle_pace", "Seats that the middle validator says it can apply a second, or 0 until enough have said.", func(p steering.Pulse) float64 { return float64(p.Pace) })
	pulse("seat_budget", "Seats that the network may call a second.", func(p steering.Pulse) float64 { return float64(p.Budget) })
	pulse("seat_credit", "Seats that it could call at once. At 0 or less, the budget binds.", func(p steering.Pulse) float64 { return float64(p.Credit) })
	pulse("waiting_hearings", "Hearings that wait for credit.", func(p steering.Pulse) float64 { return float64(p.Waiting) })
	total("seats_called_total", "Seats that the network has called.", func() (called uint64) {
		n.replica.Read(func(h *hall.Hall) { called = h.Pulse().Called })
		return called
	})
	pulse("pressure_seconds", "How long new work would queue for the middle validator's model.", func(p steering.Pulse) float64 { return p.Pressure.Seconds() })
	pulse("step_seconds", "Typical time from a duty to its record on the log.", func(p steering.Pulse) float64 { return p.Step.Seconds() })
	pulse("congestion_share", "Share of the busiest applications' new questions that is refused, since blocks are slow and large.", func(p steering.Pulse) float64 { return p.Congestion })
	pulse("missed_share", "Share of first seats that are late, or differ from the others.", func(p steering.Pulse) float64 { return p.Misses })
	gauge("validators", "Validators in the network.", func() float64 { return float64(n.replica.Epoch().Size()) })
	gauge("epoch", "The number of the present epoch; the genesis is 0.", func() float64 { return float64(n.replica.Epoch().Number) })
	gauge("share_missing", "1 while this validator lacks its share of the seal's key for the present epoch.", func() float64 { return oneIf(n.shareless.Load()) })
	inHall("disputed_questions", "Accepted questions under appeal.", func(h *hall.Hall) float64 { return float64(h.Census().Disputed) })
	inHall("shelved_questions", "Open questions that wait on disk.", func(h *hall.Hall) float64 { return float64(h.Census().Shelved) })
	inHall("parked_questions", "Questions that are waiting out a fault.", func(h *hall.Hall) float64 { return float64(h.Census().Parked) })
	inHall("benched", "1 while this validator is benched.", func(h *hall.Hall) float64 {
		all := h.Validators()
		return oneIf(int(n.home.Settings.Self) < len(all) && all[n.home.Settings.Self].Benched)
	})
	inHall("convicted_validators", "Validators that have sent a false share of a seal.", func(h *hall.Hall) (convicted float64) {
		for _, v := range h.Validators() {
			convicted += oneIf(v.FalseShares > 0)
		}
		return convicted
	})
	gauge("caught_up", "1 while this validator is taking duties.", func() float64 { return oneIf(n.caughtUp()) })
	gauge("missing_blocks", "Blocks whose results this validator has yet to fetch, after a snapshot. It votes meanwhile, but is not ready.", func() float64 {
		hole := n.store.Hole()
		return float64(hole.Last.Height - min(hole.After.Height, hole.Last.Height))
	})
	gauge("archive_failing", "1 if the last try to move history to the archive, or to check it there, failed.", func() float64 {
		return oneIf(n.archiveFailing.Load() || n.adoptionFailing.Load() && n.lacksHistory())
	})
	gauge("archive_copied_height", "The last block whose history is in the archive.", func() float64 { copied, _ := n.store.Copied(); return float64(copied) })
	gauge("archive_dropped_height", "The last block whose history has left this disk.", func() float64 { return float64(n.store.Floor()) })
	total("archive_read_errors_total", "Reads of archived history that failed.", func() uint64 {
		if n.archive == nil {
			return 0
		}
		return n.archive.FailedReads()
	})
	gauge("halted", "1 once this validator has stopped on purpose; it then has no other metric.", func() float64 { return 0 })
	gauge("rebuilding", "1 while this validator is replacing damaged data from its peers.", func() float64 { return oneIf(n.rebuilding.Load()) })
	gauge("damaged_at_seconds", "When this process began to replace damaged data, in Unix time; 0 if it has not.", func() float64 { return float64(n.damagedAt) })
	gauge("unrepaired_keepers", "Validators that may lack statements which this one has, and which they should keep.", func() float64 { return float64(n.keeper.Unrepaired(context.Background())) })
	gauge("overloaded", "1 while this validator refuses new questions.", func() float64 { return oneIf(backend{n}.Health().Overloaded) })
	gauge("model_backlog_seconds", "How long new work would queue for the model.", func() float64 { return n.runner.Backlog().Seconds() })
	total("log_bytes_total", "Bytes of entries on the log, since the genesis.", n.replica.LogBytes)
	total("fetches_total", "Pages fetched, or tried.", func() uint64 { return n.runner.Counts().Fetches })
	total("fetch_errors_total", "Fetches that failed.", func() uint64 { return n.runner.Counts().FetchErrors })
	total("fetch_rate_waits_total", "Fetches that were put off, since they got no turn at their site's rate.", func() uint64 { return n.runner.Counts().RateWaits })
	total("model_calls_total", "Calls to the model.", func() uint64 { return n.runner.Counts().Calls })
	total("votes_total", "Votes that this validator has committed to.", func() uint64 { return n.runner.Counts().Votes })
	spent("fetch_seconds_total", "Time that fetches took, added up.", func(c runner.Counts) time.Duration { return c.FetchTime })
	spent("model_call_seconds_total", "Time that calls to the model took, added up.", func(c runner.Counts) time.Duration { return c.CallTime })
	spent("vote_seconds_total", "Time from each duty to its vote, added up.", func(c runner.Counts) time.Duration { return c.VoteTime })
	total("model_pages_total", "Pages that the model has read.", func() uint64 { return n.runner.Counts().PagesRead })
	total("model_input_tokens_total", "Tokens sent to the model, as its provider counts them.", func() uint64 { return n.runner.Counts().InputTokens })
	total("model_output_tokens_total", "Tokens in the model's replies.", func() uint64 { return n.runner.Counts().OutputTokens })
	total("model_cancelled_total", "Calls that were cancelled to free their slots, since no seat needed them any more.", func() uint64 { return n.runner.Counts().Cancelled })
	total("model_malformed_total", "Replies that could not be used.", func() uint64 { return n.runner.Counts().Malformed })
	total("model_errors_total", "Calls that failed or got a malformed reply.", func() uint64 { return n.runner.Counts().CallErrors })

	return &metrics{
		handler:       promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
		applySeconds:  seconds("block_apply_seconds", "Time to combine a block's seals, apply it and store its results.", 0.0005),
		appendSeconds: seconds("append_seconds", "Time from appending a batch to having applied its block.", 0.01),
		answerSeconds: waits("answer_seconds", "Time from a question's reaching the log to its first accepted answer, or to its end without one."),
		waitSeconds:   waits("wait_seconds", "Time from a question's reaching the log to its end."),
		questionTokens: own.NewHistogram(prometheus.HistogramOpts{
			Name: "question_tokens", Help: "Tokens that each ended question cost, input and output together.", Buckets: prometheus.ExponentialBuckets(1000, 2, 14),
		}),
		batches:      counter("batches_total", "Entries that counted."),
		skipped:      counter("skipped_entries_total", "Entries that were malformed, forged or stale."),
		scrubs:       counter("scrubs_total", "Times that all the data on disk has been read and found sound."),
		seals:        counter("seals_total", "Heights sealed."),
		broughtSeals: counter("brought_seals_total", "Seals that proposers had combined for the others."),
		earlySeals:   counter("early_seals_total", "Seals that this node had before the blocks that carried them."),
		earlyReveals: counter("early_reveals_total", "Votes that this validator revealed before its hall had applied the block that closed them."),
		earlyAppeals: counter("early_appeals_total", "Seats in appeals of which this validator learned before the log called it."),
		falseShares:  counter("false_shares_total", "Times that a validator was blamed for a seal share."),
		final:        counter("final_total", "Questions that ended final."),
		undetermined: counter("undetermined_total", "Questions that ended undetermined."),

		syncSeconds:      seconds("log_sync_seconds", "Time to make the log's disk durable before a vote or a proposal.", 0.0005),
		storeSeconds:     seconds("log_store_seconds", "Time to make a block durable on the log's disk, before it is read.", 0.0005),
		intervalSeconds:  seconds("block_interval_seconds", "Time between blocks, as they reached this node.", 0.01),
		gatherSeconds:    seconds("proposal_wait_seconds", "Time that this node, as proposer, waited for the answers to the block before.", 0.001),
		proposalSeconds:  seconds("block_proposal_seconds", "Time from one block's decision to the proposal of the next.", 0.001),
		partsSeconds:     seconds("block_parts_seconds", "Time from a proposal to having its whole block, checked.", 0.001),
		prevoteSeconds:   seconds("block_prevote_seconds", "Time from having a block to having the prevotes of two thirds.", 0.001),
		precommitSeconds: seconds("block_precommit_seconds", "Time from those prevotes to the block's decision.", 0.001),
		previewSeconds:   seconds("block_preview_seconds", "Time to check the signatures and read the votes in a proposed block.", 0.001),
		responseSeconds:  seconds("block_response_seconds", "Time from a block's decision to having its duties and its root.", 0.001),
		failedRounds:     counter("failed_rounds_total", "Rounds of consensus that this node left without a block."),
		streamedBlocks:   counter("streamed_blocks_total", "Blocks whose bytes reached this node ahead of their proposals."),
		lateAggregators:  counter("late_tellers_total", "Times that this node flooded votes, since the proposer had not collected them in time."),
		bans:             counter("peer_bans_total", "Times that this node has banned a peer for sending junk."),
		doubleSignatures: counter("double_signatures_total", "Validators that this node has seen sign twice at one step of the log."),
		blockBytes: own.NewHistogram(prometheus.HistogramOpts{
			Name: "block_bytes", Help: "Bytes of entries in a block.", Buckets: prometheus.ExponentialBuckets(1<<10, 2, 13),
		}),

		checkpointBytes: own.NewGauge(prometheus.GaugeOpts{Name: "checkpoint_bytes", Help: "Size of the last checkpoint, before compression."}),
	}
}

func (m *metrics) applied(block *replica.Block, applied replica.Applied, took time.Duration) {
	m.applySeconds.Observe(took.Seconds())
	m.batches.Add(float64(len(block.Batches)))
	m.skipped.Add(float64(block.Skipped))
	m.seals.Add(float64(len(applied.Block.Seals)))
	for _, batch := range block.Batches {
		m.broughtSeals.Add(float64(len(batch.Seals)))
	}
	m.falseShares.Add(float64(len(applied.Block.BadShares)))
	for _, notice := range applied.Effects.Notices {
		if q := notice.Question; notice.Kind == kernel.Accepted {
			m.answerSeconds.Observe((applied.Effects.Now.Clock - q.Asked.Clock).Seconds())
		}
	}
	for _, q := range applied.Effects.Ended {
		if q.Position == 0 {
			m.answerSeconds.Observe((q.Ended.Clock - q.Asked.Clock).Seconds())
		}
		m.waitSeconds.Observe((q.Ended.Clock - q.Asked.Clock).Seconds())
		m.questionTokens.Observe(float64(q.Tokens.Sum()))
		if q.Status == certificate.Final {
			m.final.Inc()
		} else {
			m.undetermined.Inc()
		}
	}
}

// Wrote implements [order.Watcher].
func (m *metrics) Wrote(took time.Duration, toSign bool) {
	if toSign {
		m.syncSeconds.Observe(took.Seconds())
	} else {
		m.storeSeconds.Observe(took.Seconds())
	}
}

// RoundFailed implements [order.Watcher].
func (m *metrics) RoundFailed() { m.failedRounds.Inc() }

// Rebuilt implements [order.Watcher].
func (m *metrics) Rebuilt() { m.streamedBlocks.Inc() }

// AggregatorLate implements [order.Watcher].
func (m *metrics) AggregatorLate() { m.lateAggregators.Inc() }

// Banned implements [order.Watcher].
func (m *metrics) Banned(int) { m.bans.Inc() }

// Decided implements [order.Watcher].
func (m *metrics) Decided(b order.Block, after time.Duration) {
	m.laps.end(m.precommitSeconds)
	m.laps.onDecided(b.Height)
	size := 0
	for _, entry := range b.Entries {
		size += len(entry)
	}
	m.blockBytes.Observe(float64(size))
	m.intervalSeconds.Observe(after.Seconds())
}

func (m *metrics) landed(took time.Duration) { m.appendSeconds.Observe(took.Seconds()) }

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}
