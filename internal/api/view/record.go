package view

import (
	"encoding/hex"
	"slices"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Record shows a question's whole story. Its case makes the votes readable.
func Record(q *certificate.Question, c *contract.Case) *client.Record {
	limits := q.Limits
	shown := &client.Record{
		ID: q.ID.String(), Request: q.Request.String(), App: q.Submission.App, Key: q.Submission.Key, Contract: q.Contract, Args: ifJSON(q.Submission.Args),
		Limits: client.Limits{WindowS: limits.Window.Seconds(), Appeals: limits.Appeals, PatienceS: limits.Patience.Seconds(), MaxAgeS: limits.MaxAge.Seconds()},
		Status: client.Status(q.Status.String()), Standing: q.Standing, Sure: q.Sure, Position: q.Position, Paid: q.Paid,
		Note: q.Note, Cause: q.Cause.String(), Reason: q.Reason,
		Asked: moment(q.Asked), Accepted: moment(q.Accepted), Ended: moment(q.Ended), Rounds: []client.Round{}, Appeals: Appeals(q),
	}
	brief, _ := c.Brief() // A contract that fails at this has no sources.
	for i := range q.Rounds {
		r := round(&q.Rounds[i], c, q.Before(i).SureReport(c.Template()), brief)
		r.Shared = r.Called.Height < q.Asked.Height
		shown.Rounds = append(shown.Rounds, r)
	}
	for i, a := range q.Appeals {
		if a.Hold.Kept != nil {
			first := slices.IndexFunc(q.Counted(), func(r certificate.Round) bool { return r.Appeal == i+1 })
			shown.Appeals[i].Hold.Kept = new(round(a.Hold.Kept, c, q.Before(min(first, len(q.Rounds))).SureReport(c.Template()), brief))
		}
	}
	return shown
}

// Appeals shows those of a question.
func Appeals(q *certificate.Question) []client.Appeal {
	shown := []client.Appeal{}
	for _, a := range q.Appeals {
		shown = append(shown, client.Appeal{
			Request: a.Request.String(), App: a.App, Side: a.Side.String(), ReasonHash: hex.EncodeToString(a.Text), Links: a.Links,
			Filed: moment(a.Filed), Result: a.Result.String(), Decided: moment(a.Decided), Hold: hold(a.Hold),
		})
	}
	return shown
}

func hold(h certificate.Hold) *client.Hold {
	if h == (certificate.Hold{}) {
		return nil
	}
	return &client.Hold{Since: moment(h.Since), ForS: (h.Until - h.Since.Clock).Seconds()}
}

func round(r *certificate.Round, c *contract.Case, against *contract.Ruled, brief contract.Brief) client.Round {
	h, passed := r.Hearing, r.Count.Verdict == certificate.Passed
	shown := client.Round{Appeal: r.Appeal, Hearing: hearing(h, r.Count), Upholds: passed && r.Count.Upholds, Decided: moment(r.Decided)}
	if r.Carried {
		hideLostVotes(&shown.Hearing, h)
		cutCommitments(&shown.Hearing, h)
	}
	for _, w := range r.Wordings {
		wording := hearing(w.Hearing, w.Count)
		if r.Carried {
			cutCommitments(&wording, w.Hearing)
		}
		for _, author := range w.Hearing.Offered {
			if author != certificate.OldText {
				author = int(h.Seats[author].Validator)
			}
			wording.Offered = append(wording.Offered, author)
		}
		shown.Wordings = append(shown.Wordings, wording)
	}
	proposals := make([]client.Proposal, len(h.Votes))
	for i, vote := range h.Votes {
		voices, _ := c.Template().UnpackVote(vote)     // It was taken.
		ruled, _ := c.RuleVote(voices, against, false) // If that fails, the vote is worth nothing.
		ruling := ruled.Ruling
		if r.Ruling.Notes(contract.EarlierTerms) || slices.Contains(r.Each, r.Ruling) { // Seats are shown under the terms that gave the award.
			ruling = ruled.Under(r.Ruling.Terms)
		}
		proposals[i] = client.Proposal{Answer: c.Resolve(ruled.Shown).JSON(), Award: ruling.Award, Note: ruling.Note}
	}
	for i, seat := range h.Seats {
		if seat.Vote > 0 {
			shown.Seats[i].Answer, shown.Seats[i].Award = proposals[seat.Vote-1].Answer, proposals[seat.Vote-1].Award
		}
	}

	leader := 0
	if passed {
		leader = r.Author()
		shown.Leader = int(h.Seats[leader].Validator)
	}
	switch {
	case r.Answer != nil:
		shown.Proposal = &client.Proposal{Answer: r.Answer, Ranges: ifJSON(r.Ranges), Award: r.Ruling.Award, Note: r.Ruling.Note}
	case len(h.Seats) > 0 && h.Seats[leader].Vote > 0:
		shown.Proposal = &proposals[h.Seats[leader].Vote-1]
	}
	shown.Evidence, shown.Gaps = evidence(r, leader, brief.Sources), gaps(r, leader, c, brief)
	return shown
}

// evidence returns the leader's or, if it gave none, that of the first seat that agrees and did.
func evidence(r *certificate.Round, leader int, sources []string) []client.Evidence {
	shown := []client.Evidence{}
	for _, seat := range slices.AppendSeq([]int{leader}, r.Count.Agreed.All) {
		given := r.Hearing.Explanation(seat)
		if given == nil || len(given.Evidence) == 0 {
			continue
		}
		for _, e := range given.Evidence {
			if e.Address == "" && int(e.Source) < len(sources) {
				e.Address = sources[e.Source]
			}
			shown = append(shown, client.Evidence{
				Validator: int(r.Hearing.Seats[seat].Validator), Source: int(e.Source), URL: e.Address, ReadAt: record.Instant(e.ReadAt), Passage: e.Passage, Cut: e.Cut,
			})
		}
		return shown
	}
	for _, a := range r.Articles { // Nobody gave a passage.
		if a.Relied || len(shown) == 0 {
			shown = append(shown, client.Evidence{Validator: -1, URL: a.Address})
		}
	}
	return shown
}

func hearing(h *certificate.Hearing, count certificate.Count) client.Hearing {
	shown := client.Hearing{
		Number: uint64(h.ID), Called: moment(h.Called), Draw: draw(h.Draw), Repeat: h.Repeat, Leader: -1, Seats: make([]client.Seat, len(h.Seats)),
		Agreed: count.Agreed.Len(), Verdict: count.Verdict.String(), Rung: count.Seats, Bar: count.Bar, Sure: count.Sure,
	}
	for i, s := range h.Seats {
		seat := client.Seat{Validator: int(s.Validator), Committed: s.Committed, Closed: s.Closed, Revealed: s.Revealed, Agrees: count.Agreed.Has(i)}
		if s.Committed > 0 {
			seat.Commitment = hex.EncodeToString(s.Commitment[:])
			shown.Commitments++
		}
		if s.Vote > 0 {
			seat.Vote, seat.Salt = h.Vote(i), hex.EncodeToString(s.Salt[:])
			shown.Reveals++
		} else if s.Trouble != record.Well {
			seat.Trouble = s.Trouble.String()
		}
		shown.Seats[i] = seat
	}
	if len(h.Seats) > 0 {
		shown.Leader = int(h.Seats[0].Validator)
	}
	return shown
}

// hideLostVotes is for a hearing of earlier rules. Its seats are known, and their votes may not be.
func hideLostVotes(h *client.Hearing, carried *certificate.Hearing) {
	for i, was := range carried.Seats {
		seat := &h.Seats[i]
		if was.Commitment == (record.Commitment{}) {
			seat.Commitment = ""
		}
		if was.Revealed > 0 && was.Vote == 0 {
			seat.Trouble = ""
			h.Reveals++
		}
	}
}

// cutCommitments leaves a hearing from before rules 5 the 16 bytes that its commitments had.
func cutCommitments(h *client.Hearing, carried *certificate.Hearing) {
	const had = 16
	if slices.ContainsFunc(carried.Seats, func(s certificate.Seat) bool { return slices.Max(s.Commitment[had:]) != 0 }) {
		return
	}
	for i := range h.Seats {
		seat := &h.Seats[i]
		seat.Commitment = seat.Commitment[:min(len(seat.Commitment), hex.EncodedLen(had))]
	}
}

func draw(d certificate.Draw) client.Draw {
	shown := client.Draw{Height: d.Height, Epoch: d.Epoch, Last: slices.Collect(d.Last.All)}
	if d.Seed != (record.Digest{}) {
		shown.Seed = d.Seed.String()
	}
	return shown
}

func moment(m certificate.Moment) client.Moment {
	if m.IsZero() {
		return client.Moment{}
	}
	return client.Moment{Height: m.Height, Clock: m.Clock, Time: record.Instant(m.Unix)}
}
