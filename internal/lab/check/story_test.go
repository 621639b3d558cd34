package check

import (
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// The records in these tests are true ones, made with the certificate's own rules, until a test plants its lie.

const (
	validators = 100
	params     = `{"sites":["http://a.example","http://b.example"],"place":"kessa","threshold_hours":48,"payout":100,"cover":150}`
)

var (
	coverFrom = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
	today     = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	limits    = certificate.Limits{Window: 5 * time.Second, Appeals: 2, Patience: time.Minute}
	roster    = certificate.NewRoster(make([]certificate.Member, validators), 5)
	template  = must(contract.Parse(examples.Source("port_closure")))
	bound     = must(template.Bind([]byte(params)))
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var grounds = Grounds{
	Case: func(q *certificate.Question) (*contract.Case, error) {
		asked := time.UnixMilli(q.Asked.Unix)
		args, ruling := record.CutAdjustment(q.Submission.Args)
		if ruling != nil {
			asked = ruling.AskedAt
		}
		return contract.Cover{{From: coverFrom, Terms: bound}}.Ask(args, asked)
	},
	Roster: func(uint64) *certificate.Roster { return roster },
}

func signatureAt(height uint64) (s seal.Signature) {
	copy(s[:], record.Number(height))
	return s
}

func seals(height uint64) (record.Digest, bool) { return signatureAt(height).Seed(), true }

// closure is a vote for a closure that began so many weeks ago.
func closure(weeks, hours int) record.Vote {
	began := today.AddDate(0, 0, -7*(1+weeks)).Format(time.RFC3339)
	return template.PackVote(must(bound.Ask([]byte("{}"))).VoteOf(must(template.ParseAnswer(fmt.Appendf(nil, `{"closed":true,"began":%q,"hours":%d}`, began, hours)))))
}

// A story is a record that is being written. A block takes a second.
type story struct {
	*certificate.Question
	height uint64
}

func ask(i int) *story {
	s := &story{height: uint64(20*i + 1)}
	s.Question = &certificate.Question{
		ID: record.QuestionFor("lab", fmt.Sprint("key-", i)), Contract: "port", Owner: "lab", Limits: limits, Asked: s.now(),
		Submission: record.Submission{Args: []byte("{}")},
	}
	return s
}

func (s *story) now() certificate.Moment {
	clock := time.Duration(s.height) * time.Second
	return certificate.Moment{Height: s.height, Clock: clock, Unix: today.Add(clock).UnixMilli()}
}

// hear seats validators until the count has a verdict, or everyone has been asked. A nil vote is silence.
func (s *story) hear(vote func(seat int) record.Vote) *story {
	asked, called := must(grounds.Case(s.Question)), s.now()
	h := &certificate.Hearing{ID: record.HearingID(s.height), Subject: must(asked.Subject()).Key, Called: called}
	h.Draw = certificate.Draw{Height: called.Height, Number: h.ID}
	h.Draw.Seed = h.Draw.SeedFrom(signatureAt(called.Height).Seed())
	s.height += 3
	counter, places := certificate.NewCounter(s.Question, asked, h, roster), map[string]uint16{}
	var round certificate.Round
	for i, v := range roster.Order(h.Draw, validators) {
		seat := certificate.Seat{Validator: v}
		if vote := vote(i); vote != nil {
			if places[string(vote)] == 0 {
				h.Votes = append(h.Votes, vote)
				places[string(vote)] = uint16(len(h.Votes))
			}
			seat.Vote, seat.Salt, seat.Committed, seat.Closed, seat.Revealed = places[string(vote)], record.Salt{byte(v)}, s.height-2, s.height-2, s.height
			seat.Commitment = record.CommitTo(h.Voter(v), vote, seat.Salt).Commitment()
		}
		h.Seats = append(h.Seats, seat)
		round = certificate.NewRound(s.Stage(), h, counter.Tally())
		round.Decided = s.now()
		if round.Count.Verdict != certificate.Open {
			break
		}
	}
	switch round.Count.Verdict {
	case certificate.Open:
		round.Count.Verdict = certificate.Short
	case certificate.Passed:
		must(0, counter.Find(&round))
	}
	s.Conclude(round)
	return s
}

func all(vote record.Vote) func(int) record.Vote { return func(int) record.Vote { return vote } }

func (s *story) accept(position int) *story {
	s.Position = uint64(position)
	s.Accept(s.now())
	return s
}

func (s *story) appeal(app string, side certificate.Side) *story {
	s.height++
	s.File(certificate.Appeal{Request: record.Hash("appeal", record.Number(s.height)), App: app, Side: side, Filed: s.now(), Elapsed: certificate.Elapsed{Clock: s.now().Clock - 1}})
	return s
}

func (s *story) final(paid int64) *certificate.Question {
	s.height += 6
	s.Status, s.Paid, s.Ended = certificate.Final, paid, s.now()
	s.Basis.Versions = []payout.Version{{Limit: paid}}
	return s.Question
}

func (s *story) undetermined(cause certificate.Cause, after time.Duration) *certificate.Question {
	s.height += uint64(after / time.Second)
	s.Status, s.Cause, s.Reason, s.Ended = certificate.Undetermined, cause, "a reason", s.now()
	return s.Question
}
