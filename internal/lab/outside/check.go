package outside

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A Promise is one thing that the documents tell a client.
type Promise string

const (
	NeverLost     Promise = "an acknowledged question is never lost, and ends within max_rounds"
	NeverChanges  Promise = "a result never changes"
	SameHistory   Promise = "every node ends with every result, once, in the same order"
	NeverBackward Promise = "no status goes backward, from one node to the next"
	InOrder       Promise = "positions follow acceptance, and outcomes become final in that order"
	PaidOnce      Promise = "a contract's state is its final outcomes, settled once each"
	OneQuestion   Promise = "a key names one question, and another body is refused"
	Proved        Promise = "acknowledgements and results come with proofs that hold"
	Voted         Promise = "a final answer passed its ballots, by commit and then reveal"
	NoFalsePayout Promise = "nothing is awarded for a closure that was short"
	AppealsHeard  Promise = "an acknowledged appeal is heard, and a late one refused"
	AsDocumented  Promise = "replies have the documented statuses and fields"
)

// Promises lists all that are checked.
var Promises = []Promise{
	NeverLost, NeverChanges, SameHistory, NeverBackward, InOrder, PaidOnce,
	OneQuestion, Proved, Voted, NoFalsePayout, AppealsHeard, AsDocumented,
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
	orders   [][]string         // each node's history
}

// Check holds a transcript against every promise.
func Check(t *Transcript) (*Verdict, error) {
	var network record.Network
	var key seal.PublicKey
	id, err := hex.DecodeString(t.Network)
	if err := cmp.Or(err, key.UnmarshalText([]byte(t.PublicKey))); err != nil {
		return nil, err
	}
	copy(network[:], id)
	verifier, err := seal.NewVerifier(network, key)
	if err != nil {
		return nil, err
	}
	c := &checker{t, newVerdict(), verifier, map[string][]sight{}, map[string]sight{}, make([][]string, t.Nodes)}
	slices.SortStableFunc(t.Exchanges, func(a, b *Exchange) int { return cmp.Compare(a.Got, b.Got) })
	for _, e := range t.Exchanges {
		c.checkReply(e)
	}
	c.checkEnds()
	c.checkStatuses()
	c.checkKeys()
	c.checkHistories()
	c.checkContracts()
	c.checkVotes()
	c.describe()
	return c.Verdict, nil
}

// documented is what each kind of request may get from these clients, besides 429 and 503.
var documented = map[Kind][]int{
	Ask: {202, 409, 422}, Appeal: {202, 409}, Read: {200, 404}, Votes: {200}, State: {200}, History: {200},
}

