// Package view shows the hall's questions in the API's JSON types. What it
// returns shares no memory that the hall will change.
package view

import (
	"encoding/hex"
	"encoding/json"
	"iter"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Question shows where an open question stands.
func Question(h *hall.Hall, q *hall.Question) client.Question {
	shown := open(new(q.Result(record.Digest{})))
	shown.Template = h.Books().Contract(q.Contract).Template
	shown.Status, shown.Disputed, shown.Appealable = client.Status(q.Status.String()), q.Disputed(), q.Appealable()
	if ahead := h.WaitsBehind(q); ahead != nil {
		shown.WaitsBehind = &client.Behind{ID: ahead.ID.String(), Position: ahead.Position, Disputed: ahead.Disputed()}
	}
	outcome := q.Outcome()
	if outcome == nil {
		return shown
	}
	shown.Answer, shown.Award = outcome.Answer, outcome.Award
	for _, b := range q.Rounds[q.OutcomeRound-1].Ballots {
		if b.Kind == hall.AppealBallot && b.Verdict != ballot.Open {
			shown.AppealsHeard++
		}
	}
	for _, r := range q.Rounds[:q.OutcomeRound-1] {
		if !r.Accepted.IsZero() {
			shown.Overturns++
		}
	}
	return shown
}

// open shows what a question's result would hold, but for its end.
func open(state *record.Result) client.Question {
	shown := client.Sealed(state)
	shown.Status, shown.EndedAt, shown.Terms, shown.RecordDigest = client.Pending, time.Time{}, "", ""
	if state.Position > 0 {
		shown.Status = client.Accepted
	}
	return shown
}

// Event shows a notice.
func Event(id string, n *record.Notice) client.Event {
	return client.Event{ID: id, Type: client.EventType("question." + n.Kind.String()), At: instant(n.Unix), Question: open(&n.State)}
}

// Record shows q's whole story.
func Record(q *hall.Question) *client.Record {
	return &client.Record{
		ID: q.ID.String(), Request: q.Request.String(), App: q.App, Contract: q.Contract, Args: ifJSON(q.Args),
		Status: client.Status(q.Status.String()), Standing: q.OutcomeRound, Position: q.Position, Paid: q.Paid, Reason: q.Reason,
		Asked: moment(q.Asked), Accepted: moment(q.Accepted), Ended: moment(q.Ended), Rounds: each(q.Rounds, round),
	}
}

// Cite fills in the address of each piece of evidence, by its source's index.
func Cite(r *client.Record, sources map[int]string) {
	for e := range evidenceOf(r) {
		e.URL = sources[e.Source]
	}
}

// Cited is the inverse of [Cite].
func Cited(r *client.Record) map[int]string {
	sources := map[int]string{}
	for e := range evidenceOf(r) {
		sources[e.Source] = e.URL
	}
	return sources
}

func evidenceOf(r *client.Record) iter.Seq[*client.Evidence] {
	return func(yield func(*client.Evidence) bool) {
		for _, round := range r.Rounds {
			for i := 0; round.Proposal != nil && i < len(round.Proposal.Evidence); i++ {
				if !yield(&round.Proposal.Evidence[i]) {
					return
				}
			}
		}
	}
}

func round(r *hall.Round) client.Round {
	shown := client.Round{
		Leader: int(r.Leader), Began: moment(r.Began), Reading: r.Reading, Ballots: each(r.Ballots, showBallot),
		Appeals: each(r.Appeals, appeal), Accepted: moment(r.Accepted), End: r.End.String(), Detail: r.Detail,
	}
	if p := r.Proposal; p != nil {
		shown.Proposal = &client.Proposal{
			Answer: ifJSON(p.Answer), AnswerBytes: p.Answer, Award: p.Award, Evidence: each(p.Evidence, evidence), At: moment(p.At),
		}
	}
	if w := r.Window; w != nil {
		shown.Window = &client.OldWindow{Opened: moment(w.Opened), Draw: draw(w.Draw)}
	}
	return shown
}

func evidence(e record.Evidence) client.Evidence {
	return client.Evidence{Source: int(e.Source), ReadAt: instant(e.ReadAt), Passage: e.Passage}
}

func appeal(a hall.Appeal) client.Appeal {
	return client.Appeal{Request: a.Request.String(), App: a.App, ReasonHash: hex.EncodeToString(a.Text), Filed: moment(a.Filed), Ballot: uint64(a.Ballot)}
}

func showBallot(b *hall.Ballot) client.Ballot {
	return client.Ballot{
		ID: uint64(b.ID), Kind: b.Kind.String(), Draw: draw(b.Draw), Ladder: each(b.Ladder, rung), Seats: each(b.Seats, seat),
		Newest: b.Newest, Verdict: b.Verdict.String(), Rung: b.Rung, Called: moment(b.Called), Decided: moment(b.Decided),
		Due: b.Due, Stalled: b.Stalled,
	}
}

func rung(r ballot.Rung) client.Rung {
	return client.Rung{Seats: r.Seats, Pass: r.Pass, Fall: r.Fall, Rare: r.Rare}
}

func draw(d hall.Draw) client.Draw {
	shown := client.Draw{Height: d.Height, Benched: numbers(d.Last), Numbers: d.Numbers, Gone: numbers(d.Gone)}
	if d.Seed != (record.Digest{}) {
		shown.Seed = d.Seed.String()
	}
	return shown
}

func numbers(set ballot.Set) (shown []int) {
	for v := range 8 * len(set) {
		if set.Has(v) {
			shown = append(shown, v)
		}
	}
	return shown
}

func seat(s hall.Seat) client.Seat {
	shown := client.Seat{
		Validator: int(s.Validator), Committed: s.Committed, Closed: s.Closed, Revealed: s.Revealed,
		Since: s.Since, Due: s.Due, Overdue: s.Overdue,
	}
	if s.Committed != 0 {
		shown.Commitment = hex.EncodeToString(s.Commitment[:])
	}
	if s.Vote != 0 {
		shown.Vote, shown.Salt = s.Vote.String(), hex.EncodeToString(s.Salt[:])
	}
	if s.Dissent != nil {
		shown.Dissent = &client.Dissent{Field: s.Dissent.Field, Answer: ifJSON(s.Dissent.Answer)}
	}
	if s.Trouble != 0 {
		shown.Trouble = s.Trouble.String()
	}
	return shown
}

func moment(m hall.Moment) client.Moment {
	if m.IsZero() {
		return client.Moment{}
	}
	return client.Moment{Height: m.Height, Clock: m.Clock, Time: instant(m.Unix)}
}

// instant keeps a liar's timestamp within the years that JSON can show.
func instant(unixMilli int64) time.Time {
	const endOf9999 = 253_402_300_799_999
	return time.UnixMilli(min(max(unixMilli, 0), endOf9999)).UTC()
}

// ifJSON drops what a liar passed off as JSON, which would spoil a whole reply.
func ifJSON(data []byte) json.RawMessage {
	if !json.Valid(data) {
		return nil
	}
	return data
}

func each[T, U any](in []T, show func(T) U) []U {
	out := make([]U, len(in))
	for i, v := range in {
		out[i] = show(v)
	}
	return out
}
