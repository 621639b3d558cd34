package bench

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
)

const (
	lotSize    = 500 // policies, which fit in one request
	lotsAtOnce = 32  // among all shards, but at least one each
)

// createPolicies publishes the templates, and loads this shard's share of every payer's book.
func (s *shard) createPolicies(ctx context.Context) error {
	witness := s.witness(ctx)
	var publishing errgroup.Group
	for _, template := range scenario.Kinds {
		publishing.Go(func() error {
			_, err := witness.Publish(ctx, s.traffic.Template(template))
			return err
		})
	}
	if err := publishing.Wait(); err != nil {
		return err
	}

	payers, lots := s.payerClients(s.trusting, nil), slices.Concat(s.traffic.Lots(lotSize))
	creating, ctx := errgroup.WithContext(ctx)
	creating.SetLimit(max(1, lotsAtOnce/s.shards))
	told := time.Now()
	for i := s.Shard; i < len(lots) && ctx.Err() == nil; i += s.shards {
		if time.Since(told) > 2*report.Step {
			told = time.Now()
			s.say("%d%% of the policies are sent", 100*i/len(lots))
		}
		creating.Go(func() error { return s.createLot(ctx, payers[lots[i].Owner].From(i%len(s.trusting.Nodes)), lots[i]) })
	}
	return creating.Wait()
}

func (s *shard) createLot(ctx context.Context, payer *client.Client, lot *traffic.Lot) error {
	var policies []client.Policy
	for _, p := range s.traffic.Requests(lot) {
		policies = append(policies, client.Policy{
			ID: p.ID, Params: p.Params, Askers: p.Askers, Cover: client.Cover{From: p.Cover.From}, Watch: (*client.Schedule)(p.Watch),
		})
	}
	var refused []*client.RowError
	// A node that is a block behind may not know the template yet.
	err := check.Retry(ctx, pollEvery, func() (err error) {
		refused, err = payer.CreateEach(ctx, lot.Template, policies)
		return err
	})
	if len(refused) > 0 {
		return fmt.Errorf("%d policies of %s were refused: %w", len(refused), lot.Owner, refused[0])
	}
	return err
}

// payerClients returns a client for each payer, by name.
func (s *shard) payerClients(config client.Config, observe func(context.Context, client.Exchange)) map[string]*client.Client {
	clients := map[string]*client.Client{}
	for _, name := range traffic.Payers(s.Scenario) {
		config.App = name
		clients[name] = newClient(config, observe)
	}
	return clients
}

// receivers are the payers whose results this shard receives. Each payer has one stream, on one machine.
type receivers struct {
	*shard
	stop           context.CancelFunc
	owed, going    sync.WaitGroup
	debts, settled atomic.Int64

	mu      sync.Mutex
	tallies []report.Watches
	audited map[string]string // the payers of the claims whose records are to be checked
}

func (s *shard) beginReceiving(ctx context.Context) *receivers {
	r := &receivers{shard: s, audited: map[string]string{}}
	ctx, r.stop = context.WithCancel(ctx)
	loaded, clients := s.loaded(), s.payerClients(s.clients, nil)
	for i, name := range traffic.Payers(s.Scenario) {
		if s.traffic.Watched() > 0 && loaded[i%len(loaded)] == s.Shard {
			r.owed.Add(1)
			r.going.Go(func() { r.receive(ctx, name, clients[name].From(i%s.founders())) })
		}
	}
	return r
}

func (r *receivers) receive(ctx context.Context, name string, payer *client.Client) {
	receipts, paidInFull := report.NewReceipts(r.traffic, name, r.Scenario.Duration+r.Scenario.Drain), sync.OnceFunc(r.owed.Done)
	defer paidInFull()
	r.debts.Add(int64(receipts.Tally().Owed))
	if receipts.Tally().Owed == 0 {
		paidInFull()
	}
	for result, err := range payer.Stream(ctx, 0) {
		if err != nil && ctx.Err() == nil {
			r.note("THE STREAM OF %s BROKE OFF: %v", name, err)
		}
		if err != nil || !r.traffic.IsWatched(result.Question.Contract) {
			continue
		}
		missing := receipts.Tally().Missed
		receipts.Add(r.observe(&result.Question))
		r.settled.Add(int64(missing - receipts.Tally().Missed))
		if receipts.Tally().Missed == 0 {
			paidInFull()
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tallies = append(r.tallies, receipts.Tally())
}

// observe puts a result, which the client has verified, in the history.
func (r *receivers) observe(q *client.Question) check.Event {
	event := check.Event{Op: check.Receive, Question: q.ID, Contract: q.Contract, Node: check.AnyNode, Got: r.now(), Code: http.StatusOK}
	show(&event, q)
	r.History.Add(event)
	r.checker.Observe(event)
	if r.traffic.Audited(q.Contract) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.audited[q.ID] = q.Owner
	}
	return event
}

// awaitPayments returns once every debt is paid, or ctx has ended. The streams go on, since a wrong payment may yet come.
func (r *receivers) awaitPayments(ctx context.Context) {
	select {
	case <-background(r.owed.Wait):
	case <-ctx.Done():
	}
}

func (r *receivers) toAudit() map[string]string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.audited)
}

func (r *receivers) finish() []report.Watches {
	r.stop()
	r.going.Wait()
	return r.tallies
}

func (r *receivers) progress() string {
	if r.debts.Load() == 0 {
		return ""
	}
	return fmt.Sprintf("   watched policies paid %d of %d", r.settled.Load(), r.debts.Load())
}
