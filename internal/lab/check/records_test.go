package check

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// Two outcomes on one contract were acknowledged, and the log then halted until
// the clients had left. It moves again while their records are read.
func TestRecordsAreReadAsOfOneMoment(t *testing.T) {
	for _, c := range []struct {
		name          string
		first, second string // a witness's replies on each position; the last one repeats
		plant         func(*run)
		want          map[Rule]int
	}{
		{name: "both have ended", first: "final", second: "final"},
		{name: "both end between the two readings", first: "accepted final", second: "final"},
		{name: "both are accepted between the two readings", first: "pending accepted", second: "accepted", want: map[Rule]int{Ends: 2}},
		{name: "both end, one pass after another", first: "pending accepted final", second: "pending accepted accepted final"},

		{name: "the first stays open", first: "accepted", second: "final", want: map[Rule]int{InOrder: 2, Ends: 1, Payouts: 1}},
		{name: "the first ends later on the log", first: "accepted final", second: "final", want: map[Rule]int{InOrder: 1},
			plant: func(r *run) { r.records[0].Ended.Height = 90 }},
		{name: "a stale reply, though the log is in order", first: "pending accepted final", second: "final", want: map[Rule]int{InOrder: 1}},
		{name: "open after a client saw it end", first: "accepted final", second: "final", want: map[Rule]int{NeverBackward: 1},
			plant: func(r *run) { r.events = append(r.events, eventsOf(0, r.records[0])[seenFinal]) }},
		{name: "ended, but unseen by the deadline", first: "accepted final", second: "final", want: map[Rule]int{Ends: 2},
			plant: func(r *run) { r.setup.Deadline = time.Hour }},
		{name: "not found, and then found", first: "none final", second: "accepted final", want: map[Rule]int{NeverLost: 1}},
		{name: "a witness that wavers", first: "final", second: "accepted pending accepted", want: map[Rule]int{NeverBackward: 1, InOrder: 1, Ends: 1}},
		{name: "a witness that fails", first: "accepted fails", second: "final", want: map[Rule]int{InOrder: 1, Ends: 1, Payouts: 1}},
	} {
		t.Run(c.name, func(t *testing.T) {
			virtual.Bubble(t, func(t *testing.T) {
				r := cleanRun(2)
				r.setup.Deadline, r.events = 0, []Event{*r.event(0, submitted), *r.event(1, submitted)}
				if c.plant != nil {
					c.plant(r)
				}
				checker := New(r.setup)
				for _, e := range r.events {
					checker.Observe(e)
				}
				var used [2]int
				ids := []string{r.records[0].ID.String(), r.records[1].ID.String()}
				err := checker.ReadRecords(t.Context(), r.witness(c.first, c.second), ids, func(i int, _ *dossier.Dossier, _ *certificate.Question) error {
					used[i]++
					return nil
				})
				if (err != nil) != strings.Contains(c.first, "fails") || used != [2]int{1, 1} {
					t.Errorf("the records were used %v times: %v", used, err)
				}
				if verdict := Conclude(r.setup, checker.Findings()); !maps.Equal(verdict.Counts, c.want) {
					t.Errorf("found %v; want %v", verdict.Examples, c.want)
				}
			})
		})
	}
}

// witness gives each question the replies of its script in turn. Those on the first take longest.
func (r *run) witness(scripts ...string) Witness {
	began, turns := time.Now().Add(-time.Minute), make([]int, len(scripts))
	reply := func(_ context.Context, id string) (*dossier.Dossier, error) {
		i := slices.IndexFunc(r.records, func(q *certificate.Question) bool { return q.ID.String() == id })
		time.Sleep(time.Duration(len(scripts)-i) * time.Second)
		script, final := strings.Fields(scripts[i]), r.records[i]
		turns[i]++
		switch script[min(turns[i], len(script))-1] {
		case Final:
			return served(final), nil
		case Accepted:
			accepted := client.Moment{Height: final.Accepted.Height}
			return &dossier.Dossier{Record: &client.Record{ID: id, Contract: final.Contract, Status: client.Accepted, Position: final.Position, Accepted: accepted}}, nil
		case Pending:
			return &dossier.Dossier{Record: &client.Record{ID: id, Contract: final.Contract, Status: client.Pending}}, nil
		case "none":
			return nil, &client.Problem{Status: 404}
		}
		return nil, errors.New("503")
	}
	return Witness{Record: reply, Now: func() time.Duration { return time.Since(began) }}
}

func served(q *certificate.Question) *dossier.Dossier {
	d := &dossier.Dossier{Record: &client.Record{ID: q.ID.String(), Status: client.Final, Position: q.Position}}
	whole, _ := certificate.Encode(q)
	d.Encoded, d.EncodedHearings = dossier.Cut(whole)
	for _, height := range dossier.SealsNeeded(q) {
		signature := signatureAt(height)
		d.Seals = append(d.Seals, client.Proof{Height: height, Signature: signature[:]})
	}
	return d
}

// Each shard of a run reads its own questions, at a moment of its own.
func TestShardsReadAtDifferentMoments(t *testing.T) {
	ended := cleanRun(2).records[1].Ended.Height
	for _, c := range []struct {
		name, first string
		readAt      uint64
		want        map[Rule]int
	}{
		{"open before the second ended", Accepted, ended - 1, map[Rule]int{Ends: 1}},
		{"open when the second had ended", Accepted, ended, map[Rule]int{Ends: 1, InOrder: 1, Payouts: 1}},
		{"pending before the second was accepted", Pending, 2, map[Rule]int{Ends: 1}},
		{"pending when the second had ended", Pending, ended, map[Rule]int{Ends: 1, InOrder: 1}},
	} {
		t.Run(c.name, func(t *testing.T) {
			virtual.Bubble(t, func(t *testing.T) {
				r := cleanRun(2)
				r.setup.Deadline = 0
				witness := r.witness(c.first, Final)
				witness.Height = func(context.Context) uint64 { return c.readAt }
				var shards []Findings
				for i, q := range r.records {
					checker := New(r.setup)
					checker.Observe(*r.event(i, submitted))
					must(0, checker.ReadRecords(t.Context(), witness, []string{q.ID.String()}, func(int, *dossier.Dossier, *certificate.Question) error { return nil }))
					shards = append(shards, checker.Findings())
				}
				if verdict := Conclude(r.setup, shards...); !maps.Equal(verdict.Counts, c.want) {
					t.Errorf("found %v; want %v", verdict.Examples, c.want)
				}
			})
		})
	}
}
