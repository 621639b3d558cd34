package accounts

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Claims come in any order, and a limit may be raised between two incidents. So each limit
// under which something is settled has a state of its own, a [contract.Tab], which leaves out
// the incidents that began later. The last tab of a period has them all.

// maxLimits bounds the tabs of one period, and so the work of settling.
const maxLimits = 16

// checkLimits refuses an amendment that would give its period too many limits, or a higher deductible.
func (c *Contract) checkLimits(v *visit, template *Template, terms *contract.Terms, from int64) *Refusal {
	var earlier []*contract.Terms
	limits, later := 1, terms
	for i := len(c.History) - 1; ; i = c.parent(i) {
		r := &c.History[i]
		if r.Params != nil || r.Kind == record.Renew {
			before, err := v.bind(template, c.Params(i))
			if err != nil {
				return refusal(Invalid, "params", "%v", err)
			}
			if !before.SameLimits(later) {
				limits, later = limits+1, before
			}
			if r.From < from { // or they are replaced before their time
				earlier = append(earlier, before)
			}
			from = min(from, r.From)
		}
		if limits > maxLimits {
			return refusal(Forbidden, "params", "a period of cover may have %d different limits; end it, and renew the policy with these", maxLimits)
		}
		if r.Kind == record.Create || r.Kind == record.Renew {
			break
		}
	}
	if template.parsed.Sole() || earlier == nil {
		return nil
	}
	earlier = slices.CompactFunc(earlier, (*contract.Terms).SameLimits)
	v.work += 4 * time.Duration(1+len(earlier)) * template.parsed.Work.Deductible
	if err := terms.MayFollow(earlier); err != nil {
		return refusal(Invalid, "params", "%v", err)
	}
	return nil
}

// tabWork is about the most time that a period's tabs add to settling.
func (c *Contract) tabWork(template *contract.Template, revision int) time.Duration {
	n := time.Duration(len(c.tabs(revision)))
	work := (n*n-1)*template.Work.Settle + (n-1)*time.Duration(len(c.Params(revision))+contract.MaxState)*byteWork
	if revision > 0 {
		work += template.Work.Deductible
	}
	return work
}

// tabOf returns the revision that holds the state which another one sees.
func (c *Contract) tabOf(revision int) int {
	for c.History[revision].State == nil {
		revision = c.parent(revision)
	}
	return revision
}

func (c *Contract) tab(revision int, terms *contract.Terms) contract.Tab {
	r := &c.History[revision]
	return contract.Tab{Terms: terms, State: c.History[c.tabOf(revision)].State, Amended: r.Kind == record.Amend, Borne: r.Borne}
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
	own := ruling.Terms
	for c.History[own].State == nil && (asCase.Template().Sole() || asCase.Terms(own).SameLimits(asCase.Terms(c.parent(own)))) {
		own = c.parent(own)
	}
	holders, tabs := []int{own}, []contract.Tab{c.tab(own, asCase.Terms(ruling.Terms))}
	for _, i := range c.tabs(own) {
		if i > own {
			terms, _ := asCase.Template().Rebind(c.Params(i)) // they were bound when it was made
			holders, tabs = append(holders, i), append(tabs, c.tab(i, terms))
		}
	}
	next, paid, err := asCase.SettleTabs(ruling, answer, due, tabs)
	for i, tab := range next {
		if r := &c.History[holders[i]]; !bytes.Equal(tab.State, tabs[i].State) || tab.Borne != tabs[i].Borne {
			r.State, r.Borne, changed = tab.State, tab.Borne, true
		}
	}
	return paid, changed, err
}
