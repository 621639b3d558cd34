package hall

import (
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
)

// limits returns a new question's. What a watch asks is heard afresh, since a
// hearing from before the news would settle it for good.
func (h *Hall) limits(ask *accounts.Ask) certificate.Limits {
	limits := h.cfg.Limits(ask.Case.Template())
	limits.Sure, limits.Check = ask.Sure, ask.Check
	if ask.App == accounts.Watcher {
		limits.MaxAge = 0
	}
	if ask.Check {
		limits.Patience, limits.Thrifty = ask.Patience, true
	}
	return limits
}

// tellWatches reports how their checks came out, and which of their claims got no answer.
func (h *Hall) tellWatches(checked, ended []*certificate.Question) {
	for _, q := range checked {
		asCase, found := h.Case(q), accounts.Finding{Trouble: q.Reason, Split: q.Cause == certificate.Disagreement, Tokens: q.Tokens}
		if outcome := q.Outcome(); outcome != nil && q.Reason == "" {
			found.Answer, _ = asCase.Template().ParseResult(outcome.Answer) // the kernel wrote it
			found.Sure = q.Sure
		}
		h.books.Checked(askOf(q, asCase, 0), found)
	}
	for _, q := range ended {
		if q.Status == certificate.Undetermined {
			h.books.Undetermined(askOf(q, nil, 0), q.Cause == certificate.Fault)
		}
	}
}
