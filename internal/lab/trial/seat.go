package trial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/judge/runner"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A seat is one member's work on one case. A validator's own judge does it, one
// step at a time, on a clock that stands still while a page or a reply is awaited.
type seat struct {
	meter
	web   runner.Web
	asked *contract.Case

	judge   *judge.Judge
	now     time.Time
	hearing record.HearingID
	failure error // the model's last

	ruled   contract.Ruled
	fault   error           // of the contract, in that ruling
	own     contract.Answer // zero if it came to none
	opinion Opinion

	commit record.Commit // its latest

	reading, checking Cost // of its answer, and of the same as a watch's check
}

const (
	// noAnswer is the field on which a seat differs if it has nothing to compare.
	noAnswer = "no answer"
	// slots is enough for a judge to read every site, as it does when it has room.
	slots = 256
	// patience is how long a provider may stay busy. A rate limit says nothing about the template.
	patience = time.Minute
)

// answer has the seat give its own answer, with the words that no rule checks.
func (s *seat) answer(ctx context.Context) {
	s.judge = judge.New(judge.Config{Slots: slots})
	matter, template := s.matter(nil), s.asked.Template()
	vote, err := s.sit(ctx, matter)
	s.reading = s.cost
	if err == nil {
		err = s.rule(vote)
	}
	if err != nil {
		s.opinion.Error = err.Error()
		return
	}
	s.judge.OnDuties(s.now, 0, []kernel.Duty{{Kind: kernel.Reveal, Matter: matter, Explain: true, Commitment: s.commit.Commitment(), Hidden: s.commit.Hidden}})
	wording := s.judge.Ready().Records.Reveals[0].Explanation.Wording
	s.own = template.Reworded(s.ruled.Shown, wording)
	if worded, err := template.ParseAbridged(wording); err == nil {
		s.own, _ = template.WithTextOf(s.own, worded)
	}
	s.own = s.asked.Resolve(s.own)
	s.checking = s.check(ctx)
}

// rule works out what a count would make of the seat's vote, and fails if that would wait.
func (s *seat) rule(packed record.Vote) error {
	vote, err := s.asked.Template().UnpackVote(packed)
	if err != nil {
		return err
	}
	s.ruled, s.fault = s.asked.RuleVote(vote, nil, true)
	if s.ruled.Waits {
		return errors.New("a site that is unheard could change the award")
	}
	return nil
}

// check returns what the seat would spend on a watch's check, which is always thrifty.
func (s *seat) check(ctx context.Context) Cost {
	again := &seat{meter: meter{Member: s.Member, said: s.said, replays: true}, web: s.web, asked: s.asked, judge: judge.New(judge.Config{Slots: slots}), now: s.now}
	matter := again.matter(nil)
	matter.Thrifty = true
	_, _ = again.sit(ctx, matter) // Only its cost matters.
	return again.cost
}

// vote returns the field on which the seat differs from another's answer, or "" if they agree.
func (s *seat) vote(ctx context.Context, other contract.Answer) (field string) {
	if other.IsZero() || s.own.IsZero() {
		return noAnswer
	}
	field, err := s.asked.Differs(other, s.own)
	if err != nil {
		s.opinion.Error = err.Error()
		return "award"
	}
	judgments := s.asked.Judgments(other, s.own)
	if field != "" || len(judgments) == 0 {
		return field
	}
	field = judgments[0].Field
	vote, err := s.sit(ctx, s.matter([]contract.Answer{other}))
	if err != nil {
		s.opinion.Error = fmt.Sprintf("judging %s: %v", field, err)
	} else if vote[0] == 1 {
		return ""
	}
	return field
}

func (s *seat) matter(offered []contract.Answer) *kernel.Matter {
	s.hearing++
	thrifty := s.asked.Template().Thrifty
	return &kernel.Matter{Hearing: s.hearing, Case: s.asked, Offered: offered, Asker: new(certificate.Question), Thrifty: thrifty != nil && *thrifty}
}

// sit runs the judge until it votes, or says why it cannot.
func (s *seat) sit(ctx context.Context, matter *kernel.Matter) (record.Vote, error) {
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
			salt, _ := s.commit.FindSalt([32]byte{}, matter.Voter(0))
			vote, _ := s.commit.Open(matter.Voter(0), salt)
			return vote, nil
		case trouble != record.Well && s.failure != nil:
			return nil, fmt.Errorf("%s: %w", trouble, s.failure)
		case trouble != record.Well:
			return nil, errors.New(trouble.String())
		}
	}
	return nil, ctx.Err()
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

func (s *seat) do(ctx context.Context, work judge.Work) {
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

func (s *seat) note(c *judge.Call, reply judge.Reply, err error) {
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
		s.opinion.Readings = append(s.opinion.Readings, reading)
	}
}

// noteGaps keeps those that go with the seat's vote or its excuse.
func (s *seat) noteGaps(work judge.Work) {
	var gaps []record.Gap
	for _, grounds := range work.Grounds {
		gaps = grounds.Gaps
	}
	for _, excuse := range work.Records.Excuses {
		gaps = append(gaps, excuse.Gaps...)
	}
	for _, gap := range gaps {
		s.opinion.Gaps = append(s.opinion.Gaps, view.Gap(gap))
	}
}
