package upgrade

import "github.com/tallyhall/tallyhall/internal/accounts"

// A mending is a rule that this release has changed. The report names each policy that it may treat differently.
type mending struct {
	touches func(*accounts.Books, *accounts.Contract) bool
	notice  string // for the policy's owner: a whole sentence about "these" policies, without its full stop
}

// mended has a line for each. CHANGELOG.md says the same at more length.
var mended = []mending{
	{hasAdjuster, "A ruling on these now counts for the whole of its day, cannot move a signed date, and stands against news of another loss"},
	{hasShortClause, "These have an hours clause that is shorter than a day can be, so a loss that is dated by a running day now takes up all of it"},
	{hasLedgerAndChanges, "The terms of these have changed, so a claim is now unresolved while earlier terms may owe more, and a retry after a keep asks both editions"},
}

func hasAdjuster(_ *accounts.Books, c *accounts.Contract) bool { return c.Adjuster != "" }

func hasShortClause(books *accounts.Books, c *accounts.Contract) bool {
	const longestDay = 50 * 60 * 60 // seconds, from its start in the first zone to its end in the last
	t := books.Template(c.Template).Parsed()
	return t.PaysByIncident() && !t.Zoned() && t.IncidentAt(0).Within < longestDay
}

func hasLedgerAndChanges(books *accounts.Books, c *accounts.Contract) bool {
	return (len(c.History) > 1 || len(c.Moves) > 0) && books.Template(c.Template).Parsed().PaysByIncident()
}

func noticesFor(books *accounts.Books, policy *accounts.Contract) (notices []string) {
	for _, m := range mended {
		if m.touches(books, policy) {
			notices = append(notices, m.notice)
		}
	}
	return notices
}
