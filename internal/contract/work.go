package contract

import (
	"bytes"
	"time"
)

// These are prices, not measurements: every node must charge the same.
const (
	stepTime  = 50 * time.Nanosecond
	parseTime = 50 * time.Microsecond // for each byte

	maxWork         = 10 * time.Millisecond // of all a template's expressions, each run once
	maxQuestionWork = 100 * time.Millisecond
)

// Work is about the most time that a template's expressions can take, so that
// the hall can ration it. An expression is stopped when it has used up its price.
type Work struct {
	Policy   time.Duration // to check a policy's terms, and make its first state
	Question time.Duration // all the rest that every node runs
	Settle   time.Duration // the part of that which settles one state
}

// ParseWork is about the most time that [Parse] can take.
func ParseWork(source []byte) time.Duration {
	return time.Duration(min(len(source), MaxTemplate)) * parseTime
}

// A few bytes of JSON can take as long to read as very many.
const (
	objectWeight = 32   // an object has room made for all of its fields, however few it gives
	slowWeight   = 1000 // a number whose exponent has three digits may be worked out digit by digit
)

// Weight returns how many bytes of plain JSON take as long to read as a document does.
func Weight(doc []byte) int {
	weight := len(doc) + objectWeight*max(bytes.Count(doc, []byte("{"))-1, 0)
	for i := 1; i < len(doc); i++ {
		if doc[i]|0x20 == 'e' && isDigit(doc[i-1]) && hasLongExponent(doc[i+1:]) {
			weight += slowWeight
		}
	}
	return weight
}

// hasLongExponent reports whether three digits or more end a number. What only looks like one, within a text, is seldom followed by such an end.
func hasLongExponent(rest []byte) bool {
	rest = bytes.TrimLeft(rest, "+-")
	after := bytes.TrimLeft(rest, "0123456789")
	return len(rest)-len(after) >= 3 && len(after) > 0 && (isSeparator(after[0]) || after[0] == ']' || after[0] == '}')
}

// A policy's state is read for each outcome, and its author can fill it with slow numbers. A few are ordinary.
const (
	slowNumberTime               = 10 * time.Microsecond
	ordinaryNumbers, mostNumbers = 8, MaxState / len("5e-324,")
)

// numbers returns the most that a value of this shape holds, as far as a state has room.
func (s *shape) numbers() (n int) {
	for _, f := range s.fields {
		n += f.numbers()
	}
	if s.item != nil {
		n += int(s.max) * s.item.numbers()
	}
	if s.kind == numberKind {
		n++
	}
	return min(n, mostNumbers)
}

func (p *parser) divideWork() (w Work) {
	for _, r := range p.requires {
		w.Policy += r.holds.work
	}
	for _, initial := range p.initial {
		w.Policy += initial.work
	}
	w.Policy += workOf(p.limit) + workOf(p.deductible.programs()...)
	w.Settle = workOf(p.pay) + workOf(p.update...)
	ruling := workOf(p.award, p.premature, p.earliest, p.deadline)
	w.Question = p.work - w.Policy + rulings*max(ruling-ordinaryRuling, 0) + comparisons*max(workOf(p.predicates()...)-ordinaryComparison, 0)
	w.Question += time.Duration(max(p.state.numbers()-ordinaryNumbers, 0)) * slowNumberTime
	return w
}

// A question needs a ruling for each different answer, and more comparisons still, and an
// author's own sites can make every seat's answer differ. The votes themselves cost about
// as much as ordinary expressions do, so it is the excess that is charged so many times.
const (
	rulings, ordinaryRuling         = 400, 20 * time.Microsecond
	comparisons, ordinaryComparison = 400 * maxPredicateCentres, time.Microsecond
)

// CheckedByteWork is the time to check and encode a byte of an answer, if its text is the slowest to normalise.
const CheckedByteWork = 25 * time.Nanosecond

