package check

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/client"
)

// markEvery trades the size of a ledger against how closely it locates a difference.
const markEvery = 512

// A Ledger digests every result that one honest node holds, in the order that they ended.
type Ledger struct {
	Node  int
	Count int
	Marks [][8]byte // the running digest after each markEvery results
	Last  [8]byte   // and after all of them
	Open  int       // questions that had not ended; with none, the count is complete
}

// Ledger reads all that an honest node holds once the run is over, and holds it
// against what clients were told. A node that cannot be read is a violation,
// since it has had time to recover.
func (c *Checker) Ledger(node, open int, results iter.Seq2[*client.Question, error]) {
	c.digest(&Ledger{Node: node, Open: open}, results)
}

// Unread takes the news that an honest node could not be compared with the others.
func (c *Checker) Unread(node int, why error) {
	c.Ledger(node, 0, func(yield func(*client.Question, error) bool) { yield(nil, why) })
}

func (c *Checker) digest(ledger *Ledger, results iter.Seq2[*client.Question, error]) {
	subject := fmt.Sprintf("node %d", ledger.Node)
	witness := func() string { return subject + " at the end" }
	var found Verdict
	var running [sha256.Size]byte
	var text []byte
	seen := map[[16]byte]bool{}
	ours := map[string]ending{} // compared last, since a client may yet be told while we read
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, id := range slices.Sorted(maps.Keys(ours)) {
			if t := c.traces[id]; t.result != nil {
				c.end(id, t, ours[id], witness)
			}
		}
	}()
	for q, err := range results {
		if err != nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.verdict.add(NodesAgree, subject, fmt.Sprintf("it could not be compared: after %d results, %v", ledger.Count, err))
			return
		}
		said := ending{string(q.Status), sameSpelling(q.Answer), q.Reason, q.Position, q.Award, q.Paid, q.Rounds}
		text = append(text[:0], running[:]...)
		for _, word := range [...]string{q.ID, q.Contract, q.RecordDigest, said.Status, said.Answer, said.Reason} {
			text = append(binary.AppendUvarint(text, uint64(len(word))), word...)
		}
		for _, number := range [...]int64{int64(said.Position), said.Award, said.Paid, int64(said.Rounds)} {
			text = binary.AppendVarint(text, number)
		}
		running = sha256.Sum256(text)
		if ledger.Count++; ledger.Count%markEvery == 0 {
			ledger.Marks = append(ledger.Marks, [8]byte(running[:]))
		}
		var id [16]byte
		if copy(id[:], unhex(q.ID)); seen[id] {
			found.add(SettledOnce, "question "+q.ID, fmt.Sprintf("%s lists it a second time, as result %d", subject, ledger.Count))
		}
		seen[id] = true

		c.mu.Lock()
		if t := c.traces[q.ID]; t != nil && t.result != nil {
			c.end(q.ID, t, said, witness)
		} else if t != nil {
			ours[q.ID] = said
		}
		c.mu.Unlock()
	}
	ledger.Last = [8]byte(running[:])

	c.mu.Lock()
	defer c.mu.Unlock()
	c.verdict.merge(found)
	c.ledgers = append(c.ledgers, *ledger)
}

// compareLedgers holds each ledger against the commonest one, so that the odd node is the one named.
func compareLedgers(verdict *Verdict, ledgers []Ledger, recorded int) {
	if len(ledgers) == 0 {
		return
	}
	usual, holders := ledgers[0], map[[8]byte]int{}
	for _, l := range ledgers {
		if holders[l.Last]++; holders[l.Last] > holders[usual.Last] {
			usual = l
		}
	}
	if usual.Count > recorded {
		verdict.add(SettledOnce, fmt.Sprintf("node %d", usual.Node), fmt.Sprintf("it holds %d results, and clients asked or received only %d", usual.Count, recorded))
	}
	for _, l := range ledgers {
		same := 0
		for same < min(len(l.Marks), len(usual.Marks)) && l.Marks[same] == usual.Marks[same] {
			same++
		}
		pair := fmt.Sprintf("nodes %d and %d", l.Node, usual.Node)
		switch {
		case same < min(len(l.Marks), len(usual.Marks)) || l.Count == usual.Count && l.Last != usual.Last:
			verdict.add(NodesAgree, pair, fmt.Sprintf("they first differ among results %d to %d", same*markEvery+1, min((same+1)*markEvery, l.Count)))
		case l.Count != usual.Count && l.Open == 0 && usual.Open == 0:
			verdict.add(NodesAgree, pair, fmt.Sprintf("with nothing open, one holds %d results and the other %d", l.Count, usual.Count))
		}
	}
}
