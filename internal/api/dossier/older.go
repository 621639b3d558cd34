package dossier

import (
	"cmp"
	"encoding/json"
	"strings"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
)

// Decode reads a sealed vote record, and says under which rules it was made. Those before 2 count as 2.
func Decode(encoded []byte) (q *certificate.Question, rules int, _ error) {
	q, rules, _, err := decode(encoded)
	return q, rules, err
}

// decode also returns the rounds of an older record whose draws and commitments can still be checked.
func decode(encoded []byte) (q *certificate.Question, rules int, checkable []certificate.Round, _ error) {
	if q, err := certificate.Decode(encoded); err == nil && q.Rules <= record.Rules {
		return q, cmp.Or(q.Rules, record.Rules), nil, nil
	}
	if was, err := legacy.Record5(encoded); err == nil {
		q = certificate.Carry(was)
		for i, r := range was.Rounds {
			if was.Rules >= seatsCheckableFrom && !r.Carried {
				checkable = append(checkable, q.Rounds[i])
			}
		}
		return q, cmp.Or(was.Rules, votesReadableFrom), checkable, nil
	}
	was, err := legacy.Record(encoded)
	if err != nil {
		return nil, 0, nil, err
	}
	return certificate.Carry(was), votesReadableFrom - 1, nil, nil
}

// check works a record out again, as far as today's rules can. One of rules 5 is counted again unless a rule that has been
// mended since would count it otherwise. Its result is final all the same, so its draws and commitments are then enough.
func check(encoded []byte, q *certificate.Question, rules int, checkable []certificate.Round, c certificate.Context) (isRecounted bool, _ error) {
	if rules < recountableFrom {
		return false, cmp.Or(certificate.VerifySeats(checkable, c, legacy.Commitment6), checkOlderPayment(encoded, q, rules, c.Case))
	}
	err := certificate.Verify(q, c)
	if err == nil || rules == record.Rules {
		return true, err
	}
	return false, q.VerifyOwnSeats(c)
}

// checkOlderPayment holds a final record of rules 4 to the payment that those rules gave.
func checkOlderPayment(encoded []byte, q *certificate.Question, rules int, asked *contract.Case) error {
	if rules != paidByIncidentsUnder || q.Status != certificate.Final {
		return nil
	}
	t, ruling := asked.Template(), q.Outcome().Ruling
	answer, err := t.ParseResult(q.Outcome().Answer)
	if err != nil {
		return err
	}
	pay, deducts, err := asked.PayAsWritten(ruling, answer)
	if err != nil {
		return err
	}
	return legacy.CheckPayment6(encoded, ruling.Award, legacy.PayTerms{Once: t.Sole(), Stateful: t.PayReadsState(), Deducts: deducts, Pay: pay})
}

// recountableFrom is the first version of the rules whose records have today's layout, and can be counted again.
const recountableFrom = 5

// paidByIncidentsUnder is the version of the rules whose records have a basis, and no ledger.
const paidByIncidentsUnder = 4

// seatsCheckableFrom is the first version of the rules that drew seats as these do.
const seatsCheckableFrom = 4

// votesReadableFrom is the first version of the rules whose votes this program can unpack.
const votesReadableFrom = 3

// withoutRulings returns an export of older rules without what only those could work out: what each seat's vote
// came to, the answer of a round that passed none, and the wording of a gap's cause.
// Its encoded record, which the seal covers, has every vote.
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
	for i := range round.Gaps {
		_, round.Gaps[i].Reason, _ = strings.Cut(round.Gaps[i].Reason, ": ") // That leaves its detail, which a seat gave.
	}
	for i := range round.Seats {
		seat := &round.Seats[i]
		seat.Answer, seat.Award = nil, 0
		if rules < votesReadableFrom {
			seat.Commitment, seat.Salt, seat.Vote = "", "", nil
		}
	}
}
