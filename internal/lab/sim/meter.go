package sim

import (
	"crypto/ed25519"
	"slices"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A meter prices the records on the log, as they would be packed. It leaves out
// seal shares and the batches' signatures, which do not grow with the traffic.
//
// Ballots with one draw and one leader are one sitting. What a validator says
// to a sitting in one block is priced as one record, and a byte for each claim.
type meter struct {
	sittings   map[record.BallotID]sitting
	seated     map[place]bool
	bytes      int
	records    int
	signatures int // of votes, which every node must check
}

type sitting struct {
	seed   record.Digest
	leader record.Validator
	alone  record.BallotID
}

type place struct {
	sitting
	record.Validator
}

var meterKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func newMeter() *meter {
	return &meter{sittings: map[record.BallotID]sitting{}, seated: map[place]bool{}}
}

func (m *meter) onDuties(duties []hall.Duty) {
	for _, d := range duties {
		if d.Kind == hall.Lead || d.Kind == hall.Sit {
			s := sitting{seed: d.Draw.Seed, leader: d.Leader}
			if d.Class == hall.AppealBallot {
				s.alone = d.Ballot
			}
			m.sittings[d.Ballot], m.seated[place{s, d.To}] = s, true
		}
	}
}

func (m *meter) onBatches(batches []record.Verified) {
	senders := map[record.Validator]*record.Batch{}
	for _, b := range batches {
		if senders[b.From] == nil {
			senders[b.From] = &record.Batch{}
		}
		senders[b.From].Add(b.Records)
	}
	for _, b := range senders {
		b.Shares, b.Nonces = nil, nil
		b.Proposals = once(m, b.Proposals, func(r record.Proposal) (record.BallotID, []byte) { return r.Ballot, r.Answer })
		b.Commits = once(m, b.Commits, func(r record.Commit) (record.BallotID, []byte) { return r.Ballot, nil })
		b.Reveals = once(m, b.Reveals, func(r record.Reveal) (record.BallotID, []byte) { return r.Ballot, []byte{byte(r.Vote)} })
		if b.Len() > 0 {
			m.records += b.Len()
			m.bytes += len(b.Sign(record.Network{}, meterKey)) + (len(b.Requests)-1)*ed25519.SignatureSize // requests are unsigned here
		}
	}
}

// once drops the records that repeat what was said to the same sitting.
func once[R any](m *meter, records []R, about func(R) (record.BallotID, []byte)) []R {
	type saying struct {
		sitting
		text string
	}
	said := map[saying]bool{}
	return slices.DeleteFunc(records, func(r R) bool {
		id, text := about(r)
		s := saying{m.sittings[id], string(text)}
		repeat := said[s]
		if said[s] = true; repeat {
			m.bytes++
		}
		return repeat
	})
}
