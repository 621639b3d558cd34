package api

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A claim and its retries are one case. It is on the adjuster's list once, and only while it is unresolved.
// That decides only a list: any unresolved claim can still be ruled on by its id, so no retry takes a right away.

// mostInACase bounds the reading for one row of a list. A claim whose case is longer may be listed needlessly.
const mostInACase = 64

// A claimsCase finds the questions that repeat one claim, by their keys.
type claimsCase struct {
	*reader
	claim    *client.Question
	editions *accounts.Contract // has only its policy's moves
	apps     []string           // that could have retried it
}

// isToRule reports whether an ended claim awaits the ruling of an adjuster that its policy has.
func (r *reader) isToRule(q *client.Question) (bool, error) {
	if q.Outcome != client.OutcomeUnresolved {
		return false, nil
	}
	var found *claimsCase
	r.server.backend.Read(func(h *hall.Hall) {
		if !awaitsRuling(unresolved(h, q)) {
			return
		}
		if c := h.Books().Peek(q.Contract); c.Adjuster != "" {
			found = &claimsCase{reader: r, claim: q, editions: &accounts.Contract{Moves: slices.Clone(c.Moves)}, apps: c.Sides()}
		}
	})
	if found == nil {
		return false, nil
	}
	isTaken, err := found.isTakenOver()
	return !isTaken, err
}

// isTakenOver reports whether another question in the case has resolved the claim, or stands for it on the list.
func (c *claimsCase) isTakenOver() (bool, error) {
	members, seen := []*client.Question{c.claim}, map[record.QuestionID]bool{}
	for i := 0; i < min(len(members), mostInACase); i++ {
		for _, id := range c.neighbours(members[i]) {
			if seen[id] || id.String() == c.claim.ID {
				continue
			}
			seen[id] = true
			other, err := c.server.look(id, false)
			if err != nil {
				return false, err
			} else if !other.question.Status.Ended() || !repeats(&other.question, c.claim) {
				continue
			}
			if takes, err := c.takesOver(&other.question); takes || err != nil {
				return takes, err
			}
			members = append(members, &other.question)
		}
	}
	return false, nil
}

// neighbours returns the id of the claim that a question retries, if any, and every id that a retry of it could have.
func (c *claimsCase) neighbours(q *client.Question) (ids []record.QuestionID) {
	retried, _, _ := strings.Cut(q.Key, "/")
	if id, err := record.ParseQuestionID(retried); err == nil && strings.HasPrefix(q.Key, client.RetryKey(retried)) {
		ids = append(ids, id)
	}
	for _, app := range c.apps {
		ids = append(ids, record.QuestionFor(app, client.RetryKey(q.ID)))
		if own := editionAsked(q, c.editions); own <= len(c.editions.Moves) {
			ids = append(ids, record.QuestionFor(app, sequelKey(q.ID, own)))
		}
	}
	return ids
}

// takesOver goes only by questions under the claim's own edition, if that still counts, since the payer alone may have chosen another.
// An earlier question says nothing of a loss that began after it, unless its ruling pays.
func (c *claimsCase) takesOver(other *client.Question) (bool, error) {
	own := editionAsked(c.claim, c.editions)
	if editionAsked(other, c.editions) != own && !c.editions.Withdrawn(c.editions.Edition(own-1)) {
		return false, nil
	}
	isLater := cmp.Or(other.AskedAt.Compare(c.claim.AskedAt), cmp.Compare(other.ID, c.claim.ID)) > 0
	if other.Outcome != client.OutcomeUnresolved {
		return isLater, nil
	}
	awaits, ruling, err := c.rulingOn(other)
	switch {
	case ruling == nil:
		return isLater && awaits, err
	case isLater:
		return resolves(ruling), nil
	}
	return resolves(ruling) && ruling.Outcome != client.OutcomeDenied, nil
}

// repeats reports whether two questions make the same claim, under any editions. Anyone can choose a key that looks like a retry's.
func repeats(a, b *client.Question) bool {
	argsOf := func(q *client.Question) (args map[string]any) {
		_ = json.Unmarshal(q.Args, &args) // They were taken.
		delete(args, accounts.EditionArg)
		return args
	}
	return a.Contract == b.Contract && slices.Equal(a.Links, b.Links) && reflect.DeepEqual(argsOf(a), argsOf(b))
}
