package dossier

import (
	"cmp"
	"encoding/json"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
)

// Decode reads a sealed vote record, and says under which rules it was made. Those before 2 count as 2.
func Decode(encoded []byte) (q *certificate.Question, rules int, _ error) {
	if q, err := certificate.Decode(encoded); err == nil && q.Rules <= record.Rules {
		return q, cmp.Or(q.Rules, record.Rules), nil
	}
	if was, err := legacy.Record5(encoded); err == nil {
		return certificate.Carry(was), votesReadableFrom, nil
	}
	was, err := legacy.Record(encoded)
	if err != nil {
		return nil, 0, err
	}
	return certificate.Carry(was), votesReadableFrom - 1, nil
}

// votesReadableFrom is the first version of the rules whose votes this program can unpack.
const votesReadableFrom = 3

// withoutRulings returns an export of older rules without what only those could work out: what each seat's vote
// came to, and the answer of a round that passed none. Its encoded record, which the seal covers, has every vote.
func withoutRulings(file []byte, rules int) ([]byte, error) {
	var d Dossier
	if err := strictjson.UnmarshalPlain(file, &d); err != nil || d.Record == nil {
		return file, err
	}
	d.Result.Outcome = "" // Exports before rules 5 have none. One that is there has been checked against the proof.
	for i := range d.Record.Rounds {
		dropRulings(&d.Record.Rounds[i], rules)
	}
	for _, a := range d.Record.Appeals {
		if a.Hold != nil && a.Hold.Kept != nil {
			dropRulings(a.Hold.Kept, rules)
		}
	}
	return json.Marshal(d)
}

func dropRulings(round *client.Round, rules int) {
	if round.Verdict != certificate.Passed.String() {
		round.Proposal = nil
	}
	if rules < votesReadableFrom {
		round.Wordings = nil
	}
	for i := range round.Seats {
		seat := &round.Seats[i]
		seat.Answer, seat.Award = nil, 0
		if rules < votesReadableFrom {
			seat.Commitment, seat.Salt, seat.Vote = "", "", nil
		}
	}
}
