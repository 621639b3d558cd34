package contract

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
)

// A Warning points at something that is allowed, but is probably a mistake.
type Warning struct {
	Line                int
	Field, Problem, Fix string
	Fails               bool // the template is not sound until it is mended
}

func (w Warning) String() string { return w.fault().Error() }

func (w Warning) fault() *Error { return &Error{w.Line, w.Field, w.Problem, w.Fix} }

// Lint looks for ways in which a template leaves room to cheat, or would seldom get an answer.
func Lint(t *Template) []Warning {
	l := linter{Template: t}
	l.evidence()
	l.subject()
	l.payments()
	l.market()
	l.calendarFunctions()
	l.earthquakes()
	for _, r := range t.rules {
		problem, fix := t.lintRule(&r)
		if problem == "" && t.usesModel() {
			problem, fix = lintAgreement(&r)
		}
		if problem != "" {
			l.warn(r.line, "equivalence."+r.field.name, problem, fix)
		}
	}
	if !slices.ContainsFunc(t.rules, func(r rule) bool { return r.kind != uncheckedRule }) {
		l.warn(t.rules[0].line, "equivalence", "checks no field, so any answer passes", "give a field a rule")
	}
	if t.Risk > 1e-6 {
		l.warn(t.riskLine, "risk", fmt.Sprintf("lets up to one false payout in %.0f through", 1/t.Risk), "use 1e-9 unless little is at stake")
	}
	if t.pays == unstated && t.award.tree.Expr().AsLiteral() != types.Int(0) {
		l.warnings = append(l.warnings, Warning{
			Line: t.award.line, Field: "award", Fails: true,
			Problem: "is paid again each time that the same thing is asked",
			Fix:     "add incident: {began: FIELD, within: 72h} to pay once an incident, or pays: once; or say pays: every_time",
		})
	}
	for _, bad := range []*Error{t.CheckZone(), t.CheckExact(), t.CheckSelectors(), t.CheckPayable()} {
		if bad != nil {
			l.warnings = append(l.warnings, Warning{Line: bad.Line, Field: bad.Field, Problem: bad.Problem, Fix: bad.Fix, Fails: true})
		}
	}
	slices.SortStableFunc(l.warnings, func(a, b Warning) int { return cmp.Compare(a.Line, b.Line) })
	return l.warnings
}

type linter struct {
	*Template
	warnings []Warning
}

func (l *linter) warn(line int, field, problem, fix string) {
	l.warnings = append(l.warnings, Warning{Line: line, Field: field, Problem: problem, Fix: fix})
}

// Report parses and lints one file. It writes each finding as a compiler would,
// or that the template is sound, and returns how many there were.
func Report(w io.Writer, filename string, source []byte) (errors, warnings int) {
	write := func(severity string, e Error) {
		fmt.Fprintf(w, "%s:%d: %s: %s: %s\n", filename, max(e.Line, 1), severity, cmp.Or(e.Field, "template"), e.Problem)
		if e.Fix != "" {
			fmt.Fprintf(w, "    fix: %s\n", e.Fix)
		}
	}
	t, err := Parse(source)
	if err != nil {
		for _, e := range Errors(err) {
			write("error", *e)
			errors++
		}
		return errors, 0
	}
	for _, warning := range Lint(t) {
		if warning.Fails {
			write("error", *warning.fault())
			errors++
		} else {
			write("warning", *warning.fault())
			warnings++
		}
	}
	if errors == 0 {
		fmt.Fprintf(w, "%s: %s is sound\n", filename, t.Ref())
	}
	return errors, warnings
}

func (l *linter) evidence() {
	first := l.sources[0].addresses
	switch {
	case l.authority:
	case l.fewestSources < 2:
		l.warn(first.line, first.field, "may be a single source, which then decides alone", "list two or more, or give the list of sites min: 2; or say quorum: authority")
	case l.quorum != nil && l.quorum.tree.Expr().AsLiteral() == types.Int(1):
		l.warn(l.quorum.line, "quorum", "lets a single source decide alone", "use majority")
	case l.quorum == nil && slices.ContainsFunc(l.sources, func(g *sourceGroup) bool { return g.index }):
		l.warn(first.line, "quorum", "needs most of the sites to report, and most sites are silent on most stories", "give a number, such as quorum: 2")
	}
	if a := l.articles; a != nil && a.words == nil && slices.ContainsFunc(l.sources, func(g *sourceGroup) bool { return g.index }) {
		l.warn(a.patterns.line, "articles", "has no words, so the newest articles are read whatever they are about", "add words")
	}
}

