package contract

import (
	"slices"
	"sync"

	"cel.dev/cel-go/common/types/ref"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
)

// A weighing turns one vote's answers into the plain statements that package ruling ranks, and those back into answers.
type weighing struct {
	*Case
	form    ruling.Form
	voices  []ruling.Voice
	numbers []int              // the field of each of a statement's numbers
	said    []Answer           // by their statements' Origin
	stated  []ruling.Statement // likewise
	made    []madeAnswer       // the first few of those that no site gave

	ranking *ranking // that is being made,
	period  int      // and under which terms
	terms   ruling.Terms

	// What the statements' numbers, and the voices' statements, are parts of.
	bounds []ruling.Bounds
	spoken []ruling.Statement
}

type madeAnswer struct {
	ruling.Statement
	answer Answer
}

var weighings = sync.Pool{New: func() any {
	w := new(weighing)
	w.form.Near, w.terms.Awards = w.near, w.awards
	return w
}}

// start readies a weighing from the pool, for a vote that fits the panel. It reports false if a statement does not fit the template.
func (w *weighing) start(c *Case, vote Vote, p panel) bool {
	t := c.template
	w.Case, w.voices, w.numbers, w.said, w.stated, w.bounds, w.spoken = c, w.voices[:0], w.numbers[:0], w.said[:0], w.stated[:0], w.bounds[:0], w.spoken[:0]
	w.form = ruling.Form{Quorum: p.quorum(), Primary: p.primary(), Near: w.form.Near, Numbers: w.form.Numbers[:0]}
	w.terms.TopsUp, w.terms.Dates, w.made = t.topsUp(), t.PaysByIncident(), w.made[:0]
	for i := range t.rules {
		if r := &t.rules[i]; i == t.began {
			w.form.BeganWithin = r.absolute
		} else if r.ranked() {
			w.numbers, w.form.Numbers = append(w.numbers, i), append(w.form.Numbers, r.combination)
		}
	}
	w.form.When = 1 + slices.Index(w.numbers, t.dating())
	statements := vote.statements()
	for _, a := range statements {
		a, err := t.adopt(a)
		if err != nil {
			return false
		}
		w.add(a)
	}
	for _, voice := range vote.Voices {
		first := len(w.spoken)
		for _, a := range voice.Statements {
			origin, _ := slices.BinarySearchFunc(statements, a, compareStated)
			w.spoken = append(w.spoken, w.stated[origin])
		}
		w.voices = append(w.voices, ruling.Voice{Kind: voice.Kind, Statements: w.spoken[first:]})
	}
	return true
}

// weigh fills in a ranking that has its panel.
func (r *ranking) weigh(c *Case, vote Vote, old *Ruled, period int) {
	w := weighings.Get().(*weighing)
	defer weighings.Put(w)
	r.note, r.asked = ruling.Conflict, r.room[:0]
	if !w.start(c, vote, r.panel) {
		return
	}
	w.ranking, w.period = r, period
	found := ruling.Rule(w.voices, w.form, w.terms, w.standing(old), r.patient)
	r.note, r.owed = found.Note, ruling.Sums{Least: found.Low, Most: found.High}
	if found.Answers() {
		r.answer, r.shown = w.answer(found.Answer), w.valued(found.Shown(w.voices, w.form, w.terms)).Answer
	}
}

func (w *weighing) add(a Answer) ruling.Statement {
	t := w.template
	s := ruling.Statement{Facts: a.body.facts, Began: ruling.Anything, Origin: len(w.said)}
	if t.dates(a) {
		s.Began = t.Span(a).bounds()
	}
	for _, i := range w.numbers {
		w.bounds = append(w.bounds, spanOf(a.body.checked.values[i]).closed(t.rules[i].field))
	}
	s.Numbers = w.bounds[len(w.bounds)-len(w.numbers):]
	w.said, w.stated = append(w.said, a), append(w.stated, s)
	return s
}

