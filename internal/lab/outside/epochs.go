package outside

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"
)

// An epoch is as its document has it.
type epoch struct {
	digest string
	first  int      // height
	keys   [][]byte // by number; empty for one who has left
	window time.Duration
}

func (e epoch) key(v int) []byte {
	if v < 0 || v >= len(e.keys) {
		return nil
	}
	return e.keys[v]
}

func (e epoch) gone() (numbers []int) {
	for v, key := range e.keys {
		if len(key) == 0 {
			numbers = append(numbers, v)
		}
	}
	return numbers
}

func (e epoch) size() int { return len(e.keys) - len(e.gone()) }

type epochReply struct {
	First    int
	Document []byte
}

type document struct {
	Epoch      rawText
	Signatures []struct {
		By        int
		Signature []byte
	}
}

// follow returns the epoch in a document, and whether that may come after e.
func (e epoch) follow(file []byte) (next epoch, allowed bool) {
	d := parse[document](string(file))
	body := parse[struct {
		Previous   string
		Validators []struct{ Key []byte }
		Hall       struct {
			Window time.Duration `json:"appeal_window"`
		}
	}](string(d.Epoch))
	next = epoch{digest: hash("epoch", string(d.Epoch)), window: body.Hall.Window}
	for _, v := range body.Validators {
		next.keys = append(next.keys, v.Key)
	}
	digest, _ := hex.DecodeString(next.digest)
	signed := func(set epoch) bool {
		signers := map[int]bool{}
		for _, s := range d.Signatures {
			if key := set.key(s.By); len(key) == ed25519.PublicKeySize && ed25519.Verify(key, digest, s.Signature) {
				signers[s.By] = true
			}
		}
		return 3*len(signers) > 2*set.size()
	}
	return next, body.Previous == e.digest && signed(e) && signed(next)
}

// checkEpochs follows the chain from the founders' keys, and holds every word about an epoch against it.
func (c *checker) checkEpochs() {
	shown := map[int]*Exchange{}
	var newest []glimpse
	for _, e := range c.Exchanges {
		number, _ := strconv.Atoi(e.Subject)
		switch {
		case (e.Kind == Epoch || e.Kind == HandIn) && e.ok():
			if shown[number] == nil {
				shown[number] = e
			}
			c.expect(OneChain, e.Reply == shown[number].Reply, "two accounts of one epoch", shown[number], e)
			newest = append(newest, glimpse{number, unbounded, e})
		case e.Kind == Epoch && e.Status == http.StatusNotFound:
			newest = append(newest, glimpse{0, number - 1, e})
		}
	}
	c.neverFalls(OneChain, "an epoch was not found, after it had begun", newest)

	c.epochs = []epoch{{digest: c.Network, keys: c.Founders, window: c.Window}}
	for n := 1; shown[n] != nil; n++ {
		reply, last := parse[epochReply](shown[n].Reply), c.epochs[n-1]
		next, allowed := last.follow(reply.Document)
		next.first = reply.First
		c.expect(OneChain, allowed && next.first > last.first, "it may not follow the epoch before", shown[n])
		c.epochs = append(c.epochs, next)
	}
	c.Seen["epochs"] = len(c.epochs)

	reached := map[int]int{}
	for _, e := range c.Exchanges {
		if e.Kind == HandIn {
			c.checkHandIn(e)
		} else if e.Kind == Status && e.ok() {
			s := parse[nodeStatus](e.Reply)
			fits := s.Epoch < len(c.epochs) && s.Validators == c.epochs[s.Epoch].size() && s.WindowS == c.epochs[s.Epoch].window.Seconds()
			c.expect(OneChain, fits && s.Network == c.Network && s.PublicKey == c.PublicKey, "this is no epoch of the network", e)
			reached[e.Node] = s.Epoch
		}
	}
	for _, node := range c.Nodes {
		c.expect(OneChain, reached[node] == len(c.epochs)-1, fmt.Sprintf("node %d ends in epoch %d", node, reached[node]))
	}
}

// checkHandIn wants 200 for the change that began, 409 for a rival, and 422 for
// what is not allowed. Once a change has begun, nobody need look at its signatures.
func (c *checker) checkHandIn(e *Exchange) {
	n, _ := strconv.Atoi(e.Subject)
	if n < 1 || n > len(c.epochs) || !slices.Contains(documented[HandIn], e.Status) {
		return
	}
	offered, allowed := c.epochs[n-1].follow(parse[epochReply](e.Body).Document)
	began := n < len(c.epochs) && offered.digest == c.epochs[n].digest
	fits := map[int]bool{http.StatusOK: began, http.StatusConflict: !began && n < len(c.epochs), http.StatusUnprocessableEntity: !allowed}
	c.expect(OneChain, fits[e.Status], "the reply does not fit the change", e)
}

func (c *checker) epochAt(height int) epoch {
	n := len(c.epochs) - 1
	for n > 0 && c.epochs[n].first > height {
		n--
	}
	return c.epochs[n]
}

// checkSeats wants a hearing to be drawn from the set of its day, and each vote
// to come from the keys that its seat had then.
func (c *checker) checkSeats(h hearing, decided moment, in *Exchange) {
	then, what := c.epochAt(h.Draw.Height), fmt.Sprint("hearing ", h.Number)
	c.expect(Seated, h.Draw.Epoch < len(c.epochs) && c.epochs[h.Draw.Epoch].digest == then.digest, what+" was drawn from another set", in)
	for _, seat := range h.Seats {
		key := then.key(seat.Validator)
		held := func(height int) bool { return height == 0 || bytes.Equal(key, c.epochAt(height).key(seat.Validator)) }
		c.expect(Seated, len(key) > 0 && held(seat.Committed) && held(seat.Revealed), fmt.Sprintf("%s heard validator %d", what, seat.Validator), in)
		if seat.Vote != "" && !bytes.Equal(key, c.epochs[0].key(seat.Validator)) {
			c.Seen["votes by keys that no founder had"]++
		}
	}
	if c.epochAt(decided.Height).digest != then.digest {
		c.Seen["hearings that were open at a boundary"]++
	}
}
