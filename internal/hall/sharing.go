package hall

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Under [Rules.Share], claims that ask the same thing form a party, with one
// leader, one reading, one proposal, and the same seats in its committee and
// its audit. Votes are still counted for each claim, since a voter must find the
// same award under that claim's own policy.
//
// Parties are not in snapshots, so this is for the simulator only.

// boarding is how long a party takes more claims. They are judged on pages that
// were read before they were asked, so it must stay within the lookback.
const boarding = 2 * time.Second

type party struct {
	topic   record.Digest
	ballots []*Ballot // each claim's first committee
}

func (q *Question) topic() record.Digest {
	brief, _ := q.terms.Brief() // begin has checked it
	return record.Hash("topic", []byte(q.docket.Template), record.Encode(brief))
}

// rides reports whether a question joined another's party. The hall learns
// nothing from such a one, lest a single reading count many times.
func (q *Question) rides() bool { return q.first() != q }

func (q *Question) first() *Question {
	if q.party == nil {
		return q
	}
	return q.party.ballots[0].question
}

// board adds a new question to the party on its topic, or else starts one.
func (h *Hall) board(q *Question) {
	topic := q.topic()
	p := h.boarding[topic]
	if p == nil || !p.boards(h.At.Clock) {
		h.drawRound(q)
		p = &party{topic: topic}
		h.boarding[topic], h.parties = p, append(h.parties, p)
	} else {
		first := p.ballots[0]
		q.party = p
		h.startRound(q, first.round.Leader, first.Draw, first.round.Reading)
		q.round().Ballots[0].Due = first.Due
	}
	q.party, p.ballots = p, append(p.ballots, q.round().Ballots[0])
}

func (p *party) boards(now Clock) bool {
	first := p.ballots[0]
	return first.Verdict == ballot.Open && first.round.Proposal == nil && now <= first.Called.Clock+boarding
}

// shareProposals gives a party's first proposal to all its claims that have none.
func (h *Hall) shareProposals() {
	h.parties = slices.DeleteFunc(h.parties, func(p *party) bool {
		i := slices.IndexFunc(p.ballots, func(b *Ballot) bool { return b.round.Proposal != nil })
		if i < 0 && p.ballots[0].Verdict == ballot.Open {
			return false
		}
		for _, b := range p.ballots {
			if i >= 0 && b.Verdict == ballot.Open && b.round.Proposal == nil {
				r := p.ballots[i].round
				h.onProposal(r.Leader, record.Proposal{Ballot: b.ID, Answer: r.Proposal.Answer, Evidence: r.Proposal.Evidence})
				h.assign(b, Release, r.Leader)
				b.borrowed = true
			}
		}
		if h.boarding[p.topic] == p {
			delete(h.boarding, p.topic)
		}
		return true
	})
}
