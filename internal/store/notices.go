package store

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Notices are one block's.
type Notices struct {
	_      struct{} `cbor:",toarray"`
	Ended  uint64   // the seq of the last result before the block
	Height uint64
	List   []record.Notice

	encoded []record.Encoded // see [Notices.Encode]
}

// atPlace is encoded as [Notices] or [Placed] is.
type atPlace[T any] struct {
	_             struct{} `cbor:",toarray"`
	Ended, Height uint64
	Told          T
}

// Encode encodes each notice, once for both the chain and the store. The list must not change afterward.
func (n *Notices) Encode(arena *record.Arena) {
	n.encoded = slices.Grow(n.encoded, len(n.List)-len(n.encoded))
	for i := len(n.encoded); i < len(n.List); i++ {
		n.encoded = append(n.encoded, arena.Encode(&n.List[i]))
	}
}

func (n Notices) appendTo(to []byte) []byte {
	n.Encode(new(record.Arena))
	return record.AppendEncoded(to, &atPlace[[]record.Encoded]{Ended: n.Ended, Height: n.Height, Told: n.encoded})
}

// A Placed is one notice, with its block's place.
type Placed struct {
	_             struct{} `cbor:",toarray"`
	Ended, Height uint64
	Notice        record.Notice
}

// Digest is what the notice adds to the chain that the next seal covers.
func (p Placed) Digest() record.Digest { return noticeDigest(record.Encode(p)) }

// Chain returns a chain of digests, with those of these notices added.
func (n Notices) Chain(chain record.Digest) record.Digest {
	n.Encode(new(record.Arena))
	placed := atPlace[record.Encoded]{Ended: n.Ended, Height: n.Height}
	var encoded []byte
	for _, placed.Told = range n.encoded {
		encoded = record.AppendEncoded(encoded[:0], &placed)
		chain = record.ChainNotice(chain, noticeDigest(encoded))
	}
	return chain
}

func noticeDigest(encoded []byte) record.Digest { return record.Hash("notice", encoded) }

// All yields the notices in order.
func (n Notices) All(yield func(Placed) bool) {
	for _, notice := range n.List {
		if !yield(Placed{Ended: n.Ended, Height: n.Height, Notice: notice}) {
			return
		}
	}
}

// applications returns those that own the contracts of the notices' questions, or asked those.
func (n Notices) applications() map[string]bool {
	apps := map[string]bool{}
	for i := range n.List {
		state := &n.List[i].Standing.State
		apps[state.Owner], apps[state.Asked.App] = true, true
	}
	return apps
}

// Notices visits those of one block after another, from the first that is not
// before the given place, for as long as visit returns true.
func (s *Store) Notices(ended, height uint64, visit func(Notices) bool) error {
	for {
		n, found, err := s.noticesFrom(ended, height)
		if !found || !visit(n) {
			return err
		}
		ended, height = n.Ended, n.Height+1
	}
}

func (s *Store) noticesFrom(ended, height uint64) (n Notices, found bool, err error) {
	found, err = s.seek(numberKey(notices, ended, height), []byte{notices + 1}, func(_, address []byte) error {
		_, payload, err := s.frame(address)
		if err != nil {
			return err
		}
		return record.Decode(payload, &n)
	})
	return n, found, err
}
