package contract

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Outdated says why a template can no longer be published, or is nil. [Parse] takes all that an earlier
// release did, so such a template can still be stored, and its policies need a move to another.
func (t *Template) Outdated() *Error {
	return cmp.Or(t.CheckZone(), t.CheckExact(), t.CheckSelectors())
}

// MayMove checks a move to other terms. A policy keeps its state and its ledger, so those must mean the same afterward.
func (t *Terms) MayMove(next *Terms) error {
	was, now := t.template, next.template
	var field string
	switch {
	case cmp.Or(was.pays, everyTime) != cmp.Or(now.pays, everyTime):
		field = "pays"
	case was.beginningKind() != now.beginningKind():
		field = "the type of incident.began"
	case was.sameWithin != now.sameWithin:
		field = "incident.within"
	case was.beginningKind() == dateKind && t.incidentZone() != next.incidentZone():
		field = "the incident's zone"
	case was.InOrder != now.InOrder:
		return &Error{Field: "order", Problem: "cannot change in a move, since the questions of all editions stand in one line", Fix: "keep it as the policy has it under " + was.Ref()}
	case !was.state.holdsSame(now.state):
		field = "the fields of state"
	default:
		return nil
	}
	return &Error{Field: field, Problem: "cannot change in a move, since what has been paid is kept by it", Fix: "keep it as the policy has it under " + was.Ref()}
}

func (t *Template) beginningKind() kind {
	if !t.Dated() {
		return ""
	}
	return t.answer.fields[t.began].kind
}

func (t *Terms) incidentZone() string {
	return cmp.Or((&Case{template: t.template, cover: Cover{{Terms: t}}}).zone(), "UTC")
}

// holdsSame reports whether two shapes admit the same values.
func (s *shape) holdsSame(other *shape) bool {
	if s == nil || other == nil {
		return s == other
	}
	sameField := func(i, j int) bool { return s.fields[i].holdsSame(other.fields[j]) }
	return s.name == other.name && s.kind == other.kind && s.min == other.min && s.max == other.max &&
		slices.Equal(s.choices, other.choices) && s.item.holdsSame(other.item) && slices.EqualFunc(s.sorted, other.sorted, sameField)
}

// WhyMovesNeedConsent says why no move can leave earlier losses as they were, or is "".
func (t *Template) WhyMovesNeedConsent() string {
	switch {
	case t.Sole():
		return "the policy pays once"
	case !t.Dated():
		return "the policy dates no incident"
	case !t.PaysByIncident():
		return "the policy pays every claim"
	case t.RationsByState():
		return "settle.pay reads the state"
	}
	return ""
}

// UpdatesStateAs reports whether two templates with the same fields of state have the same settle.state.
func (t *Template) UpdatesStateAs(other *Template) bool {
	return slices.EqualFunc(t.state.sorted, other.state.sorted, func(i, j int) bool {
		ours, theirs := t.update[i], other.update[j]
		return ours == theirs || ours != nil && theirs != nil && ours.source == theirs.source
	})
}

// Members are those of a JSON object.
type Members = map[string]json.RawMessage

// Amendable returns those of some changed params that an amendment could change, after a move from another template.
func (t *Template) Amendable(from *Template, changed Members) Members {
	amendable, fixed := Members{}, t.fixedParams()|t.payParams()
	for i, f := range t.params.fields {
		was := from.params.index(f.name)
		if changed[f.name] != nil && fixed&(1<<i) == 0 && was >= 0 && from.params.fields[was].kind == f.kind {
			amendable[f.name] = changed[f.name]
		}
	}
	return amendable
}

// Carry returns params that were bound to any template, without those that this one lacks, and with some changed.
func (t *Template) Carry(params []byte, changed Members) []byte {
	return t.params.carry(params, changed)
}

// Follow returns params with the changes that lie between two others, of any template, but for those that this one lacks or fixes.
func (t *Template) Follow(params, before, after []byte) []byte {
	var was, now Members
	_, _ = json.Unmarshal(t.Carry(before, nil), &was), json.Unmarshal(t.Carry(after, nil), &now) // they have been bound
	maps.DeleteFunc(now, func(name string, value json.RawMessage) bool {
		return slices.Equal(value, was[name]) || t.fixedParams()&(1<<t.params.index(name)) != 0
	})
	return t.Carry(params, now)
}

// CarryArgs returns args that any template has taken, without those that this one lacks.
func (t *Template) CarryArgs(args []byte) []byte { return t.args.carry(args, nil) }

// TakesArgsOf reports whether a template has each of another's args, and requires just those that the other does.
func (t *Template) TakesArgsOf(other *Template) bool {
	isNewDemand := func(own *shape) bool { return own.isRequired() && other.args.index(own.name) < 0 }
	return !slices.ContainsFunc(t.args.fields, isNewDemand) && !slices.ContainsFunc(other.args.fields, func(theirs *shape) bool {
		i := t.args.index(theirs.name)
		return i < 0 || !t.args.fields[i].holdsSame(theirs) || theirs.isRequired() != t.args.fields[i].isRequired()
	})
}

func (s *shape) isRequired() bool { return s.fallback == nil && !s.optional }

func (s *shape) carry(object []byte, changed Members) []byte {
	carried := Members{}
	_ = json.Unmarshal(object, &carried)    // they have been bound
	if carried == nil && len(changed) > 0 { // They are null, which binds as the defaults.
		carried = Members{}
	}
	maps.DeleteFunc(carried, func(name string, _ json.RawMessage) bool { return s.index(name) < 0 })
	maps.Copy(carried, changed)
	object, _ = json.Marshal(carried) // it has just been decoded
	return object
}

// AnyArgs returns args that the template takes, for a question that will not be heard.
func (t *Template) AnyArgs() []byte { return []byte(t.args.least()) }

// least returns, as JSON, the plainest value of a shape that args may have.
func (s *shape) least() string {
	switch s.kind {
	case boolKind:
		return "false"
	case intKind, numberKind:
		return strconv.FormatFloat(min(max(0, s.min), s.max), 'f', -1, 64)
	case choiceKind:
		return string(appendText(nil, s.choices[0]))
	case listKind:
		return "[" + strings.Join(slices.Repeat([]string{s.item.least()}, int(s.min)), ",") + "]"
	case objectKind:
		var members []string
		for _, f := range s.fields {
			if f.fallback == nil && !f.optional {
				members = append(members, strconv.Quote(f.name)+":"+f.least())
			}
		}
		return "{" + strings.Join(members, ",") + "}"
	}
	texts := map[kind]string{timeKind: "2000-01-01T00:00:00Z", dateKind: "2000-01-01", durationKind: "0s", zoneKind: "UTC"}
	return strconv.Quote(cmp.Or(texts[s.kind], strings.Repeat("x", max(1, int(s.min)))))
}
