package outside

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A Promise is one thing that the documents tell a client.
type Promise string

const (
	NeverLost     Promise = "an acknowledged question is never lost, and ends within max_rounds"
	NeverChanges  Promise = "a result never changes"
	SameHistory   Promise = "every node ends with every result, once, in the same order"
	Streamed      Promise = "the stream gives each result once and in order, across nodes"
	NeverBackward Promise = "no status goes backward, from one node to the next"
	InOrder       Promise = "positions follow acceptance, and outcomes become final in that order"
	PaidOnce      Promise = "a contract's state is its final outcomes, settled once each"
	OneQuestion   Promise = "a key names one question, and another body is refused"
	Proved        Promise = "acknowledgements and results come with proofs that hold"
	Voted         Promise = "a final answer passed its count, by commit and then reveal"
	NoFalsePayout Promise = "nothing is awarded for a closure that was short"
	AppealsHeard  Promise = "an acknowledged appeal is heard, and a late one refused"
	RightAnswer   Promise = "faults cost time, and never the answer to a clear question"
	WindowKept    Promise = "an outcome is open to appeal for the whole window that was in force, and again after an appeal"
	Refusals      Promise = "a bad ask is refused, and a question that a node has never gets 429"
	OneChain      Promise = "every node shows one chain of epochs, each signed by both sets, and no other change begins"
	Seated        Promise = "a hearing is drawn from its epoch's validators, and hears no other keys"
	CutOff        Promise = "a node that is cut off serves the results that it has, and vouches for nothing open"
	Blameless     Promise = "no honest validator is convicted, whatever befalls its disk"
	Operable      Promise = "only a removed node stops, with code 6; none panics, or keeps a past share"
	AsDocumented  Promise = "replies have the documented statuses and fields"
)

// Promises lists all that are checked.
var Promises = []Promise{
	NeverLost, NeverChanges, SameHistory, Streamed, NeverBackward, InOrder, PaidOnce,
	OneQuestion, Proved, Voted, NoFalsePayout, AppealsHeard, RightAnswer, WindowKept, Refusals,
	OneChain, Seated, CutOff, Blameless, Operable, AsDocumented,
}

// A sight is a question as one reply showed it.
type sight struct {
	question
	in *Exchange
}

type checker struct {
	*Transcript
	*Verdict
	verifier *seal.Verifier
	sights   map[string][]sight // by question, in the order got
	results  map[string]sight   // the first sight of each question's end
	orders   map[int][]string   // each node's history
	seqs     map[string]int     // as the proofs have them
	epochs   []epoch            // by number
	streamed []entry
}

// Check holds a transcript against every promise.
func Check(t *Transcript) (*Verdict, error) {
	verifier, err := t.verifier()
	if err != nil {
		return nil, err
	} else if len(t.Nodes) == 0 {
		return nil, errors.New("the transcript names no node")
	}
	return check(t, verifier), nil
}

func (t *Transcript) verifier() (*seal.Verifier, error) {
	var network record.Network
	var key seal.PublicKey
	id, err := hex.DecodeString(t.Network)
	if err := cmp.Or(err, key.UnmarshalText([]byte(t.PublicKey))); err != nil {
		return nil, err
	}
	copy(network[:], id)
	return seal.NewVerifier(network, key)
}

func check(t *Transcript, verifier *seal.Verifier) *Verdict {
	t = new(*t)
	t.Exchanges = slices.Clone(t.Exchanges)
	c := &checker{
		Transcript: t, Verdict: newVerdict(), verifier: verifier,
		sights: map[string][]sight{}, results: map[string]sight{}, orders: map[int][]string{}, seqs: map[string]int{},
	}
	c.excuse()
	for _, e := range t.Exchanges {
		if e.Kind == Batch {
			t.Exchanges = append(t.Exchanges, rowsOf(e)...)
		}
	}
	slices.SortStableFunc(t.Exchanges, func(a, b *Exchange) int { return cmp.Compare(a.Got, b.Got) })
	for _, e := range t.Exchanges {
		c.checkReply(e)
	}
	c.checkEnds()
	c.checkStatuses()
	c.checkKeys()
	c.checkHistories()
	c.checkContracts()
	c.checkRefusals()
	c.checkCuts()
	c.checkStops()
	c.checkEpochs()
	c.checkAppeals(c.checkVotes())
	c.describe()
	return c.Verdict
}

