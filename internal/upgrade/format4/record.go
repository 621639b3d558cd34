package format4

import (
	"errors"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

type question struct {
	_                      struct{} `cbor:",toarray"`
	ID                     record.QuestionID
	Request                record.Digest
	Contract, Owner        string
	Version                int
	Submission             record.Submission
	Limits                 stream.Limits
	Status                 uint8
	Position               uint64
	Rounds                 []round
	Appeals                []appeal
	Tokens                 record.Tokens
	Standing               int
	Sure                   bool
	Since                  stream.Moment
	Windows                [2]stream.Moment
	Bound                  record.Binding
	Paid                   int64
	Note                   string
	Cause                  uint8
	Reason                 string
	Asked, Accepted, Ended stream.Moment
	Earlier                uint64
	Joint                  bool
	Begun                  []int64
}

type round struct {
	_        struct{} `cbor:",toarray"`
	Appeal   int
	Hearing  hearing
	Count    count
	Wordings []struct {
		_       struct{} `cbor:",toarray"`
		Hearing skipped
		Count   count
	}
	Decided        stream.Moment
	Answer, Ranges []byte
	Ruling         struct {
		Award int64
		Terms int
		Note  string
	}
	Doubt    [2]int64
	Articles []stream.Article
	Reworded bool
}

type count struct {
	_             struct{} `cbor:",toarray"`
	Verdict       uint8
	Seats, Bar    int
	Sure, Upholds bool
	Leader        int
	Agreed        []byte
}

// author returns the seat whose words a round found: its leader, unless only another's text reached the bar.
func (r *round) author() int {
	if n := len(r.Wordings); n > 0 && verdicts[r.Wordings[n-1].Count.Verdict] == "passed" && !r.Wordings[n-1].Count.Upholds {
		return r.Wordings[n-1].Count.Leader
	}
	return r.Count.Leader
}

type hearing struct {
	_        struct{} `cbor:",toarray"`
	ID       record.HearingID
	Subject  [16]byte
	Called   stream.Moment
	Draw     stream.Draw
	Repeat   bool
	Offered  skipped
	Seats    []byte
	Votes    skipped
	Accounts []struct {
		_           struct{} `cbor:",toarray"`
		Seat        uint
		Explanation struct {
			_        struct{} `cbor:",toarray"`
			Wording  skipped
			Evidence []stream.Passage
		}
	}
}

type appeal struct {
	_       struct{} `cbor:",toarray"`
	Request record.Digest
	App     string
	Side    uint8
	Text    []byte
	Links   []string
	Filed   stream.Moment
	Result  uint8
	Decided stream.Moment
	Elapsed stream.Elapsed
}

var (
	statuses      = map[uint8]string{0: "pending", 1: "accepted", 2: "final", 3: "undetermined"}
	causes        = map[uint8]string{1: "disagreement", 2: "contract_failed", 3: "fault"}
	verdicts      = map[uint8]string{1: "passed", 2: "split", 3: "short", 4: "repeated"}
	appealResults = map[uint8]string{0: "open", 1: "lost", 2: "won", 3: "lapsed"}
)

// Record reads a vote record of version 1 or 2 of the rules.
func Record(encoded []byte) (*stream.Question, error) {
	var q question
	if err := decodePadded(encoded, &q); err != nil {
		return nil, err
	}
	return q.plain()
}

func (q *question) plain() (*stream.Question, error) {
	plain := &stream.Question{
		ID: q.ID, Request: q.Request, Contract: q.Contract, Owner: q.Owner, Version: q.Version, Submission: q.Submission, Limits: q.Limits,
		Earlier: q.Earlier, Joint: q.Joint, Begun: q.Begun, Status: statuses[q.Status], Position: q.Position, Tokens: q.Tokens,
		Standing: q.Standing, Sure: q.Sure, Since: q.Since, Windows: q.Windows, Asked: q.Asked, Accepted: q.Accepted, Ended: q.Ended,
		Bound: q.Bound, Paid: q.Paid, Note: q.Note, Cause: causes[q.Cause], Reason: q.Reason,
	}
	for _, r := range q.Rounds {
		h, count := &r.Hearing, &r.Count
		seats, err := h.seats()
		if err != nil {
			return nil, err
		}
		plain.Rounds = append(plain.Rounds, stream.Round{
			Appeal: r.Appeal, Hearing: h.ID, Subject: h.Subject, Called: h.Called, Decided: r.Decided, Draw: h.Draw, Repeat: h.Repeat, Seats: seats,
			Verdict: verdicts[count.Verdict], Rung: count.Seats, Bar: count.Bar, Sure: count.Sure, Upholds: count.Upholds, Leader: r.author(), Agreed: count.Agreed,
			Answer: r.Answer, Ranges: r.Ranges, Award: r.Ruling.Award, Terms: r.Ruling.Terms, Note: r.Ruling.Note,
			Earlier: r.Doubt[0], Later: r.Doubt[1], Articles: r.Articles,
		})
	}
	for _, a := range q.Appeals {
		plain.Appeals = append(plain.Appeals, stream.Appeal{
			Request: a.Request, App: a.App, Claimant: a.Side == 1, Text: a.Text, Links: a.Links,
			Filed: a.Filed, Decided: a.Decided, Elapsed: a.Elapsed, Result: appealResults[a.Result],
		})
	}
	return plain, nil
}

var errSeats = errors.New("a hearing's seats are malformed")

// seats unpacks them. Each has six numbers, as steps from the seat before, and then its commitment and salt if it gave those.
func (h *hearing) seats() (seats []stream.Seat, _ error) {
	u := &unpacker{rest: h.Seats}
	var n [6]int64
	u.list(true, func() {
		for i := range n {
			n[i] += u.step()
		}
		s := stream.Seat{Validator: record.Validator(n[0]), Trouble: record.Trouble(n[1]), Committed: uint64(n[3]), Closed: uint64(n[4]), Revealed: uint64(n[5])}
		if s.Committed > 0 {
			u.take(commitmentBytes)
		}
		if s.Revealed > 0 {
			u.take(saltBytes)
		}
		seats = append(seats, s)
	})
	if u.failed {
		return nil, errSeats
	}
	for _, a := range h.Accounts {
		if a.Seat >= uint(len(seats)) {
			return nil, errSeats
		}
		seats[a.Seat].Passages = a.Explanation.Evidence
	}
	return seats, nil
}
