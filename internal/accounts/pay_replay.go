package accounts

import (
	"crypto/ed25519"
	"encoding/json"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Replay is one policy on books of its own, whose clock its caller sets. It is made, renewed, asked and
// settled as on a network, so it tells what a network would have paid. It is not safe for concurrent use.
type Replay struct {
	books    *Books
	template *Template
	policy   *Contract       // a copy, which is used only for its terms
	steady   map[string]bool // by state
}

const replayOwner = "owner"

// Unpublished returns a template for replays.
func Unpublished(source []byte) (*Template, error) {
	parsed, err := contract.Parse(source)
	if err != nil {
		return nil, err
	} else if bad := parsed.Outdated(); bad != nil {
		return nil, bad
	}
	return newTemplate(replayOwner, source, parsed), nil
}

// NewReplay makes a policy at some time. An error may be a [*Refusal].
func NewReplay(template *Template, policy record.Policy, at time.Time) (*Replay, error) {
	owner := record.Application{Name: replayOwner, Key: make([]byte, ed25519.PublicKeySize)}
	r := &Replay{books: New(Settings{Applications: []record.Application{owner}, Members: 1}, Host{}), template: template, steady: map[string]bool{}}
	r.books.publish(template)
	err := r.take(r.books.considerCreate, record.Request{Kind: record.Create, Subject: template.Name}, []record.Policy{policy}, at)
	r.policy = r.books.Contract(policy.ID)
	return r, err
}

// Renew adds a period of cover, just as that begins.
func (r *Replay) Renew(from, until time.Time) error {
	err := r.take(r.books.considerRevise, record.Request{Kind: record.Renew, Subject: r.policy.ID}, record.Amendment{From: from, Until: until}, from)
	r.policy = r.books.Contract(r.policy.ID)
	return err
}

func (r *Replay) take(consider func(*requestState) (Action, *Refusal), request record.Request, body any, at time.Time) (err error) {
	request.App, r.books.Now.Unix = replayOwner, at.UnixMilli()
	request.Body, err = json.Marshal(body)
	if err != nil {
		return err
	}
	apply, refused := consider(&requestState{Request: &request, account: r.books.Accounts[replayOwner]})
	if refused != nil {
		return refused
	}
	apply()
	return nil
}

// Cover returns when the policy's begins and ends, in its zone. until is zero if it has no end.
func (r *Replay) Cover() (from, until time.Time) {
	zone := r.policy.calendar(r.template, 0).zone
	if zone == nil {
		zone = time.UTC
	}
	whole := Span{r.policy.Start(), r.policy.End()}.period(nil)
	return whole.From.In(zone), whole.Until.In(zone)
}

// Topic is the same for policies that have the same subject for the same args.
func (r *Replay) Topic() [16]byte { return r.policy.termsOf(r.template.parsed, 0).Topic() }

// Draft prepares a question, which is quicker given the same question's draft on a policy with the same topic.
func (r *Replay) Draft(like *contract.Draft, args []byte, at time.Time) (*contract.Draft, error) {
	if err := r.policy.stand(r.template, len(r.policy.History)); err != nil {
		return nil, err
	}
	if draft := r.policy.termsCache.cover.DraftLike(like, args, at); draft != nil {
		return draft, nil
	}
	_, err := r.policy.termsCache.cover.Ask(args, at)
	return nil, err
}

// Ask opens the question that was drafted, and uses the draft up.
func (r *Replay) Ask(ask *Ask, draft *contract.Draft, args []byte, at time.Time) (err error) {
	r.books.Now.Unix = at.UnixMilli()
	*ask = Ask{Contract: r.policy.ID, Submission: record.Submission{App: replayOwner, Args: args}, Unix: at.UnixMilli(), Version: len(r.policy.History), draft: draft}
	if r.template.parsed.Dated() {
		ask.Begun = r.books.begun(&r.books.request, r.policy, r.template.parsed)
	}
	ask.Case, _, err = r.policy.caseOf(r.template, ask)
	return err
}

// Settle is [Books.Rule] and then [Books.Settle], as when an answer becomes final. A dear claim has all its turns at once.
func (r *Replay) Settle(ask *Ask, found contract.Ruled) (contract.Ruling, Settlement, error) {
	ruling := r.books.Rule(ask, found)
	for {
		settled, err := r.books.Settle(ask, found)
		if settled.Wait == 0 {
			return ruling, settled, err
		}
		r.books.Now.Clock += settled.Wait
	}
}

// IsSteady is [contract.Terms.IsSteady] for every period of the policy, all of which have the same terms.
func (r *Replay) IsSteady() bool {
	for _, period := range r.books.Peek(r.policy.ID).History {
		isSteady, isKnown := r.steady[string(period.State)]
		if !isKnown {
			isSteady = r.policy.termsOf(r.template.parsed, 0).IsSteady(period.State)
			r.steady[string(period.State)] = isSteady
		}
		if !isSteady {
			return false
		}
	}
	return true
}
