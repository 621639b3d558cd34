package legacy

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/layout"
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
	Bound                  binding
	Paid                   int64
	Note                   string
	Cause                  uint8
	Reason                 string
	Asked, Accepted, Ended stream.Moment
	Earlier                uint64  `since:"4"`
	Joint                  bool    `since:"4"`
	Begun                  []int64 `since:"4"`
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
	Doubt    [2]int64  `since:"4"`
	Articles []article `since:"4"`
	Reworded bool      `since:"4"`
}

type article struct {
	_         struct{} `cbor:",toarray"`
	Address   string
	Relied    bool
	Spoke     *bool `since:"6"`
	Published int64 `since:"6"`
}

// plainArticles takes one that was relied on to have spoken, if its rules did not note that.
func plainArticles(articles []article) (plain []stream.Article) {
	for _, a := range articles {
		plain = append(plain, stream.Article{Address: a.Address, Relied: a.Relied, Spoke: *cmp.Or(a.Spoke, &a.Relied), Published: a.Published})
	}
	return plain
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
	Elapsed stream.Elapsed `since:"4"`
}

var (
	statuses      = map[uint8]string{0: "pending", 1: "accepted", 2: "final", 3: "undetermined"}
	causes        = map[uint8]string{1: "disagreement", 2: "contract_failed", 3: "fault", 4: "needs_move", 5: "beginning_in_doubt"}
	verdicts      = map[uint8]string{1: "passed", 2: "split", 3: "short", 4: "repeated"}
	appealResults = map[uint8]string{0: "open", 1: "lost", 2: "won", 3: "lapsed"}
)

// Record reads a vote record of version 1 or 2 of the rules.
func Record(encoded []byte) (*stream.Question, error) {
	var q question
	if err := layout.Decode(encoded, &q); err != nil {
		return nil, err
	}
	return q.plain()
}

func (q *question) plain() (*stream.Question, error) {
	plain := &stream.Question{
		ID: q.ID, Request: q.Request, Contract: q.Contract, Owner: q.Owner, Version: q.Version, Submission: q.Submission, Limits: q.Limits,
		Earlier: q.Earlier, Joint: q.Joint, Begun: q.Begun, Status: statuses[q.Status], Position: q.Position, Tokens: q.Tokens,
		Standing: q.Standing, Sure: q.Sure, Since: q.Since, Windows: q.Windows, Asked: q.Asked, Accepted: q.Accepted, Ended: q.Ended,
		Bound: q.Bound.carried(), Paid: q.Paid, Note: q.Note, Cause: causes[q.Cause], Reason: q.Reason,
	}
	for _, r := range q.Rounds {
		h, err := r.Hearing.plain(r.Count)
		if err != nil {
			return nil, err
		}
		h.Leader = r.author()
		plain.Rounds = append(plain.Rounds, stream.Round{
			Appeal: r.Appeal, Hearing: h, Decided: r.Decided, Answer: r.Answer, Ranges: r.Ranges,
			Ruling:  stream.Ruling{Award: r.Ruling.Award, Terms: r.Ruling.Terms, Note: r.Ruling.Note},
			Earlier: r.Doubt[0], Later: r.Doubt[1], Articles: plainArticles(r.Articles),
		})
	}
	for _, a := range q.Appeals {
		if a.Elapsed == (stream.Elapsed{}) { // Format 1 did not note how far windows had run. This shows none as over.
			a.Elapsed.Clock = a.Filed.Clock
		}
		plain.Appeals = append(plain.Appeals, a.plain())
	}
	return plain, nil
}

func (a *appeal) plain() stream.Appeal {
	return stream.Appeal{
		Request: a.Request, App: a.App, Claimant: a.Side == 1, Text: a.Text, Links: a.Links,
		Filed: a.Filed, Decided: a.Decided, Elapsed: a.Elapsed, Result: appealResults[a.Result],
	}
}

func (c count) plain() stream.Count {
	return stream.Count{Verdict: cmp.Or(verdicts[c.Verdict], "open"), Rung: c.Seats, Bar: c.Bar, Sure: c.Sure, Upholds: c.Upholds, Leader: c.Leader, Agreed: c.Agreed}
}

// plain leaves out what the seats voted, since only the rules of its day could read that.
func (h *hearing) plain(c count) (plain stream.Hearing, err error) {
	plain = stream.Hearing{ID: h.ID, Subject: h.Subject, Called: h.Called, Draw: h.Draw, Repeat: h.Repeat, Count: c.plain()}
	plain.Seats, err = unpackSeats(h.Seats, saltBytes)
	for i := range plain.Seats {
		s := &plain.Seats[i]
		s.Vote, s.Commitment, s.Salt = 0, nil, nil
	}
	for _, a := range h.Accounts {
		if a.Seat >= uint(len(plain.Seats)) {
			return plain, errSeats
		} else if len(a.Explanation.Evidence) > 0 {
			plain.Accounts = slices.DeleteFunc(plain.Accounts, func(earlier stream.Account) bool { return earlier.Seat == int(a.Seat) })
			plain.Accounts = append(plain.Accounts, stream.Account{Seat: int(a.Seat), Passages: a.Explanation.Evidence})
		}
	}
	return plain, err
}

var errSeats = errors.New("a hearing's seats are malformed")

// unpackSeats reads those of a hearing. Each has six numbers, as steps from the seat before, and then its commitment and salt if it gave those.
func unpackSeats(packed []byte, saltBytes uint64) (seats []stream.Seat, _ error) {
	u := &unpacker{rest: packed}
	var n [6]int64
	u.list(true, func() {
		for i := range n {
			n[i] += u.step()
		}
		s := stream.Seat{Validator: record.Validator(n[0]), Trouble: record.Trouble(n[1]), Vote: uint16(n[2]), Committed: uint64(n[3]), Closed: uint64(n[4]), Revealed: uint64(n[5])}
		if s.Committed > 0 {
			s.Commitment = u.take(commitmentBytes)
		}
		if s.Revealed > 0 {
			s.Salt = u.take(saltBytes)
		}
		seats = append(seats, s)
	})
	if u.failed {
		return nil, errSeats
	}
	return seats, nil
}

// A binding is a [record.Binding] from before policies had labels.
type binding struct {
	_                 struct{} `cbor:",toarray"`
	Template          string
	Terms             record.Digest
	Version           int
	MadeAt, CoverFrom int64
}

func (b binding) carried() record.Binding {
	return record.Binding{Template: b.Template, Terms: b.Terms, Version: b.Version, MadeAt: b.MadeAt, CoverFrom: b.CoverFrom}
}
