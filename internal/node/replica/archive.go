package replica

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/ids"
)

// An Ended is a question as the archive keeps it.
type Ended struct {
	Seq     uint64      // as in [record.Statement]
	Encoded []byte      // nil once it has expired
	Proof   *seal.Proof // nil until its height is sealed
}

// Ended returns a question that has ended, or nil. Just after a restart it may
// know of endings that the hall has yet to replay. It reads the vote record only if asked to.
func (r *Replica) Ended(id record.QuestionID, withRecord bool) (*Ended, error) {
	result, found, err := r.stored().ForClients().Find(id)
	if !found {
		return nil, err
	}
	ended, err := r.withProof(result, withRecord)
	return &ended, err
}

// maxHistoryBytes ends a page of history early: a disputed question's record can be large.
const maxHistoryBytes = 16 << 20

// History returns up to limit sealed results, from the first whose Seq is above after.
// It reads their vote records only if asked to.
func (r *Replica) History(after uint64, limit int, records bool) (history []Ended, err error) {
	size := 0
	scanErr := r.stored().ForClients().After(after, func(result store.Result) bool {
		var ended Ended
		ended, err = r.withProof(result, records)
		if err != nil || ended.Proof == nil || len(history) >= limit {
			return false
		}
		history, size = append(history, ended), size+len(ended.Encoded)
		return size < maxHistoryBytes
	})
	if scanErr != nil {
		return nil, scanErr
	}
	return history, err
}

// Before visits the results that come before seq, newest first, sealed or not.
// With an owner, it visits only those on that owner's contracts.
func (r *Replica) Before(owner string, seq uint64, visit func(seq uint64, result *record.Result) bool) (err error) {
	decode := decoding(&err, visit)
	if owner == "" {
		scanErr := r.stored().ForClients().Before(seq, decode)
		return cmp.Or(scanErr, err)
	}
	results := r.stored().ForClients()
	scanErr := results.OfOwner(owner, seq, func(seq uint64) bool {
		var stored store.Result
		stored, err = results.Result(seq)
		return err == nil && decode(stored)
	})
	return cmp.Or(scanErr, err, r.store.Err())
}

// HistoryOf is [Replica.History] for a reader of one application's events, and passes over nearly all of the others' results.
// It has the first that follows after, whoever's that is. Unless it reaches the limit, it also has the last that is sealed.
func (r *Replica) HistoryOf(app string, after uint64, limit int) (history []Ended, err error) {
	results := r.stored().ForClients()
	last, err := r.lastSealedResult()
	if err != nil || last <= after {
		return nil, err
	}
	first, errFirst := results.ResultAfter(after)
	const unused = 16 // Each recovery can leave a number in the index that no result has.
	seqs, err := results.SeqsOfApp(app, after, limit+unused)
	err = cmp.Or(errFirst, err)
	if err != nil {
		return nil, err
	}
	if len(seqs) == limit+unused {
		last = min(last, slices.Max(seqs))
	}
	seqs = slices.DeleteFunc(seqs, func(seq uint64) bool { return seq <= first.Location.Seq || seq >= last })
	prover := prover{replica: r, from: results}
	scanErr := results.Among(slices.Concat([]uint64{first.Location.Seq}, seqs, []uint64{max(last, first.Location.Seq)}), func(result store.Result) bool {
		var proof *seal.Proof
		proof, err = prover.prove(result.Location.Height, result.Leaf, result.Statement)
		if proof != nil {
			history = append(history, Ended{Seq: result.Location.Seq, Proof: proof})
		}
		return proof != nil && len(history) < limit
	})
	return history, cmp.Or(scanErr, err)
}

// UneventfulUntil returns the last of the sealed results that follow seq before any event of an application, or else seq.
// Those are the results and the notices on its contracts, and of what it asked.
func (r *Replica) UneventfulUntil(app string, seq uint64) (uint64, error) {
	last, errLast := r.lastSealedResult() // First, so that the index knows of every result that is passed.
	next, err := r.stored().ForClients().NextOfApp(app, seq)
	err = cmp.Or(errLast, err)
	if err != nil || next == 0 || next > last {
		return max(seq, last), err
	}
	last, err = r.resultBefore(next)
	return max(seq, last), err
}

