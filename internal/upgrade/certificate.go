package upgrade

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/recovery"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

const certificateFile = "upgrade.json"

// A Certificate is the network's word, under its seal, that it has gone over to some rules.
type Certificate struct {
	Rules   int        `json:"rules"`
	Upgrade seal.Proof `json:"upgrade"` // of [rulesStatement], at the old log's last height
	Link    seal.Proof `json:"link"`    // from that height to the last that the old rules sealed

	// History lists the log's recoveries, the upgrade's own included. A latecomer needs them before there is any block to list them.
	History          []byte `json:"history"`
	HistorySignature []byte `json:"history_signature"`

	// Unlisted are the recoveries of format 1, which only those who took part in them had a note of. They are the word of
	// those, and not the network's. A false one can only keep a latecomer from using its own copy of the results.
	Unlisted []order.Recovery `json:"unlisted,omitempty"`

	root        record.Digest
	lastOldSeal uint64
}

// Height is that of the last block under the old rules.
func (c *Certificate) Height() uint64 { return c.Upgrade.Height }

// domain is what the upgrade's root is signed under, to vouch for the history. It is no network's id, so that signature is no seal.
func (c *Certificate) domain(network record.Network) record.Network {
	return record.Network(record.Hash("upgrade history", network[:], c.History))
}

// rulesStatement is the last leaf under an upgrade's seal.
func rulesStatement() record.Statement {
	return record.Statement{State: new(record.Hash("upgrade", record.Number(epoch.Version)))}
}

func newCertificate(level store.Level, link record.Link, signature seal.Signature) *Certificate {
	tree := seal.NewTree(level.Leaves)
	return &Certificate{
		Rules:   epoch.Version,
		Upgrade: tree.Prove(level.Height, signature, len(level.Leaves)-1, record.Encode(rulesStatement())),
		Link:    tree.Prove(level.Height, signature, 0, record.Encode(record.Statement{Link: &link})),
	}
}

// readCertificate checks the one in a directory. The error may be [os.ErrNotExist].
func readCertificate(h *home.Home, dir string) (*Certificate, error) {
	path := filepath.Join(dir, certificateFile)
	c, err := recovery.Read[Certificate](path)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	verifier, err := seal.NewVerifier(h.Network, h.Genesis.Seal.Key)
	historian, historianErr := seal.NewVerifier(c.domain(h.Network), h.Genesis.Seal.Key)
	if err := cmp.Or(err, historianErr); err != nil {
		return nil, err
	}
	inHistory := c.Upgrade
	inHistory.Signature = c.HistorySignature
	_, historyErr := historian.Verify(inHistory)
	rules, rulesErr := verifier.Verify(c.Upgrade)
	link, linkErr := verifier.Verify(c.Link)
	if cmp.Or(rulesErr, linkErr, historyErr) != nil || rules.State == nil || *rules.State != *rulesStatement().State || link.Link == nil || c.Link.Height != c.Height() {
		return nil, fmt.Errorf("%s does not prove that this network has gone over to version %d of the rules", path, epoch.Version)
	}
	c.lastOldSeal = link.Link.Height
	c.root, err = c.Upgrade.Root()
	return &c, err
}
