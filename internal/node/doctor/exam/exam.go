// Package exam finds out how often a model misreads a page, by having it read invented news as a validator would.
package exam

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/judge/runner"
)

const (
	address = "http://news.example/"

	// A provider that is busy is waited for, for long enough that a limit on a minute makes room.
	busyPause = 3 * time.Second
	busyTries = 30
)

var today = time.Date(2026, time.March, 13, 0, 0, 0, 0, time.UTC) // of the papers

// A Grade is how a reading compares with what its page says.
type Grade uint8

const (
	Right   Grade = iota
	Wrong         // it would have counted as a report or as silence, and was not the page's
	Refused       // it would have counted for nothing, which costs time but makes no answer
)

// A Mark is the outcome of one case.
type Mark struct {
	*Case
	Grade Grade
	Said  string // as [Case.Says] would put it, unless the call failed
	Err   error
}

// Sit has a model read some cases, so many at once, and returns the marks in the cases' order.
func Sit(ctx context.Context, m runner.Model, cases []*Case, atOnce int) []Mark {
	marks := make([]Mark, len(cases))
	var reading errgroup.Group
	reading.SetLimit(atOnce)
	for i, c := range cases {
		reading.Go(func() error {
			call := judge.Call{Template: c.template, Prompt: c.Question, Today: today, Page: judge.Page{URL: address, Text: c.Text}}
			reply, err := Read(ctx, m, call)
			for try := 1; errors.Is(err, judge.ErrBusy) && try < busyTries && ctx.Err() == nil; try++ {
				time.Sleep(busyPause)
				reply, err = Read(ctx, m, call)
			}
			marks[i] = mark(c, reply, err)
			return nil
		})
	}
	_ = reading.Wait() // Their errors are in the marks.
	return marks
}

// Read puts a call to a model, and lets it repair a malformed reply once, as a validator does.
func Read(ctx context.Context, m runner.Model, call judge.Call) (judge.Reply, error) {
	reply, _, err := runner.Ask(ctx, m, &call)
	if errors.Is(err, judge.ErrMalformed) {
		call.Repair = err.Error()
		reply, _, err = runner.Ask(ctx, m, &call)
	}
	return reply, err
}

func mark(c *Case, reply judge.Reply, err error) Mark {
	m := Mark{Case: c, Grade: Refused, Err: err}
	switch {
	case err != nil:
		return m
	case reply.StandIn:
		m.Said = `"site_error"`
	case reply.Disputed:
		m.Said = `"disputed"`
	case reply.Answer.Inconclusive() != "":
		m.Grade, m.Said = Wrong, cmp.Or(reply.Partial, `"silent"`)
	default:
		m.Grade, m.Said = Wrong, reply.Answer.String()
	}
	if m.Said == string(c.Says) || hasFields(m.Said, string(c.Says)) {
		m.Grade = Right
	}
	return m
}

// inclusive reads "more than 48" as "at least 48". A model that confuses them has the figure and the side right.
var inclusive = strings.NewReplacer(`"over":`, `"at_least":`, `"under":`, `"at_most":`)

// hasFields reports whether one JSON object has all the fields of another.
func hasFields(said, wanted string) bool {
	var got, want map[string]any
	if json.Unmarshal([]byte(inclusive.Replace(said)), &got) != nil || json.Unmarshal([]byte(inclusive.Replace(wanted)), &want) != nil {
		return false
	}
	for name, value := range want {
		if !reflect.DeepEqual(got[name], value) {
			return false
		}
	}
	return true
}
