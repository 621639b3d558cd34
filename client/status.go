package client

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A status must not go backward beside a receipt or in a list either. Witnesses for
// each would cost too much, so these are the ways in which most can do without.

const (
	rereads = 128  // of a page's questions, at once
	maxPage = 1000 // questions; no honest node lists more
)

// sealedStatus returns the open status that a proved receipt gives its question, if that is for r's present
// signature, or else "". The question stood so during this very call, so no earlier read can have shown more.
func sealedStatus(receipt *Receipt, r *record.Request) Status {
	switch sealed := receipt.sealed(); {
	case sealed.Until != r.Until:
		return ""
	case sealed.Accepted:
		return Accepted
	}
	return Pending
}

// beside returns the question that came beside r's receipt, as it may be shown, and what witnesses must agree on, or "".
//
// A receipt does not prove that a text is kept. But among enough witnesses one is honest, keeps a copy, and has been to the keepers.
func (c *Client) beside(q *Question, r *record.Request) (shown *Question, word string) {
	sealed := sealedStatus(q.Receipt, r)
	if q.Status == Accepted && sealed == Pending && c.toBelieve() > 1 {
		q = q.asPending()
	}
	switch {
	case q.Status.Ended():
		return q, stands(q)
	case q.Status != sealed:
		return q, string(q.Status)
	case r.Text != nil:
		return q, kept
	}
	return q, ""
}

// stands is the word of a node that shows a result. Its proof does not say that no recovery has since given it up.
func stands(q *Question) string {
	return fmt.Sprint(q.Status, " ", q.RecordDigest, " ", q.EndedAt.UnixMilli())
}

// unlessFresh is the word of a node that shows r's receipt. One for an earlier signature may be from a block that a recovery has given up.
func unlessFresh(receipt *Receipt, r *record.Request) string {
	if receipt.sealed().Until == r.Until {
		return ""
	}
	return "taken"
}

// asPending returns q without all that only an accepted question has.
func (q Question) asPending() *Question {
	q.Status, q.Position, q.Answer, q.Ranges, q.Note, q.Award, q.WaitsBehind = Pending, 0, nil, nil, "", 0, nil
	q.Disputed, q.Appealable, q.AppealableUntil, q.Windows, q.AppealsHeard, q.Overturns = false, false, time.Time{}, nil, 0, 0
	return &q
}

// submit makes a write whose reply is a question.
func (c *Client) submit(ctx context.Context, k *call[Question]) (*Question, error) {
	k.word = func(q *Question) string {
		_, word := c.beside(q, k.write)
		return word
	}
	q, err := k.anywhere(ctx, c)
	if err == nil {
		q, _ = c.beside(q, k.write)
	}
	return q, err
}

// witnessedPage reads a page of questions. Honest nodes list them at different heights, so no
// two pages need be alike. Each status that over a third of them do not bear out is read by itself.
//
// The first page is the one that is shown, since liars could always arrange to be last.
func (c *Client) witnessedPage(ctx context.Context, k *call[QuestionList], scope url.Values) (*QuestionList, error) {
	var page *QuestionList
	listed := witnesses{}
	word := func(q *Question) string {
		return inFull(&[]any{q.ID, q.Contract, q.Owner, q.App, q.Key, q.Status, q.RecordDigest, q.Outcome, q.Paid})
	}
	k.check, k.word = checkPage, answered
	k.heed = func(node int, reply *QuestionList) {
		page = cmp.Or(page, reply)
		for i := range reply.Questions {
			listed.add(word(&reply.Questions[i]), node)
		}
	}
	if _, err := k.anywhere(ctx, c); err != nil {
		return nil, err
	}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(rereads)
	for i := range page.Questions {
		if q := &page.Questions[i]; len(listed[word(q)]) < c.toBelieve() {
			reading.Go(func() error {
				read, err := c.Get(ctx, q.ID)
				if code := ErrorCode(err); code == CodeNotFound || code == CodeForbidden || code == CodeUnauthenticated || err == nil && !c.inScope(scope, read) {
					read, err = new(Question), nil // A liar listed it.
				}
				if err == nil {
					*q = *read
				}
				return err
			})
		}
	}
	err := reading.Wait()
	page.Questions = slices.DeleteFunc(page.Questions, func(q Question) bool { return q.ID == "" })
	return page, err
}

// checkPage sees that a page can be read again: honest nodes could never bear out an id that is misspelt.
func checkPage(page *QuestionList) (proved bool, _ error) {
	misspelt := func(q Question) bool {
		id, err := record.ParseQuestionID(q.ID)
		return err != nil || id.String() != q.ID
	}
	if len(page.Questions) > maxPage || slices.ContainsFunc(page.Questions, misspelt) {
		return false, fmt.Errorf("%w: it is no page of questions", ErrBadProof)
	}
	return false, nil
}
