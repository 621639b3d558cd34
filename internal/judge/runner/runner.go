// Package runner runs a judge against real pages and a real model.
//
// The judge decides and the runner acts: it owns the clock, the goroutines, the
// wording of prompts and the parsing of replies, and takes no decision of its own.
package runner

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/errand"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/spending"
	"github.com/tallyhall/tallyhall/internal/web"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// Web is a *web.Fetcher. Each fetch must end within a time limit of its own.
type Web interface {
	Read(ctx context.Context, r source.Request) source.Page
}

// Model is a *model.Client. Each call must end within a time limit of its own.
type Model interface {
	Complete(ctx context.Context, r model.Request) (model.Reply, error)
}

const (
	maxEvents = 4096 // beyond this, those who bring more wait

	// memory is how many replies are kept. A watch's check calls no model if its last is still among them.
	memory = 32 << 10

	// pause lets events gather, so that a busy runner begins several errands for one
	// waking of the process and one write to the provider. A call takes a second.
	pause = 10 * time.Millisecond

	// saveGap lets one sync of the disk cover the grounds of many commitments, which mostly wait for the next block anyway.
	saveGap = 80 * time.Millisecond
)

// A Runner is safe for concurrent use. Only the goroutine in Run touches its judge.
type Runner struct {
	judge *judge.Judge
	web   Web
	model Model
	send  func(record.Records)

	notebook *Notebook
	unsaved  chan judge.Work // grounds, and the commitments that wait for them

	tab   *spending.Tab // like the judge, these two are only for Run
	clock certificate.Clock

	events  chan event
	hurry   chan struct{} // ends the pause
	then    []func()      // only for Run
	stopped chan struct{}
	errands errand.Crew
	cancels map[*judge.Call]context.CancelFunc // of the calls under way; only for Run

	hogs    atomic.Pointer[[]string]
	backlog atomic.Int64

	counting sync.Mutex
	counts   Counts
}

// An event tells the judge of one thing that happened.
type event func(now time.Time)

// Counts are totals since the runner was made, of fetches and calls that have ended.
type Counts struct {
	Fetches, FetchErrors      uint64
	RateWaits                 uint64 // tries that got no turn at their site's rate, which are not among Fetches
	Calls, CallErrors         uint64
	Busy, Malformed           uint64 // among CallErrors
	Cancelled                 uint64 // among Calls, and not among CallErrors
	PagesRead                 uint64 // in calls that got a reply, however malformed, or were cancelled
	InputTokens, OutputTokens uint64
	Votes                     uint64

	FetchTime, CallTime time.Duration
	VoteTime            time.Duration // from each duty to its commitment
}

// New returns a runner that gives its records to send, which must not block for long, and must be safe for concurrent use.
func New(cfg judge.Config, web Web, model Model, notebook *Notebook, send func(record.Records)) *Runner {
	cfg.Memory, cfg.Recall = cmp.Or(cfg.Memory, memory), notebook.findInTime
	return &Runner{
		judge: judge.New(cfg), web: web, model: model, send: send, tab: spending.NewTab(),
		notebook: notebook, unsaved: make(chan judge.Work, maxEvents),
		events:  make(chan event, maxEvents),
		hurry:   make(chan struct{}, 1),
		stopped: make(chan struct{}),
		cancels: map[*judge.Call]context.CancelFunc{},
	}
}

// Assign hands over a block's duties. Call it after every block, also with none.
// It waits only if the runner is thousands of events behind.
func (d *Runner) Assign(clock certificate.Clock, duties []kernel.Duty) {
	d.post(func(now time.Time) {
		d.clock = clock
		d.judge.OnDuties(now, clock, duties)
	})
}

// Foresee is [judge.Judge.OnForeseen].
func (d *Runner) Foresee(duties []kernel.Duty) {
	d.post(func(now time.Time) { d.judge.OnForeseen(now, duties) })
}

// DropTasks is [judge.Judge.DropTasks].
func (d *Runner) DropTasks() { d.post(func(time.Time) { d.judge.DropTasks() }) }

// Then calls done once all that the judge can say at once, to what it has been
// told so far, has been given to send. The runner does not pause before that.
func (d *Runner) Then(done func()) {
	d.post(func(time.Time) { d.then = append(d.then, done) })
	select {
	case d.hurry <- struct{}{}:
	default:
	}
}

// Hogs names the applications whose new questions should be refused, if any.
func (d *Runner) Hogs() []string {
	if hogs := d.hogs.Load(); hogs != nil {
		return *hogs
	}
	return nil
}

// Backlog returns how long new work would queue for the model.
func (d *Runner) Backlog() time.Duration { return time.Duration(d.backlog.Load()) }

// Counts returns the totals so far.
func (d *Runner) Counts() Counts {
	d.counting.Lock()
	defer d.counting.Unlock()
	return d.counts
}

