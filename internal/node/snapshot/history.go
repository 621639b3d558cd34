package snapshot

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

var errUnrecorded = errors.New("the donor lacks vote records or notices that another may have")

// resumeAfter goes on from a sealed height in the store, or from the genesis.
func (t *transfer) resumeAfter(height uint64) error {
	if height == 0 {
		return nil
	}
	last, err := t.Store.Level(height)
	if err == nil {
		t.last, t.ended = record.Link{Height: height, Root: seal.NewTree(last.Leaves).Root()}, last.Total.Ended
	}
	return err
}

// readLevel stores the next sealed height, exactly as applying the log would have.
func (t *transfer) readLevel(l *level) error {
	leaves, root, err := t.checkLevel(l)
	if err != nil {
		return err
	}
	recorded := l.Recorded == l.Height
	lacking := t.lacks(l)
	if lacking && l.Total.Unix >= t.want.Since && !t.excused(l) {
		return errUnrecorded
	}
	if err := t.readNotices(l); err != nil {
		return err
	}
	block := store.Block{Level: store.Level{Height: l.Height, Total: l.Total, Notices: l.Chain, Leaves: leaves}, Seals: map[uint64][]byte{l.Height: l.Seal}}
	block.Lacking = lacking
	for seq, previous := t.ended+1, 0; seq <= l.Total.Ended; seq++ {
		var r result
		if err := t.read(maxResultBytes, &r); err != nil {
			return err
		}
		// As many results as the total says, each at a later leaf, are all of them.
		var s record.Statement
		if r.Leaf <= previous || r.Leaf >= len(leaves) || seal.Leaf(r.Statement) != leaves[r.Leaf] ||
			record.Decode(r.Statement, &s) != nil || s.Result == nil {
			return fmt.Errorf("%w: result %d is not the one that was sealed", errLie, seq)
		}
		seq += s.Skipped
		stored := store.NewResult(s.Result, seq, l.Height, r.Leaf, r.Statement)
		if recorded {
			stored.Record, stored.Parts, err = record.SplitRecord(r.Record)
			if err != nil || record.RecordDigest(stored.Record) != s.Result.Record {
				return fmt.Errorf("%w: the vote record of result %d is not the one that was sealed", errLie, seq)
			}
		}
		previous, block.Results = r.Leaf, append(block.Results, stored)
	}
	t.last, t.ended = record.Link{Height: l.Height, Root: root}, l.Total.Ended
	t.given += 1 + len(block.Results)
	if t.want.Through > 0 {
		return t.fill(block, root)
	}
	return t.Store.Write(block)
}

// lacks reports whether the next height comes without its vote records or its notices.
func (t *transfer) lacks(l *level) bool {
	return l.Recorded != l.Height && l.Total.Ended > t.ended || !l.hasNotices()
}

// hasNotices reports whether the heading lists all the notices that its seal covers.
func (l *level) hasNotices() bool {
	var chain record.Digest
	for digest := range slices.Chunk(l.Notices, len(chain)) {
		if len(digest) < len(chain) {
			return false
		}
		chain = record.ChainNotice(chain, record.Digest(digest))
	}
	return chain == l.Chain
}

// readNotices stores those that a heading lists, each block's only once it is whole.
func (t *transfer) readNotices(l *level) error {
	var blocks []store.Notices
	for digest := range slices.Chunk(l.Notices, len(record.Digest{})) {
		var p store.Placed
		if err := t.read(maxResultBytes, &p); err != nil {
			return err
		} else if p.Digest() != record.Digest(digest) {
			return fmt.Errorf("%w: a notice is not the one that was sealed", errLie)
		}
		if len(blocks) == 0 || blocks[len(blocks)-1].Height != p.Height {
			blocks = append(blocks, store.Notices{Ended: p.Ended, Height: p.Height})
		}
		last := &blocks[len(blocks)-1]
		last.List = append(last.List, p.Notice)
	}
	for _, notices := range blocks {
		if err := t.Store.Write(store.Block{Notices: notices}); err != nil {
			return err
		}
	}
	return nil
}

// checkLevel makes sure that l is sealed, and is the very next height that was.
func (t *transfer) checkLevel(l *level) (leaves []record.Digest, root record.Digest, err error) {
	if leaves, err = t.checkSealed(l, 0, record.Encode(record.Statement{Link: &t.last})); err != nil {
		return nil, root, err
	}
	return leaves, seal.NewTree(leaves).Root(), nil
}

// checkSealed makes sure that l is sealed, with its total, and with a statement at one of its first two leaves.
func (t *transfer) checkSealed(l *level, leaf int, statement []byte) (leaves []record.Digest, _ error) {
	const size = len(record.Digest{})
	if len(l.Leaves)%size != 0 || len(l.Leaves) < 2*size || len(l.Seal) != len(seal.Signature{}) || len(l.Notices) > 0 && !l.hasNotices() {
		return nil, fmt.Errorf("%w: its heading is malformed", errLie)
	}
	for leaf := range slices.Chunk(l.Leaves, size) {
		leaves = append(leaves, record.Digest(leaf))
	}
	// A tree pads itself with zeros, so more of them would not change its root.
	if leaves[leaf] != seal.Leaf(statement) || leaves[1] != seal.Leaf(record.Encode(l.summary())) || slices.Contains(leaves, record.Digest{}) {
		return nil, fmt.Errorf("%w: it does not follow height %d", errLie, t.last.Height)
	}
	if _, err := t.Verifier.Verify(seal.NewTree(leaves).Prove(l.Height, seal.Signature(l.Seal), leaf, statement)); err != nil {
		return nil, fmt.Errorf("%w: %v", errLie, err)
	}
	if t.GivenUp != nil && t.GivenUp(l.Height, l.Total) {
		return nil, fmt.Errorf("%w: a recovery has given it up", errLie)
	}
	return leaves, nil
}

func (l *level) summary() record.Statement {
	return store.Level{Total: l.Total, Notices: l.Chain}.Summary()
}

// excused reports whether to do without a height's vote records or notices, until [Asker.Mend] finds them. Operators keep
// them for different times, and a liar may only pretend to lack them, so they
// are given up once more donors lack them than could all be liars.
//
// What came before a recovery may have only one donor. There, those that have no history
// to give count too, once this donor's turn has come round again, and no other has helped.
func (t *transfer) excused(l *level) bool {
	alone := l.Height <= t.Recovered() && t.recorded[t.donor] > l.Height && !t.helped
	t.recorded[t.donor] = max(l.Recorded, l.Height+1)
	lacking := 0
	for _, donor := range t.Donors {
		if t.recorded[donor] > l.Height || alone && t.empty[donor] {
			lacking++
		}
	}
	return lacking > t.Liars
}