// near reports whether one site's report bears out another's. "More than two days" and 53 hours bear each other out.
func (w *weighing) near(event, report ruling.Statement) bool {
	if event.Origin == report.Origin {
		return true
	}
	for i := range w.template.rules {
		r, agree := &w.template.rules[i], true
		proposed, own := w.said[event.Origin].body.checked.values[i], w.said[report.Origin].body.checked.values[i]
		switch {
		case r.isDropped(w.said[event.Origin], w.said[report.Origin]):
		case w.template.asks.dates(i): // Sites may tell of different occurrences, and any in the period will do.
		case r.kind == predicateRule:
			agree, _ = r.agrees(w.Case, proposed, own)
		case r.ranked() && !r.combined() && i != w.template.began:
			agree = r.overlap(spanOf(own), spanOf(proposed))
		}
		if !agree {
			return false
		}
	}
	return true
}

// answer returns the one that a statement came from, with the statement's own numbers and beginning.
func (w *weighing) answer(s ruling.Statement) Answer {
	origin := w.stated[s.Origin]
	if s.Began == origin.Began && slices.Equal(s.Numbers, origin.Numbers) {
		return w.said[s.Origin]
	}
	for _, made := range w.made {
		if s.Origin == made.Origin && s.Began == made.Began && slices.Equal(s.Numbers, made.Numbers) {
			return made.answer
		}
	}
	a := w.template.rewrite(w.said[s.Origin], func(_ *rule, i int, v ref.Val) ref.Val {
		if n := slices.Index(w.numbers, i); n >= 0 && s.Numbers[n] != origin.Numbers[n] {
			return w.value(i, s.Numbers[n])
		}
		if i == w.template.began && s.Began != origin.Began {
			return w.value(i, s.Began)
		}
		return v
	})
	if len(w.made) < mostValued {
		w.made = append(w.made, madeAnswer{s, a})
	}
	return a
}

// value returns bounds as field i holds them, with each end worded as a site has it: "over 48", and not the next number.
// A field that takes no bounds has their least.
func (w *weighing) value(i int, b ruling.Bounds) ref.Val {
	field := w.template.rules[i].field
	if b.Least == b.Most || !field.takesBounds {
		return field.number(b.Least)
	}
	n := interval{low: b.Least, high: b.Most}
	if b == ruling.Anything {
		n.low = n.first(field)
	}
	for _, a := range w.said {
		said := spanOf(a.body.checked.values[i])
		if said.over && said.first(field) == b.Least {
			n.low, n.over = said.low, true
		}
		if said.under && said.last(field) == b.Most {
			n.high, n.under = said.high, true
		}
	}
	return field.fromInterval(n)
}

func (w *weighing) awards(s ruling.Statement) ruling.Sums { return w.valued(s).Sums }

// valued values each different answer once.
func (w *weighing) valued(s ruling.Statement) valued {
	a, r := w.answer(s), w.ranking
	i := slices.IndexFunc(r.asked, func(known valued) bool { return a.isSame(known.Answer) })
	if i < 0 {
		i, r.asked = len(r.asked), append(r.asked, valued{a, w.worthIn(w.period, a).Sums})
	}
	return r.asked[i]
}

// standing returns the ruling under appeal, as it was under one period's terms, or nil if there is none.
func (w *weighing) standing(old *Ruled) *ruling.Ruling {
	if old == nil {
		return nil
	}
	answer, _ := w.template.adopt(w.template.WithSpan(old.Answer, old.Began)) // It was accepted.
	stands, was := &ruling.Ruling{Answer: w.add(answer), Refuted: old.Refuted}, old.Ruling
	if w.period != anyTerms {
		sums := w.awards(stands.Answer)
		was = Ruling{Award: sums.Least, High: sums.Most}
	}
	if indexOf(old.Earlier, w.period) >= 0 || indexOf(old.Each, w.period) >= 0 {
		was = old.Under(w.period)
	}
	stands.Low, stands.High = was.Award, max(was.Award, was.High)
	return stands
}
