package upgrade

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
)

// Its sender may have been told of its refusal, though no share of a seal has reached the log.
func TestARequestAfterTheLastSealCounts(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	only := new(epoch.Epoch)
	only.Validators = []epoch.Validator{{Key: public}}
	cancel := record.Request{Kind: record.Cancel, App: "acme", Key: "k", Subject: "p", Body: []byte("{}"), Until: 1}
	cancel.Sign(record.Network{}, key)
	var batch record.Batch
	batch.Requests = []record.Request{cancel}

	old := &source{format: legacy.Format5, epoch: only, link: record.Link{Height: 14}}
	after := aftermath{source: old, signers: map[uint64]validators{14: {0: true}}, carriers: validators{}}
	after.read(order.Block{Height: 20, Entries: [][]byte{batch.Sign(record.Network{}, key)}})
	if len(old.untaken) != 1 || !strings.Contains(after.unstored(), "block 20") {
		t.Errorf("it notes %v, and says %q", old.untaken, after.unstored())
	}
	if old.format = legacy.Format4; after.unstored() != "" {
		t.Errorf("rules 2 sealed no refusal, and yet %s", after.unstored())
	}
}
