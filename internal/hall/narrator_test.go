package hall_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A narrator tells what each block changed. It names seats by their place in
// the draw and validators by their part in the story, so no seed shows.
type narrator struct {
	out       strings.Builder
	keys      map[record.QuestionID]string
	cast      map[record.Validator]string
	told      map[any]bool
	windows   map[*hall.Round]bool // those that are open
	standings []hall.Standing
	closes    bool // whether to tell when commitments close
}

func (n *narrator) printf(format string, args ...any) { fmt.Fprintf(&n.out, format+"\n", args...) }

// news reports whether an event has not been told before.
func (n *narrator) news(about any, event ...any) bool {
	key := [2]any{about, fmt.Sprint(event...)}
	defer func() { n.told[key] = true }()
	return !n.told[key]
}

var refusals = map[hall.RefusalCode]string{
	hall.Unsigned: "unsigned", hall.Forbidden: "forbidden", hall.NotFound: "not found", hall.Invalid: "invalid",
	hall.Conflict: "conflict", hall.TooLate: "too late", hall.NoAllowance: "no allowance", hall.Full: "full",
}

func (n *narrator) tell(s *stage, effects hall.Effects) {
	for _, reply := range effects.Replies {
		if r := reply.Refusal; r != nil {
			n.printf("%s refused (%s): %s", cmp.Or(n.keys[reply.Question], "request"), refusals[r.Code], r.Detail)
		}
	}
	if watchers := slices.DeleteFunc(slices.Clone(effects.Duties), func(d hall.Duty) bool { return d.Kind != hall.Watch }); len(watchers) > 0 {
		n.printf("%s has %d validators watch its pages", n.keys[watchers[0].Question], len(watchers))
	}
	n.tellStandings(s.hall.Standings())
	for _, q := range s.questions {
		for i := range q.Rounds {
			n.tellRound(q, i)
		}
	}
	for _, q := range effects.Ended {
		if q.Status == hall.Final {
			n.printf("%s final %s paid=%d", n.keys[q.ID], q.Outcome().Answer, q.Paid)
		} else {
			n.printf("%s undetermined: %s", n.keys[q.ID], q.Reason)
		}
	}
}

func (n *narrator) tellRound(q *hall.Question, i int) {
	key, r := n.keys[q.ID], q.Rounds[i]
	if n.news(r, "began") {
		leader := ""
		if i > 0 {
			before := q.Rounds[i-1].Ballots[0]
			if seat := slices.IndexFunc(before.Seats, func(s hall.Seat) bool { return s.Validator == r.Leader }); before.Draw.Seed == r.Ballots[0].Draw.Seed {
				leader = fmt.Sprintf(", led by seat %d of the same committee", seat+1)
			}
		}
		n.printf("%s round %d begins%s", key, i+1, leader)
	}
	if p := r.Proposal; p != nil && n.news(p) {
		n.printf("%s proposed %s award=%d", key, p.Answer, p.Award)
	}
	for k, a := range r.Appeals {
		if !n.news(r, "appeal", k) {
			continue
		}
		if k > 0 && r.Appeals[k-1].Ballot == a.Ballot {
			n.printf("%s appeal joined by %s", key, a.App)
		} else {
			n.printf("%s appealed by %s", key, a.App)
		}
		n.windows[r] = false
	}
	for _, b := range r.Ballots {
		n.tellBallot(key+" "+b.Kind.String(), b)
	}
	if !r.Accepted.IsZero() && n.news(r, "accepted") {
		n.printf("%s accepted position=%d", key, q.Position)
	}
	if open := r.Window != nil; open != n.windows[r] && r.End == hall.Current && q.Status != hall.Undetermined {
		n.windows[r] = open
		n.printf("%s window %s", key, map[bool]string{true: "opens", false: "closes"}[open])
	}
	if r.End != hall.Current && n.news(r, "ended") {
		n.printf("%s", strings.TrimSuffix(fmt.Sprintf("%s round %d ends %v: %s", key, i+1, r.End, r.Detail), ": "))
	}
}

func (n *narrator) tellBallot(name string, b *hall.Ballot) {
	tell := func(event string, holds func(hall.Seat) bool) {
		var seats []int
		for i, seat := range b.Seats {
			if holds(seat) && n.news(b, event, i) {
				seats = append(seats, i+1)
			}
		}
		if len(seats) > 0 && (n.closes || event != "may reveal") {
			n.printf("%s %s %s", name, event, ranges(seats))
		}
	}
	tell("stops waiting for", func(s hall.Seat) bool { return s.Overdue })
	tell("calls", func(hall.Seat) bool { return true })
	tell("may reveal", func(s hall.Seat) bool { return s.Closed > 0 })
	if b.Stalled > 0 && n.news(b, "stalled") {
		n.printf("%s backs off", name)
	}
	if isOpen(b) || !n.news(b, "verdict") {
		return
	}
	verdict := b.Verdict.String()
	if b.Verdict != ballot.Moot && b.Verdict != ballot.Lapsed {
		votes := make(map[record.Vote]int)
		for _, seat := range b.Seats[:b.Rung] {
			votes[seat.Vote]++
		}
		verdict += fmt.Sprintf(" at %d seats:", b.Rung)
		for _, vote := range append(record.Votes[:], 0) {
			if votes[vote] > 0 {
				verdict += fmt.Sprintf(" %v=%d", vote, votes[vote])
			}
		}
	}
	n.printf("%s %s", name, verdict)
}

func (n *narrator) tellStandings(standings []hall.Standing) {
	var news []string
	tell := func(name, event string) { news = append(news, name+" "+event+"\n") }
	for v, was := range n.standings {
		is, name := standings[v], cmp.Or(n.cast[record.Validator(v)], "a validator")
		for _, m := range is.Misconduct[min(len(was.Misconduct), len(is.Misconduct)):] {
			tell(name, "is convicted of "+m.Kind)
		}
		if is.Absent != was.Absent {
			tell(name, map[bool]string{true: "is absent", false: "is heard again"}[is.Absent])
		}
		if is.Benched != was.Benched {
			tell(name, map[bool]string{true: "is benched", false: "leaves the bench"}[is.Benched])
		}
	}
	slices.Sort(news)
	n.out.WriteString(strings.Join(news, ""))
	n.standings = standings
}

// ranges writes 1, 2, 3, 5 as "seats 1-3,5".
func ranges(seats []int) string {
	if len(seats) == 1 {
		return fmt.Sprint("seat ", seats[0])
	}
	var parts []string
	for len(seats) > 0 {
		run := 1
		for run < len(seats) && seats[run] == seats[0]+run {
			run++
		}
		part := fmt.Sprint(seats[0])
		if run > 1 {
			part += fmt.Sprint("-", seats[run-1])
		}
		parts, seats = append(parts, part), seats[run:]
	}
	return "seats " + strings.Join(parts, ",")
}