// backingWork is the time to hold one statement against one site, with its part of the ranking.
const backingWork = 160 * time.Nanosecond

// VoteWork is about the most time that ruling on a vote takes beyond what a question's price allows for, which is one
// statement under one version of the terms. It is nearly always 0.
func (c *Case) VoteWork(vote Vote) (work time.Duration) {
	t := c.template
	statements, once := vote.statements(), workOf(t.award, t.premature)
	probing := time.Duration(min(maxProbes*t.award.limit, maxProbeSteps))*stepTime + workOf(t.premature)
	versions := 1
	for _, a := range statements {
		if span := t.Span(a); !c.cover.isEndless() {
			periods, _ := c.cover.during(c.openingAt(span.First), c.onClock(span.Last), make([]int, 0, 4))
			versions = max(versions, len(periods)+len(c.earlierPeriods(a)))
		}
		work += once
		if a.body.bounded&t.awardReads != 0 || t.combines {
			work += probing
		}
	}
	if n := time.Duration(len(statements)); n > 1 { // Their ranks make one more, and each is compared with each.
		work += once + probing + n*time.Duration(len(vote.Voices))*workOf(t.predicates()...)
	}
	ranking := time.Duration(max(len(statements)*versions-1, 0)*len(vote.Voices)) * backingWork
	return ranking + max(work*time.Duration(versions)-once-freeProbeSteps*stepTime, 0)
}

func (t *Template) predicates() (all []*program) {
	for i := range t.rules {
		if t.rules[i].predicate != nil {
			all = append(all, t.rules[i].predicate)
		}
	}
	return all
}

func workOf(programs ...*program) (work time.Duration) {
	for _, p := range programs {
		if p != nil {
			work += p.work
		}
	}
	return work
}

// unpackingSteps returns the most steps that it takes to unpack a value of this shape.
func (s *shape) unpackingSteps() float64 {
	steps := 1.0
	for _, f := range s.fields {
		steps += f.unpackingSteps()
	}
	if s.item != nil {
		steps += s.max * s.item.unpackingSteps()
	}
	return min(steps, MaxParams*maxFields)
}

// What the parts of a parsed template hold, in bytes. TestSizesAreTrue compares them with the heap.
const (
	templateBytes    = 4 << 10
	environmentBytes = 16 << 10 // for each set of variables that its expressions read
	programBytes     = 2 << 10
	nodeBytes        = 300 // of an expression
	sourceByteBytes  = 40  // for its shapes, defaults, synonyms and words
	termsBytes       = 24
	caseBytes        = 192
)

// Size returns the most memory that the template holds, in bytes.
func (t *Template) Size() int { return t.size }

// StateSize returns the most bytes that a policy's state can have.
func (t *Template) StateSize() int { return t.state.longestJSON() }

func (s *shape) longestJSON() int {
	const punctuation, escaped = 4, len(`\u0000`)
	n := shortText
	for _, f := range s.fields {
		n += len(f.name) + punctuation + f.longestJSON()
	}
	for _, choice := range s.choices {
		n = max(n, punctuation+escaped*len(choice))
	}
	if s.item != nil {
		n += int(s.max) * (1 + s.item.longestJSON())
	} else if s.kind == textKind || s.kind == urlKind || s.kind == slugKind {
		n += escaped * int(s.max)
	}
	return min(n, MaxState)
}

// Size returns the memory that the terms hold besides their template, in bytes.
func (t *Terms) Size() int { return termsBytes + allocated(len(t.params)) }

// Size returns the memory that the case holds besides its terms, in bytes.
func (c *Case) Size() int {
	size := caseBytes + allocated(len(c.args)) + 16*len(c.beginnings())
	for _, link := range c.links {
		size += 16 + allocated(len(link))
	}
	return size
}

// allocated allows for the allocator, which rounds a size up by at most an eighth or so.
func allocated(n int) int { return n + n/7 + 16 }
