// Package solo runs one validator's judge by itself, with no network, for trials and back-tests.
package solo

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/judge/desk"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Seat is one member's work on one case. A validator's own judge does it, one
// step at a time, on a clock that stands still while a page or a reply is awaited.
type Seat struct {
	meter
	Asked    *contract.Case
	Gaps     []client.Gap
	Readings []Reading

	web     desk.Web
	judge   *judge.Judge
	now     time.Time
	hearing record.HearingID
	failure error         // the model's last
	commit  record.Commit // its latest
}

// A Reading is what one member made of one text.
type Reading struct {
	Source  string          `json:"source"`
	Rest    string          `json:"rest,omitempty"`    // the lines that it read, if they were not the page's own text
	Verdict string          `json:"verdict,omitempty"` // in place of an answer: disputed, site_error or half_answer
	Answer  json.RawMessage `json:"answer,omitempty"`
	Passage string          `json:"passage,omitempty"`
	Error   string          `json:"error,omitempty"`
}

const (
	// slots is enough for a judge to read every site, as it does when it has room.
	slots = 256
	// patience is how long a provider may stay busy. A rate limit says nothing about the template.
	patience = time.Minute
)

// Seat gives a member a case at some time.
func (m Member) Seat(web desk.Web, asked *contract.Case, now time.Time) Seat {
	return Seat{meter: meter{Member: m, said: map[judge.Page]said{}}, web: web, Asked: asked, now: now, judge: judge.New(judge.Config{Slots: slots})}
}

// Matter opens a hearing on the case, or on the answers that others offer.
func (s *Seat) Matter(offered []contract.Answer) *kernel.Matter {
	s.hearing++
	thrifty := s.Asked.Template().Thrifty
	return &kernel.Matter{Hearing: s.hearing, Case: s.Asked, Offered: offered, Asker: new(certificate.Question), Thrifty: thrifty != nil && *thrifty}
}

// Sit returns the judge's vote, which it has yet to reveal.
func (s *Seat) Sit(ctx context.Context, matter *kernel.Matter) (record.Vote, error) {
	if err := s.awaitCommit(ctx, matter); err != nil {
		return nil, err
	}
	salt, _ := s.commit.FindSalt([32]byte{}, matter.Voter(0))
	vote, _ := s.commit.Open(matter.Voter(0), salt)
	return vote, nil
}

// Reveal opens the seat's latest vote.
func (s *Seat) Reveal(matter *kernel.Matter) record.Reveal {
	s.judge.OnDuties(s.now, 0, []kernel.Duty{{Kind: kernel.Reveal, Matter: matter, Explain: true, Commitment: s.commit.Commitment(), Hidden: s.commit.Hidden}})
	return s.judge.Ready().Records.Reveals[0]
}

// Check returns what the seat would spend on a watch's check, which is always thrifty.
func (s *Seat) Check(ctx context.Context) Cost {
	again := s.Member.Seat(s.web, s.Asked, s.now)
	again.said, again.replays = s.said, true
	matter := again.Matter(nil)
	matter.Thrifty = true
	_, _ = again.Sit(ctx, matter) // Only its cost matters.
	return again.Cost
}

// awaitCommit runs the judge until it votes, or says why it cannot.
func (s *Seat) awaitCommit(ctx context.Context, matter *kernel.Matter) error {
	s.judge.OnDuties(s.now, 0, []kernel.Duty{{Kind: kernel.Sit, Matter: matter}})
	for began := s.now; ctx.Err() == nil; {
		work := s.judge.Ready()
		trouble := troubleIn(work.Records)
		if s.now.Sub(began) > patience {
			trouble = record.Slow
		}
		s.do(ctx, work)
		if matter.Offered == nil {
			s.noteGaps(work)
		}
		switch {
		case len(work.Records.Commits) > 0:
			s.commit = work.Records.Commits[0]
			return nil
		case trouble != record.Well && s.failure != nil:
			return fmt.Errorf("%s: %w", trouble, s.failure)
		case trouble != record.Well:
			return errors.New(trouble.String())
		}
	}
	return ctx.Err()
}

func troubleIn(said record.Records) (trouble record.Trouble) {
	for _, excuse := range said.Excuses {
		if excuse.Trouble != record.Slow {
			trouble = excuse.Trouble
		}
	}
	for _, health := range said.Health {
		if health.Trouble != record.Slow {
			trouble = cmp.Or(trouble, health.Trouble)
		}
	}
	return trouble
}

func (s *Seat) do(ctx context.Context, work judge.Work) {
	for _, f := range work.Fetches {
		s.judge.OnFetched(s.now, f, new(s.web.Read(ctx, f.Request)))
	}
	for _, c := range work.Chores {
		c.Do()
		s.judge.OnDone(s.now, c)
	}
	for _, c := range work.Calls {
		reply, err := s.ask(ctx, c)
		s.note(c, reply, err)
		s.judge.OnAnswered(s.now, c, reply, err)
	}
	if len(work.Fetches)+len(work.Chores)+len(work.Calls)+work.Records.Len() > 0 {
		return
	}
	if errors.Is(s.failure, judge.ErrBusy) {
		time.Sleep(work.WakeAt.Sub(s.now))
	}
	s.now = work.WakeAt
	s.judge.OnTick(s.now)
}

func (s *Seat) note(c *judge.Call, reply judge.Reply, err error) {
	reading := Reading{Source: c.Page.URL, Passage: reply.Passage}
	switch {
	case c.Template == nil && !errors.Is(err, judge.ErrBusy): // A probe's failure would hide the one that caused it.
	case err != nil:
		s.failure, reading.Error = err, err.Error()
	case reply.Disputed:
		reading.Verdict = "disputed"
	case reply.StandIn:
		reading.Verdict = "site_error"
	case reply.Partial != "" && reply.Passage != "":
		reading.Verdict = "half_answer"
	default:
		reading.Answer = reply.Answer.JSON()
	}
	if c.Page.Rest {
		reading.Rest = c.Page.Text
	}
	if c.Reads() {
		s.Readings = append(s.Readings, reading)
	}
}

// noteGaps keeps those that go with the seat's vote or its excuse.
func (s *Seat) noteGaps(work judge.Work) {
	var gaps []record.Gap
	for _, grounds := range work.Grounds {
		gaps = grounds.Gaps
	}
	for _, excuse := range work.Records.Excuses {
		gaps = append(gaps, excuse.Gaps...)
	}
	for _, gap := range gaps {
		s.Gaps = append(s.Gaps, view.Gap(gap))
	}
}
