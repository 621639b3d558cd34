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
	records record.Records
	size    int
	load    int // on the window
	sent    time.Time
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

// send puts a batch's appeals in batches of their own, which are short enough to be demanded.
//
// They need no nonce to tell a retry from a replay. A block's replies are given after [Outbox.Applied]
// has heard of it, so a retry that has missed them is signed for a later height.
func (o *Outbox) send(batch *record.Batch) {
	appeals, others := &record.Batch{From: batch.From, Height: batch.Height}, []record.Request(nil)
	for _, r := range batch.Requests {
		if r.Kind == record.Appeal && !o.takeDoubt(r) {
			appeals.Requests = append(appeals.Requests, r)
		} else {
			others = append(others, r)
		}
	}
	if appeals.Len() > 0 {
		o.launch(appeals, maxAppealBytes, o.Demand)
	}
	if batch.Requests = others; batch.Len() > 0 {
		o.launch(batch, record.MaxEntry, o.Append)
	}
}

// takeDoubt reports whether a copy of an appeal is not to be demanded, and forgets that copy.
func (o *Outbox) takeDoubt(appeal record.Request) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	id := string(appeal.Signature)
	copies := o.doubted[id]
	if o.doubted[id]--; copies <= 1 {
		delete(o.doubted, id)
	}
	return copies > 0
}

func (o *Outbox) launch(batch *record.Batch, maxBytes int, offer func(entry []byte) error) {
	o.mu.Lock()
	network := o.Network
	o.mu.Unlock()
	sign := func(b *record.Batch) []byte { return b.Sign(network, o.Key) }
	entry := sign(batch)
	if len(entry) > maxBytes && batch.Len() > 1 {
		rest := *batch
		batch.Records, rest.Records = halve(batch.Records)
		o.launch(batch, maxBytes, offer)
		o.launch(&rest, maxBytes, offer)
		return
	}
	f := &flight{network: network, height: batch.Height, records: batch.Records, size: len(entry), sent: time.Now()}
	entries := [][]byte{entry}
	if o.Rewrite != nil {
		f.records, f.size = record.Records{Nonces: batch.Nonces}, 0
		entries = o.Rewrite(batch, sign)
	}

	id := signature(entry)
	o.mu.Lock()
	o.forget(id) // the very same batch may be on its way
	o.flights[id] = f
	o.inFlightBytes += f.size
	f.load = o.window.load(f.records.Requests...)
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

// Applied tells the outbox that the node has applied the block at height, which
// held these batches of its own, and whether the log is known to be far ahead.
func (o *Outbox) Applied(height uint64, arrivals []Arrival, behind bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.height, o.behind, o.launching = height, behind, false
	o.prompt = slices.ContainsFunc(arrivals, func(a Arrival) bool { return a.Batch.Height+1 == height && len(a.Batch.Shares) > 0 })
	for _, a := range arrivals {
		o.unheardSince = time.Time{}
		f := o.forget(signature(a.Entry))
		if f != nil {
			o.window.learn(f, height)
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
	if !o.due.IsZero() || len(o.waiting.Requests) > 0 {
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