// documented is what each kind of request may get from these clients, besides 429 and 503.
var documented = map[Kind][]int{
	Ask: {202, 409, 422}, Appeal: {202, 409}, Read: {200, 404}, Votes: {200}, State: {200}, List: {200}, Events: {200}, History: {200},
	Batch: {200}, Misask: {400, 404, 409, 422}, Status: {200}, Standings: {200}, Epoch: {200, 404}, HandIn: {200, 409, 422},
}

const problemType = "application/problem+json"

func (c *checker) checkReply(e *Exchange) {
	if e.Status == 0 {
		return
	}
	known := e.Status == http.StatusTooManyRequests || e.Status == http.StatusServiceUnavailable || slices.Contains(documented[e.Kind], e.Status)
	c.expect(AsDocumented, known && (e.ok() || e.Type == problemType), "this status or content type", e)
	switch {
	case !e.ok():
	case e.Kind == History:
		for _, entry := range parse[historyPage](e.Reply).Ended {
			c.orders[e.Node] = append(c.orders[e.Node], entry.Question.ID)
			c.expect(SameHistory, entry.Seq == len(c.orders[e.Node]), "a seq is out of its place", e)
			c.see(sight{entry.Question, e})
		}
	case e.Kind == Events:
		for _, event := range events(e.Reply) {
			c.streamed = append(c.streamed, event)
			c.see(sight{event.Question, e})
		}
	case e.Kind == Standings:
		for _, v := range parse[[]struct {
			FalseShares int `json:"false_shares"`
		}](e.Reply) {
			c.expect(Blameless, v.FalseShares == 0, "it is said to have sent false shares", e)
		}
	case e.Kind == List:
		for _, q := range parse[struct{ Questions []question }](e.Reply).Questions {
			c.see(sight{q, e})
		}
	case e.Kind == Read:
		q := parse[question](e.Reply)
		c.expect(AsDocumented, q.ID == e.Subject, "another question than was asked for", e)
		c.see(sight{q, e})
	case e.Kind == Ask || e.Kind == Appeal:
		q := parse[question](e.Reply)
		c.expect(Proved, q.Receipt != nil && c.provesReceipt(q.Receipt.Proof, e), "no proof of this request", e)
		c.see(sight{q, e})
	}
}

func (c *checker) see(s sight) {
	whole := map[string]bool{
		"pending":      s.Position == 0 && s.Paid == 0,
		"accepted":     s.Position > 0 && s.Paid == 0 && s.Answer != "",
		"final":        s.Position > 0 && s.Answer != "",
		"undetermined": s.Reason != "" && s.Paid == 0,
	}
	c.expect(AsDocumented, whole[s.Status], "fields that do not fit the status", s.in)
	c.sights[s.ID] = append(c.sights[s.ID], s)
	if !s.ended() {
		return
	}
	first, seen := c.results[s.ID]
	if seen {
		c.expect(NeverChanges, s.outcome == first.outcome, "two ends of "+s.ID, first.in, s.in)
	} else {
		c.results[s.ID] = s
	}
	// A pairing is dear, and a proof that has held holds again.
	again := seen && s.outcome == first.outcome && sameProof(s.Proof, first.Proof)
	c.expect(Proved, again || s.Proof != nil && c.provesResult(*s.Proof, s.outcome), "no proof of the end of "+s.ID, s.in)
}

func sameProof(a, b *seal.Proof) bool {
	return a != nil && b != nil && a.Height == b.Height && a.Index == b.Index &&
		slices.Equal(a.Path, b.Path) && slices.Equal(a.Signature, b.Signature) && slices.Equal(a.Statement, b.Statement)
}

