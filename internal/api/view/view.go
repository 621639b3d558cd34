// Package view shows the hall's questions in the API's JSON types. What it
// returns shares no memory that the hall will change.
package view

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// appealable is when each side's window is expected to close, in Unix milliseconds; 0 if it is closed.
type appealable [len(certificate.Sides)]int64

func closes(h *hall.Hall, q *certificate.Question, side certificate.Side) int64 {
	return unixOf(h.Now(), max(q.Windows[side].Clock+q.Limits.Window, h.Now().Clock))
}

// OwnWindow shows one appellant's share of its side's window.
func OwnWindow(h *hall.Hall, q *certificate.Question, side certificate.Side, app string) *client.Window {
	own := &client.Window{AppealsLeft: q.OwnAppealsLeft(side, app)}
	if h.MayFile(q, side, app) == nil {
		own.Until = time.UnixMilli(closes(h, q, side)).UTC()
	}
	return own
}

// Question shows where an open question stands, and what it waits for.
func Question(h *hall.Hall, o *kernel.Open) client.Question {
	var until appealable
	for _, side := range certificate.Sides {
		if h.MayAppeal(o.Question, side) == nil {
			until[side] = closes(h, o.Question, side)
		}
	}
	shown := open(new(standing(h, o, until)))
	if shown.Parked != nil {
		shown.Parked.Gaps = showGaps(o.Gaps)
	}
	if held := o.Held(); held != nil {
		shown.Parked.Detail = "its appeal waits for a link that could not be read, and that could change the payment"
		shown.Parked.Gaps = showGaps(slices.Concat(o.Unread(held.Kept, h.Case(o.Question)), o.Gaps))
	}
	if h.Books().Held(o.Contract) {
		shown.Parked = &client.Parked{For: "quarantine", Detail: "the validators have put its contract in quarantine"}
	}
	if o.Behind == (record.QuestionID{}) {
		return shown
	}
	if ahead := h.Question(o.Behind); ahead != nil {
		shown.WaitsBehind = &client.Behind{ID: ahead.ID.String(), Position: ahead.Position, Disputed: ahead.Disputed(), Parked: !ahead.Parked.IsZero()}
	}
	return shown
}

// AppendNotices adds those of the block that the hall has just applied, ready to be stored.
// Seals cover them, so a change here is a change of the rules.
func AppendNotices(notices []record.Notice, h *hall.Hall, effects hall.Effects) []record.Notice {
	now := effects.Now
	notices = slices.Grow(notices, len(effects.Notices))
	noticed := func(i int) *certificate.Question { return effects.Notices[i].Question }
	h.Show(len(effects.Notices), noticed, func(i int, q *certificate.Question) {
		n := &effects.Notices[i]
		if q.Limits.Check {
			return
		}
		o := &kernel.Open{Question: q, Trouble: n.Trouble}
		if n.Trouble != record.Well {
			o.Parked = now
		}
		var until appealable
		for side, opened := range q.Windows {
			if end := opened.Clock + q.Limits.Window; !opened.IsZero() && end >= now.Clock {
				until[side] = unixOf(now, end)
			}
		}
		notice := record.Notice{Kind: n.Kind.String(), Unix: now.Unix, Standing: standing(h, o, until)}
		if n.Appeal > 0 {
			notice.Side = q.Appeals[n.Appeal-1].Side.String()
		}
		notices = append(notices, notice)
	})
	return notices
}

// Event shows a notice.
func Event(id string, n *record.Notice) client.Event {
	return client.Event{ID: id, Type: client.EventType("question." + n.Kind), At: record.Instant(n.Unix), Side: n.Side, Question: open(&n.Standing)}
}

// linkUnread is the note of a result whose last appeal did without a link that could have changed the payment.
const linkUnread = "link_unread"

// doubtsNotedFrom is the first version of the rules that notes every payment which a vague date has cut short.
const doubtsNotedFrom = 5

// Result summarises an ended question, given the digest of its encoding. It is what validators seal.
func Result(q *certificate.Question, encoded record.Digest) record.Result {
	result := record.Result{
		Question: q.ID, Request: q.Request, Contract: q.Contract, Final: q.Status == certificate.Final,
		Reason: q.Reason, Position: q.Position, Paid: q.Paid, Rounds: len(q.Rounds), Record: encoded,
		Asked: q.Submission, Bound: q.Bound, Owner: q.Owner, AskedAt: q.Asked.Unix, EndedAt: q.Ended.Unix, Cause: q.Cause.String(), Tokens: q.Tokens,
	}
	if outcome := q.Outcome(); result.Final {
		result.Answer, result.Ranges, result.Award = outcome.Answer, outcome.Ranges, outcome.Ruling.Award
		result.Note = strings.Trim(q.Notes()+","+q.Note, ",")
		if q.Rounds[len(q.Rounds)-1].Without != contract.NoLink {
			result.Note = strings.Trim(result.Note+","+linkUnread, ",")
		}
		if q.Rules >= doubtsNotedFrom {
			result.Note = client.NoteToSeal(result.Answer, result.Award, result.Paid, result.Note)
		}
	}
	return result
}

func standing(h *hall.Hall, o *kernel.Open, until appealable) record.Standing {
	s := record.Standing{State: Result(o.Question, record.Digest{}), Disputed: o.Disputed()}
	policy := h.Books().Peek(o.Contract).Under(o.Edition)
	s.State.Bound.Template, s.State.Bound.Label = policy.TemplateName(), policy.Label
	if o.Status == certificate.Accepted {
		outcome := o.Outcome()
		s.State.Answer, s.State.Ranges, s.State.Award, s.State.Note = outcome.Answer, outcome.Ranges, outcome.Ruling.Award, o.Notes()
	} else {
		s.State.Position = 0 // A template may give it one before it is accepted.
	}
	for _, side := range certificate.Sides {
		s.Windows[side] = record.Window{Until: until[side], Left: o.AppealsLeft(side)}
	}
	for _, a := range o.Appeals {
		if a.Result != certificate.Undecided {
			s.Heard++
		}
	}
	s.Overturns = o.Overturns()
	if !o.Parked.IsZero() {
		s.Trouble, s.Since, s.Until = o.Trouble, o.Parked.Unix, unixOf(h.Now(), o.Began().Clock+o.Limits.Patience+o.KeptWaiting)
	}
	if held := o.Held(); held != nil {
		s.Trouble, s.Since, s.Until = record.NoPages, held.Since.Unix, unixOf(h.Now(), held.Until+held.Untried)
	}
	return s
}

// unixOf returns when the network's clock will read so much, if the log does not stop.
func unixOf(now certificate.Moment, clock certificate.Clock) int64 {
	return now.Unix + (clock - now.Clock).Milliseconds()
}

// What a parked question waits for, by its trouble.
var awaited = [record.Troubles + 1]string{
	record.Well: "votes", record.NoPages: "pages", record.NoModel: "models", record.Nonsense: "models",
	record.Slow: "votes", record.Offline: "validators", record.Troubles: "votes",
}

func open(s *record.Standing) client.Question {
	shown := client.Entered(&record.Entry{State: s.State, Disputed: s.Disputed, Heard: s.Heard, Overturns: s.Overturns}, s.Windows)
	if s.Since != 0 {
		shown.Parked = &client.Parked{For: awaited[min(s.Trouble, record.Troubles)], Detail: s.Trouble.String(), Since: record.Instant(s.Since), Until: record.Instant(s.Until)}
	}
	return shown
}

// ifJSON drops what is not JSON, which would spoil a whole reply.
func ifJSON(data []byte) json.RawMessage {
	if !json.Valid(data) {
		return nil
	}
	return data
}
