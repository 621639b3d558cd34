package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A stage is how far a question has got at this node.
type stage int

const (
	unknown stage = iota
	open
	unsealed // it has ended, but that cannot be proved yet
	sealed
)

// A questionView is a question as this node had it at one instant.
type questionView struct {
	stage    stage
	question client.Question
	record   *certificate.Question // if it was asked for, and is still kept
	encoded  []byte                // once sealed
}

// readOptions say what a reader wants of a question.
type readOptions struct {
	id      record.QuestionID
	until   client.Until
	timeout time.Duration
	record  bool
	terms   bool    // of its contract are shown too, and a sponsor may not see those
	reader  *reader // who must be allowed to see it; nil for the reply to a write
	fresh   bool    // the node has synced since the request arrived

	challenge *record.Challenge // if an open question is to be proved
}

// find returns a question once it has got far enough, or the timeout ends.
//
// A sealed result is true for ever, so it is served at once. Anything less may
// be out of date, and is served only from state that is at least as new as the
// read itself. That is why a status never goes backward from node to node.
func (s *server) find(ctx context.Context, want readOptions) (found questionView, _ error) {
	changed, stop := s.backend.Watch(want.id)
	defer stop()
	look := func() (questionView, error) {
		seen, err := s.look(want.id, want.record)
		if err == nil && want.reader != nil && seen.question.ID != "" {
			err = want.reader.permitQuestion(ctx, &seen.question, want.terms)
		}
		return seen, err
	}
	seen, err := look()
	if err != nil || seen.stage == sealed {
		return seen, err
	}

	limit := syncLimit
	if want.until != client.Now {
		limit = want.timeout + waitSlack
		leave, refusal := visitOf(ctx).linger()
		if refusal != nil {
			return questionView{}, refusal
		}
		defer leave()
	}
	call := ctx // Each later wait for the log has a limit of its own.
	ctx, cancel := untilDue(ctx, limit)
	defer cancel()
	synced := make(chan error, 1)
	prover := s.proverFor(ctx, want)
	provesNow := seen.stage == open || want.provesUnknown(ctx)
	var fresh, late bool
	switch {
	case want.fresh:
		synced <- nil
	case want.challenge != nil && provesNow:
		go func() { _, err := prover(); synced <- err }()
	default:
		go func() { synced <- s.catchUp(ctx) }()
		defer func() {
			if fresh && found.stage != sealed { // A result that was waited for must not wait for another nonce.
				showsUnsealed(ctx)
			}
		}()
	}
	timeout := time.NewTimer(want.timeout)
	defer timeout.Stop()

	var latest questionView // the last fresh one, while it was open
	for {
		select {
		case <-changed:
		case <-timeout.C:
			late = true
		case err := <-synced:
			if err != nil {
				return questionView{}, err
			}
			fresh = true
		case <-ctx.Done():
			return questionView{}, unsure(errors.New("the log is not moving"))
		}

		seen, err := look()
		switch {
		case err != nil || seen.stage == sealed:
			return seen, err
		case !fresh:
			continue
		case seen.stage == unknown:
			return seen, neverAsked(call, want, prover)
		case seen.stage == open:
			latest = seen
		}
		if latest.stage != open {
			continue
		}
		reached := latest.question.Reached(want.until)
		if !reached && !late {
			continue
		} else if !reached {
			return unproved(ctx, latest), nil
		}
		if shown, err := withProof(call, latest, prover); err != nil || shown.stage == open {
			return shown, err
		}
	}
}

// look reads a question without waiting. It tries the hall before the archive,
// since that is the way that questions move.
func (s *server) look(id record.QuestionID, withRecord bool) (seen questionView, err error) {
	s.backend.Read(func(h *hall.Hall) {
		q := h.Question(id)
		if q == nil || q.Limits.Check {
			return
		}
		seen.stage, seen.question = open, view.Question(h, q)
		if withRecord {
			seen.record = q.Question
		}
	})
	if seen.stage == open {
		return seen, nil
	}
	ended, err := s.backend.Ended(id, withRecord)
	switch {
	case err != nil:
		return seen, unsure(err)
	case ended == nil:
		return questionView{stage: unknown}, nil
	case ended.Proof == nil || ended.Proof.Height > applied(s.backend):
		return questionView{stage: unsealed}, nil
	}
	return unarchive(ended, withRecord)
}

// applied returns the hall's height. Just after a restart the archive is ahead of that, and
// what lies between must not be shown: the hall does not yet know who may see it.
func applied(backend Backend) (height uint64) {
	backend.Read(func(h *hall.Hall) { height = h.Now().Height })
	return height
}

// unarchive shows a sealed question. The result comes from the very statement
// that was sealed, so the two cannot disagree.
func unarchive(ended *Ended, withRecord bool) (questionView, error) {
	var statement record.Statement
	if err := record.Decode(ended.Proof.Statement, &statement); err != nil || statement.Result == nil {
		return questionView{}, unsure(errors.New("its copy of a result is damaged"))
	}
	seen := questionView{stage: sealed, question: client.Sealed(statement.Result), encoded: ended.Encoded}
	seen.question.Proof, seen.question.Quotes = ended.Proof, statement.Quotes
	if withRecord && ended.Encoded != nil {
		q, _, err := dossier.Decode(ended.Encoded)
		if err != nil || !statement.Result.Covers(ended.Encoded) {
			return questionView{}, unsure(fmt.Errorf("its copy of the record of %s is damaged", seen.question.ID))
		}
		seen.record = q
	}
	return seen, nil
}
