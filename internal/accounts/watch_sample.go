package accounts

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A sample is the votes behind a watch's finding. The finding is the middle of its sites, and a policy
// is owed what most of them would award, so each policy has the votes ruled on under its own terms.
// That only chooses whether to open a claim, which then has a sure count of its own.
type sample []*sampledVote

type sampledVote struct {
	_     struct{} `cbor:",toarray"`
	Vote  record.Vote
	Seats int

	unpacked atomic.Pointer[contract.Vote]
}

// sampledSeats bounds the rulings that a finding costs each policy.
const sampledSeats = 31

// sampleOf takes the first of some seats' votes, which are in the order of a draw.
func sampleOf(votes []record.Vote) (s sample) {
	for _, vote := range votes[:min(len(votes), sampledSeats)] {
		i := slices.IndexFunc(s, func(known *sampledVote) bool { return bytes.Equal(known.Vote, vote) })
		if i < 0 {
			i, s = len(s), append(s, &sampledVote{Vote: vote})
		}
		s[i].Seats++
	}
	slices.SortStableFunc(s, func(a, b *sampledVote) int { return b.Seats - a.Seats }) // so that few rulings find a majority
	return s
}

// essence returns a sample that is only for comparing, in which votes that differ by chance are one. See [contract.Case.Essence].
func (s sample) essence(c *contract.Case) sample {
	var votes []record.Vote
	for _, v := range s {
		votes = append(votes, slices.Repeat([]record.Vote{c.Essence(v.unpack(c.Template()))}, v.Seats)...)
	}
	return sampleOf(votes)
}

// leaves reports whether most of its seats gave votes that none of another sample's did.
func (s sample) leaves(old sample) bool {
	lead := 0
	for _, v := range s {
		if slices.ContainsFunc(old, func(was *sampledVote) bool { return bytes.Equal(was.Vote, v.Vote) }) {
			lead -= v.Seats
		} else {
			lead += v.Seats
		}
	}
	return lead > 0
}

// gist is a digest of the vote that most seats gave, or of all their votes if there is none such.
func (s sample) gist() []byte {
	var votes [][]byte
	seats := 0
	for _, v := range s {
		votes, seats = append(votes, v.Vote), seats+v.Seats
	}
	if len(s) > 0 && s[0].Seats > seats/2 {
		votes = votes[:1]
	}
	slices.SortFunc(votes, bytes.Compare)
	digest := record.Hash("sample", votes...)
	return digest[:]
}

// unanimous returns the sample in which every site gives one answer.
func unanimous(c *contract.Case, answer contract.Answer) sample {
	return sample{{Vote: c.Template().PackVote(c.VoteOf(answer)), Seats: 1}}
}

// rule returns the ruling of the middle seat by award, and the work that it took. A vote on which the contract fails is awarded nothing.
func (s sample) rule(c *contract.Case) (_ contract.Ruled, work time.Duration) {
	type ruledVote struct {
		contract.Ruled
		seats int // of all the votes that have its award
	}
	all, byAward := 0, make([]ruledVote, 0, 2)
	for _, sampled := range s {
		all += sampled.Seats
	}
	for i := range s {
		vote := s[i].unpack(c.Template())
		ruled, _ := c.RuleVote(vote, nil, false)
		work += c.VoteWork(vote)
		at, isKnown := slices.BinarySearchFunc(byAward, ruled.Ruling.Award, func(v ruledVote, award int64) int { return cmp.Compare(v.Ruling.Award, award) })
		if !isKnown {
			byAward = slices.Insert(byAward, at, ruledVote{Ruled: ruled})
		}
		byAward[at].seats += s[i].Seats
		if byAward[at].seats > all/2 {
			return byAward[at].Ruled, work
		}
	}
	middle := 0
	for below := byAward[0].seats; below <= all/2; below += byAward[middle].seats {
		middle++
	}
	return byAward[middle].Ruled, work
}

// unpack is safe for concurrent use.
func (v *sampledVote) unpack(t *contract.Template) contract.Vote {
	if v.unpacked.Load() == nil {
		vote, _ := t.UnpackVote(v.Vote) // A hearing took it.
		v.unpacked.Store(&vote)
	}
	return *v.unpacked.Load()
}
