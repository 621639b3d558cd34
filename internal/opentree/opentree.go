// Package opentree lets one node prove how an open question stands, and that this is news.
//
// Every seal covers a Merkle tree of the open questions' entries, the time, and the digests of the challenges that readers gave
// to validators. So a reader can tell that a question stood so at a height which is no older than its own challenge.
// The tree changes only when a question does, and a read costs other validators nothing but their part of one digest.
//
// The tree is bounded. A question that it has no room for is entered again when a validator's batch has a look for it.
// A page also says which of the questions that its block looked for do not exist, and what that block refused for good.
// All of this follows from the log, and is the same at every node.
package opentree

import (
	"slices"
	"sync"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

const (
	// Depth gives room for the last 131,072 questions, in 10 MB.
	Depth = 17
	// A look may read the disk. Validators share so many in a block, and each has at least a few.
	blockLooks, leastLooks = 1024, 4
	// Every node keeps a digest of challenges for as long as its page. Validators share those in the same way.
	blockChallenges, leastChallenges = 1 << 14, 32
	// recentPages is for how many sealed heights a page is kept.
	recentPages = 128
)

// A Tree is safe for concurrent use.
//
// Invariant: what it has for a question is that question's [view.Entry] as of the latest page, and it has nothing for one that has ended.
type Tree struct {
	mu       sync.RWMutex
	ring     *ring
	pages    []*Page // oldest first
	archived Archived

	entry     record.Entry // is encoded from here, so that none needs memory of its own
	statement record.Statement
	encoded   []byte
}

// A Page is the tree's part of one height's seal. The proofs that it gives lead to its Root, which is a leaf of that height.
type Page struct {
	Height uint64
	Root   record.Digest

	tree    *seal.Tree // over the ring's root, the reading, and what is true of this block alone
	reading []byte
}

const ringLeaf, readingLeaf = 0, 1

// Archived reports whether a question ended before the block whose page is being made.
type Archived func(record.QuestionID) bool

// New returns an empty tree, with room for two to the power of depth.
func New(depth int, archived Archived) *Tree {
	return &Tree{ring: newRing(depth), archived: archived}
}

// NeedsSeal reports whether a block must have a page, even if the hall asks for no seal.
func NeedsSeal(batches []record.Verified, effects *hall.Effects) bool {
	asks := func(b record.Verified) bool { return len(b.Challenges)+len(b.Looks) > 0 }
	refuses := func(r accounts.Reply) bool { return r.Spent != nil }
	changes := len(effects.Ended) > 0 || slices.ContainsFunc(effects.Notices, changesEntry)
	return changes || slices.ContainsFunc(batches, asks) || slices.ContainsFunc(effects.Replies, refuses)
}

func changesEntry(n kernel.Notice) bool { return n.Kind != kernel.Parked }

// Turn takes the block that the hall has just applied. It must be given each one that is to be sealed.
func (r *Tree) Turn(h *hall.Hall, batches []record.Verified, effects *hall.Effects) *Page {
	r.mu.Lock()
	defer r.mu.Unlock()
	noticed := func(i int) *certificate.Question { return effects.Notices[i].Question }
	h.Show(len(effects.Notices), noticed, func(i int, q *certificate.Question) {
		if changesEntry(effects.Notices[i]) {
			r.put(h, q)
		}
	})
	for _, q := range effects.Ended {
		r.ring.remove(q.ID)
	}
	page := &Page{Height: effects.Now.Height, reading: record.Encode(record.Statement{Reading: new(view.Reading(h))})}
	leaves := []record.Digest{readingLeaf: seal.Leaf(page.reading)}
	dated := func(i int) *certificate.Question { return h.Look(effects.Dated[i]) }
	h.Show(len(effects.Dated), dated, func(_ int, q *certificate.Question) {
		if q != nil && !q.Limits.Check {
			r.put(h, q)
		}
	})
	for i := range effects.Replies {
		switch reply := &effects.Replies[i]; {
		case reply.Spent != nil:
			leaves = append(leaves, r.leaf(record.Statement{Refusal: new(view.Refusal(reply.Request, reply.Spent, reply.Refusal))}))
		case reply.Kind == record.Ask && reply.Refusal == nil && !h.IsUndated(reply.Question):
			r.enter(h, reply.Question)
		}
	}
	for _, id := range r.look(h, batches, effects) {
		leaves = append(leaves, r.leaf(record.Statement{Unknown: &id}))
	}
	leaves[ringLeaf] = r.ring.root()
	challenges := newShares(h, blockChallenges, leastChallenges)
	for _, batch := range batches {
		for i := range challenges.take(batch.From, len(batch.Challenges)) {
			leaves = append(leaves, r.leaf(record.Statement{Challenges: &batch.Challenges[i]}))
		}
	}
	page.tree = seal.NewTree(leaves)
	page.Root = page.tree.Root()
	r.pages = append(r.pages[max(len(r.pages)+1-recentPages, 0):], page)
	return page
}

// shares divide one block's room among the validators.
type shares struct {
	each int
	used map[record.Validator]int
}

func newShares(h *hall.Hall, room, least int) shares {
	return shares{max(room/h.Roster().Size(), least), map[record.Validator]int{}}
}

// take returns how many of those that a validator wants it gets.
func (s shares) take(v record.Validator, wanted int) int {
	taken := min(wanted, s.each-s.used[v])
	s.used[v] += taken
	return taken
}

// look enters the questions that validators look for, and returns those that were never asked.
func (r *Tree) look(h *hall.Hall, batches []record.Verified, effects *hall.Effects) (unknown []record.QuestionID) {
	looks := newShares(h, blockLooks, leastLooks)
	for _, batch := range batches {
		for _, id := range batch.Looks[:looks.take(batch.From, len(batch.Looks))] {
			if !r.enter(h, id) && !r.archived(id) {
				unknown = append(unknown, id)
			}
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	ended := make(map[record.QuestionID]bool, len(effects.Ended))
	for _, q := range effects.Ended {
		ended[q.ID] = true
	}
	return slices.DeleteFunc(unknown, func(id record.QuestionID) bool { return ended[id] })
}

// enter adds a question that is missing, and reports whether it is open.
func (r *Tree) enter(h *hall.Hall, id record.QuestionID) (open bool) {
	if r.ring.has(id) {
		return true
	}
	q := h.Look(id)
	if q == nil || q.Limits.Check {
		return false
	}
	if !h.IsUndated(id) {
		r.put(h, q)
	}
	return true
}

func (r *Tree) put(h *hall.Hall, q *certificate.Question) {
	r.entry = view.Entry(h, q)
	r.ring.put(q.ID, r.leaf(record.Statement{Entry: &r.entry}))
}

func (r *Tree) leaf(statement record.Statement) record.Digest {
	r.statement = statement
	r.encoded = record.AppendEncoded(r.encoded[:0], &r.statement)
	return seal.Leaf(r.encoded)
}

// Has reports whether a question is entered.
func (r *Tree) Has(id record.QuestionID) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.ring.has(id)
}

// Prove returns the latest page, and the way to its root from an entry. The page is nil unless it has that very entry.
func (r *Tree) Prove(entry *record.Entry) (*Page, seal.Proof) {
	statement := record.Encode(record.Statement{Entry: entry})
	r.mu.RLock()
	defer r.mu.RUnlock()
	inRing, has := r.ring.prove(entry.State.Question, statement)
	if !has || len(r.pages) == 0 {
		return nil, seal.Proof{}
	}
	page := r.pages[len(r.pages)-1]
	return page, inRing.Under(page.prove(ringLeaf, nil))
}

// ProveRecent returns the latest page that has a statement about its own block, or nil, and the way to its root.
func (r *Tree) ProveRecent(stated record.Statement) (*Page, seal.Proof) {
	statement := record.Encode(stated)
	leaf := seal.Leaf(statement)
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, page := range slices.Backward(r.pages) {
		if index := page.tree.Index(leaf); index >= 0 {
			return page, page.prove(index, statement)
		}
	}
	return nil, seal.Proof{}
}

// ProveReading returns the way to the page's root from its time.
func (p *Page) ProveReading() seal.Proof { return p.prove(readingLeaf, p.reading) }

func (p *Page) prove(index int, statement []byte) seal.Proof {
	return p.tree.Prove(p.Height, seal.Signature{}, index, statement)
}

// Snapshot encodes the entries, alike on every node.
func (r *Tree) Snapshot() []byte {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.ring.save()
}

// Restore fills an empty tree from a snapshot.
func (r *Tree) Restore(snapshot []byte) error { return r.ring.restore(snapshot) }