// A sealedResult is the last at or below a sealed height.
type sealedResult struct{ height, seq uint64 }

// lastSealedResult returns its seq, or 0. Every stream asks after every block, so it is looked up only once for each seal.
func (r *Replica) lastSealedResult() (uint64, error) {
	sealed, err := r.lastProved()
	if err != nil || sealed == 0 {
		return 0, err
	}
	if known := r.lastSealed.Load(); known != nil && known.height == sealed {
		return known.seq, nil
	}
	level, err := r.store.Level(sealed)
	if err != nil {
		return 0, err
	}
	seq, err := r.resultBefore(level.Total.Ended + 1)
	if err == nil {
		r.lastSealed.Store(&sealedResult{sealed, seq})
	}
	return seq, err
}

// resultBefore returns the last seq below another, or 0. A recovery leaves numbers unused.
func (r *Replica) resultBefore(next uint64) (seq uint64, err error) {
	err = r.store.ForClients().Before(next, func(result store.Result) bool {
		seq = result.Location.Seq
		return false
	})
	return seq, err
}

// Notices visits the notices of each block from a place on, in order. It leaves out a
// block until another is known to follow, since a recovery could give it up before then.
func (r *Replica) Notices(ended, height uint64, visit func(ended, height uint64, notices []record.Notice) bool) error {
	newest := r.Now().Height
	sealed, err := r.lastProved()
	if err != nil {
		return err
	}
	return r.store.ForClients().Notices(ended, height, func(n store.Notices) bool {
		return (n.Height < newest || n.Height <= sealed) && visit(n.Ended, n.Height, n.List)
	})
}

// Lacking returns the first sealed height, from a place on, whose notices a snapshot may have come without, or 0.
func (r *Replica) Lacking(ended, height uint64) (uint64, error) {
	lacking, err := r.stored().NextLacking(height)
	if err != nil || lacking == 0 || ended == 0 {
		return lacking, err
	}
	after := uint64(math.MaxUint64)
	if err := r.store.ForClients().After(ended-1, func(last store.Result) bool { after = last.Location.Height + 1; return false }); err != nil {
		return 0, err
	}
	return r.store.NextLacking(max(height, after))
}

// OnContract visits a contract's results by rank, sealed or not: from above the
// given one, or downward from below it.
func (r *Replica) OnContract(contract string, rank uint64, downward bool, visit func(rank uint64, result *record.Result) bool) (err error) {
	scan := r.stored().ForClients().OnContract
	if downward {
		scan = r.store.ForClients().DownContract
	}
	scanErr := scan(contract, rank, decoding(&err, func(seq uint64, result *record.Result) bool {
		return visit(result.Rank(seq), result)
	}))
	return cmp.Or(scanErr, err)
}

func decoding(failure *error, visit func(seq uint64, result *record.Result) bool) func(store.Result) bool {
	return func(stored store.Result) bool {
		var statement record.Statement
		if record.Decode(stored.Statement, &statement) != nil || statement.Result == nil {
			*failure = fmt.Errorf("result %d is damaged", stored.Location.Seq)
			return false
		}
		return visit(stored.Location.Seq, statement.Result)
	}
}

// ProveAt proves again a statement of the block at height. It returns nil if that height is not sealed yet, and an error if it has no such statement.
func (r *Replica) ProveAt(height uint64, statement record.Statement) (*seal.Proof, error) {
	encoded := record.Encode(statement)
	return r.proveLeaf(height, seal.Leaf(encoded), encoded)
}

func (r *Replica) proveLeaf(height uint64, leaf record.Digest, statement []byte) (*seal.Proof, error) {
	tree, err := r.tree(r.stored().ForClients(), height)
	if err != nil {
		return nil, err
	}
	index := tree.Index(leaf)
	if index < 0 {
		return nil, fmt.Errorf("height %d has no leaf %s", height, leaf)
	}
	return r.prove(r.store.ForClients(), height, index, statement)
}

