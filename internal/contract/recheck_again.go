package contract

import (
	"errors"
	"slices"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// ErrWithdrawn means that data no longer gives a report, and has not just moved on past it.
var ErrWithdrawn = errors.New("its data still covers the time of the report, and no longer gives it")

// MapAgain is [Case.Map] for an appeal against a report that a sure count has seen, or just that if report is zero.
//
// Where the sources give the greatest of several incidents, one that began after the question takes the report's place without
// correcting it, and hides whether it was corrected. So such incidents are left out.
// Silence would uphold the report, so only data that has rolled past it can be silent. Any other gives [ErrWithdrawn].
// It is silent though it keeps rows that were seen beside the report, or have other ids: see [Case.Beside].
func (c *Case) MapAgain(i int, values []any, report Answer, beside []string) (Answer, error) {
	t := c.template
	found, err := c.Map(i, values)
	if err != nil || report.IsZero() {
		return found, err
	}
	own := idsAmong(beside, i)
	fate := c.fateOf(i, values, own)
	if others := c.withoutCloseRows(i, values, report, beside); fate != rowStays && len(others) < len(values) {
		return c.MapAgain(i, others, report, beside)
	}
	hasOnlyOthers := fate == rowGone || fate == rowUnknown && c.keepsOnlyOthers(i, values, report, beside)
	if hasOnlyOthers && !c.withdraws(i, values, report, own) {
		return NothingReported, nil
	}
	if !t.BeginTogether(found, report) && (fate == rowStays || fate == rowUnknown && t.Spans()) {
		if moved := c.movedOut(i, values, report, own); !moved.IsZero() {
			return moved, nil
		}
	}
	if began := t.Span(found).First; t.Spans() && t.beginsAfter(began, report) && c.afterAsking(c.onClock(began)) {
		earlier, err := c.untilAsked().Map(i, values)
		if err != nil || earlier.Inconclusive() == "" {
			return earlier, err
		}
	}
	if c.Misses(found, report) && c.withdraws(i, values, report, own) {
		return Answer{}, ErrWithdrawn
	}
	return found, nil
}

// movedOut returns what a report's own row now gives, if it still begins within the tolerance, and only the times that the question
// names leave it out. Whoever asks chooses those, so a payer could otherwise have any slight revision pass for a withdrawal.
func (c *Case) movedOut(i int, values []any, report Answer, own []string) Answer {
	t := c.template
	m, s, reader := c.readAgain(i, values)
	rows := slices.DeleteFunc(slices.Clone(values), func(value any) bool {
		if s.row, _ = reader.read(value); s.row == nil || len(own) > 0 && !overlap(reader.idsOf(i, value), own) {
			return true
		}
		s.rows = newList([]ref.Val{s.row})
		began, isDated := m.beginning(t, s)
		return !isDated || !t.BeginsWith(report, Span{First: began, Last: began})
	})
	if kept, _ := c.Map(i, rows); len(rows) == 0 || kept != NothingReported {
		return Answer{}
	}
	moved, err := c.atAnyTime().Map(i, rows)
	if err != nil || !t.BeginTogether(moved, report) {
		return Answer{}
	}
	return moved
}

// withdraws reports whether data that does not give a report should still do so. If rows are dated, that is when one is as
// old as the report or has one of its own ids, whatever `where` makes of it, and none that is kept gives the report. Otherwise it is when any is left that names no other subject.
func (c *Case) withdraws(i int, values []any, report Answer, own []string) (withdraws bool) {
	t := c.template
	m, s, reader := c.readAgain(i, values)
	for _, value := range values {
		if s.row, _ = reader.read(value); s.row == nil {
			return true
		}
		kept, _ := evalOr(m.where, types.True, s)
		s.rows = newList([]ref.Val{s.row})
		began, isDated := m.beginning(t, s)
		if !isDated || t.Span(report) == (Span{}) {
			withdraws = withdraws || !m.isOfAnother(s)
			continue
		}
		if t.beginsAfter(began, report) && !overlap(reader.idsOf(i, value), own) {
			continue
		}
		if kept == types.True {
			if alone, err := m.answerOf(t, s); err == nil && t.Satisfies(alone, report) {
				return false
			}
		}
		withdraws = true
	}
	return withdraws
}

// readAgain prepares to go through values that have been mapped, a row at a time.
func (c *Case) readAgain(i int, values []any) (*mapping, *scope, *rowReader) {
	s, d := c.scope(), c.dating()
	var b Brief
	_ = c.template.listSources(&b, s) // It has done so before.
	s.meter.left = 2 * maxDataSteps
	return b.readings[i].group.mapping, s, newRowReader(b.readings[i].group.mapping, b.Request(i).Select, values, s, &d)
}

// isOfAnother reports whether a scope's row names another subject than the question's.
func (m *mapping) isOfAnother(s *scope) bool {
	return slices.ContainsFunc(m.naming, func(p *program) bool {
		isNamed, _ := p.eval(s) // What fails shows nothing.
		return isNamed == types.False
	})
}

// namingParts returns the conditions of a `where` that name its subject. Those read a param or an arg, and are no
// mere bounds. A row that fails any other, such as a status or a floor, may be the report's own, withdrawn.
func (p *parser) namingParts(where *program, e ast.Expr, vs vars) []*program {
	switch call := e.AsCall(); call.FunctionName() {
	case operators.LogicalAnd:
		return append(p.namingParts(where, call.Args()[0], vs), p.namingParts(where, call.Args()[1], vs)...)
	case operators.Less, operators.LessEquals, operators.Greater, operators.GreaterEquals, operators.NotEquals:
		return nil
	}
	text, _ := cel.ExprToString(e, where.tree.SourceInfo()) // What cannot be written does not compile.
	part, bad := p.objects.compile(text, vs, types.BoolType)
	if bad != nil || part.uses == (uses{}) {
		return nil
	}
	return []*program{part}
}

// beginning returns when the incident of some rows began, in seconds.
func (m *mapping) beginning(t *Template, s *scope) (_ int64, isDated bool) {
	if t.began < 0 || m.answer[t.began] == nil {
		return 0, false
	}
	began, _ := m.answer[t.began].eval(s) // If that fails, so does the answer.
	if moment, isMoment := began.(types.Timestamp); isMoment {
		return moment.Unix(), true
	}
	answer, err := m.answerOf(t, s)
	if err != nil {
		return 0, false
	}
	return t.Span(answer).First, t.Span(answer) != Span{}
}

// beginsAfter reports whether a beginning is later than a report's, by more than the tolerance.
func (t *Template) beginsAfter(began int64, report Answer) bool {
	own := t.Span(report)
	return own != Span{} && began > own.Last && !t.MayBeOne(own, Span{First: began, Last: began})
}

// untilAsked returns the same question, about the incidents that had begun when it was asked.
func (c *Case) untilAsked() *Case {
	t := c.template
	return c.withArgs(func(given *object) {
		given.values[t.args.index(t.span[1])] = types.Timestamp{Time: c.asked.Truncate(time.Second).Add(time.Second)}
	})
}

// atAnyTime returns it without the times and dates that it need not have named.
func (c *Case) atAnyTime() *Case {
	return c.withArgs(func(given *object) {
		for i, arg := range c.template.args.fields {
			if (arg.kind == timeKind || arg.kind == dateKind) && !arg.isRequired() {
				given.values[i] = nil
			}
		}
	})
}

func (c *Case) withArgs(change func(given *object)) *Case {
	other, given := c.copy(), newObject(c.template.args)
	other.known.Store(0) // Its args may name other sites.
	c.args.unpack(given, allFields)
	change(given)
	other.args = packFields(given)
	return other
}
