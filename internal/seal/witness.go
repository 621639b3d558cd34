package seal

import (
	"bytes"
	"fmt"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyhall/tallyhall/internal/record"
)

// recentFacts is how much a [Witness] remembers. A result has three facts.
const recentFacts = 4 * recentSeals

// A Fork is two true proofs that cannot be of one history. It means that a third
// or more of the validators have lied or lost their disks, or that the seal's key
// has been stolen, and that nothing sealed since can be relied on.
type Fork struct {
	One   Proof `json:"one"`
	Other Proof `json:"other"`
}

func (f *Fork) Error() string {
	return fmt.Sprintf("the network has sealed two histories: its seals of the heights %d and %d contradict each other", f.One.Height, f.Other.Height)
}

// A topic is something of which one history has only one version.
type topic struct {
	height   uint64            // its root
	seq      uint64            // the result at this place
	question record.QuestionID // its result
}

// facts returns what a true proof says.
func facts(p Proof, s record.Statement) map[topic]record.Digest {
	root, _ := p.Root() // it has been verified
	said := map[topic]record.Digest{{height: p.Height}: root}
	if s.Link != nil && s.Link.Height > 0 {
		said[topic{height: s.Link.Height}] = s.Link.Root
	}
	if s.Result != nil {
		said[topic{question: s.Result.Question}] = root
	}
	if s.Seq > 0 {
		said[topic{seq: s.Seq}] = root
	}
	return said
}

// Forked reports whether both proofs are true, and contradict each other.
func (v *Verifier) Forked(f Fork) bool {
	one, err := v.Verify(f.One)
	if err != nil {
		return false
	}
	other, err := v.Verify(f.Other)
	if err != nil {
		return false
	}
	theirs := facts(f.Other, other)
	for about, ours := range facts(f.One, one) {
		if their, said := theirs[about]; said && their != ours {
			return true
		}
	}
	return skips(one.Link, f.One.Height, f.Other.Height) || skips(other.Link, f.Other.Height, f.One.Height)
}

// skips reports whether the link under one height says that another was never sealed.
func skips(link *record.Link, under, other uint64) bool {
	return link != nil && link.Height < other && other < under
}

// A Witness is a [Verifier] that remembers what it has lately been shown. Once
// it has seen a [Fork], that is its answer to every proof. It is safe for concurrent use.
type Witness struct {
	verifier *Verifier

	mu   sync.Mutex
	seen *lru.Cache[topic, sighting]
	fork *Fork
}

type sighting struct {
	root  record.Digest
	proof *Proof
}

// NewWitness returns a witness that has seen nothing.
func NewWitness(v *Verifier) *Witness {
	seen, _ := lru.New[topic, sighting](recentFacts) // fails only for a size below 1
	return &Witness{verifier: v, seen: seen}
}

// Verify is [Verifier.Verify], except that its error may be a [*Fork].
func (w *Witness) Verify(p Proof) (record.Statement, error) {
	statement, err := w.verifier.Verify(p)
	if err != nil {
		return statement, err
	}
	said, kept := facts(p, statement), p.clone()
	w.mu.Lock()
	defer w.mu.Unlock()
	for about, root := range said {
		earlier, known, _ := w.seen.PeekOrAdd(about, sighting{root, &kept})
		if known && earlier.root != root && w.fork == nil {
			w.fork = &Fork{*earlier.proof, kept}
		}
	}
	if w.fork != nil {
		return record.Statement{}, w.fork
	}
	return statement, nil
}

// Fork returns the one that it has seen, or nil.
func (w *Witness) Fork() *Fork {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.fork
}

// Forget makes it a witness that has seen nothing.
func (w *Witness) Forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.fork = nil
	w.seen.Purge()
}

func (p Proof) clone() Proof {
	p.Path, p.Signature, p.Statement = bytes.Clone(p.Path), bytes.Clone(p.Signature), bytes.Clone(p.Statement)
	return p
}
