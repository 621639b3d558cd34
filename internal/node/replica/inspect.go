package replica

import (
	"crypto/ed25519"
	"crypto/sha256"
	"runtime"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/outbox"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
)

// recentEntries is how many entries are remembered between passing
// [Inspector.Check] and turning up in a block.
const recentEntries = 8192

// An Inspector checks signatures, which is most of the work of a block. It
// needs no state of the hall's, so it can use every core and run blocks ahead.
// What it remembers saves time, and never changes a verdict.
type Inspector struct {
	network record.Network
	keys    []ed25519.PublicKey
	passed  *lru.Cache[signature, record.Digest] // of the whole entry
	apps    sync.Map                             // name → the key that the hall last asked about
}

type signature [ed25519.SignatureSize]byte

// A Block is a block of the log without the entries that do not count.
type Block struct {
	hall.Block
	Entries [][]byte // one for each batch
	Bytes   int      // of all entries, skipped ones too
	Skipped int

	verdicts map[signedRequest]bool
}

type signedRequest struct {
	request        record.Digest
	key, signature string
}

// NewInspector returns an inspector for the network of this genesis.
func NewInspector(network record.Network, genesis *home.Genesis) *Inspector {
	passed, _ := lru.New[signature, record.Digest](recentEntries) // fails only for a size below 1
	return &Inspector{network: network, keys: genesis.Keys(), passed: passed}
}

// Check says whether an entry is worth a place on the log.
func (in *Inspector) Check(entry []byte) error {
	_, err := in.open(entry)
	if err == nil {
		in.passed.Add(signature(entry), sha256.Sum256(entry))
	}
	return err
}

func (in *Inspector) open(entry []byte) (record.Verified, error) {
	if len(entry) >= len(signature{}) {
		if digest, ok := in.passed.Peek(signature(entry)); ok && digest == sha256.Sum256(entry) {
			batch, err := record.Peek(entry)
			return record.Verified{Batch: batch}, err
		}
	}
	return record.Open(entry, in.network, in.keys)
}

// Inspect drops a block's malformed, forged and stale entries, and checks the
// requests in the rest.
func (in *Inspector) Inspect(raw order.Block) *Block {
	opened := make([]record.Verified, len(raw.Entries))
	inParallel(len(opened), func(i int) {
		if batch, err := in.open(raw.Entries[i]); err == nil && outbox.Counts(batch.Batch, raw.Height) {
			opened[i] = batch
		}
	})
	b := &Block{Block: hall.Block{Height: raw.Height, Time: raw.Time, Proposer: record.Validator(raw.Proposer)}}
	var requests []*record.Request
	for i, batch := range opened {
		b.Bytes += len(raw.Entries[i])
		if batch.Batch == nil {
			b.Skipped++
			continue
		}
		b.Batches, b.Entries = append(b.Batches, batch), append(b.Entries, raw.Entries[i])
		for j := range batch.Requests {
			requests = append(requests, &batch.Requests[j])
		}
	}
	b.verdicts = in.checkRequests(requests)
	return b
}

func (in *Inspector) checkRequests(requests []*record.Request) map[signedRequest]bool {
	var mu sync.Mutex
	verdicts := make(map[signedRequest]bool, len(requests))
	inParallel(len(requests), func(i int) {
		known, ok := in.apps.Load(requests[i].App)
		if !ok {
			return
		}
		key := known.(ed25519.PublicKey)
		id, verdict := identify(requests[i], key), requests[i].SignedBy(in.network, key)
		mu.Lock()
		defer mu.Unlock()
		verdicts[id] = verdict
	})
	return verdicts
}

// signed answers the hall, from what was checked ahead if it can.
func (in *Inspector) signed(b *Block, request *record.Request, key ed25519.PublicKey) bool {
	if verdict, ok := b.verdicts[identify(request, key)]; ok {
		return verdict
	}
	in.apps.Store(request.App, key)
	return request.SignedBy(in.network, key)
}

func identify(request *record.Request, key ed25519.PublicKey) signedRequest {
	return signedRequest{request.Digest(), string(key), string(request.Signature)}
}

func inParallel(jobs int, do func(job int)) {
	const jobsPerWorker = 8 // fewer do not repay waking a thread
	var next atomic.Int64
	work := func() {
		for job := int(next.Add(1)) - 1; job < jobs; job = int(next.Add(1)) - 1 {
			do(job)
		}
	}
	var helpers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), jobs/jobsPerWorker) - 1 {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
}
