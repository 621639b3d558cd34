package accounts

import (
	"bytes"
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Claims come in any order, and a limit may be raised between two incidents. So each limit
// under which something is settled has a state of its own, a [contract.Tab], which leaves out
// the incidents that began later. The last tab of a period has them all.

// maxTabs bounds the work of settling. Further limits in one period share the tab before them.
const maxTabs = 8

// tabOf returns the revision that holds the state which another one sees.
func (c *Contract) tabOf(revision int) int {
	for c.History[revision].State == nil {
		revision = c.parent(revision)
	}
	return revision
}

// tabs returns the revisions that hold a state in the same period as one, in order.
func (c *Contract) tabs(revision int) []int {
	first := c.tabOf(revision)
	for c.History[first].Kind == record.Amend {
		first = c.tabOf(c.parent(first))
	}
	tabs := []int{first}
	for i := first + 1; i < len(c.History); i++ {
		if r := &c.History[i]; r.Kind == record.Amend && r.State != nil && slices.Contains(tabs, c.tabOf(c.parent(i))) {
			tabs = append(tabs, i)
		}
	}
	return tabs
}

// State returns the state of the whole period that a revision belongs to.
func (c *Contract) State(revision int) []byte { return c.History[slices.Max(c.tabs(revision))].State }

// settle pays what is due under a ruling, and reports whether the contract, which must be the caller's own copy, has changed.
func (c *Contract) settle(asCase *contract.Case, ruling contract.Ruling, answer contract.Answer, due int64) (paid int64, changed bool, err error) {
	tabs, own := c.tabs(ruling.Terms), c.tabOf(ruling.Terms)
	state := c.History[own].State
	if len(tabs) < maxTabs {
		own = ruling.Terms
		for c.History[own].State == nil && asCase.SameLimits(own, c.parent(own)) {
			own = c.parent(own)
		}
	}
	holders := []int{own}
	var later []contract.Tab
	for _, i := range tabs {
		if i > own {
			terms, _ := asCase.Template().Rebind(c.Params(i)) // they were bound when it was made
			holders, later = append(holders, i), append(later, contract.Tab{Terms: terms, State: c.History[i].State})
		}
	}
	next, paid, err := asCase.SettleTabs(ruling, answer, due, state, later)
	for i, holder := range holders[:len(next)] {
		if !bytes.Equal(c.History[c.tabOf(holder)].State, next[i]) {
			c.History[holder].State, changed = next[i], true
		}
	}
	return paid, changed, err
}