func (c *checker) checkReply(e *Exchange) {
	if e.Status == 0 {
		return
	}
	known := e.Status == http.StatusTooManyRequests || e.Status == http.StatusServiceUnavailable || slices.Contains(documented[e.Kind], e.Status)
	c.expect(AsDocumented, known && (e.ok() || e.Type == "application/problem+json"), "this status or content type", e)
	switch {
	case !e.ok():
	case e.Kind == History:
		for _, entry := range parse[historyPage](e.Reply).Ended {
			c.orders[e.Node] = append(c.orders[e.Node], entry.Question.ID)
			c.see(sight{entry.Question, e})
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

// A glimpse says that a count which only ever grows was between two values, at
// some instant of an exchange.
type glimpse struct {
	least, most int
	in          *Exchange
}

const unbounded = math.MaxInt

// neverFalls wants each glimpse to allow all that was shown before it was asked for.
func (c *checker) neverFalls(p Promise, what string, glimpses []glimpse) {
	got := slices.SortedFunc(slices.Values(glimpses), func(a, b glimpse) int { return cmp.Compare(a.in.Got, b.in.Got) })
	slices.SortFunc(glimpses, func(a, b glimpse) int { return cmp.Compare(a.in.Sent, b.in.Sent) })
	var highest glimpse
	for _, g := range glimpses {
		for ; len(got) > 0 && got[0].in.Got < g.in.Sent; got = got[1:] {
			if got[0].least > highest.least {
				highest = got[0]
			}
		}
		if highest.in != nil && g.most != unbounded {
			c.expect(p, g.most >= highest.least, what, highest.in, g.in)
		}
	}
}

var stage = map[string]int{"pending": 1, "accepted": 2, "final": 3, "undetermined": 3}

func (c *checker) checkStatuses() {
	existence, lateness := map[string][]glimpse{}, map[string][]glimpse{}
	heard := map[string]bool{} // by key: a resend of an appeal that was in time may be acknowledged at any time
	for _, e := range c.Exchanges {
		switch {
		case e.Kind == Read && e.Status == http.StatusNotFound:
			existence[e.Subject] = append(existence[e.Subject], glimpse{0, 0, e})
		case e.Kind == Appeal && !heard[e.Key]:
			if heard[e.Key] = true; e.ok() {
				lateness[e.Subject] = append(lateness[e.Subject], glimpse{0, stage["accepted"], e})
			}
		}
	}
	for id, sights := range c.sights {
		var stages []glimpse
		for _, s := range sights {
			stages = append(stages, glimpse{stage[s.Status], stage[s.Status], s.in})
			existence[id] = append(existence[id], glimpse{1, 1, s.in})
			lateness[id] = append(lateness[id], glimpse{stage[s.Status], unbounded, s.in})
		}
		c.neverFalls(NeverBackward, "an earlier status after a later one", stages)
		c.neverFalls(NeverLost, "not found, after it was", existence[id])
		c.neverFalls(AppealsHeard, "an appeal was taken after the end", lateness[id])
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
	for node, order := range c.orders {
		what := fmt.Sprintf("validator %d lists %d results of %d", node, len(order), len(all))
		c.expect(SameHistory, slices.Equal(slices.Sorted(slices.Values(order)), all), what)
		c.expect(SameHistory, slices.Equal(order, c.orders[0]), what+", and differs from validator 0")
	}
	// A final outcome comes after all with lower positions, however they ended.
	lastFinal := map[string]sight{}
	for _, id := range c.orders[0] {
		result := c.results[id]
		if before := lastFinal[result.Contract]; result.Position > 0 {
			c.expect(InOrder, result.Position > before.Position, id+" ended after "+before.ID+", which was behind it")
		}
		if result.Status == "final" {
			lastFinal[result.Contract] = result
		}
	}
}

func (c *checker) checkContracts() {
	for _, contract := range contracts {
		payments := c.settle(contract)
		// Two counts only grow: the positions given out, and the position of the last final outcome.
		var given, final []glimpse
		for id, sights := range c.sights {
			position := c.results[id].Position
			for _, s := range sights {
				switch {
				case s.Contract != contract || position == 0:
				case s.Status == "pending":
					given, final = append(given, glimpse{0, position - 1, s.in}), append(final, glimpse{0, position - 1, s.in})
				case s.Status == "accepted":
					given, final = append(given, glimpse{position, unbounded, s.in}), append(final, glimpse{0, position - 1, s.in})
				case s.Status == "final":
					given, final = append(given, glimpse{position, unbounded, s.in}), append(final, glimpse{position, unbounded, s.in})
				}
			}
		}
		for _, e := range c.Exchanges {
			if e.Kind != State || e.Subject != contract || !e.ok() {
				continue
			}
			shown := parse[contractState](e.Reply)
			n := shown.State.ClaimsPaid
			possible := n >= 0 && n < len(payments)-1 && payments[n].left == shown.State.CoverLeft
			if c.expect(PaidOnce, possible, "no run of final outcomes leaves this state", e); possible {
				given = append(given, glimpse{shown.Positions, shown.Positions, e})
				final = append(final, glimpse{payments[n].position, payments[n+1].position - 1, e})
			}
		}
		c.neverFalls(InOrder, "a position was given, and later an earlier one was not", given)
		c.neverFalls(InOrder, "an outcome was final, and later an earlier one was not", final)
	}
}

// A payment is the position of an outcome that was paid, and the cover that it left.
type payment struct {
	position int
	left     int64
}

// settle replays a contract's results. It returns the payments, between one
// that stands for the beginning and one that never comes.
func (c *checker) settle(contract string) []payment {
	var results []sight
	for _, result := range c.results {
		if result.Contract == contract && result.Position > 0 {
			results = append(results, result)
		}
	}
	slices.SortFunc(results, func(a, b sight) int { return a.Position - b.Position })
	left, previous := c.Cover, 0
	payments := []payment{{0, left}}
	for _, result := range results {
		c.expect(InOrder, result.Position == previous+1, fmt.Sprint("this position follows ", previous), result.in)
		previous = result.Position
		if result.Status != "final" {
			continue
		}
		answer := parse[struct {
			Closed bool
			Hours  float64
		}](string(result.Answer))
		var award int64
		if answer.Closed && answer.Hours > 48 {
			award = payout
		}
		due := min(award, left)
		c.expect(PaidOnce, result.Award == award && result.Paid == due, fmt.Sprintf("%s is due %d of %d", result.ID, due, award), result.in)
		if left -= due; due > 0 {
			payments = append(payments, payment{result.Position, left})
		}
	}
	return append(payments, payment{position: unbounded})
}

func (c *checker) checkVotes() {
	records, heard := map[string]bool{}, map[string]bool{}
	for _, e := range c.Exchanges {
		if e.Kind != Votes || !e.ok() {
			continue
		}
		votes, result := parse[voteRecord](e.Reply), c.results[e.Subject]
		records[e.Subject] = true
		c.expect(NeverChanges, votes.Status == result.Status && len(votes.Rounds) == result.Rounds, "the record tells another story", e, result.in)
		c.expect(NoFalsePayout, result.Award == 0 || !strings.Contains(string(votes.Args), `"short-`), "a false award", result.in, e)
		for i, round := range votes.Rounds {
			stands, verdicts := result.Status == "final" && i+1 == votes.Standing, map[int]string{}
			passed := map[string]bool{}
			for _, b := range round.Ballots {
				verdicts[b.ID] = b.Verdict
				passed[b.Kind] = passed[b.Kind] || b.Verdict == "passed"
				c.expect(Voted, b.fair(round.Leader), fmt.Sprint("ballot ", b.ID, " broke the rules"), e)
				c.expect(Voted, !stands || b.Verdict != "fell" && b.Verdict != "open", "final, though a ballot fell or is open", e)
			}
			for _, appeal := range round.Appeals {
				// An appeal needs no verdict only if its answer fell some other way.
				heard[appeal.Request] = !stands || verdicts[appeal.Ballot] == "passed" || verdicts[appeal.Ballot] == "split"
			}
			if stands {
				c.expect(Voted, round.Proposal.Answer == result.Answer && passed["committee"], "no committee passed this answer", e, result.in)
				c.expect(Voted, result.Award == 0 || passed["audit"], "it pays, and passed no audit", e)
			}
			if round.End != "" {
				c.Seen["rounds that ended as "+round.End]++
			}
		}
		c.expect(Voted, result.Status != "final" || votes.Standing == len(votes.Rounds), "the last round does not stand", e)
	}
	for id, result := range c.results {
		c.expect(Voted, records[id], "no node gave the votes on "+id, result.in)
	}
	for _, e := range c.Exchanges {
		if e.Kind == Appeal && e.ok() {
			c.expect(AppealsHeard, heard[requestDigest(c.App, e)], "the record shows no verdict on it", e)
		}
	}
}

// fair reports whether the seats were distinct and not the leader's, each vote
// was committed before any could be opened with it, and a pass had 60% of its rung.
func (b ballot) fair(leader int) bool {
	seated, agreed := map[int]bool{leader: true}, 0
	for i, seat := range b.Seats {
		inTurn := 0 < seat.Committed && seat.Committed <= seat.Closed && seat.Closed < seat.Revealed
		if seated[seat.Validator] || seat.Vote != "" && !inTurn {
			return false
		}
		seated[seat.Validator] = true
		if i < b.Rung && seat.Vote == "agree" {
			agreed++
		}
	}
	return b.Verdict != "passed" || b.Rung >= min(5, len(b.Seats)) && agreed > 0 && 5*agreed >= 3*b.Rung
}
