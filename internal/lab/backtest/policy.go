package backtest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A policy is one of the book's, and what it has come to.
type policy struct {
	*client.Policy
	topic     [16]byte
	periods   []period // the first is made, and the others are renewals
	isCovered bool     // at some time in the history
	years     map[int]*Sums
}

type period struct{ from, until time.Time }

func (r *run) newPolicy(written *client.Policy) (*policy, error) {
	cover := record.Cover(written.Cover)
	if cover.From.IsZero() && cover.Starts == "" {
		cover.Starts = r.From.Format(time.DateOnly)
	}
	made, err := accounts.NewReplay(r.template, record.Policy{ID: written.ID, Params: written.Params, Cover: cover, Currency: written.Currency}, r.From)
	if err != nil {
		return nil, err
	}
	from, until := made.Cover()
	p := &policy{Policy: written, topic: made.Topic(), periods: []period{{from, until}}, years: map[int]*Sums{}}
	if seasons := r.seasons(p.periods[0]); seasons != nil {
		p.periods = seasons
	}
	p.isCovered = r.meets(p.periods[0])
	return p, nil
}

func (h *History) meets(p period) bool {
	hasEnded := !p.until.IsZero() && !p.until.After(contract.DayStart(p.from.Location(), h.From))
	return !hasEnded && p.from.Before(contract.DayStart(p.from.Location(), h.Until.Add(day)))
}

// seasons moves a period, cut to a year at most, to each year of a yearly history.
func (h *History) seasons(written period) (seasons []period) {
	for year := h.From.Year() - 1; h.Yearly && year <= h.Until.Year(); year++ {
		shift := year - written.from.Year()
		season := period{written.from.AddDate(shift, 0, 0), written.from.AddDate(shift+1, 0, 0)}
		if end := written.until.AddDate(shift, 0, 0); !written.until.IsZero() && end.Before(season.until) {
			season.until = end
		}
		if h.meets(season) && season.from.Before(season.until) {
			seasons = append(seasons, season)
		}
	}
	return seasons
}

// replay makes a policy with its first period.
func (r *run) replay(p *policy) (*accounts.Replay, error) {
	cover := record.Cover{From: p.periods[0].from.UTC(), Until: p.periods[0].until.UTC(), Waiting: p.Cover.Waiting}
	return accounts.NewReplay(r.template, record.Policy{ID: p.ID, Params: p.Params, Cover: cover}, cover.From)
}

func (r *run) settleAll(ctx context.Context, p *policy, hearings []hearing) error {
	replay, err := r.replay(p)
	renewals, ask := p.periods[1:], new(accounts.Ask)
	var gaps []gapKey
	worthless, isSteady := map[string]bool{}, false // A claim is passed over only if it is sure to change nothing.
	for i := 0; i < len(r.claims) && err == nil; i++ {
		c := &r.claims[i]
		for ; len(renewals) > 0 && !renewals[0].from.After(c.asked) && err == nil; renewals = renewals[1:] {
			isSteady, err = false, replay.Renew(renewals[0].from.UTC(), renewals[0].until.UTC())
		}
		isIdle := isSteady && worthless[hearings[i].awardKey]
		if err != nil || isIdle || c.asked.Before(p.periods[0].from) {
			continue
		}
		o := r.settle(ctx, replay, ask, c, &hearings[i])
		isSteady = replay.IsSteady()
		if o.isDenied && hearings[i].awardKey != "" {
			worthless[hearings[i].awardKey] = true
		}
		if o.status != "" {
			gaps = append(gaps, gapKey{i, o.doubt})
		}
		err = cmp.Or(p.count(o), ctx.Err())
	}
	if err != nil {
		return fmt.Errorf("policy %s: %w", p.ID, err)
	}
	r.noteGaps(gaps)
	return nil
}

// An outcome is what one claim on one policy came to.
type outcome struct {
	accounts.Settlement
	doubt
	year     int
	isDenied bool // it was covered, and is plainly worth nothing
}