func (c *checker) provesReceipt(p seal.Proof, e *Exchange) bool {
	s, err := c.verifier.Verify(p)
	return err == nil && s.Receipt != nil && hex.EncodeToString(s.Receipt[:]) == requestDigest(c.App, e)
}

func (c *checker) provesResult(p seal.Proof, shown outcome) bool {
	s, err := c.verifier.Verify(p)
	if err != nil || s.Result == nil {
		return false
	}
	c.seqs[shown.ID] = int(s.Seq)
	r, status := s.Result, "undetermined"
	if r.Final {
		status = "final"
	}
	return shown == outcome{
		ID: hex.EncodeToString(r.Question[:]), Contract: r.Contract, Request: hex.EncodeToString(r.Request[:]),
		Status: status, Rounds: r.Rounds, Position: int(r.Position), Answer: rawText(r.Answer),
		Award: r.Award, Paid: r.Paid, Reason: r.Reason, Record: hex.EncodeToString(r.Record[:]),
	}
}

// checkEnds wants an end of every question that any reply showed to exist.
func (c *checker) checkEnds() {
	for id, sights := range c.sights {
		result, ended := c.results[id]
		c.expect(NeverLost, ended, "it never ended", sights[0].in, sights[len(sights)-1].in)
		for _, s := range sights {
			c.expect(NeverLost, s.Rounds <= c.MaxRounds, "too many rounds", s.in)
			if ended && s.Position > 0 {
				c.expect(InOrder, s.Position == result.Position, "its position changed", s.in, result.in)
			}
		}
	}
}

// checkKeys wants just the request that a question ended under to be
// acknowledged, and just the others refused.
func (c *checker) checkKeys() {
	asked := map[string]bool{}
	for _, e := range c.Exchanges {
		if e.Kind != Ask {
			continue
		}
		id, digest := questionID(c.App, e.Key), requestDigest(c.App, e)
		asked[digest] = true
		result, ended := c.results[id]
		switch {
		case e.ok():
			q := parse[question](e.Reply)
			c.expect(OneQuestion, q.ID == id && q.Contract == e.Subject && q.Request == digest, "the reply is about another request", e)
			c.expect(OneQuestion, !ended || result.Request == digest, "acknowledged, but another body has the key", e, result.in)
		case e.Status == http.StatusConflict || e.Status == http.StatusUnprocessableEntity:
			c.expect(OneQuestion, ended && result.Request != digest, "refused, but no other body has the key", e, result.in)
		}
	}
	for _, result := range c.results {
		c.expect(OneQuestion, asked[result.Request], "nobody asked "+result.ID, result.in)
	}
}

func (c *checker) checkHistories() {
	all := slices.Sorted(maps.Keys(c.results))
	first := c.orders[c.Nodes[0]]
	for _, node := range c.Nodes {
		order := c.orders[node]
		what := fmt.Sprintf("node %d lists %d results of %d", node, len(order), len(all))
		c.expect(SameHistory, slices.Equal(slices.Sorted(slices.Values(order)), all), what)
		c.expect(SameHistory, slices.Equal(order, first), what+", and differs from the first")
	}
	for i, event := range c.streamed {
		inPlace := event.Seq == i+1 && i < len(first) && event.Question.ID == first[i]
		c.expect(Streamed, inPlace, fmt.Sprintf("event %d is %s, with seq %d", i+1, event.Question.ID, event.Seq))
	}
	for i, id := range first {
		c.expect(Proved, c.seqs[id] == i+1, fmt.Sprintf("%s is result %d, and its proof says %d", id, i+1, c.seqs[id]))
	}
	// A final outcome comes after all with lower positions, however they ended.
	lastFinal := map[string]sight{}
	for _, id := range first {
		result := c.results[id]
		if before := lastFinal[result.Contract]; result.Position > 0 {
			c.expect(InOrder, result.Position > before.Position, id+" ended after "+before.ID+", which was behind it")
		}
		if result.Status == "final" {
			lastFinal[result.Contract] = result
		}
	}
}
