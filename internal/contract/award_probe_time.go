package contract

import (
	"slices"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// A calendar says where an award can change as one of the answer's times or dates does. A span may be a century
// wide, so it is tried only at the moments that the award compares it with, and never hour by hour if that can be helped.
type calendar struct {
	edges  []*program // the times and dates that the award works out without the answer, such as at(params.closes, "23:59", params.zone)
	zones  []*program // those in which it takes the date of one of the answer's times
	cycles fieldSet   // the answer's fields with which it may change at any hour, as it does with a weekday
}

// cyclic lists the functions whose values come round again as a time goes on, or that take a date apart.
var cyclic = []string{"clock", "weekday", "contains", "startsWith", "endsWith", "substring", operators.Modulo}

// surveyCalendar makes that of the award, which may read some variables.
func (p *parser) surveyCalendar(vs vars) (c calendar) {
	var temporal fieldSet
	for i, f := range p.answer.fields {
		if f.temporal() && f.takesBounds && p.award.reads("answer", f.name) {
			temporal |= 1 << i
		}
	}
	if temporal == 0 {
		return c
	}
	tree := p.award.tree
	add := func(parts *[]*program, e ast.NavigableExpr) {
		text, _ := cel.ExprToString(e, tree.SourceInfo()) // What cannot be written out does not compile.
		part, bad := p.objects.compile(text, vs, types.TimestampType, types.StringType)
		if bad != nil || part.reads("answer", "") { // It is in a loop, or turns on the answer.
			c.cycles = temporal
			return
		}
		*parts, p.size = append(*parts, part), p.size+programBytes+part.once*nodeBytes
	}
	var visit func(e ast.NavigableExpr)
	visit = func(e ast.NavigableExpr) {
		name, reads := e.AsCall().FunctionName(), p.answerFieldsIn(e)
		isMoment := e.Kind() == ast.CallKind && (e.Type().IsExactType(types.TimestampType) || name == "date" || name == "add_days")
		switch {
		case isMoment && reads == 0:
			add(&c.edges, e)
			return
		case slices.Contains(cyclic, name), name == "at" && reads&temporal == 0:
			c.cycles |= reads & temporal
			if name == "at" { // Its edge moves with another of the answer's fields.
				c.cycles = temporal
			}
		case name == "date":
			add(&c.zones, e.Children()[1])
		}
		for _, child := range e.Children() {
			visit(child)
		}
	}
	visit(ast.NavigateAST(tree))
	return c
}

// answerFieldsIn returns those that a part of an expression reads.
func (p *parser) answerFieldsIn(e ast.NavigableExpr) (fields fieldSet) {
	for _, part := range ast.MatchDescendants(e, ast.KindMatcher(ast.SelectKind)) {
		if i := p.answer.index(part.AsSelect().FieldName()); i >= 0 && part.AsSelect().Operand().AsIdent() == "answer" {
			fields |= 1 << i
		}
	}
	return fields
}

// moments returns the thresholds of a time or a date: those that the award states, works out, or finds in the params and args that it reads.
func (t *Template) moments(s *scope, field *shape) []float64 {
	var zones []*time.Location
	for _, p := range t.calendar.zones {
		v, _ := p.eval(s) // If it fails, then so does the award wherever it needs this.
		if name, ok := v.(types.String); ok && findZone(string(name)) != nil {
			zones = append(zones, findZone(string(name)))
		}
	}
	moments := []float64{float64(s.question.asked.Unix())}
	collect := func(v ref.Val) {
		if _, isTime := v.(types.Timestamp); isTime {
			moments = append(moments, asFloat(v))
		}
		text, isText := v.(types.String)
		if !isText {
			return
		}
		if at, _, ok := strict.readTime(string(text), field.kind); ok {
			moments = append(moments, float64(at.Unix()))
		} else if len(zones) > 0 && isDate(string(text)) {
			for _, zone := range zones {
				moments = append(moments, float64(DayStart(zone, timeOf(v)).Unix()), float64(DayStart(zone, timeOf(v).Add(day)).Unix()))
			}
		}
	}
	t.award.eachInput(s, collect)
	for _, text := range t.award.texts {
		collect(types.String(text))
	}
	for _, p := range t.calendar.edges {
		if v, err := p.eval(s); err == nil {
			collect(v)
		}
	}
	return moments
}

// everyStep returns a moment in each hour of a span of time, or each date of a span of dates. It stops at one more than can be tried.
func (n interval) everyStep(s *shape) (values []ref.Val) {
	first, step := n.first(s)+hour/2, float64(hour)
	if s.kind == dateKind {
		first, step = n.first(s)+day.Seconds(), day.Seconds()
	}
	for at := first; at < n.last(s) && len(values) <= maxProbes; at += step {
		values = append(values, s.number(at))
	}
	return values
}
