package contract

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
)

// Ruled is what one vote means for one question. It is plain values, which a count compares with no expression.
type Ruled struct {
	Waits   bool     // for a site that is unheard; the rest is then zero
	Refuted bool     // see [ruling.Ruling.Refuted]
	Answer  Answer   // what seats compare, before it is resolved
	Shown   Answer   // what a result shows: the same, unless only some site's statement would earn the award
	Ruling  Ruling   // under the terms of its own beginning
	Earlier []Ruling // as a later part of an incident that began under earlier terms, oldest first
	// Each has one for every version of the terms from those of Ruling on, if that is not the only one which may count: it is a
	// later part whose own terms differ, or its span reaches past their end. Seats need not agree on these.
	Each  []Ruling
	Began Span
}

// RuleVote rules on a vote. old is what stands, in an appeal against an answer that a sure count has seen. If it is not
// patient, it waits only where a site that is unheard leaves no answer at all. The error is the contract's.
func (c *Case) RuleVote(vote Vote, old *Ruled, patient bool) (Ruled, error) {
	if c.TooSoon() {
		return c.inconclusive(TooEarly)
	}
	if old != nil && !c.IsReport(*old) {
		old = nil
	}
	if old != nil {
		vote = c.withoutLater(vote, old.Answer)
	}
	p, fits := c.panelFor(vote)
	if !fits {
		return Ruled{Waits: true}, nil // It says nothing of these sites, so it is a missing seat.
	}
	r := c.rank(vote, p, old, anyTerms, patient)
	switch r.note {
	case ruling.Waits:
		return Ruled{Waits: true}, nil
	case ruling.Conflict:
		return c.inconclusive(SourcesConflict)
	case ruling.Nothing:
		return c.inconclusive(NothingReported)
	}
	found := Ruled{Answer: r.answer, Shown: r.shown}
	found.Began = c.template.Span(found.Answer)
	for _, period := range c.earlierPeriods(found.Answer) {
		earlier := c.rank(vote, p, old, period, patient)
		if earlier.note == ruling.Waits {
			return Ruled{Waits: true}, nil
		}
		found.Earlier = append(found.Earlier, c.asEarlier(earlier.worded()))
	}
	found.Each = c.ruleEach(vote, p, old, found.Answer)
	if period, covered := c.cover.at(c.opening(found.Answer)); covered && r.Least > 0 {
		r.worth.period = period
	}
	var err error
	found.Ruling, err = r.worded()
	if err != nil && r.worth.continues && len(found.Each) > 1 { // It has terms of its own, which may not fail.
		found.Ruling = c.asEarlier(found.Ruling, err)
		return found, nil
	}
	found.Ruling = c.noted(found.Ruling)
	return found, err
}

func (c *Case) inconclusive(a Answer) (Ruled, error) {
	r, err := c.Rule(a)
	return Ruled{Answer: a, Shown: a, Ruling: r}, err
}

// IsReport says whether what was ruled rests on reports of this question's incident, and they tell whether it pays.
// Only such an answer outlives the silence of its sites.
func (c *Case) IsReport(r Ruled) bool {
	if r.Answer.IsZero() || r.Answer.Inconclusive() != "" || c.isLapsed(r.Answer) {
		return false
	}
	undecided := slices.ContainsFunc([]string{AcrossThreshold, NotWorkedOut, BeganAfterAsked, NotYet}, r.Ruling.Notes)
	return !undecided || r.Pays()
}

// withoutLater returns a vote without its statements on an incident that clearly came after the question. They say nothing of a report's.
func (c *Case) withoutLater(vote Vote, report Answer) Vote {
	isLater := func(a Answer) bool { return c.Misses(a, report) }
	if !slices.ContainsFunc(vote.statements(), isLater) {
		return vote
	}
	vote = vote.editable()
	for i, voice := range vote.Voices {
		if !slices.ContainsFunc(voice.Statements, isLater) {
			continue
		}
		kept := slices.DeleteFunc(slices.Clone(voice.Statements), isLater)
		if len(kept) == 0 {
			vote.Voices[i] = Voice{}
		} else if !isLater(voice.Statements[0]) { // A doubt never becomes a report.
			vote.Voices[i].Statements = kept
		}
	}
	return vote
}

