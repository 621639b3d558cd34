package node

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

var errNewerRecords = errors.New("newer records")

// A lookout notices that the network has moved on to records that this program
// cannot read. One such batch must not stop a node, or any validator could stop
// them all: it is skipped like other rubbish. But once more validators have
// signed one than can be faulty, an honest one has, and this node is out of date.
type lookout struct {
	network record.Network
	keys    []ed25519.PublicKey
	ahead   map[record.Validator]bool
}

// begin starts the count afresh among the validators of a new epoch.
func (l *lookout) begin(keys []ed25519.PublicKey) {
	l.keys, l.ahead = keys, map[record.Validator]bool{}
}

func (l *lookout) size() (n int) {
	for _, key := range l.keys {
		if key != nil {
			n++
		}
	}
	return n
}

func (l *lookout) watch(entries [][]byte) error {
	for _, entry := range entries {
		from, version, newer := record.Newer(entry, l.network, l.keys)
		if !newer {
			continue
		}
		if l.ahead[from] = true; len(l.ahead) > ballot.Liars(l.size()) {
			return fmt.Errorf("%d of %d validators write %w, such as version %d, and this program knows only version %d; upgrade it",
				len(l.ahead), l.size(), errNewerRecords, version, record.Version)
		}
	}
	return nil
}
