// Package backtest runs a book of policies over saved history.
//
// Every claim is put to every policy, in order. A validator's judge reads each subject once, and a network's books
// rule on that and settle it. So the sums are those of a network whose validators all read alike, and where nobody appeals.
package backtest

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/book"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge/runner"
	"github.com/tallyhall/tallyhall/internal/lab/saved"
	"github.com/tallyhall/tallyhall/internal/lab/trial"
	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A History is what a book is run over: either every day from From to Until, or some Claims.
type History struct {
	From, Until time.Time // dates, as their midnights in UTC; both are included
	Claims      []Case
	// Yearly gives each policy its own season of cover in every year of the history, renewed. It is off so that
	// a book's dates mean what they do on a network. Turn it on to price a book that was written for another year; see journal/books.md.
	Yearly bool

	Web    runner.Web
	Reader trial.Member
}

// A run is that of one book under one template.
type run struct {
	History
	template *accounts.Template
	claims   []claim

	modelCalls atomic.Int64
	mu         sync.Mutex
	gaps       map[gapKey]int  // policies
	missing    map[string]bool // addresses
	anySaved   bool
	unread     string // one page that could not be read, and why
}

// Run returns what a book would have been paid. If any of its rows is bad, the error is the book's.
func (h History) Run(ctx context.Context, template *accounts.Template, b *book.Book) (*Result, error) {
	claims, err := h.claimsFor(template.Parsed())
	if err != nil {
		return nil, err
	}
	r := &run{History: h, template: template, claims: claims, gaps: map[gapKey]int{}, missing: map[string]bool{}}
	policies, err := r.open(ctx, b)
	if err != nil {
		return nil, err
	}
	topics := map[[16]byte][]*policy{}
	for _, p := range policies {
		topics[p.topic] = append(topics[p.topic], p)
	}
	for _, alike := range topics {
		if err := r.runTopic(ctx, alike); err != nil {
			return nil, err
		}
	}
	result := r.result(policies)
	if !r.anySaved && r.unread != "" {
		return nil, fmt.Errorf("none of its pages could be read, such as %s; put good copies under --pages", r.unread)
	} else if !r.anySaved && len(result.Missing) > 0 {
		return nil, fmt.Errorf("none of its pages is saved; put %s under --pages as %s, or give --fetch", result.Missing[0], saved.Name(result.Missing[0]))
	}
	return result, nil
}

// open works out each policy's periods of cover.
func (r *run) open(ctx context.Context, b *book.Book) ([]*policy, error) {
	policies, refusals := make([]*policy, len(b.Policies)), make([]error, len(b.Policies))
	err := r.spread(ctx, len(policies), func(i int) error {
		policies[i], refusals[i] = r.newPolicy(&b.Policies[i])
		return nil
	})
	if err != nil {
		return nil, err
	}
	anyCovered := false
	for i, refusal := range refusals {
		if refusal != nil {
			b.Refuse(i, refusal.Error())
		} else if policies[i].isCovered {
			anyCovered = true
		}
	}
	if b.Err() == nil && !anyCovered {
		return nil, errors.New("no policy's cover includes any of that history; --yearly gives each its season in every year")
	}
	return policies, b.Err()
}

// runTopic first hears every claim side by side, or all the policies would wait for each in turn.
func (r *run) runTopic(ctx context.Context, alike []*policy) error {
	pattern, err := r.replay(alike[0])
	if err != nil {
		return err
	}
	hearings, web := make([]hearing, len(r.claims)), &rereading{run: r}
	for i, c := range r.claims {
		hearings[i].web = web
		hearings[i].pattern, hearings[i].at, err = c.draft(pattern, nil)
		if err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
	}
	err = r.spread(ctx, len(hearings), func(i int) error {
		h := &hearings[i]
		h.subject, _ = (*contract.Case)(h.pattern).Subject() // If that fails, so does each policy's.
		h.heard = r.hear(ctx, h.web, h.pattern, h.at)
		if h.heard.Failure == nil {
			h.awardKey = (*contract.Case)(h.pattern).AwardKey(h.heard.Vote)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.spread(ctx, len(alike), func(i int) error { return r.settleAll(ctx, alike[i], hearings) })
}

// rereading decodes a file of data once, however many days are selected from it.
type rereading struct {
	*run
	memo selector.Memo
}

func (r *rereading) Read(ctx context.Context, request source.Request) source.Page {
	if request.Select.Format != "" {
		request.Select.Memo = &r.memo
	}
	page := r.Web.Read(ctx, request)
	r.mu.Lock()
	defer r.mu.Unlock()
	switch page.Outcome {
	case source.Missing:
		r.missing[request.URL] = true
	case source.Unavailable:
		r.unread = max(r.unread, fmt.Sprintf("%s: %v", request.URL, page.Err()))
	default:
		r.anySaved = true
	}
	return page
}

// A hearing is that of one claim, for the policies of one topic.
type hearing struct {
	web      runner.Web
	pattern  *contract.Draft
	at       time.Time
	subject  contract.Subject
	heard    *heard
	awardKey string   // see [contract.Case.AwardKey]
	others   sync.Map // by subject, which a policy's own deadline can make another
}

type heard struct {
	trial.Heard
	gaps string // in words
}

func (r *run) hear(ctx context.Context, web runner.Web, draft *contract.Draft, at time.Time) *heard {
	h := &heard{Heard: r.Reader.Hear(ctx, web, (*contract.Case)(draft), at)}
	r.modelCalls.Add(int64(h.Cost.Calls))
	said := map[string]bool{}
	for _, gap := range h.Gaps {
		if !said[gap.URL] {
			said[gap.URL], h.gaps = true, fmt.Sprintf("%s; %s: %s", h.gaps, gap.URL, gap.Reason)
		}
	}
	return h
}

// heardFor returns what was heard on a question's subject.
func (r *run) heardFor(ctx context.Context, h *hearing, draft *contract.Draft, at time.Time) *heard {
	subject, err := (*contract.Case)(draft).Subject()
	if err != nil {
		return &heard{Heard: trial.Heard{Failure: fmt.Errorf("%s%w", contractFailed, err)}}
	} else if subject == h.subject {
		return h.heard
	}
	once, _ := h.others.LoadOrStore(subject, sync.OnceValue(func() *heard { return r.hear(ctx, h.web, draft, at) }))
	return once.(func() *heard)()
}

// spread does some jobs on every core, until one fails.
func (r *run) spread(ctx context.Context, jobs int, do func(job int) error) error {
	var next atomic.Int64
	work := func(ctx context.Context) error {
		for job := int(next.Add(1)); job <= jobs && ctx.Err() == nil; job = int(next.Add(1)) {
			if err := do(job - 1); err != nil {
				return err
			}
		}
		return ctx.Err()
	}
	workers, ctx := errgroup.WithContext(ctx)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() error { return work(ctx) })
	}
	return workers.Wait()
}
