package legacy

import (
	"cmp"
	"errors"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// A head5 is a record of format 5 or 6 without its hearings, which follow it.
type head5 struct {
	Parts    []record.Digest   `cbor:"1,keyasint"`
	Question padded[question5] `cbor:"2,keyasint"`
}

type question5 struct {
	_               struct{} `cbor:",toarray"`
	ID              record.QuestionID
	Request         record.Digest
	Contract, Owner string
	Version         int
	Submission      record.Submission
	Limits          struct {
		_                    struct{} `cbor:",toarray"`
		Window               time.Duration
		Appeals              int
		Patience, MaxAge     time.Duration
		Thrifty, Sure, Check bool
		Hold                 time.Duration
	}
	Status                 uint8
	Position               uint64
	Rounds                 []round5
	Appeals                []appeal5
	Tokens                 record.Tokens
	Standing               int
	Sure                   bool
	Since                  stream.Moment
	Windows                [2]stream.Moment
	Bound                  binding
	Basis                  kept
	Paid                   int64
	Note                   string
	Cause                  uint8
	Reason                 string
	Asked, Accepted, Ended stream.Moment
	Earlier                uint64
	Joint                  bool
	Begun                  []int64
	Reheard                stream.Moment
	Edition                stream.Edition
	Rules                  int `since:"6"`
}

type round5 struct {
	_        struct{} `cbor:",toarray"`
	Appeal   int
	Hearing  *hearing5
	Count    count
	Wordings []struct {
		_       struct{} `cbor:",toarray"`
		Hearing *hearing5
		Count   count
	}
	Decided        stream.Moment
	Articles       []article
	Carried        bool
	Without        uint8
	Answer, Ranges []byte
	Began          [2]int64
	Reported, Gone bool
	Ruling         ruling5
	Rulings        []ruling5
}

type ruling5 struct {
	Award, High int64
	Terms       int
	Note        string
}

type hearing5 struct {
	_        struct{} `cbor:",toarray"`
	ID       record.HearingID
	Subject  [16]byte
	Called   stream.Moment
	Draw     stream.Draw
	Repeat   bool
	Offered  []int
	Earlier  skipped
	Seats    []byte
	Votes    [][]byte
	Lacks    *stream.Lacks
	Accounts []struct {
		_           struct{} `cbor:",toarray"`
		Seat        int
		Explanation struct {
			_        struct{} `cbor:",toarray"`
			Wording  []byte
			Evidence []stream.Passage
			Gaps     []stream.Gap
		}
	}
}

type appeal5 struct {
	_ struct{} `cbor:",toarray"`
	appeal
	Hold padded[hold5]
}

type hold5 struct {
	_       struct{} `cbor:",toarray"`
	Since   stream.Moment
	Until   time.Duration
	Untried time.Duration `since:"6"`
	Kept    *round5
}

var (
	links = map[uint8]string{1: "missing", 2: "down"}

	errHearings = errors.New("the record does not have a hearing for each round")
)

// Record5 reads a vote record of version 3 or 4 of the rules.
func Record5(encoded []byte) (*stream.Question, error) {
	var head head5
	whole, hearings := &sequence{rest: encoded}, map[record.Digest]*hearing5{}
	whole.next(&head)
	for _, digest := range head.Parts {
		hearings[digest] = new(hearing5)
		whole.next(hearings[digest])
	}
	if err := cmp.Or(whole.err, head.join(hearings)); err != nil {
		return nil, err
	}
	return head.Question.is.plain()
}

// join puts back the hearings that a head has left out.
func (head *head5) join(hearings map[record.Digest]*hearing5) error {
	var places []**hearing5
	for i := range head.Question.is.Rounds {
		r := &head.Question.is.Rounds[i]
		places = append(places, &r.Hearing)
		for j := range r.Wordings {
			places = append(places, &r.Wordings[j].Hearing)
		}
	}
	if len(places) != len(head.Parts) {
		return errHearings
	}
	for i, digest := range head.Parts {
		*places[i] = hearings[digest]
	}
	return nil
}

func (q *question5) plain() (_ *stream.Question, failure error) {
	l := q.Limits
	plain := &stream.Question{
		ID: q.ID, Request: q.Request, Submission: q.Submission, Contract: q.Contract, Owner: q.Owner, Version: q.Version, Edition: q.Edition,
		Limits: stream.Limits{Window: l.Window, Appeals: l.Appeals, Patience: l.Patience, MaxAge: l.MaxAge, Thrifty: l.Thrifty, Sure: l.Sure, Check: l.Check},
		Hold:   l.Hold, Status: statuses[q.Status], Position: q.Position, Earlier: q.Earlier, Joint: q.Joint, Begun: q.Begun, Tokens: q.Tokens,
		Asked: q.Asked, Accepted: q.Accepted, Reheard: q.Reheard, Ended: q.Ended, Standing: q.Standing, Sure: q.Sure, Since: q.Since, Windows: q.Windows,
		Bound: q.Bound.carried(), Paid: q.Paid, Note: q.Note, Cause: causes[q.Cause], Reason: q.Reason, Rules: q.Rules,
	}
	round := func(r *round5) stream.Round {
		plain, err := r.plain()
		failure = cmp.Or(failure, err)
		return plain
	}
	for i := range q.Rounds {
		plain.Rounds = append(plain.Rounds, round(&q.Rounds[i]))
	}
	for _, a := range q.Appeals {
		appeal, hold := a.plain(), a.Hold.is
		appeal.HeldSince, appeal.HeldUntil, appeal.Untried = hold.Since, hold.Until, hold.Untried
		if hold.Kept != nil {
			appeal.Kept = new(round(hold.Kept))
		}
		plain.Appeals = append(plain.Appeals, appeal)
	}
	return plain, failure
}

func (r *round5) plain() (plain stream.Round, failure error) {
	plain = stream.Round{
		Appeal: r.Appeal, Decided: r.Decided, Articles: plainArticles(r.Articles), Carried: r.Carried, Without: links[r.Without], Gone: r.Gone,
		Answer: r.Answer, Ranges: r.Ranges, Ruling: stream.Ruling(r.Ruling), Placing: &stream.Placing{Began: r.Began, Reported: r.Reported},
	}
	for _, ruling := range r.Rulings {
		plain.Placing.Rulings = append(plain.Placing.Rulings, stream.Ruling(ruling))
	}
	plain.Hearing, failure = r.Hearing.plain(r.Count)
	for _, w := range r.Wordings {
		wording, err := w.Hearing.plain(w.Count)
		plain.Wordings, failure = append(plain.Wordings, wording), cmp.Or(failure, err)
	}
	return plain, failure
}

func (h *hearing5) plain(c count) (plain stream.Hearing, err error) {
	if h == nil {
		return plain, errHearings
	}
	plain = stream.Hearing{
		ID: h.ID, Subject: h.Subject, Called: h.Called, Draw: h.Draw, Repeat: h.Repeat, Offered: h.Offered, Votes: h.Votes, Lacks: h.Lacks, Count: c.plain(),
	}
	for _, a := range h.Accounts {
		e := a.Explanation
		plain.Accounts = append(plain.Accounts, stream.Account{Seat: a.Seat, Wording: e.Wording, Passages: e.Evidence, Gaps: e.Gaps})
	}
	plain.Seats, err = unpackSeats(h.Seats, saltBytes5)
	return plain, err
}
