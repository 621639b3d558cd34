package hall

import "github.com/tallyhall/tallyhall/internal/record"

// A register finds open ballots by id, as every vote on the log must. Ids are
// handed out in order and no ballot stays open long, so it needs no hashing.
type register struct {
	first record.BallotID
	slots []*Ballot // from the oldest open ballot on; nil where one has closed
}

func (r *register) find(id record.BallotID) *Ballot {
	if i := id - r.first; i < record.BallotID(len(r.slots)) {
		return r.slots[i]
	}
	return nil
}

// add takes a ballot whose id is above all others.
func (r *register) add(b *Ballot) {
	if len(r.slots) == 0 {
		r.first = b.ID
	}
	closed := int(b.ID-r.first) - len(r.slots)
	r.slots = append(append(r.slots, make([]*Ballot, closed)...), b)
}

func (r *register) remove(b *Ballot) {
	r.slots[b.ID-r.first] = nil
	for len(r.slots) > 0 && r.slots[0] == nil {
		r.first, r.slots = r.first+1, r.slots[1:]
	}
}
