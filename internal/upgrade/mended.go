package upgrade

import "github.com/tallyhall/tallyhall/internal/accounts"

// A mending is a rule that this release has changed. The report names each policy that it may treat differently.
type mending struct {
	touches func(*accounts.Books, *accounts.Contract) bool
	notice  string // for the policy's owner: a whole sentence about "these" policies, without its full stop
}

// mended has a line for each. CHANGELOG.md says the same at more length.
var mended = []mending{}

func noticesFor(books *accounts.Books, policy *accounts.Contract) (notices []string) {
	for _, m := range mended {
		if m.touches(books, policy) {
			notices = append(notices, m.notice)
		}
	}
	return notices
}
