package upgrade

import "github.com/tallyhall/tallyhall/internal/accounts"

// A mending is a rule that this release has changed. The report names each policy that it may treat differently.
type mending struct {
	touches func(*accounts.Books, *accounts.Contract) bool
	notice  string // for the policy's owner: a whole sentence about "these" policies, without its full stop
}

// mended has an entry for each. CHANGELOG.md says the same at more length.
var mended = []mending{
	{
		func(_ *accounts.Books, p *accounts.Contract) bool { return p.Adjuster != "" },
		"A ruling on these now counts for the whole of its day, cannot move a signed date, and stands against news of another loss",
	},
	{
		func(b *accounts.Books, p *accounts.Contract) bool {
			const longestDay = 50 * 60 * 60 // seconds, from its start in the first zone to its end in the last
			t := b.Template(p.Template).Parsed()
			return t.PaysByIncident() && !t.Zoned() && t.IncidentAt(0).Within < longestDay
		},
		"These have an hours clause that is shorter than a day can be. A loss that is dated by a running day could be paid twice, and now takes up all of that day",
	},
	{
		func(b *accounts.Books, p *accounts.Contract) bool {
			return (len(p.History) > 1 || len(p.Moves) > 0) && b.Template(p.Template).Parsed().PaysByIncident()
		},
		"The terms of these have changed. A claim is now unresolved while earlier terms may owe more, and a retry after a keep asks both editions",
	},
	{
		(*accounts.Books).IsCheckedOffSchedule,
		"These are watched, and have a deadline, a not_before, or no incident. Their watches now check at those moments and when cover ends, and may claim what they used to miss",
	},
	{
		func(b *accounts.Books, p *accounts.Contract) bool {
			return b.Template(p.Template).Parsed().ReadsByModel()
		},
		"These have pages read by a model. An hour with no zone, a rounded figure, a rewritten article or a list that may have lost a report can now leave a claim unresolved that was paid or denied",
	},
	{
		func(b *accounts.Books, p *accounts.Contract) bool {
			return b.Template(p.Template).Parsed().FindsArticlesOfPeriod()
		},
		"These now have articles read from all of their period. East of UTC, the reports of its first hours were skipped, so check any that closed on No",
	},
	{
		func(_ *accounts.Books, p *accounts.Contract) bool { return len(p.Moves) > 0 && hasClaimants(p) },
		"These have claimants, and have been moved. A claimant's consent could set the params of a move that had none, and no longer can. Check their params",
	},
}

func noticesFor(books *accounts.Books, policy *accounts.Contract) (notices []string) {
	for _, m := range mended {
		if m.touches(books, policy) {
			notices = append(notices, m.notice)
		}
	}
	return notices
}