// An Event is what a seat can tell of its vote with no policy's terms. It says when to vote and what to cite, and decides nothing.
type Event struct {
	Answer  Answer // the report that most sites back, [NothingReported] or [SourcesConflict]; or zero, if the vote waits
	Backers []int  // the sites that bear that report out
	Settled bool   // no site that is unheard could change the ruling, under any terms
}

// Event returns that of a vote.
func (c *Case) Event(vote Vote, appeal bool) Event {
	w := weighings.Get().(*weighing)
	defer weighings.Put(w)
	if p, fits := c.panelFor(vote); !fits || !w.start(c, vote, p) {
		return Event{Answer: SourcesConflict, Settled: true}
	}
	outlook := w.form.Foresee(w.voices, appeal)
	e := Event{Settled: outlook.Settled}
	switch outlook.Note {
	case ruling.Nothing:
		e.Answer = NothingReported
	case ruling.Conflict:
		e.Answer = SourcesConflict
	case ruling.Exact:
		e.Answer = w.said[outlook.Event.Origin]
		for site, voice := range w.voices {
			if w.form.Backs(outlook.Event, voice) {
				e.Backers = append(e.Backers, site)
			}
		}
	}
	return e
}

// Essence returns bytes that two votes share if the same report settles both. Which sites a seat waited for is then a matter of luck.
func (c *Case) Essence(vote Vote) []byte {
	w := weighings.Get().(*weighing)
	defer weighings.Put(w)
	if p, fits := c.panelFor(vote); fits && w.start(c, vote, p) {
		var report Voice
		for _, said := range w.form.Pinning(w.voices) {
			report = Voice{Kind: Speaks, Statements: append(report.Statements, w.said[said.Origin])}
		}
		if report.Kind == Speaks {
			vote = Vote{Voices: []Voice{report}}
		}
	}
	return vote.pack(nil)
}

// A panel is what a ruling needs of a [Brief], a byte for each. None is 0, since there is always a site.
type panel uint32

func panelOf(b *Brief) panel {
	return panel(len(b.Voices) | b.Quorum<<8 | (1+slices.Index(b.Voices, b.Primary))<<16)
}

func (p panel) sites() int   { return int(byte(p)) }
func (p panel) quorum() int  { return int(byte(p >> 8)) }
func (p panel) primary() int { return int(p>>16) - 1 }

func (c *Case) panel() (_ panel, err error) {
	if c.known.Load() == 0 {
		_, err = c.Brief()
	}
	return panel(c.known.Load()), err
}

// panelFor also reports whether a vote has a voice for each site. A liar's need not, and must then never meet a [ranking].
func (c *Case) panelFor(vote Vote) (_ panel, fits bool) {
	p, err := c.panel()
	return p, err == nil && len(vote.Voices) == p.sites()
}

// RulesLike reports whether another question on the same subject rules alike on every vote that both follow: see [Case.Follows].
func (c *Case) RulesLike(other *Case) bool {
	t := c.template
	if t != other.template || c.current != other.current || !slices.Equal(c.beginnings(), other.beginnings()) || t.hasPredicates {
		return false
	}
	if t.rulingReadsClock() && !c.asked.Equal(other.asked) {
		return false
	}
	read := usesOf(t.award, t.premature)
	samePeriod := func(a, b Period) bool {
		return a.From.Equal(b.From) && a.Until.Equal(b.Until) && a.Terms.params.equalIn(b.Terms.params, read.params)
	}
	if !slices.EqualFunc(c.cover, other.cover, samePeriod) || !c.args.equalIn(other.args, read.args) {
		return false
	}
	_, covered := c.cover.at(c.asked)
	_, otherCovered := c.cover.at(other.asked)
	return covered == otherCovered && c.TooSoon() == other.TooSoon() && c.PastDeadline() == other.PastDeadline()
}

// Follows reports whether the question was asked after every beginning that a vote gives.
func (c *Case) Follows(vote Vote) bool {
	return !slices.ContainsFunc(vote.statements(), func(a Answer) bool { return a.body.dated && c.afterAsking(c.onClock(a.body.began.Last)) })
}