// A doubt says why a claim's sum was not settled. It is zero if it was.
type doubt struct{ status, reason, gaps string }

const contractFailed = "the contract failed: "

func (r *run) settle(ctx context.Context, replay *accounts.Replay, ask *accounts.Ask, c *claim, h *hearing) outcome {
	o := outcome{year: c.about.Year()}
	fail := func(reason, gaps string) outcome {
		return outcome{doubt: doubt{Undetermined, reason, gaps}, year: o.year}
	}
	draft, at, err := c.draft(replay, h.pattern)
	if err != nil {
		return fail(contractFailed+err.Error(), "")
	}
	heard := r.heardFor(ctx, h, draft, at)
	if heard.Failure != nil {
		return fail(heard.Failure.Error(), heard.gaps)
	}
	var found contract.Ruled
	err = replay.Ask(ask, draft, c.args, at)
	if err == nil {
		found, err = ruleAtLast(ask.Case, heard.Vote)
	}
	if found.Waits {
		return fail("a site that could not be read could change the award", heard.gaps)
	}
	found.Shown = ask.Case.Resolve(found.Shown)
	found.Answer = found.Shown // as a round keeps it
	if err == nil {
		found.Ruling, o.Settlement, err = replay.Settle(ask, found)
	}
	if err != nil {
		return fail(contractFailed+err.Error(), "")
	}
	if o.Due+o.Paid > 0 && found.Began != (contract.Span{}) && !found.Began.Undated() {
		o.year = time.Unix((found.Began.First+found.Began.Last)/2, 0).UTC().Year()
	}
	o.doubt = doubtOf(found, o.Settlement, heard.gaps)
	o.isDenied = o.status == "" && !found.Pays() && found.Ruling.Decides() && found.Ruling.High == 0
	return o
}

// ruleAtLast rules once no unheard site will be read again. It pays what is owed whatever those sites would say, and otherwise still waits.
func ruleAtLast(c *contract.Case, vote contract.Vote) (contract.Ruled, error) {
	ruled, err := c.RuleVote(vote, nil, true)
	if !ruled.Waits {
		return ruled, err
	}
	if without, err := c.RuleVote(vote, nil, false); without.Ruling.Award > 0 {
		return without, err
	}
	return ruled, nil
}

// doubtOf is zero unless the claim's result would have the outcome unresolved.
func doubtOf(found contract.Ruled, settled accounts.Settlement, gaps string) doubt {
	answer, award, note := found.Shown.JSON(), found.Ruling.Award, strings.Trim(found.Ruling.Note+","+settled.Note, ",")
	switch {
	case client.OutcomeOf(answer, award, settled.Paid, client.NoteToSeal(answer, award, settled.Paid, note)) != client.OutcomeUnresolved:
		return doubt{}
	case found.Shown == contract.SourcesConflict:
		return doubt{Unresolved, "the sources conflict, or are unclear", gaps}
	case found.Shown.Inconclusive() != "":
		return doubt{Unresolved, "nothing was reported, or it was too early", gaps}
	}
	return doubt{Unresolved, cmp.Or(note, "the date is too vague"), gaps}
}

func (p *policy) count(o outcome) error {
	if o.Due == 0 && o.Paid == 0 && o.status == "" {
		return nil
	}
	if p.years[o.year] == nil {
		p.years[o.year] = new(Sums)
	}
	sums := p.years[o.year]
	switch o.status {
	case Undetermined:
		sums.Undetermined++
	case Unresolved:
		sums.Unresolved++
	}
	switch {
	case max(sums.Due, sums.Paid) > math.MaxInt64-max(o.Due, o.Paid):
		return errors.New("a year's awards are too large to add up")
	case o.Due > 0 && o.Note != accounts.NoteDifference: // It is no top-up.
		sums.Incidents++
	}
	sums.Due, sums.Paid = sums.Due+o.Due, sums.Paid+o.Paid
	return nil
}
