package replica

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

// forgeries returns an entry with 5,000 requests. A signature that is out of range fails at once, which keeps tests quick.
func (s *story) forgeries(round int) []byte {
	requests := make([]record.Request, 5000)
	for i := range requests {
		requests[i] = record.Request{Kind: record.Ask, App: "app", Key: fmt.Sprint(round, "-", i), Signature: make([]byte, ed25519.SignatureSize)}
		requests[i].Signature[63] = 0xff
	}
	return s.carry(requests...)
}

// Any others would be checked one by one while the hall waits, and so make a slow block slower.
func TestEveryRequestOfALargeBlockIsCheckedAhead(t *testing.T) {
	s := begin(t)
	s.Inspector.keys.Add(signer{app: "app"}, s.genesis.Validators[0].Key)
	if checked := len(s.Inspect(s.next(s.forgeries(1), s.forgeries(2), s.forgeries(3), s.forgeries(4))).prechecks); checked != 20_000 {
		t.Errorf("only %d are", checked)
	}
}

func TestAFloodersRequestsAreNotCheckedAhead(t *testing.T) {
	s := begin(t)
	for round := range 12 {
		s.block(s.forgeries(round))
	}
	honest := s.entry(2, record.Records{Requests: []record.Request{s.ask("honest")}})
	if checked := len(s.Inspect(s.next(s.forgeries(12), honest)).prechecks); checked != 1 {
		t.Errorf("%d signatures were checked ahead, and only the honest one should be", checked)
	}
}

// A liar carries a genuine request beside a copy that differs only in what is signed but no part of the digest.
// Nodes check ahead only the signers that they remember, so they must find the same either way.
func TestAnAlteredCopyDoesNotShareTheVerdictOnASignature(t *testing.T) {
	for name, alter := range map[string]func(*record.Request){
		"until":     func(r *record.Request) { r.Until++ },
		"overturns": func(r *record.Request) { r.Overturns++ },
	} {
		s := begin(t)
		genuine := s.ask("k")
		altered := genuine
		alter(&altered)
		key, known := s.Inspector.keys.Get(signerOf(&genuine))
		if !known {
			t.Fatal("nothing would be checked ahead")
		}
		for _, requests := range [][]record.Request{{genuine, altered}, {altered, genuine}} {
			b := s.Inspect(s.next(s.carry(requests...)))
			for i := range requests {
				r := &b.Batches[0].Requests[i]
				if isGenuine := r.Until == genuine.Until && r.Overturns == genuine.Overturns; r.Checked == nil || s.signed(b, r, key) != isGenuine {
					t.Errorf("%s: one copy was judged by the other's signature", name)
				}
				if s.signed(b, r, s.genesis.Validators[1].Key) {
					t.Errorf("%s: it passes for signed by another key", name)
				}
			}
		}
	}
}

// FuzzBatch has a validator sign any bytes, and follows them through the seals, the hall and the store.
func FuzzBatch(f *testing.F) {
	seeds := begin(f)
	for _, entry := range append(seeds.shares(), seeds.carry(seeds.ask("k")), seeds.entry(1, record.Records{
		Commits: []record.Commit{record.CommitTo(record.Voter{Hearing: 1}, record.Vote{1}, record.Salt{})},
		Reveals: []record.Reveal{{Hearing: 1, Explanation: &record.Explanation{Evidence: []record.Evidence{{Passage: "p"}}}}},
		Excuses: []record.Excuse{{Hearing: 1, Trouble: record.NoPages}}, Health: []record.Health{{Trouble: record.NoModel}}, Nonces: []record.Nonce{{}},
	})) {
		f.Add(entry[ed25519.SignatureSize:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		batch, err := record.Peek(append(make([]byte, ed25519.SignatureSize), body...))
		if err != nil {
			return
		}
		s := begin(t)
		s.enter(s.carry(s.ask("first")))
		batch.From %= validators
		s.block(batch.Sign(s.network, s.keys[batch.From]))
		s.block(s.shares()...)
		s.block(s.shares()...)
	})
}
