package opentree

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Every node keeps a page's tree for many blocks, at twice the size of its digests.
func TestLiarsCannotFillPagesWithChallenges(t *testing.T) {
	const validators, liars = 400, 133
	h, err := hall.New(hall.DefaultConfig(make([]hall.Member, validators)), hall.Host{})
	if err != nil {
		t.Fatal(err)
	}
	honest := record.ChallengesDigest([]byte("a reader's"))
	var batches []record.Verified
	for i := range 2 * liars {
		batches = append(batches, record.Verified{Batch: &record.Batch{From: record.Validator(i / 2), Records: record.Records{Challenges: make([]record.Digest, 480)}}})
	}
	batches = append(batches, record.Verified{Batch: &record.Batch{From: liars, Records: record.Records{Challenges: []record.Digest{honest}}}})

	r := New(4, nil)
	if leaves := r.Turn(h, batches, new(hall.Effects)).tree.Len(); leaves > 6000 {
		t.Errorf("the page has %d leaves", leaves)
	}
	if page, _ := r.ProveRecent(record.Statement{Challenges: &honest}); page == nil {
		t.Error("an honest validator's was crowded out")
	}
}
