package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"math/big"
	"net/url"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// An AuditLine is one line of a bundle, and has one field set. They come in the order of these fields.
type AuditLine struct {
	Period *Period     `json:"period,omitempty"`
	Before *AuditRow   `json:"before,omitempty"` // the owner's last result before the period, if it has one
	Result *AuditRow   `json:"result,omitempty"` // each that ended in the period, in order
	After  *AuditRow   `json:"after,omitempty"`  // its first result after the period, if it had one when that was sealed
	Total  *AuditTotal `json:"total,omitempty"`
}

// An AuditRow is what books need of a result. The statement in its proof has the rest.
type AuditRow struct {
	Seq      uint64    `json:"seq"`
	ID       string    `json:"id"`
	Contract string    `json:"contract"`
	Template string    `json:"template"`
	Key      string    `json:"key"`
	Status   Status    `json:"status"`
	EndedAt  time.Time `json:"ended_at"`
	Paid     int64     `json:"paid"`
	Currency string    `json:"currency"`
	Adjusted bool      `json:"adjusted,omitempty"` // its answer is an adjuster's word
	Proof    Proof     `json:"proof"`
}

func auditRow(seq uint64, q *Question, proof Proof) *AuditRow {
	return &AuditRow{
		Seq: seq, ID: q.ID, Contract: q.Contract, Template: q.Template, Key: q.Key,
		Status: q.Status, EndedAt: q.EndedAt, Paid: q.Paid, Currency: q.Currency, Adjusted: q.IsAdjusted(), Proof: proof,
	}
}

// A Period is a span of one application's results, as the network has sealed it.
type Period struct {
	Owner string    `json:"owner" doc:"The application whose contracts they are on."`
	From  time.Time `json:"from" doc:"By the log's time."`
	Until time.Time `json:"until" doc:"Which is left out. It had passed when this was sealed."`
	Nonce string    `json:"nonce" doc:"As it was sent."`
	Last  uint64    `json:"last" doc:"The seq of the owner's last result when this was sealed, or 0."`
	Proof Proof     `json:"proof"`
}

// SealedPeriod shows a period with its proof.
func SealedPeriod(p *record.Period, proof Proof) Period {
	return Period{Owner: p.Owner, From: record.Instant(p.From), Until: record.Instant(p.Until), Nonce: p.Nonce, Last: p.Last, Proof: proof}
}

// An AuditStart is what a bundle begins with.
type AuditStart struct {
	Period Period    `json:"period"`
	Before *Question `json:"before,omitempty" doc:"The owner's last result before the period, if it has one."`

	before *AuditRow // once that has been checked
}

// An AuditTotal sums up a period's results.
type AuditTotal struct {
	Final        int    `json:"final"`
	Undetermined int    `json:"undetermined"`
	Paid         []Paid `json:"paid"`            // for each currency in which anything was, in order
	Ruled        []Paid `json:"ruled,omitempty"` // the part of that which rests on an adjuster's word
}

// Paid is the payments in one currency.
type Paid struct {
	Currency string   `json:"currency"` // "" for policies that name none
	Payments int      `json:"payments"`
	Amount   *big.Int `json:"amount"`
}

func (t *AuditTotal) add(q *AuditRow) {
	if q.Status == Undetermined {
		t.Undetermined++
		return
	}
	t.Final++
	if q.Paid == 0 {
		return
	}
	t.Paid = withPayment(t.Paid, q)
	if q.Adjusted {
		t.Ruled = withPayment(t.Ruled, q)
	}
}

func withPayment(sums []Paid, q *AuditRow) []Paid {
	i, found := slices.BinarySearchFunc(sums, q.Currency, func(p Paid, currency string) int { return cmp.Compare(p.Currency, currency) })
	if !found {
		sums = slices.Insert(sums, i, Paid{Currency: q.Currency, Amount: new(big.Int)})
	}
	sums[i].Payments++
	sums[i].Amount.Add(sums[i].Amount, big.NewInt(q.Paid))
	return sums
}

// Audit yields the lines of a bundle: every result on the application's contracts that ended from one time until another,
// and the proof that there is no other. A zero from is the network's start, and a zero until the present. Each line
// has been checked, and the last is the total. An error ends it, and what came before is then no bundle.
func (c *Client) Audit(ctx context.Context, from, until time.Time) iter.Seq2[AuditLine, error] {
	return func(yield func(AuditLine, error) bool) {
		start, err := c.startAudit(ctx, from, until)
		if err != nil {
			yield(AuditLine{}, err)
			return
		}
		a := &Auditor{Period: &start.Period, Total: AuditTotal{Paid: []Paid{}}}
		if yield(AuditLine{Period: a.Period}, nil) && c.auditResults(ctx, a, start.before, yield) {
			yield(AuditLine{Total: &a.Total}, nil)
		}
	}
}

// auditResults yields the lines between a period and its total, and reports whether that went well.
// The line for before is held back, since a liar may have named too early a one.
func (c *Client) auditResults(ctx context.Context, a *Auditor, before *AuditRow, yield func(AuditLine, error) bool) bool {
	var held AuditLine
	if before != nil {
		held.Before, a.seq = before, before.Seq
	}
	release := func() bool {
		line := held
		held.Before = nil
		return line.Before == nil || yield(line, nil)
	}
	if a.complete() {
		return release()
	}
	for e, err := range c.Stream(ctx, a.seq) {
		if err != nil {
			yield(AuditLine{}, err)
			return false
		}
		line := a.note(auditRow(e.Seq, &e.Question, *e.Question.Proof))
		if line.Before != nil {
			held = line
		} else if !release() || !yield(line, nil) {
			return false
		}
		if a.complete() {
			break
		}
	}
	return release()
}

func (c *Client) startAudit(ctx context.Context, from, until time.Time) (*AuditStart, error) {
	if c.verifier == nil {
		return nil, errors.New("an audit needs the network's id and public key")
	}
	from, nonce := cmp.Or(from, time.Unix(0, 0)), rand.Text()
	query := url.Values{"nonce": {nonce}, "from": {from.UTC().Format(time.RFC3339Nano)}}
	if !until.IsZero() {
		query.Set("until", until.UTC().Format(time.RFC3339Nano))
	}
	k := get[AuditStart]("audit", "/v1/audit?"+query.Encode())
	k.check = func(start *AuditStart) (proved bool, err error) {
		p := &start.Period
		if p.Owner != c.cfg.App || p.Nonce != nonce || p.From.UnixMilli() != from.UnixMilli() || p.Until.UnixMilli() != cmp.Or(until, p.Until).UnixMilli() {
			return false, fmt.Errorf("%w: the period is not the one that was asked for", ErrBadProof)
		}
		err = c.verifier.period(p)
		if err != nil || start.Before == nil {
			return err == nil, err
		}
		sealed, err := c.verifier.result(start.Before)
		if err == nil && start.Before.Owner == p.Owner && start.Before.EndedAt.Before(p.From) {
			start.before = auditRow(sealed.Seq, start.Before, *start.Before.Proof)
		} else if err == nil {
			err = fmt.Errorf("%w: that result is not the owner's, from before the period", ErrBadProof)
		}
		return err == nil, err
	}
	return k.anywhere(ctx, c)
}
