package client

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

// Some things have no proof: a list, some refusals, that a text is kept, and anything while
// seals have stopped. A client believes such a word only from more nodes than could be lying.

// grudge is how long a node that was shown wrong is asked last.
const grudge = time.Minute

// witnesses holds nodes, by what they said.
type witnesses map[string][]int

// add returns how many have now said this, or 0 if the node had already.
func (w witnesses) add(word string, node int) int {
	if slices.Contains(w[word], node) {
		return 0
	}
	w[word] = append(w[word], node)
	return len(w[word])
}

// addRefusal is add for a refusal. Only a reason for being busy may differ from node to node.
func (w witnesses) addRefusal(p *Problem, node int) int {
	if p.Status == http.StatusTooManyRequests {
		return w.add("busy", node)
	}
	return w.add(fmt.Sprint(p.Status, " ", p.Code, " ", p.Salt), node)
}

// retract forgets all that a node has said.
func (w witnesses) retract(node int) {
	for word, nodes := range w {
		w[word] = slices.DeleteFunc(nodes, func(n int) bool { return n == node })
	}
}

// disprove casts doubt on those who refused what one node has done.
func (w witnesses) disprove(d doubts, by int) {
	for _, nodes := range w {
		for _, node := range nodes {
			if node != by {
				d.raise(node)
			}
		}
	}
}

// isRefusal reports whether sending the same again would be in vain. That leaves out 429, which says nothing of the request but "not now".
func isRefusal(p *Problem) bool {
	if p.Status == http.StatusServiceUnavailable {
		return p.Code == CodeUnverified
	}
	return p.Status >= 400 && p.Status < 500 && p.Status != http.StatusRequestTimeout && p.Status != http.StatusTooManyRequests
}

// toBelieve is how many nodes must give the same report: over a third, if the client doubts its nodes.
func (c *Client) toBelieve() int {
	if c.verifier == nil || c.cfg.TakeOneWord {
		return 1
	}
	return len(c.cfg.Nodes)/3 + 1
}

// kept is the word of a node that has acknowledged a text, if all else in its reply is proved.
const kept = "kept"

// mostCopies is how many random nodes are enough for that. With a third lying, they all do with a chance under one in a million.
const mostCopies = 13

// toAgree is how many nodes must give a word, and how many more may be asked at once in case some are slow.
// None more are sent a text, or liars would need only to be the quickest.
func (c *Client) toAgree(word string) (needed, spare int) {
	switch word {
	case "":
		return 1, 0
	case kept:
		return min(c.toBelieve(), mostCopies), 0
	}
	return c.toBelieve(), maxInFlight - 1
}

// toRefuse is toBelieve for a refusal, which always gets a second opinion. That is enough
// for "busy", which invites another try later, since asking many more would add to the load.
func (c *Client) toRefuse(status int) int {
	switch nodes := len(c.cfg.Nodes); {
	case status == http.StatusTooManyRequests:
		return min(2, nodes)
	case c.verifier == nil:
		return 1
	default:
		return min(max(2, nodes/3+1), nodes)
	}
}

// answered has enough nodes reply, whatever they say.
func answered[T any](*T) string { return "answered" }

// inFull has witnesses agree on the whole of a reply.
func inFull[T any](reply *T) string {
	data, err := json.Marshal(reply)
	if err != nil { // Some times can be read and not written. No honest node sends one, so none bears this out.
		return err.Error()
	}
	return string(data)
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
	rests   rests
	first   int
	started bool
	left    []int
}

func (t *tour) step() int {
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
