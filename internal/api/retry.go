package api

import (
	"strings"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A retry is an ordinary question whose key names the claim that it takes up. So its id is known, and the hall keeps nothing for it.

// isToRetry reports whether an ended claim is unresolved, and neither its asker nor the reader has retried it, nor an adjuster ruled on it.
// A payer's retry leaves the claim in its asker's list, since the payer may have chosen the moment and the sources.
func (r *reader) isToRetry(q *client.Question) (bool, error) {
	if q.Outcome != client.OutcomeUnresolved || q.IsOneOff() || q.RulingOf() != "" || isSequel(q) && !r.retriesKeptEdition(q) {
		return false, nil
	}
	if _, ruling, err := r.rulingOn(q); err != nil || resolves(ruling) {
		return false, err
	}
	for _, app := range []string{r.app, q.App} {
		seen, err := r.server.look(record.QuestionFor(app, client.RetryKey(q.ID)), false)
		if err != nil || seen.stage != unknown {
			return false, err
		}
	}
	return true, nil
}

// isSequel reports whether a question only puts another to an earlier edition, whose sources are probably gone, or only tells of a policy that needs a move.
func isSequel(q *client.Question) bool {
	id, rest, _ := strings.Cut(q.Key, "/")
	_, err := record.ParseQuestionID(id)
	return err == nil && strings.Contains(rest, "edition-") || q.App == accounts.Watcher && strings.HasSuffix(rest, "needs_move")
}

// retriesKeptEdition reports whether a sequel is a retry's, under an edition that was kept. No other edition can pay a loss of its time.
func (r *reader) retriesKeptEdition(q *client.Question) (isKept bool) {
	retried, _, _ := strings.Cut(q.Key, "/")
	r.server.backend.Read(func(h *hall.Hall) {
		c := h.Books().Peek(q.Contract)
		own := editionAsked(q, c)
		isKept = q.Key == sequelKey(retried, own) && wasKept(c, own)
	})
	return isKept
}
