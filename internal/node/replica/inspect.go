package replica

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/outbox"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// recentEntries is how many entries are remembered between passing
// [Inspector.Check] and turning up in a block.
const recentEntries = 8192

// Checking ahead is a bet that the hall will ask, and the hall stops asking
// about a validator that floods it. These bound what the bet can lose.
const (
	maxAhead   = 1 << 15 // requests in a block: all that a full one has, unless they are bundled
	maxUnasked = 64      // of one validator's in a block; past it, none of its own are checked ahead
	wariness   = 1000    // for this many blocks
)

// An Inspector checks signatures and reads votes, which is much of the work of a block. It
// needs nothing of the hall, so it can use every core and run blocks ahead.
// What it remembers saves time, and never changes an answer.
type Inspector struct {
	// Forerunner is given the shares that pass [Inspector.Check].
	Forerunner seal.Forerunner

	network   record.Network
	ahead     atomic.Pointer[Epoch]          // that of the last block inspected
	signedFor atomic.Pointer[record.Network] // likewise
	preview   atomic.Pointer[preview]
	responses responses
	rooms     spares[record.Room]
	passed    *lru.Cache[signature, pass]
	keys      *lru.Cache[signer, ed25519.PublicKey] // those that the hall lately asked about
	wary      [hall.MaxValidators]atomic.Uint64     // by validator: until which height
}

// A signer is one of an application's keys and tokens, or a holder.
type signer struct {
	app string
	key record.KeyID
}

// recentSigners is a bound, since anyone can make up a holder's name.
const recentSigners = 1 << 14

func signerOf(r *record.Request) signer { return signer{r.App, r.Signer} }

// A pass is good for one entry, in one epoch of one history.
type pass struct {
	entry     record.Digest
	epoch     *Epoch
	signedFor record.Network
}

type signature [ed25519.SignatureSize]byte

// A Block is a block of the log without the entries that do not count.
type Block struct {
	hall.Block
	Entries [][]byte // one for each batch
	Bytes   int      // of all entries, skipped ones too
	Skipped int
	Epoch   *Epoch // the epoch that it is in
	// SignedFor is the network in this block's history: see [record.Network.In].
	SignedFor record.Network

	lent
	spentSeqs  uint64 // its results are numbered above this
	prechecks  []precheck
	lastSigned signedRequest // which the rest of a bundle share
	rehearsal  rehearsal
	passage    *passage        // once the block before it has been decided
	stored     []record.Digest // its leaves, if it is being replayed and was spotless
	blemished  atomic.Bool     // a signature in it proved false
}

// A precheck is of a request's signature, made before the hall asked about it. The request and its copies in the block have it as their Checked.
type precheck struct {
	key           [ed25519.PublicKeySize]byte
	carrier       record.Validator
	signed, asked bool
}

// A signedRequest is all that the check of a signature depends on. The request's digest would not do: more is signed.
type signedRequest struct {
	message   record.Digest
	key       [ed25519.PublicKeySize]byte
	signature signature
}

// NewInspector returns an inspector for the network of this genesis.
func NewInspector(network record.Network, genesis *home.Genesis) *Inspector {
	passed, _ := lru.New[signature, pass](recentEntries) // fails only for a size below 1
	keys, _ := lru.New[signer, ed25519.PublicKey](recentSigners)
	in := &Inspector{network: network, passed: passed, keys: keys, rooms: make(spares[record.Room], blocksUnderWay)}
	in.responses.offered, in.responses.expected = map[record.Validator]uint64{}, map[record.Validator]uint64{}
	in.ahead.Store(begun(genesis.Epoch(network), nil, 0))
	in.signedFor.Store(&network)
	return in
}

// Check says whether an entry is worth a place on the log.
func (in *Inspector) Check(entry []byte) error {
	e, signedFor := in.ahead.Load(), *in.signedFor.Load()
	if in.hasPassed(entry, e, signedFor) {
		return nil
	}
	batch, err := record.Open(entry, signedFor, e.keys)
	if err == nil {
		in.responses.onOffer(batch.Batch)
		for _, share := range e.sharesIn(batch) {
			in.Forerunner.Offered(batch.From, share)
		}
		in.passed.Add(signature(entry), pass{sha256.Sum256(entry), e, signedFor})
	}
	return err
}

func (in *Inspector) hasPassed(entry []byte, e *Epoch, signedFor record.Network) bool {
	if len(entry) < len(signature{}) {
		return false
	}
	passed, ok := in.passed.Peek(signature(entry))
	return ok && passed == pass{sha256.Sum256(entry), e, signedFor}
}

// open returns the batch of each entry that counts in a block, and zero for the others.
func (in *Inspector) open(b *Block, entries [][]byte) []record.Verified {
	opened, room := make([]record.Verified, len(entries)), b.takeRoom()
	var signings []record.Signing
	var unchecked []int
	for i, entry := range entries {
		batch, err := room.Peek(entry)
		if err != nil || !outbox.Counts(batch, b.Height) {
			continue
		}
		if opened[i].Batch = batch; b.stored == nil && !in.hasPassed(entry, b.Epoch, b.SignedFor) {
			signings, unchecked = append(signings, batch.Signing(entry, b.SignedFor, b.Epoch.keys)), append(unchecked, i)
		}
	}
	for i, genuine := range record.Genuine(signings) {
		if !genuine {
			opened[unchecked[i]] = record.Verified{}
			b.blemished.Store(true)
		}
	}
	return opened
}

