package certificate

import (
	"bytes"
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/prefetch"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A VoteList is a hearing's distinct votes, and any that it has yet to adopt.
//
// Invariant: it writes only beyond the ends of the hearing's own lists. So others may read the hearing meanwhile, and a list that is
// dropped leaves no trace. But it may share that room with the hearing's next list, so only the latest may be used.
type VoteList struct {
	Votes []record.Vote
	Said  []Said // of each, unless they are on wordings

	offered int
	packed  []byte // the latest of Votes, and room for more
}

// Said is what the sites said in one of a hearing's votes, as far as a ruling can tell. It may not show which site said it.
type Said struct {
	contract.Vote
	Twin int // the index of the first vote that says the same, which may be its own: see [contract.Template.Twins]
}

// Most hearings have no more distinct votes than this, and none longer.
const usualVotes, usualVoteBytes = 6, 16

// VoteList returns the hearing's votes so far.
func (h *Hearing) VoteList(t *contract.Template) VoteList {
	l := VoteList{Votes: h.Votes, offered: len(h.Offered), packed: h.packed}
	if l.offered == 0 {
		l.Said = h.Said(t)
	}
	return l
}

// Adopt gives a hearing the votes of its latest list.
func (h *Hearing) Adopt(l *VoteList) { h.Votes, h.said, h.packed = l.Votes, l.Said, l.packed }

// Take is [VoteList.Take] for a vote that the hearing adopts at once.
func (h *Hearing) Take(t *contract.Template, vote record.Vote) int {
	l := h.VoteList(t)
	place := l.Take(t, vote)
	h.Adopt(&l)
	return place
}

// Take returns a vote's place in the list, from 1, and adds a copy if it is new. It returns 0 if the vote is malformed.
func (l *VoteList) Take(t *contract.Template, vote record.Vote) int {
	if i := slices.IndexFunc(l.Votes, func(known record.Vote) bool { return bytes.Equal(known, vote) }); i >= 0 {
		return i + 1
	}
	if l.offered == 0 {
		said, err := unpack(t, vote, l.Votes, l.Said)
		if err != nil {
			return 0
		}
		l.Said = append(l.Said, said)
	} else if len(vote) != 1 || vote[0]>>l.offered != 0 {
		return 0
	}
	l.add(vote)
	return len(l.Votes)
}

func (l *VoteList) add(vote record.Vote) {
	if l.Votes == nil {
		room := new(struct {
			votes  [usualVotes]record.Vote
			packed [usualVotes * usualVoteBytes]byte
		})
		l.Votes, l.packed = room.votes[:0], room.packed[:0]
	}
	if len(vote) > cap(l.packed)-len(l.packed) {
		l.packed = make([]byte, 0, max(len(vote), max(len(l.Votes), usualVotes)*2*usualVoteBytes))
	}
	start := len(l.packed)
	l.packed = append(l.packed, vote...)
	l.Votes = append(l.Votes, slices.Clip(l.packed[start:]))
}

// unpack returns what a vote says, given those before it.
func unpack(t *contract.Template, vote record.Vote, votes []record.Vote, earlier []Said) (Said, error) {
	for i := range earlier {
		if said := &earlier[i]; said.Twin == i && t.Twins(said.Vote, votes[i], vote) {
			return *said, nil
		}
	}
	voices, err := t.UnpackVote(vote)
	return Said{Vote: voices, Twin: len(earlier)}, err
}

// Said returns that of each of the hearing's Votes. It is not for one on wordings.
func (h *Hearing) Said(t *contract.Template) []Said {
	if len(h.said) == len(h.Votes) {
		return h.said
	}
	all := append(make([]Said, 0, len(h.Votes)), h.said...)
	for _, vote := range h.Votes[len(all):] {
		said, _ := unpack(t, vote, h.Votes, all) // It was taken.
		all = append(all, said)
	}
	return all
}

// Unpack makes [Hearing.Said] quick again, after a hearing has been decoded.
func (h *Hearing) Unpack(t *contract.Template) {
	if h.Offered == nil {
		h.said = h.Said(t)
	}
}

// PrefetchVotes fetches the lists that a new vote is compared with.
func (h *Hearing) PrefetchVotes() {
	prefetch.List(h.Votes)
	prefetch.List(h.said)
	prefetch.List(h.packed)
}

// PrefetchSaid fetches what the first of the votes say, once those lists have come.
func (h *Hearing) PrefetchSaid() {
	for _, vote := range h.Votes[:min(len(h.Votes), 1)] {
		prefetch.List(vote)
	}
	for i := range h.said[:min(len(h.said), usualVotes)] {
		if h.said[i].Twin == i {
			prefetch.List(h.said[i].Voices)
		}
	}
}

// PrefetchAdoption fetches what [Hearing.Adopt] writes.
func (h *Hearing) PrefetchAdoption() {
	prefetch.Between(&h.Votes, &h.packed)
}
