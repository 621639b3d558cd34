package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	maxReply    = 64 << 20
	maxInFlight = 3                // nodes that one call is waiting on
	replyLimit  = 20 * time.Second // longer than an honest node takes to give up
)

// An Exchange is one request to one node, and what came of it.
type Exchange struct {
	Op    string // "ask", "get", "appeal", "record", "status" and so on
	Node  int    // index in Config.Nodes
	ID    string // the question, for get, appeal and record
	Key   string // the idempotency key of a write
	Until Until

	Sent, Received time.Time
	Status         int       // of HTTP; 0 if no reply came
	Question       *Question // as the node sent it, true or not; do not change it
	Proved         bool      // it had a receipt or a result, and every proof held

	// Err is nil if the reply was believed. It is a [*Problem] for a refusal,
	// and wraps [ErrBadProof] for a lie. It is [context.Canceled] if another
	// node answered first.
	Err error
}

// A call is a request that any node can answer, with a T.
type call[T any] struct {
	Exchange // Op, ID, Key and Until

	method, path string
	header       http.Header
	body         []byte
	hold         time.Duration // how long an honest node may wait on purpose

	check     func(*T) (proved bool, err error) // nil: believe anything
	done      func(*T) bool                     // nil: the first reply that is believed will do
	witnesses int                               // nodes that must say "not found"; 0 for the usual
}

// once makes the call at one node.
func (k *call[T]) once(ctx context.Context, c *Client, node int) (*T, error) {
	x := k.Exchange
	x.Node, x.Sent = node, time.Now()
	reply := new(T)
	x.Status, x.Err = k.send(ctx, c, node, reply)
	x.Received = time.Now()
	if x.Err == nil {
		x.Question, _ = any(reply).(*Question)
		if k.check != nil {
			x.Proved, x.Err = k.check(reply)
		}
	}
	if c.cfg.Observe != nil {
		c.cfg.Observe(ctx, x)
	}
	if x.Err != nil {
		return nil, fmt.Errorf("%s: %w", c.cfg.Nodes[node], x.Err)
	}
	return reply, nil
}

func (k *call[T]) send(ctx context.Context, c *Client, node int, reply *T) (status int, err error) {
	ctx, cancel := context.WithTimeout(ctx, k.hold+replyLimit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, k.method, c.cfg.Nodes[node]+k.path, bytes.NewReader(k.body))
	if err != nil {
		return 0, err
	}
	if k.header != nil {
		request.Header = k.header.Clone()
	}
	response, err := c.cfg.HTTP.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReply))
	if err != nil {
		return 0, err
	}
	if status = response.StatusCode; status != http.StatusOK && status != http.StatusAccepted {
		problem := &Problem{Title: http.StatusText(status)}
		_ = json.Unmarshal(body, problem) // A proxy may answer in HTML; the status is enough.
		problem.Status = status
		return status, problem
	}
	if err := json.Unmarshal(body, reply); err != nil {
		return status, fmt.Errorf("unreadable reply: %w", err)
	}
	return status, nil
}

// anywhere makes the call at one node after another, until a reply is believed,
// enough nodes give the same refusal, or ctx ends.
//
// A slow node is not abandoned, only joined by the next. So a slow network
// still gets to answer, and a stalled node costs one Patience.
func (k *call[T]) anywhere(ctx context.Context, c *Client) (*T, error) {
	reply, _, err := k.somewhere(ctx, c)
	return reply, err
}

// somewhere is anywhere, and also says whose reply it was.
func (k *call[T]) somewhere(ctx context.Context, c *Client) (_ *T, node int, _ error) {
	type outcome struct {
		node  int
		took  time.Duration
		reply *T
		err   error
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var (
		outcomes = make(chan outcome, maxInFlight)
		nodes    = tour{nodes: len(c.cfg.Nodes), first: c.first}
		refused  = refusals{}
		next     = time.NewTimer(0)
		inFlight int
		hasty    int // attempts in a row that came back at once, and in vain
		last     error
	)
	defer next.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil, 0, gaveUp(ctx, last)

		case <-next.C:
			if inFlight < maxInFlight {
				inFlight++
				node := nodes.next()
				attempts.Go(func() {
					began := time.Now()
					reply, err := k.once(ctx, c, node)
					outcomes <- outcome{node, time.Since(began), reply, err}
				})
			}
			next.Reset(c.cfg.Patience + k.hold/10)

		case o := <-outcomes:
			inFlight--
			if o.err == nil && (k.done == nil || k.done(o.reply)) {
				return o.reply, o.node, nil
			}
			if status := StatusCode(o.err); isRefusal(status) && refused.add(status, o.node) >= k.needed(c, status) {
				problem, _ := errors.AsType[*Problem](o.err)
				return nil, o.node, problem
			}
			if o.err != nil && ctx.Err() == nil {
				last = o.err
			}
			if hasty++; o.took > c.cfg.Patience/2 {
				hasty = 0
			}
			next.Reset(pause(hasty))
		}
	}
}

func gaveUp(ctx context.Context, last error) error {
	if last != nil {
		return fmt.Errorf("%w; the last failure was at %v", context.Cause(ctx), last)
	}
	return context.Cause(ctx)
}

// refusals holds nodes, by the status that they gave.
type refusals map[int][]int

// add returns how many different nodes have now given that status.
func (r refusals) add(status, node int) int {
	if !slices.Contains(r[status], node) {
		r[status] = append(r[status], node)
	}
	return len(r[status])
}

func isRefusal(status int) bool {
	return status >= 400 && status < 500 && status != http.StatusRequestTimeout
}

// needed is how many nodes must give a refusal. None can be proved, so a client
// that doubts its nodes wants a second opinion.
func (k *call[T]) needed(c *Client, status int) int {
	n := 1
	if c.verifier != nil || status == http.StatusTooManyRequests {
		n = 2
	}
	if c.verifier != nil && status == http.StatusNotFound {
		n = max(n, k.witnesses)
	}
	return min(n, len(c.cfg.Nodes))
}

// pause keeps a client from spinning while every node fails at once.
func pause(hasty int) time.Duration {
	if hasty < 3 {
		return 0
	}
	limit := 30 * time.Millisecond << min(hasty-3, 5)
	return limit/2 + rand.N(limit/2)
}

// A tour visits every node in a random order, and then starts again.
type tour struct {
	nodes, first int
	started      bool
	left         []int
}

func (t *tour) next() int {
	if !t.started {
		t.started = true
		if t.first < 0 || t.first >= t.nodes {
			t.first = rand.N(t.nodes)
		}
		return t.first
	}
	if len(t.left) == 0 {
		t.left = append(slices.DeleteFunc(rand.Perm(t.nodes), func(n int) bool { return n == t.first }), t.first)
	}
	node := t.left[0]
	t.left = t.left[1:]
	return node
}
