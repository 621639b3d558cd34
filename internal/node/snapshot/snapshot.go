// Package snapshot brings a node to where the pruned log begins.
//
// A snapshot has four parts, and none is taken on a peer's word:
//
//   - The history: every sealed height with its notices and results. Each root covers a link
//     to the root before, a chain of the notices and a count of the results, so nothing can be
//     changed, added or left out. It is stored as it is checked, and a transfer that is
//     cut short goes on from there, with any peer.
//   - A checkpoint, whose height, size and digest the network has sealed.
//   - The checkpoint's shelf, whose size and sum are sealed with it.
//   - The log's block at that height, with the commit that decided it.
//
// A long history would keep the asker from voting for hours, and the donor may have moved it to an archive. So the
// donor may have it leap: in place of the history up to the checkpoint it sends the index of ids, whose sum the
// checkpoint has. That leaves a [store.Hole], which the asker fills once it votes, by asking for history alone.
//
// Epochs change none of this. The seal's key stays the same, the checkpoint names
// its own epoch, and the log learns by itself who could decide its block.
//
// The asker sends a want. The donor answers with a heading, its notices and its results for
// each height, a last heading with the label, the anchor, the content, and
// the shelf. For a leap, the label, the anchor and the content come first, and then the ids;
// the last heading is then followed only by the shelf.
package snapshot

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Snapshot has been verified, and the history up to it is in the store, but for any hole. So is its
// shelf, for [store.Store.AdoptCheckpoint].
type Snapshot struct {
	Checkpoint *replica.Checkpoint
	Anchor     []byte
}

// A Link carries frames to and from one peer.
type Link interface {
	Read(limit int, patience time.Duration) ([]byte, error)
	Write(frames ...[]byte) error
	Close()
}

// The largest frames. A heading has 32 bytes for each question that a block can
// end, and a result's vote record can be many rounds of many dissents.
const (
	maxWantBytes    = 64
	maxHeadingBytes = 64 << 20
	maxResultBytes  = 64 << 20
	chunkBytes      = 256 << 10
)

type want struct {
	_     struct{} `cbor:",toarray"`
	After uint64   // the last sealed height that the asker has
	Least uint64   // the lowest checkpoint that is of use to it
	Since int64    // it keeps no vote records from before this time, in milliseconds
	// Through, if set, asks only for the history up to that height.
	Through uint64
}

// A heading has one of its fields, but that for a leap has the label and the level to leap to.
type heading struct {
	Level *level         `cbor:"1,keyasint,omitempty"`
	Label *replica.Label `cbor:"2,keyasint,omitempty"`
	None  bool           `cbor:"3,keyasint,omitempty"` // the donor has neither a checkpoint nor any history that is of use

	AtWork bool `cbor:"4,keyasint,omitempty"` // see [Donor.AtWork]; another heading follows
}

type level struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	Total  record.Total
	Leaves []byte // the digests, joined
	Seal   []byte
	// Recorded is the first height, from this one on, whose vote records the
	// donor will send.
	Recorded uint64

	Chain   record.Digest // of the notices since the last sealed height
	Notices []byte        // their digests, joined, if the donor will send them
}

type result struct {
	_         struct{} `cbor:",toarray"`
	Leaf      int
	Statement []byte
	Record    []byte
}
