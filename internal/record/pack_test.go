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
		Proposals: []Proposal{{
			Ballot: 500_000, Answer: []byte(`{"closed":false,"hours":0,"summary":"No closure was ordered."}`),
			Evidence: []Evidence{{Source: 1, ReadAt: 18e11, Passage: "the port stayed open"}, {Source: 2, ReadAt: 18e11 + 150, Passage: "no closure was ordered"}},
		}},
		Shares: []Share{{Height: 5000, Signature: make([]byte, 48)}},
	}}
	for i := range BallotID(20) {
		b.Commits = append(b.Commits, Commit{Ballot: 490_000 + 400*i, Commitment: Commitment{byte(i)}})
		b.Reveals = append(b.Reveals, Reveal{Ballot: 480_000 + 400*i, Vote: Agree, Salt: Salt{byte(i)}})
	}
	return b
}

func TestABatchComesBackAsItWasAndSharesNoBytes(t *testing.T) {
	odd := usualBatch()
	odd.From, odd.Height = math.MaxUint16, math.MaxUint64
	odd.Commits[3].Ballot, odd.Commits[4].Ballot = math.MaxUint64, 0
	odd.Proposals[0].Evidence[0].ReadAt = math.MinInt64
	odd.Reveals[0].Vote, odd.Reveals[1].Vote, odd.Reveals[19].Vote = Moved, 0, 200
	odd.Requests[0].Metadata, odd.Requests[0].Links, odd.Requests[0].Text = []byte("{}"), []string{"http://a.example", "http://b.example"}, make([]byte, 32)
	odd.Reveals[7].Dissent = &Dissent{}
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
