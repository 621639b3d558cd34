package client

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

// A refusal cannot be proved, so a client weighs who gives it, and how many.

const (
	// maxWitnesses bounds the nodes that are troubled for one refusal. Where a
	// third lie, that many in a row come once in 6,500 calls.
	maxWitnesses = 8
	// grudge is how long a node that was shown wrong is asked last.
	grudge = time.Minute
)

// refusals holds nodes, by the status that they gave.
type refusals map[int][]int

// add reports whether the node is a new one to give that status.
func (r refusals) add(status, node int) bool {
	isNew := !slices.Contains(r[status], node)
	if isNew {
		r[status] = append(r[status], node)
	}
	return isNew
}

// disprove casts doubt on those who refused what one node has done.
func (r refusals) disprove(d doubts, by int) {
	for _, nodes := range r {
		for _, node := range nodes {
			if node != by {
				d.raise(node)
			}
		}
	}
}

func isRefusal(status int) bool {
	return status >= 400 && status < 500 && status != http.StatusRequestTimeout
}

// needed is how many nodes must give a refusal: more than could be lying, if the
// client doubts its nodes. Two are enough for "busy", which invites another try
// later, since asking many more would add to the load.
func (k *call[T]) needed(c *Client, status int) int {
	n, beyondLiars := 1, len(c.cfg.Nodes)/3+1
	switch {
	case status == http.StatusTooManyRequests:
		n = 2
	case c.verifier == nil:
	case status == http.StatusNotFound && k.exists:
		n = max(2, beyondLiars)
	default:
		n = max(2, min(beyondLiars, maxWitnesses))
	}
	return min(n, len(c.cfg.Nodes))
}

// doubts holds, for each node, the Unix time until which it is asked last. That
// follows a false proof, or a refusal of something that another node then
// did. So a node that keeps refusing is never the second opinion.
type doubts []atomic.Int64

func (d doubts) raise(node int) { d[node].Store(time.Now().Add(grudge).Unix()) }

func (d doubts) has(node int) bool { return time.Now().Unix() < d[node].Load() }

// A tour visits every node in a random order, the doubted last, and then starts again.
type tour struct {
	doubts
	first   int
	started bool
	left    []int
}

func (t *tour) next() int {
	nodes := len(t.doubts)
	if !t.started {
		t.started = true
		if t.first < 0 || t.first >= nodes {
			if t.first = rand.N(nodes); t.has(t.first) {
				t.first = t.shuffled()[0]
			}
		}
		return t.first
	}
	if len(t.left) == 0 {
		t.left = append(slices.DeleteFunc(t.shuffled(), func(n int) bool { return n == t.first }), t.first)
	}
	node := t.left[0]
	t.left = t.left[1:]
	return node
}

func (t *tour) shuffled() []int {
	var trusted, doubted []int
	for _, node := range rand.Perm(len(t.doubts)) {
		if t.has(node) {
			doubted = append(doubted, node)
		} else {
			trusted = append(trusted, node)
		}
	}
	return append(trusted, doubted...)
}
