package contract

import (
	"encoding/json"
	"slices"
	"time"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// Nothing here decides anything. It tells people what a template asks for, and why an answer is worth what it is.

// maxLines bounds the work of looking for where an award begins.
const maxLines = 32

// A Factor is a field of the answer that the award reads. What it says of paying
// was found by working out the award with other values, and the other fields as they are.
type Factor struct {
	Field, Unit string

	// A number pays on one side of a line. Side is "" if there is no such single line.
	Side string // "over", "from", "under" or "up to"
	Line float64

	Paying []string // the choices that pay
}

// Factors returns what decides the award of an answer, under the terms that apply to it.
func (c *Case) Factors(a Answer) (factors []Factor) {
	t := c.template
	ruling, err := c.Rule(a)
	reading, _ := c.readingOf(ruling, a) // It fails only if the ruling has.
	for i, r := range t.rules {
		if !t.award.reads("answer", r.field.name) {
			continue
		}
		f := Factor{Field: r.field.name, Unit: r.field.unit}
		if reading != nil && err == nil {
			s := c.scopeOf(ruling.Terms, reading)
			if r.field.numeric() {
				f.Side, f.Line = c.line(s, i)
			}
			for _, choice := range slices.Concat(r.field.choices, r.names) {
				if c.paysWith(s, i, types.String(choice)) {
					f.Paying = append(f.Paying, choice)
				}
			}
		}
		factors = append(factors, f)
	}
	return factors
}

// UnderOlderTerms reports whether the policy had changed between an answer's incident and the question.
func (c *Case) UnderOlderTerms(a Answer) bool {
	ruling, _ := c.Rule(a)
	return c.cover[ruling.Terms].Terms.params != c.cover[c.current].Terms.params
}

func (c *Case) paysWith(s *scope, i int, v ref.Val) bool {
	given := s.answer
	defer func() { s.answer = given }()
	s.answer = eachWith([]*object{given}, i, []ref.Val{v})[0]
	award, err := c.template.awardIn(s)
	return err == nil && award > 0
}

// line tries field i at each number that the terms state, and on both sides of it.
// It gives a line only if paying changes just once, and exactly at one of them.
func (c *Case) line(s *scope, i int) (side string, line float64) {
	field := c.template.rules[i].field
	stated := slices.Compact(slices.Sorted(slices.Values(c.template.thresholds(s, field))))
	if len(stated) > maxLines {
		return "", 0
	}
	tried := []float64{asFloat(s.answer.get(i))}
	for _, n := range stated {
		tried = append(tried, field.next(n, -1), n, field.next(n, 1))
	}
	tried = slices.DeleteFunc(tried, func(n float64) bool { return field.number(n) == nil || n < field.min || n > field.max })
	tried = slices.Compact(slices.Sorted(slices.Values(tried)))

	paid := false
	for j, n := range tried {
		pays := c.paysWith(s, i, field.number(n))
		if j > 0 && pays != paid {
			below := tried[j-1]
			switch {
			case side != "" || field.next(below, 1) != n:
				return "", 0
			case pays && slices.Contains(stated, below):
				side, line = "over", below
			case pays:
				side, line = "from", n
			case slices.Contains(stated, below):
				side, line = "up to", below
			default:
				side, line = "under", n
			}
		}
		paid = pays
	}
	return side, line
}

// CountSites returns how many different sites some addresses are on.
func CountSites(addresses []string) int {
	sites := map[string]bool{}
	for _, address := range addresses {
		if parseAddress(address) != nil {
			sites[source.Site(address)] = true
		}
	}
	return len(sites)
}

// An Arg is one of the arguments that a question may bring.
type Arg struct {
	Name, Type, About string
	Choices           []string
	Default           json.RawMessage // nil if there is none
	Required          bool
}

// Args lists the template's arguments as it declares them.
func (t *Template) Args() (args []Arg) {
	for _, f := range t.args.fields {
		args = append(args, f.describe())
	}
	return args
}

// AnswerForm lists the fields of the template's answer, in the same way.
func (t *Template) AnswerForm() (fields []Arg) {
	for _, f := range t.result.fields {
		fields = append(fields, f.describe())
	}
	return fields
}

func (s *shape) describe() Arg {
	arg := Arg{Name: s.name, Type: string(s.kind), About: s.about, Choices: slices.Clone(s.choices), Required: s.isRequired()}
	if s.fallback != nil {
		arg.Default = appendJSON(nil, s.fallback)
	}
	return arg
}

// Combines reports whether a number in the answer may be made of sites' numbers that differ.
func (t *Template) Combines() bool {
	return slices.ContainsFunc(t.rules, func(r rule) bool { return r.combined() })
}

// TakesLinks reports whether the parties may add articles for validators to read.
func (t *Template) TakesLinks() bool { return t.articles != nil }

// A Gap is a time with no cover, in which an incident began. From or Until is zero if it has no such end.
type Gap struct {
	From, Began, Until time.Time
	Vague              bool // it began no later than Began, and the pages gave no day
}

// Uncovered returns the gap that an answer's incident began in, or the zero one.
func (c *Case) Uncovered(a Answer) (gap Gap) {
	a, err := c.template.adopt(a)
	if err != nil || a.Inconclusive() != "" {
		return Gap{}
	}
	gap.Began = c.opening(a)
	if _, covered := c.cover.at(gap.Began); covered {
		return Gap{}
	}
	for _, p := range c.cover {
		if p.From.After(gap.Began) {
			gap.Until = p.From
			break
		}
		gap.From = p.Until
	}
	if span := c.template.Span(a); span.Vague() {
		gap.Began, gap.Vague = c.onClock(span.Last), true
	}
	return gap
}