// subject finds thresholds and payouts that validators would see.
func (l *linter) subject() {
	for i, f := range l.params.fields {
		isOfPeriod := usesOf(l.asks.programs()...).params&(1<<i) != 0 // That is meant to be asked about.
		if l.subjectUses.params&l.award.uses.params&(1<<i) != 0 && f.kind != zoneKind && !isOfPeriod {
			l.warn(l.award.line, "params."+f.name, "is read by the award and also by what validators are asked, so a model can lean toward it, and policies that differ in it share no hearing",
				"ask for the fact, and compare it with params."+f.name+" in the award alone")
		}
	}
}

// payments finds ways to pay twice for one thing.
func (l *linter) payments() {
	if l.pays == everyTime && l.pay != nil && l.pay.uses.args != 0 && l.pay.reads("state", "") {
		l.warn(l.pay.line, "settle.pay", "knows what it has paid by what the asker calls it, and a renewal empties the state",
			"ask when the thing happened, and add incident: {began: FIELD, within: 72h}")
	}
	for i, f := range l.params.fields {
		isSide := (f.kind == boolKind || f.kind == choiceKind) && l.award.uses.params&(1<<i) != 0
		if isSide && l.pays == onceInAll && l.AuditAll {
			l.warn(l.award.line, "params."+f.name, "looks like one side of a market, and a contract for each side can pay both",
				"make the market one contract, whose state records the outcome")
		}
	}
}

// fewestItems returns a lower bound on the length of a list expression.
func (t *Template) fewestItems(tree *ast.AST, e ast.Expr) int {
	if tree.GetType(e.ID()).Kind() == types.StringKind {
		return 1
	}
	switch e.Kind() {
	case ast.ListKind:
		return e.AsList().Size()
	case ast.SelectKind:
		field := e.AsSelect()
		if i := t.params.index(field.FieldName()); i >= 0 && field.Operand().AsIdent() == "params" {
			return int(t.params.fields[i].min)
		}
	case ast.ComprehensionKind: // A map adds to its result at every step; a filter may not.
		loop := e.AsComprehension()
		return t.fewestItems(tree, loop.IterRange()) * t.fewestItems(tree, loop.LoopStep())
	case ast.CallKind:
		switch args := e.AsCall().Args(); e.AsCall().FunctionName() {
		case operators.Add:
			return t.fewestItems(tree, args[0]) + t.fewestItems(tree, args[1])
		case operators.Conditional:
			return min(t.fewestItems(tree, args[1]), t.fewestItems(tree, args[2]))
		}
	}
	return 0
}

func (t *Template) lintRule(r *rule) (problem, fix string) {
	switch r.kind {
	case exactRule:
		if r.field.kind == textKind {
			return "needs two models to write the very same text", "use normalised, synonyms or a principle, or make the field a choice"
		}
		return "", ""
	case normalisedRule, synonymsRule, uncheckedRule:
		return "", ""
	case toleranceRule:
		if r.relative >= 0.25 || r.field.numeric() && r.absolute >= (r.field.max-r.field.min)/4 && r.absolute > 0 {
			return "is so wide that a wrong value would pass", "allow only as much as honest readings differ"
		}
	case predicateRule:
		if !r.predicate.reads("proposed", "") || !r.predicate.reads("own", "") {
			return "does not compare proposed with own", "use both in the predicate"
		}
	case principleRule, criteriaRule:
		if len(strings.Fields(r.text)) < 5 {
			return "is too brief for models to apply alike", "say what must hold, and what may differ"
		}
	}
	return "", ""
}

// lintAgreement finds rules under which honest sites and models would seldom agree.
func lintAgreement(r *rule) (problem, fix string) {
	const longestName = 100
	strict := r.kind == exactRule || r.kind == toleranceRule && r.absolute == 0 && r.relative == 0
	switch {
	case strict && r.field.kind == numberKind && !r.combined():
		return "needs sites to give the very same number, though they round differently", "allow for that with within, or say under combine how their numbers make one"
	case (strict || r.kind == toleranceRule && r.absolute < 60) && (r.field.kind == timeKind || r.field.kind == durationKind):
		return "needs sites to agree to the second", "allow for their rounding, as in within: 2h"
	case r.kind == normalisedRule && r.field.max > longestName:
		return "needs sites to use the same words in what may be a sentence", fmt.Sprintf("use a principle or a choice; or if it is a name, give it max: %d", longestName)
	case strict && r.field.kind == listKind:
		return "needs sites to list the same things in the same order", "ask for a count, or about one thing"
	}
	return "", ""
}