// SealAt proves a height's total, which every sealed height has as its second leaf.
func (r *Replica) SealAt(height uint64) (*seal.Proof, error) {
	level, err := r.stored().ForClients().Level(height)
	if err != nil {
		return nil, err
	}
	return r.prove(r.store.ForClients(), height, 1, record.Encode(level.Summary()))
}

// EndedCount returns the Seq of the last result. Until a recovery, that is how many questions have ended.
func (r *Replica) EndedCount() uint64 {
	r.stored()
	return r.ended.Load()
}

func (r *Replica) withProof(result store.Result, withRecord bool) (Ended, error) {
	proof, err := r.prove(r.store.ForClients(), result.Location.Height, result.Leaf, result.Statement)
	if err != nil || !withRecord {
		return Ended{Seq: result.Location.Seq, Proof: proof}, err
	}
	encoded, err := r.store.ForClients().Record(result)
	if encoded == nil && err == nil && r.Cold != nil {
		encoded, err = r.coldRecord(result)
	}
	return Ended{Seq: result.Location.Seq, Encoded: encoded, Proof: proof}, err
}

// coldRecord returns nil unless cold storage has the very record that was sealed. A result is served without it.
// A disk that is only slow is an error, or its records would pass for gone.
func (r *Replica) coldRecord(result store.Result) ([]byte, error) {
	var sealed record.Statement
	if record.Decode(result.Statement, &sealed) != nil || sealed.Result == nil {
		return nil, nil
	}
	encoded, err := r.Cold.Record(result, sealed.Result.Covers)
	if errors.Is(err, store.ErrColdSilent) {
		return nil, err
	}
	return encoded, nil
}

// prove returns nil if the height is not sealed yet.
func (r *Replica) prove(from *store.Store, height uint64, leaf int, statement []byte) (*seal.Proof, error) {
	return (&prover{replica: r, from: from}).prove(height, leaf, statement)
}

// A prover reads a height's seal and tree once, for all the proofs that it makes in a row.
type prover struct {
	replica   *Replica
	from      *store.Store
	height    uint64
	signature seal.Signature
	tree      *seal.Tree
}

func (p *prover) prove(height uint64, leaf int, statement []byte) (*seal.Proof, error) {
	if p.tree != nil && height == p.height {
		return new(p.tree.Prove(height, p.signature, leaf, statement)), nil
	}
	signature, err := p.replica.sealOf(p.from, height)
	if err != nil || signature == nil {
		return nil, err
	}
	tree, err := p.replica.tree(p.from, height)
	if err != nil {
		return nil, err
	} else if leaf >= tree.Len() {
		return nil, fmt.Errorf("the store has lost leaf %d of height %d", leaf, height)
	}
	p.height, p.signature, p.tree = height, seal.Signature(signature), tree
	return p.prove(height, leaf, statement)
}

func (r *Replica) tree(from *store.Store, height uint64) (*seal.Tree, error) {
	if tree, ok := r.trees.Get(height); ok {
		return tree, nil
	}
	level, err := from.Level(height)
	if err != nil {
		return nil, err
	} else if len(level.Leaves) == 0 {
		return nil, fmt.Errorf("the store has no leaves of height %d", height)
	}
	tree := seal.NewTree(level.Leaves)
	r.trees.Add(height, tree)
	return tree, nil
}

// archive lets the hall tell a repeated question from a new one.
type archive struct{ *Replica }

func (a archive) Ended(id record.QuestionID, request record.Digest) (same, ok bool) {
	v := a.indexed(id)
	ok = endedBy(v, a.ended.Load())
	return ok && v.AskedBy(request), ok
}

func (a archive) indexed(id record.QuestionID) ids.Value {
	if a.applying != nil {
		if v, looked := a.applying.rehearsal.archived[id]; looked {
			return v
		}
	}
	values, err := a.stored().Locate(id)
	if err != nil {
		a.store.Halt(err) // the hall is halfway through a block, and a guess could give the question a second answer
	}
	return values[0]
}

// endedBy reports whether a question is among the results up to a seq. The store of a node that replays the log also has later ones.
func endedBy(v ids.Value, last uint64) bool { return v.Seq() > 0 && v.Seq() <= last }
