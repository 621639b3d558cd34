// Package trial tries a template on a panel of models, with no network. Every
// member answers as a validator would, and its answer is compared with each of the others'.
package trial

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/judge/runner"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A Trial is a template, and what it is tried with.
type Trial struct {
	Template *contract.Template
	Panel    []Member // two or more
	Web      runner.Web
	Least    float64 // the share of votes that must agree, or a case is split
	Plan     Plan    // for a forecast; there is none if it is zero
}

// A Result is what the panel made of one case.
type Result struct {
	Case    string `json:"case"`
	Outcome string `json:"outcome"` // the award, an inconclusive answer or [Split]
	Expect  string `json:"expect,omitempty"`
	Passed  bool   `json:"passed"`
	Error   string `json:"error,omitempty"` // why there is no outcome
	Result  Ending `json:"result,omitzero"`

	Votes    int            `json:"votes"`
	Agreed   int            `json:"agreed"`
	Dissents map[string]int `json:"dissents,omitempty"` // by field

	Prompt   string    `json:"prompt,omitempty"`
	Sources  []Source  `json:"sources,omitempty"`
	Opinions []Opinion `json:"opinions,omitempty"`
	Cost     Cost      `json:"cost"` // of the whole panel
	Forecast *Forecast `json:"forecast,omitempty"`
}

// An Ending is what a network's result would say, on a new policy.
type Ending struct {
	Outcome client.Outcome `json:"outcome,omitempty"`
	Award   int64          `json:"award"`
	Paid    int64          `json:"paid"`
	Note    string         `json:"note,omitempty"`
}

// A Source is a page as the models saw it.
type Source struct {
	URL   string `json:"url"`
	Text  string `json:"text,omitempty"`
	Error string `json:"error,omitempty"`
}

// An Opinion is what one member would answer.
type Opinion struct {
	Member string          `json:"member"`
	Answer json.RawMessage `json:"answer,omitempty"`
	Ending
	Support  int          `json:"support"` // the other members who would agree
	Error    string       `json:"error,omitempty"`
	Gaps     []client.Gap `json:"gaps,omitempty"`
	Readings []Reading    `json:"readings"`

	outcome string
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

// Run tries one case.
func (t Trial) Run(ctx context.Context, c Case) Result {
	r := Result{Case: c.Name, Expect: c.Expect, Dissents: map[string]int{}}
	if err := t.run(ctx, c, &r); err != nil {
		r.Error = err.Error()
		return r
	}
	r.Passed = r.Outcome == c.Expect || string(r.Result.Outcome) == c.Expect || c.Expect == "" && r.Outcome != Split
	return r
}

func (t Trial) run(ctx context.Context, c Case, r *Result) error {
	c.Asked = cmp.Or(c.Asked, time.Now())
	asked, state, err := c.ask(t.Template)
	if err != nil {
		return err
	}
	brief, err := asked.Brief()
	if err != nil {
		return err
	}
	r.Prompt = brief.Prompt
	pages := &library{web: t.Web, pages: map[source.Request]source.Page{}}
	seats := make([]*seat, len(t.Panel))
	for i, member := range t.Panel {
		seats[i] = &seat{meter: meter{Member: member, said: map[judge.Page]said{}}, web: pages, asked: asked, now: c.Asked}
	}
	together(seats, func(_ int, s *seat) { s.answer(ctx) })
	r.Sources = pages.sources
	votes := make([][]string, len(seats)) // by voter, then by leader
	together(seats, func(voter int, s *seat) {
		votes[voter] = make([]string, len(seats))
		for leader, other := range seats {
			if leader != voter {
				votes[voter][leader] = s.vote(ctx, other.own)
			}
		}
	})

	var fault error
	for leader, s := range seats {
		for voter := range seats {
			if voter != leader {
				r.count(&s.opinion, votes[voter][leader])
			}
		}
		if err := s.settle(state); err != nil {
			fault = fmt.Errorf("the contract fails on %s: %w", s.own, err)
		}
		r.Opinions = append(r.Opinions, s.opinion)
		r.Cost.add(s.cost)
	}
	if t.Plan != (Plan{}) {
		r.Forecast = t.Plan.forecast(t.Template, seats)
	}
	if fault != nil {
		return fault
	}
	return r.decide(t.Least)
}

// A library fetches each page once, for the whole panel.
type library struct {
	web runner.Web

	mu      sync.Mutex
	pages   map[source.Request]source.Page
	sources []Source
}

func (l *library) Read(ctx context.Context, request source.Request) source.Page {
	l.mu.Lock()
	defer l.mu.Unlock()
	page, known := l.pages[request]
	if !known {
		page = l.web.Read(ctx, request)
		shown := Source{URL: page.URL, Text: page.Text}
		if err := page.Err(); err != nil {
			shown.Error = err.Error()
		}
		l.pages[request], l.sources = page, append(l.sources, shown)
	}
	return page
}

func together(seats []*seat, do func(int, *seat)) {
	var working sync.WaitGroup
	for i, s := range seats {
		working.Go(func() { do(i, s) })
	}
	working.Wait()
}

// settle works out what would follow from the seat's proposal.
func (s *seat) settle(state []byte) (err error) {
	o := &s.opinion
	o.Member, o.Answer, o.outcome = s.Name, s.own.JSON(), s.own.Inconclusive()
	if s.own.IsZero() {
		return nil
	}
	if o.outcome == "" {
		if s.fault != nil {
			return s.fault
		}
		o.Award, o.Note = s.ruled.Ruling.Award, s.ruled.Ruling.Note
		o.outcome = strconv.FormatInt(o.Award, 10)
		_, o.Paid, err = s.asked.Settle(state, s.own, o.Award)
	}
	o.Outcome = client.OutcomeOf(o.Answer, o.Award, o.Paid, client.NoteToSeal(o.Answer, o.Award, o.Paid, o.Note))
	return err
}

func (r *Result) count(proposal *Opinion, dissent string) {
	if r.Votes++; dissent != "" {
		r.Dissents[dissent]++
		return
	}
	r.Agreed++
	proposal.Support++
}

func (r *Result) decide(least float64) error {
	switch {
	case r.Dissents[noAnswer] == r.Votes:
		return errors.New("too few members came to an answer")
	case r.Agreement() < least:
		r.Outcome, r.Result.Outcome = Split, client.OutcomeUnresolved
	default:
		best := r.favourite()
		r.Outcome, r.Result = best.outcome, best.Ending
	}
	return nil
}

// favourite returns the opinion with most support.
func (r *Result) favourite() *Opinion {
	var best *Opinion
	for i := range r.Opinions {
		if o := &r.Opinions[i]; o.Answer != nil && (best == nil || o.Support > best.Support) {
			best = o
		}
	}
	return best
}

// Agreement is how often a voter would agree with a leader.
func (r *Result) Agreement() float64 { return float64(r.Agreed) / float64(max(1, r.Votes)) }
