package record

import (
	"math"
	"reflect"
	"testing"
)

// usualBatch is what one of 400 validators says in a fifth of a second at the peak.
func usualBatch() *Batch {
	b := &Batch{From: 300, Height: 5000, Records: Records{
		Requests: []Request{signedRequest()},
		Shares:   []Share{{Height: 5000, Signature: make([]byte, 48)}},
	}}
	for i := range HearingID(20) {
		b.Commits = append(b.Commits, CommitTo(Voter{Hearing: 490_000 + 400*i}, Vote{0, 1, 53}, Salt{byte(i)}))
		b.Reveals = append(b.Reveals, Reveal{Hearing: 480_000 + 400*i, Salt: Salt{byte(i)}})
	}
	b.Reveals[2].Explanation = &Explanation{
		Wording:  []byte(`[false,0,"No closure was ordered."]`),
		Evidence: []Evidence{{Source: 1, ReadAt: 18e11, Passage: "the port stayed open"}, {Source: 2, ReadAt: 18e11 + 150, Passage: "no closure was ordered"}},
	}
	return b
}

func TestABatchComesBackAsItWasAndSharesNoBytes(t *testing.T) {
	odd := usualBatch()
	odd.From, odd.Height = math.MaxUint16, math.MaxUint64
	odd.Commits[3].Hearing, odd.Commits[4].Hearing = math.MaxUint64, 0
	odd.Reveals[2].Explanation.Evidence[0].ReadAt = math.MinInt64
	odd.Requests[0].Metadata, odd.Requests[0].Links, odd.Requests[0].Text = []byte("{}"), []string{"http://a.example", "http://b.example"}, make([]byte, 32)
	odd.Reveals[7].Explanation = &Explanation{}
	for _, b := range []*Batch{{}, fullBatch(), usualBatch(), odd} {
		packed := b.pack(nil)
		got := unpack(packed)
		if clear(packed); !reflect.DeepEqual(got, b) {
			t.Errorf("%+v came back as %+v", b, got)
		}
	}
}

func BenchmarkPeek(b *testing.B) {
	entry := usualBatch().Sign(network, signers[0])
	for b.Loop() {
		if _, err := Peek(entry); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(entry)), "bytes")
}

func TestASeatTakes34BytesOfLog(t *testing.T) {
	b := &Batch{Records: Records{Commits: usualBatch().Commits, Reveals: usualBatch().Reveals}}
	for i := range b.Reveals {
		b.Reveals[i].Explanation, b.Reveals[i].Read, b.Reveals[i].Tokens = nil, 7, Tokens{Input: 20_000, Output: 700}
	}
	if size := len(b.pack(nil)) - len(new(Batch).pack(nil)); size > 34*len(b.Commits) {
		t.Errorf("%d seats take %d bytes", len(b.Commits), size)
	}
}

func TestRoundedTokensAreNearAndAddUp(t *testing.T) {
	var exact, rounded float64
	for count := range uint64(500_000) {
		got := float64(roughCount(roughly(count)))
		exact, rounded = exact+float64(count), rounded+got
		if math.Abs(got-float64(count)) > float64(count)/32 || math.Abs(rounded-exact) > exact/500 {
			t.Fatalf("%d becomes %g, and all up to it come to %g for %g", count, got, rounded, exact)
		}
	}
	if most := roughCount(roughly(math.MaxUint64)); most < 500_000 {
		t.Errorf("the greatest count becomes %d", most)
	}
}
