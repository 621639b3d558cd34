package contract

import (
	"slices"
	"strings"
)

// MissingPeriod returns the field by which a template's award asks whether something happened in time, if it
// has no `period`, or else "". Such a market takes whichever occurrence was reported last, before or after its days.
func (t *Template) MissingPeriod() string {
	if t.asks.from != nil || t.Dated() || !t.usesModel() || !t.Sole() && t.deadline == nil {
		return ""
	}
	for _, f := range t.answer.fields {
		if f.temporal() && t.award.reads("answer", f.name) {
			return f.name
		}
	}
	return ""
}

// market finds ways in which one closes on the wrong side, or never.
func (l *linter) market() {
	if field := l.MissingPeriod(); field != "" {
		l.warn(l.award.line, "award", "goes by answer."+field+", but validators are told of no period, so a report of an earlier or a later occurrence can decide it",
			"make "+field+" a time, and add period: {of: "+field+", from: FIRST_DAY, until: LAST_DAY, zone: ZONE}")
	}
	if !l.Sole() || !l.AuditAll || l.authority || l.ReadsWork || !l.usesModel() {
		return
	}
	for _, r := range l.rules {
		if r.field.numeric() && r.field.takesBounds && !r.combined() && l.award.reads("answer", r.field.name) {
			l.warn(r.line, "equivalence."+r.field.name, "leaves the market open if sites give different figures, though all are on one side of its line",
				"add combine: {"+r.field.name+": interval}")
		}
	}
}

// calendarFunctions finds an award that cannot be worked out on a report that gives no day.
func (l *linter) calendarFunctions() {
	for i, f := range l.answer.fields {
		if l.usesModel() && l.isPast(i) && l.calendar.cycles&(1<<i) != 0 {
			l.warn(l.award.line, "award", "puts answer."+f.name+" through a calendar function such as weekday or clock, so a report that dates it vaguely cannot be worked out",
				"compare it with fixed moments, or ask the model for that fact in a field of its own")
		}
	}
}

// earthquakes finds a reading of the USGS's kind of feed that does not ask whether a person has reviewed a figure.
func (l *linter) earthquakes() {
	isMagnitude := func(path []string) bool { return slices.Equal(path, []string{"properties", "mag"}) }
	readsStatus := func(p *program) bool {
		return p != nil && (strings.Contains(p.source, "reviewed") || strings.Contains(p.source, "automatic"))
	}
	for _, g := range l.sources {
		if g.mapping != nil && slices.ContainsFunc(g.mapping.paths, isMagnitude) && !slices.ContainsFunc(g.mapping.programs(), readsStatus) {
			l.warn(g.selectorLine, "sources", "pays on an earthquake's automatic magnitude, which may be a duplicate, far out, or false",
				"go by the rows whose status is reviewed, as the example earthquake_cover does")
		}
	}
}
