package contract

import (
	"bytes"
	"slices"
)

// Most claims in a history are awarded nothing, and change nothing. These two let a back-test tell which it may pass over.

// AwardKey returns all that a vote's award depends on, besides its policy's params and whether it is covered. So where one
// covered vote is plainly awarded nothing, so is every other with its key. It is "" if more than that may count.
func (c *Case) AwardKey(vote Vote) string {
	t, statements := c.template, vote.statements()
	isTimed := t.premature != nil || t.earliest != nil || t.deadline != nil || t.award.readsClock
	if isTimed || t.hasPredicates || len(statements) != 1 || !c.Follows(vote) {
		return ""
	}
	p, fits := c.panelFor(vote)
	said := statements[0].body
	if !fits || said.bounded&t.awardReads != 0 || said.dated != t.Dated() {
		return ""
	}
	key := []byte{byte(p.sites()), byte(p.quorum()), byte(p.primary())}
	for _, voice := range vote.Voices {
		key = append(key, byte(voice.Kind), byte(len(voice.Statements)))
	}
	return string(c.args.appendSome(appendCounted(key, said.weighed), t.award.uses.args))
}

// IsSteady reports whether every award of nothing is sure to be settled, and to leave a state as it is.
func (t *Terms) IsSteady(state []byte) bool {
	template, s := t.template, &scope{terms: t}
	if template.updatesReadOutcome || readsOutcome(template.pay) {
		return false
	}
	next, err := template.advanceJSON(state, s)
	var paid int64
	if err == nil && template.pay != nil {
		paid, err = template.pay.evalInt(s)
	}
	return err == nil && paid == 0 && bytes.Equal(next, state)
}

// readsOutcome reports whether an expression reads more of one than its award and what is paid.
func readsOutcome(p *program) bool {
	return slices.ContainsFunc([]string{"answer", "args", "asked", "today"}, func(name string) bool { return p.reads(name, "") })
}