// Inspect drops a block's malformed, forged and stale entries, and checks the
// requests in the rest.
func (in *Inspector) Inspect(raw order.Block) (b *Block) {
	e := in.ahead.Load()
	if p := in.preview.Load(); p.shows(raw, e) {
		b = p.block()
	} else {
		b = in.inspect(in.newBlock(raw, e), raw.Entries, runtime.GOMAXPROCS(0))
	}
	in.signedFor.Store(new(b.SignedFor))
	in.responses.onBlock(b)
	in.Forerunner.Follow(b.Height, e.Size(), b.shares)
	return b
}

func (in *Inspector) newBlock(raw order.Block, e *Epoch) *Block {
	heard := hall.Block{Height: raw.Height, Time: raw.Time, Lag: raw.Lag, Proposer: record.Validator(raw.Proposer)}
	b := &Block{Block: heard, Epoch: e, SignedFor: in.network.In(raw.History), spentSeqs: record.SpentSeqs(raw.Recovered())}
	b.spareRooms = in.rooms
	b.holders.Store(1)
	return b
}

func (in *Inspector) inspect(b *Block, entries [][]byte, cores int) *Block {
	opened := inGroups(entries, cores, func(group [][]byte) []record.Verified { return in.open(b, group) })
	for i, batch := range opened {
		b.Bytes += len(entries[i])
		if batch.Batch == nil {
			b.Skipped++
			continue
		}
		b.Batches, b.Entries = append(b.Batches, batch), append(b.Entries, entries[i])
	}
	b.Read()
	if b.stored == nil {
		b.prechecks = in.checkRequests(b, cores)
	}
	return b
}

func (in *Inspector) checkRequests(b *Block, cores int) []precheck {
	most := 0
	for _, batch := range b.Batches {
		most = min(most+len(batch.Requests), maxAhead)
	}
	jobs, signings := make([]precheck, 0, most), make([]record.Signing, 0, most)
	latest := make(map[uint64]int32, most) // by the start of its signature: the place of a job, from 1
	for _, batch := range b.Batches {
		for i := 0; i < len(batch.Requests) && len(jobs) < most && b.Height > in.wary[batch.From].Load(); i++ {
			request := &batch.Requests[i]
			key, known := in.keys.Get(signerOf(request))
			if !known {
				continue
			}
			signing, start := record.NewSigning(key, request.Message(in.network), request.Signature), binary.LittleEndian.Uint64(request.Signature)
			place := latest[start]
			if place == 0 || !signing.Equal(&signings[place-1]) {
				jobs, signings = append(jobs, precheck{key: [ed25519.PublicKeySize]byte(key), carrier: batch.From}), append(signings, signing)
				place, latest[start] = int32(len(jobs)), int32(len(jobs))
			}
			request.Checked = &jobs[place-1]
		}
	}
	for i, genuine := range inGroups(signings, cores, record.Genuine) {
		jobs[i].signed = genuine
	}
	return jobs
}

// signed answers the hall, from what was checked ahead if it can.
func (in *Inspector) signed(b *Block, request *record.Request, key ed25519.PublicKey) (signed bool) {
	if len(key) != ed25519.PublicKeySize || len(request.Signature) != ed25519.SignatureSize {
		return false
	}
	if v, _ := request.Checked.(*precheck); v != nil && v.key == [ed25519.PublicKeySize]byte(key) {
		v.asked, signed = true, v.signed
	} else {
		in.keys.Add(signerOf(request), key)
		id := in.identify(request, key)
		if signed = b.stored != nil || id == b.lastSigned || request.SignedBy(in.network, key); signed {
			b.lastSigned = id
		}
	}
	if !signed {
		b.blemished.Store(true)
	}
	return signed
}

// learn notes whose requests were checked in vain, once the hall has had all of a block's.
func (in *Inspector) learn(height uint64, prechecks []precheck) {
	unasked := map[record.Validator]int{}
	for _, v := range prechecks {
		if v.asked {
			continue
		}
		if unasked[v.carrier]++; unasked[v.carrier] > maxUnasked {
			in.wary[v.carrier].Store(height + wariness)
		}
	}
}

func (in *Inspector) identify(request *record.Request, key ed25519.PublicKey) signedRequest {
	return signedRequest{request.Message(in.network), [ed25519.PublicKeySize]byte(key), signature(request.Signature)}
}

// inGroups does jobs on several cores, and returns their results in order. The
// groups are as few as will use the cores, since signatures are cheaper in large ones.
func inGroups[Job, Result any](jobs []Job, cores int, do func([]Job) []Result) []Result {
	const leastGroup = 128
	groups := make([][]Result, max(1, min(cores, len(jobs)/leastGroup)))
	work := func(i int) { groups[i] = do(jobs[i*len(jobs)/len(groups) : (i+1)*len(jobs)/len(groups)]) }
	var others sync.WaitGroup
	for i := 1; i < len(groups); i++ {
		others.Go(func() { work(i) })
	}
	work(0)
	others.Wait()
	if len(groups) == 1 {
		return groups[0]
	}
	return slices.Concat(groups...)
}
