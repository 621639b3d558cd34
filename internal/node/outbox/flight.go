package outbox

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A signature names an entry: the bytes that it starts with.
type signature [ed25519.SignatureSize]byte

// A flight is a batch that was appended and has not come back. The log keeps
// offering it, so its records are sent again only once it can no longer count.
type flight struct {
	network record.Network
	height  uint64
	records record.Records // but for requests
	tickets []*ticket
	size    int
	load    int // on the window
	sent    time.Time

	// heaviest is the most bytes that can have held it up: those in flight when it left, or the longest entry of a block since.
	heaviest int
	// longestGap is the longest that it has waited for any one block, as of the time of the last.
	longestGap time.Duration
	lastBlock  time.Time
}

// An Arrival is one of this validator's own batches, as it counted in a block.
type Arrival struct {
	Entry []byte
	Batch *record.Batch
}

func freshNonce() (nonce record.Nonce) {
	rand.Read(nonce[:])
	return nonce
}

// send adds requests to a batch. The urgent ones come first, and go in batches of their own, which are short enough to be demanded.
//
// They need no nonce to tell a retry from a replay. A block's replies are given after [Outbox.Applied]
// has heard of it, so a retry that has missed them is signed for a later height.
func (o *Outbox) send(batch *record.Batch, tickets ...*ticket) {
	appeals := &record.Batch{From: batch.From, Height: batch.Height}
	for _, t := range tickets {
		if t.urgent {
			appeals.Requests = append(appeals.Requests, t.Request)
		} else {
			batch.Requests = append(batch.Requests, t.Request)
		}
	}
	urgent := appeals.Len()
	if urgent > 0 {
		o.launch(appeals, tickets[:urgent], maxAppealBytes, o.Demand)
	}
	if batch.Len() > 0 {
		o.launch(batch, tickets[urgent:], record.MaxEntry, o.Append)
	}
}

// launch is given the ticket of each of a batch's requests.
func (o *Outbox) launch(batch *record.Batch, tickets []*ticket, maxBytes int, offer func(entry []byte) error) {
	o.mu.Lock()
	network := o.Network
	o.mu.Unlock()
	sign := func(b *record.Batch) []byte { return b.Sign(network, o.Key) }
	entry := sign(batch)
	if len(entry) > maxBytes && batch.Len() > 1 {
		rest := *batch
		batch.Records, rest.Records = halve(batch.Records)
		first := len(batch.Requests)
		o.launch(batch, tickets[:first], maxBytes, offer)
		o.launch(&rest, tickets[first:], maxBytes, offer)
		return
	}
	f := &flight{network: network, height: batch.Height, records: batch.Records, tickets: tickets, size: len(entry), sent: time.Now()}
	f.records.Requests, f.lastBlock = nil, f.sent
	entries := [][]byte{entry}
	if o.Rewrite != nil {
		f.records, f.tickets, f.size = record.Records{Nonces: batch.Nonces}, nil, 0
		entries = o.Rewrite(batch, sign)
	}

	id := signature(entry)
	o.mu.Lock()
	o.forget(id) // the very same batch may be on its way
	o.flights[id] = f
	o.inFlightBytes += f.size
	f.load, f.heaviest = o.window.load(f.tickets...), o.inFlightBytes
	o.window.used += f.load
	if o.unheardSince.IsZero() {
		o.unheardSince = f.sent
	}
	o.mu.Unlock()

	for _, entry := range entries {
		if err := offer(entry); err != nil && len(entry) <= record.MaxEntry {
			o.mu.Lock()
			o.recall(id)
			o.behind = true // until the next block, which makes room in the log's queue
			o.mu.Unlock()
		}
	}
}

// Weigh tells the outbox of a block's entries, whoever sent them. It must come before Applied tells of that block.
func (o *Outbox) Weigh(entries [][]byte) {
	longest := 0
	for _, entry := range entries {
		longest = max(longest, len(entry))
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, f := range o.flights {
		f.heaviest = max(f.heaviest, longest)
	}
}

// Applied tells the outbox that the node has applied the block at height, which
// held these batches of its own, and whether the log is known to be far ahead.
func (o *Outbox) Applied(height uint64, arrivals []Arrival, behind bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.height, o.behind, o.launching = height, behind, false
	o.prompt = slices.ContainsFunc(arrivals, func(a Arrival) bool { return a.Batch.Height+1 == height && len(a.Batch.Shares) > 0 })
	for _, f := range o.flights {
		f.longestGap, f.lastBlock = max(f.longestGap, time.Since(f.lastBlock)), time.Now()
	}
	for _, a := range arrivals {
		o.unheardSince = time.Time{}
		f := o.forget(signature(a.Entry))
		if f != nil {
			o.window.landed(f, height)
		}
		if f != nil && o.Landed != nil {
			o.Landed(time.Since(f.sent))
		}
		for _, nonce := range a.Batch.Nonces {
			if fence, ok := o.fences[nonce]; ok {
				close(fence)
				delete(o.fences, nonce)
			}
		}
		// A greeting voids the votes signed before it, even a straggler from
		// this validator's last life.
		if a.Batch.Hello && o.Greeted() {
			o.recallBelow(height)
		}
	}
	o.recallBelow(max(height+1, Lifetime) - Lifetime)
	if !o.due.IsZero() || o.ordinary.requests > 0 {
		o.sendBy(time.Now())
	}
	o.nudge()
}

// recallBelow recalls the flights from before a height, and those of another history.
func (o *Outbox) recallBelow(height uint64) {
	for id, f := range o.flights {
		if f.height < height || f.network != o.Network {
			o.window.learn(f, o.height)
			o.recall(id)
		}
	}
}

// recall puts a flight's records back among those waiting.
func (o *Outbox) recall(id signature) {
	if f := o.forget(id); f != nil {
		f.records.Nonces = slices.DeleteFunc(slices.Clone(f.records.Nonces), func(n record.Nonce) bool { return o.fences[n] == nil })
		if f.height < o.epochFrom {
			f.records.Shares = nil
		}
		o.add(f.records)
		for _, t := range f.tickets {
			o.enqueue(t)
		}
	}
}

func (o *Outbox) forget(id signature) *flight {
	f := o.flights[id]
	if f != nil {
		o.inFlightBytes -= f.size
		o.window.used -= f.load
		delete(o.flights, id)
	}
	return f
}

// halve divides records in two, keeping each kind in order.
func halve(all record.Records) (first, rest record.Records) {
	room := all.Len() / 2
	first.Shares, rest.Shares = cut(all.Shares, &room)
	first.Reveals, rest.Reveals = cut(all.Reveals, &room)
	first.Health, rest.Health = cut(all.Health, &room)
	first.Commits, rest.Commits = cut(all.Commits, &room)
	first.Excuses, rest.Excuses = cut(all.Excuses, &room)
	first.Challenges, rest.Challenges = cut(all.Challenges, &room)
	first.Looks, rest.Looks = cut(all.Looks, &room)
	first.Nonces, rest.Nonces = cut(all.Nonces, &room)
	first.Seals, rest.Seals = cut(all.Seals, &room)
	first.Spent, rest.Spent = cut(all.Spent, &room)
	first.Requests, rest.Requests = cut(all.Requests, &room)
	return first, rest
}

func cut[T any](all []T, room *int) (first, rest []T) {
	n := min(len(all), *room)
	*room -= n
	return all[:n], all[n:]
}