// Run works until the context ends, and leaves nothing in flight. Call it once.
func (d *Runner) Run(ctx context.Context) {
	defer d.errands.Close()
	defer close(d.stopped)
	defer close(d.unsaved)
	d.errands.Go(d.saveAndCommit)
	alarm := time.NewTimer(0)
	defer alarm.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-alarm.C:
			d.judge.OnTick(time.Now())
		case tell := <-d.events:
			tell(time.Now())
			// The judge orders its work better for having heard all that is waiting.
			for range len(d.events) {
				(<-d.events)(time.Now())
			}
		}
		if ctx.Err() != nil {
			return // Errands that failed because we are stopping are no news for the log.
		}
		work := d.judge.Ready()
		for _, hearing := range work.Renumbered {
			d.tab.Renumber(hearing.From, hearing.To)
		}
		d.tab.Report(time.Now(), &work.Records)
		d.begin(ctx, work)
		work.WakeAt = cmp.Or(work.WakeAt, d.tab.Due()) // A judge that is at work wakes sooner.
		if work.WakeAt.IsZero() {
			alarm.Stop()
		} else {
			alarm.Reset(time.Until(work.WakeAt))
		}
		d.hogs.Store(new(d.judge.Hogs()))
		d.backlog.Store(int64(d.judge.Backlog()))
		select {
		case <-time.After(pause):
		case <-d.hurry:
		}
	}
}

func (d *Runner) begin(ctx context.Context, work judge.Work) {
	d.counting.Lock()
	d.counts.Votes += uint64(len(work.Records.Commits))
	d.counts.VoteTime += work.Spent
	d.counting.Unlock()
	if len(work.Grounds) > 0 {
		d.unsaved <- judge.Work{Grounds: work.Grounds, Records: record.Records{Commits: work.Records.Commits}}
		work.Records.Commits = nil
	}
	if work.Records.Len() > 0 {
		d.send(work.Records)
	}
	for _, done := range d.then {
		done()
	}
	d.then = nil
	for _, f := range work.Fetches {
		d.errands.Go(func() { d.fetch(ctx, f) })
	}
	for _, c := range work.Calls {
		hearing, payer := c.Seat()
		d.tab.Begin(hearing)
		calling, cancel := context.WithCancel(ctx)
		d.cancels[c] = cancel
		d.errands.Go(func() {
			defer cancel()
			d.call(calling, c, hearing, payer)
		})
	}
	for _, c := range work.Cancels {
		d.cancels[c]()
	}
	for _, c := range work.Chores {
		d.errands.Go(func() {
			c.Do()
			d.post(func(now time.Time) { d.judge.OnDone(now, c) })
		})
	}
}

// saveAndCommit lets commitments go once their grounds are on the disk, or are overdue there. Nothing else waits for that.
func (d *Runner) saveAndCommit() {
	for all := range d.unsaved {
		for range len(d.unsaved) {
			more := <-d.unsaved
			all.Grounds, all.Records.Commits = append(all.Grounds, more.Grounds...), append(all.Records.Commits, more.Records.Commits...)
		}
		rested := time.After(saveGap)
		d.notebook.saveInTime(all.Grounds)
		d.send(all.Records)
		select {
		case <-rested:
		case <-d.stopped:
		}
	}
}

func (d *Runner) fetch(ctx context.Context, f *judge.Fetch) {
	began := time.Now()
	page := d.web.Read(web.SheetsSince(web.Ranked(web.For(ctx, f.For()), uint64(f.Oldest)), f.SheetsSince), f.Request)

	d.counting.Lock()
	switch {
	case page.NoTurn:
		d.counts.RateWaits++
	case page.Outcome == source.Unavailable:
		d.counts.FetchErrors++
		fallthrough
	default:
		d.counts.Fetches++
		d.counts.FetchTime += time.Since(began)
	}
	d.counting.Unlock()
	d.post(func(now time.Time) { d.judge.OnFetched(now, f, &page) })
}

func (d *Runner) call(ctx context.Context, c *judge.Call, hearing record.HearingID, payer string) {
	began := time.Now()
	reply, spent, err := Ask(ctx, d.model, c)
	if err != nil && ctx.Err() != nil { // A provider may bill for the prompt of a call that was cancelled.
		spent.Input, err = cmp.Or(spent.Input, prompt(c).Estimate("").Input), context.Canceled
	}
	d.countCall(c, spent, time.Since(began), err)
	d.post(func(now time.Time) {
		delete(d.cancels, c)
		d.tab.Spend(now, d.clock, hearing, payer, record.Tokens{Input: uint64(spent.Input), Output: uint64(spent.Output)})
		d.judge.OnAnswered(now, c, reply, err)
	})
}

func (d *Runner) countCall(c *judge.Call, spent model.Tokens, took time.Duration, err error) {
	d.counting.Lock()
	defer d.counting.Unlock()
	d.counts.Calls++
	d.counts.CallTime += took
	d.counts.InputTokens += uint64(spent.Input)
	d.counts.OutputTokens += uint64(spent.Output)
	malformed := errors.Is(err, judge.ErrMalformed)
	cancelled := err == context.Canceled
	if c.Reads() && (err == nil || malformed || cancelled) {
		d.counts.PagesRead++
	}
	if cancelled {
		d.counts.Cancelled++
	} else if err != nil {
		d.counts.CallErrors++
	}
	if errors.Is(err, judge.ErrBusy) {
		d.counts.Busy++
	}
	if malformed {
		d.counts.Malformed++
	}
}

func (d *Runner) post(e event) {
	select {
	case d.events <- e:
	case <-d.stopped:
	}
}
