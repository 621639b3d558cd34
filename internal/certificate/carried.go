package certificate

import (
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// Carry returns the record of a question that earlier rules have heard. What its rounds found stands, and is never counted again.
func Carry(was *stream.Question) *Question {
	l := was.Limits
	q := &Question{
		ID: was.ID, Request: was.Request, Contract: was.Contract, Owner: was.Owner, Version: was.Version, Submission: was.Submission,
		Limits:  Limits{Window: l.Window, Appeals: l.Appeals, Patience: l.Patience, MaxAge: l.MaxAge, Thrifty: l.Thrifty, Sure: l.Sure, Hold: was.Hold},
		Edition: record.Edition{Moves: was.Edition.Moves, From: was.Edition.From, Until: was.Edition.Until}, Reheard: CarryMoment(was.Reheard),
		Earlier: was.Earlier, Joint: was.Joint, Begun: was.Begun, Status: named[Status](was.Status), Position: was.Position, Tokens: was.Tokens,
		Standing: was.Standing, Sure: was.Sure, Since: CarryMoment(was.Since), Windows: [...]Moment{CarryMoment(was.Windows[Payer]), CarryMoment(was.Windows[Claimant])},
		Asked: CarryMoment(was.Asked), Accepted: CarryMoment(was.Accepted), Ended: CarryMoment(was.Ended),
		Bound: was.Bound, Paid: was.Paid, Note: was.Note, Cause: named[Cause](was.Cause), Reason: was.Reason,
	}
	for i := range was.Rounds {
		q.Rounds = append(q.Rounds, carryRound(&was.Rounds[i]))
	}
	for _, a := range was.Appeals {
		side := Payer
		if a.Claimant {
			side = Claimant
		}
		hold := Hold{Since: CarryMoment(a.HeldSince), Until: a.HeldUntil, Untried: a.Untried}
		if a.Kept != nil {
			hold.Kept = new(carryRound(a.Kept))
		}
		q.Appeals = append(q.Appeals, Appeal{
			Request: a.Request, App: a.App, Side: side, Text: a.Text, Links: a.Links, Hold: hold,
			Filed: CarryMoment(a.Filed), Decided: CarryMoment(a.Decided), Elapsed: CarryElapsed(a.Elapsed), Result: named[AppealResult](a.Result),
		})
	}
	return q
}

var carriedLinks = map[string]contract.Link{"missing": contract.LinkMissing, "down": contract.LinkDown}

func carryRound(was *stream.Round) Round {
	r := Round{
		Carried: true, Appeal: was.Appeal, Hearing: carryHearing(&was.Hearing), Count: carryCount(was.Count), Decided: CarryMoment(was.Decided),
		Without: carriedLinks[was.Without], Answer: was.Answer, Ranges: was.Ranges, Gone: was.Gone, Ruling: carryRuling(was.Ruling),
	}
	for _, w := range was.Wordings {
		r.Wordings = append(r.Wordings, Wording{Hearing: carryHearing(&w), Count: carryCount(w.Count)})
	}
	if p := was.Placing; p != nil {
		r.Began, r.Reported = contract.Span{First: p.Began[0], Last: p.Began[1]}, p.Reported
		for _, ruling := range p.Rulings {
			r.Rulings = append(r.Rulings, carryRuling(ruling))
		}
	}
	r.Articles = CarryArticles(was.Articles)
	return r
}

// CarryArticles returns those that seats named under earlier rules.
func CarryArticles(was []stream.Article) (articles []Article) {
	for _, a := range was {
		articles = append(articles, Article{Address: a.Address, Relied: a.Relied, Spoke: a.Spoke, Published: a.Published})
	}
	return articles
}

// CarryRefuting returns a try of a hold under earlier rules, and why it left no answer.
func CarryRefuting(was *stream.Refuting) (*Round, Cause) {
	return new(carryRound(&was.Round)), named[Cause](was.Cause)
}

// VerifySeats checks the draws and commitments of some rounds. That much of [Verify] needs no case, and since rules 4 only the form of a commitment has changed.
func VerifySeats(rounds []Round, c Context, commitmentTo Committing) error {
	for _, r := range rounds {
		hearings := []*Hearing{r.Hearing}
		for _, w := range r.Wordings {
			hearings = append(hearings, w.Hearing)
		}
		for _, h := range hearings {
			if _, err := c.checkSeats(h, r.Decided, commitmentTo); err != nil {
				return err
			}
		}
	}
	return nil
}

// VerifyOwnSeats is [VerifySeats] for a record of rules 5, but for the rounds that it has carried from still earlier ones.
func (q *Question) VerifyOwnSeats(c Context) error {
	return VerifySeats(slices.DeleteFunc(slices.Clone(q.Rounds), func(r Round) bool { return r.Carried }), c, commitmentTo)
}

// CarryOutcome works out what appeals and settlement need of an open question's answer, and earlier rules did not keep.
func (q *Question) CarryOutcome(c *contract.Case, was *stream.Question) {
	r := q.Outcome()
	if r == nil || was.Rounds[q.Standing-1].Placing != nil {
		return
	}
	answer, doubt := r.Ruled(c.Template()).Answer, &was.Rounds[q.Standing-1]
	if span := c.Template().Span(answer); span != (contract.Span{}) {
		r.Began = contract.Span{First: span.First - doubt.Earlier, Last: span.Last + doubt.Later}
	}
	if earlier := c.Earlier(answer); earlier != nil {
		own, _ := c.Rule(answer) // What the contract fails on is awarded nothing.
		r.Rulings = append(earlier, own)
	}
	r.Reported = c.IsReport(r.Ruled(c.Template()))
}

func carryRuling(r stream.Ruling) contract.Ruling {
	return contract.Ruling{Award: r.Award, High: r.High, Terms: r.Terms, Note: r.Note}
}

func carryCount(c stream.Count) Count {
	return Count{Verdict: named[Verdict](c.Verdict), Seats: c.Rung, Bar: c.Bar, Sure: c.Sure, Upholds: c.Upholds, Leader: c.Leader, Agreed: c.Agreed}
}

func carryHearing(was *stream.Hearing) *Hearing {
	d := was.Draw
	h := &Hearing{
		ID: was.ID, Subject: was.Subject, Called: CarryMoment(was.Called), Repeat: was.Repeat, Offered: was.Offered, Lacks: carryLacks(was.Lacks),
		Draw: Draw{Height: d.Height, Number: d.Number, Epoch: d.Epoch, Last: d.Last, Seed: d.Seed},
	}
	for _, s := range was.Seats {
		seat := Seat{Validator: s.Validator, Trouble: s.Trouble, Vote: s.Vote, Committed: s.Committed, Closed: s.Closed, Revealed: s.Revealed}
		copy(seat.Commitment[:], s.Commitment)
		copy(seat.Salt[:], s.Salt)
		h.Seats = append(h.Seats, seat)
	}
	for _, vote := range was.Votes {
		h.Votes = append(h.Votes, vote)
	}
	for _, a := range was.Accounts {
		h.Accounts = append(h.Accounts, Account{Seat: a.Seat, Explanation: carryExplanation(a)})
	}
	return h
}

func carryLacks(was *stream.Lacks) *Lacks {
	if was == nil {
		return nil
	}
	lacks := &Lacks{Excuses: was.Excuses}
	for _, site := range was.Sites {
		lacks.Sites = append(lacks.Sites, Lack{Gap: carryGap(site.Gap), Lead: site.Lead})
	}
	return lacks
}

func carryGap(g stream.Gap) record.Gap {
	return record.Gap{Site: g.Site, Cause: g.Cause, Address: g.Address, Detail: g.Detail}
}

func carryExplanation(a stream.Account) *record.Explanation {
	e := &record.Explanation{Wording: a.Wording}
	for _, g := range a.Gaps {
		e.Gaps = append(e.Gaps, carryGap(g))
	}
	for _, p := range a.Passages {
		e.Evidence = append(e.Evidence, record.Evidence{Source: p.Source, Address: p.Address, ReadAt: p.ReadAt, Passage: p.Text, Cut: p.Cut})
	}
	return e
}

// MarkCarried says that earlier rules have counted all of an open question's rounds so far.
func (q *Question) MarkCarried() {
	for i := range q.Rounds {
		q.Rounds[i].Carried = true
	}
	for _, a := range q.Appeals {
		if a.Hold.Kept != nil {
			a.Hold.Kept.Carried = true
		}
	}
}

// IsReheard reports whether a hearing takes the place of one that an upgrade broke off.
func (q *Question) IsReheard(h *Hearing) bool { return !q.Reheard.IsZero() && h.Called == q.Reheard }

// Reopen starts afresh each window of an accepted answer that no appeal has used. Before an upgrade the old log
// runs on while nobody can reach it, and does not show since when. So even a window that has passed opens.
func (q *Question) Reopen(at Moment) {
	q.Reopened = at
	for side, opened := range q.Windows {
		if !opened.IsZero() {
			q.Windows[side] = at
		}
	}
}

// replayReopening reopens the windows before the first thing that came after an upgrade, at a height.
// Only an answer that earlier rules accepted can have met one, and no window is the shorter for it.
func (q *Question) replayReopening(at Moment, height uint64) {
	if at.IsZero() || at.Height >= height || !q.Reopened.IsZero() || q.Status != Accepted {
		return
	}
	if latest := q.LatestWindow(); q.Rounds[len(q.Rounds)-1].Carried && at.Height >= latest.Height && at.Clock >= latest.Clock {
		q.Reopen(at)
	}
}

// CarryMoment returns a place on the log from before an upgrade.
func CarryMoment(m stream.Moment) Moment {
	return Moment{Height: m.Height, Clock: m.Clock, Unix: m.Unix}
}

// CarryElapsed returns how far windows had run then.
func CarryElapsed(e stream.Elapsed) Elapsed {
	return Elapsed{Clock: e.Clock, Spanned: e.Spanned, Sealed: e.Sealed}
}

// CarryRoster returns the validators of an epoch from before an upgrade.
func CarryRoster(was stream.Roster) *Roster {
	var members []Member
	for _, m := range was.Members {
		members = append(members, Member{Operator: m.Operator, Family: m.Family, Gone: m.Gone})
	}
	return NewRoster(members, was.Committee)
}

// named is the inverse of a String method of names.go, and panics at a word that is not there.
func named[T interface {
	~uint8
	fmt.Stringer
}](word string) (value T) {
	for value.String() != word {
		value++
	}
	return value
}
