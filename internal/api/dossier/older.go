package dossier

import (
	"encoding/json"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/strictjson"
	"github.com/tallyhall/tallyhall/internal/upgrade/format4"
)

// Decode reads a sealed vote record, which may be older than these rules.
func Decode(encoded []byte) (q *certificate.Question, older bool, _ error) {
	if q, err := certificate.Decode(encoded); err == nil {
		return q, false, nil
	}
	was, err := format4.Record(encoded)
	if err != nil {
		return nil, false, err
	}
	return certificate.Carry(was), true, nil
}

// withoutVotes returns an export of older rules without what only those could read: each seat's
// vote, and the answer of a round that passed none. Its encoded record, which the seal covers, still has them.
func withoutVotes(file []byte) ([]byte, error) {
	var d Dossier
	if err := strictjson.UnmarshalPlain(file, &d); err != nil || d.Record == nil {
		return file, err
	}
	for i := range d.Record.Rounds {
		round := &d.Record.Rounds[i]
		round.Wordings = nil
		if round.Verdict != certificate.Passed.String() {
			round.Proposal = nil
		}
		for j := range round.Seats {
			seat := &round.Seats[j]
			seat.Commitment, seat.Salt, seat.Vote, seat.Answer, seat.Award = "", "", nil, nil, 0
		}
	}
	return json.Marshal(d)
}
