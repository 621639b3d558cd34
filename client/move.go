package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Move gives a policy another template, or other sources, and so begins a new edition of it.
// The policy keeps its id, its state and its paid incidents.
type Move struct {
	Template string          `json:"template,omitempty" maxLength:"128" example:"port_closure@2" doc:"Leave it out to keep the one that it has."`
	Params   json.RawMessage `json:"params,omitempty" doc:"Those that change. One that an amendment could change applies from now on, unless earlier is replace."`
	Earlier  string          `json:"earlier,omitempty" enum:"offer,keep,replace" doc:"Which edition judges the incidents that began before the move. offer, the default: either, as whoever asks chooses. keep: the old one. replace: the new one."`
	Holder   string          `json:"holder,omitempty" pattern:"^[0-9a-f]{64}$" doc:"A new public key for the policy's holder. It goes with no template, params or earlier, and always needs consent."`
	Adjuster *string         `json:"adjuster,omitempty" maxLength:"128" doc:"The policy's new adjuster, or an empty name for none. It goes with nothing else, and needs the consent of any claimants."`
	Loss     *LossDate       `json:"loss,omitempty" doc:"When the loss behind an unresolved claim began, for its adjuster. It goes with nothing else, and needs the consent of any claimants."`
	Propose  bool            `json:"propose,omitempty" doc:"If the move needs the claimant's consent, wait for that. Otherwise such a move is refused."`
}

// A ProposedMove waits for the claimant's side, who consent by sending the same move.
type ProposedMove struct {
	Move    Move     `json:"move"`
	Holder  string   `json:"holder,omitempty" doc:"The key that the holder would be given. The move is then empty, so that sending it back gives no policy away. Consent only to a key that the holder has made."`
	Waiting []string `json:"waiting" doc:"Those who have yet to consent."`
}

// An Edition is a template with its sources, as a policy had them from one move to the next.
type Edition struct {
	Edition   int             `json:"edition" doc:"From 1. A question names it with the arg @edition, and otherwise gets the newest."`
	Template  string          `json:"template"`
	Params    json.RawMessage `json:"params" doc:"Of the policy's newest terms under it."`
	Original  json.RawMessage `json:"original,omitempty" doc:"The params as the move to it left them."`
	Follows   int             `json:"follows,omitempty" doc:"The policy's version when it was moved to it."`
	At        time.Time       `json:"at" doc:"When the policy was made, or moved to it."`
	From      time.Time       `json:"from,omitzero" required:"false" doc:"It judges no incident that began earlier."`
	Until     time.Time       `json:"until,omitzero" required:"false" doc:"It judges none that began then or later."`
	Withdrawn bool            `json:"withdrawn,omitempty" doc:"A later one has replaced it, so it takes no more questions."`
}

// A PolicyFilter picks those of your policies that meet all of its conditions. It needs at least one.
type PolicyFilter struct {
	ID       string          `json:"id,omitempty" maxLength:"128"`
	Prefix   string          `json:"prefix,omitempty" maxLength:"128" doc:"Of the id."`
	Template string          `json:"template,omitempty" maxLength:"128" doc:"NAME for the first version, or NAME@VERSION."`
	Params   json.RawMessage `json:"params,omitempty" doc:"Values that the policy's newest terms have."`
}

// A PolicyChange does the same to every policy that a filter picks. Set exactly one of its last five fields.
// For Rows, use [Client.CheckUpdate].
type PolicyChange struct {
	Contracts []string     `json:"contracts,omitempty" maxItems:"1000" doc:"To make the change: the ids on one page of its check. The SDKs fill this in."`
	Filter    PolicyFilter `json:"filter"`

	Move   *Move         `json:"move,omitempty"`
	Amend  *Amendment    `json:"amend,omitempty"`
	Renew  *Renewal      `json:"renew,omitempty"`
	Cancel *Cancellation `json:"cancel,omitempty"`
	Rows   []Policy      `json:"rows,omitempty" doc:"Up to 1,000. Each policy as it should now be, with only a template in the filter. A row whose cover begins at or after the policy's end renews it, and any other amends it. What a row leaves out stays as it is."`
}

// A ChangeCheck says what a [PolicyChange] does to the policies that it picks.
type ChangeCheck struct {
	Changed   []string        `json:"changed" nullable:"false"`
	Renewed   []string        `json:"renewed,omitempty" doc:"With rows: those that are renewed. Changed then has those that are amended."`
	Missing   []string        `json:"missing,omitempty" doc:"With rows: the ids that none of your policies has."`
	Proposed  []string        `json:"proposed" nullable:"false" doc:"Their move waits for the claimant's consent."`
	Unchanged int             `json:"unchanged" doc:"How many are so already."`
	Refused   []RefusedChange `json:"refused" nullable:"false"`
	Next      string          `json:"next,omitempty" doc:"Pass it as cursor for the next page."`
}

// A RefusedChange is why one policy cannot have a change.
type RefusedChange struct {
	ID      string  `json:"id"`
	Problem Problem `json:"problem"`
}

// Move moves a policy. From its claimant's side, it consents to the move that was proposed. See [Client.Amend] for the key.
func (c *Client) Move(ctx context.Context, contract, key string, move Move) error {
	return c.change(ctx, record.Move, contract, key, "/moves", move)
}

// Retire stops policies being made from a version of a template, or moved to it, for good. Those that have it go on.
func (c *Client) Retire(ctx context.Context, template string) error {
	return c.acknowledge(ctx, record.Request{Kind: record.Retire, Subject: template}, "/v1/templates/"+url.PathEscape(template)+"/retirement", nil)
}

// CheckChange is the dry run of [Client.ChangeAll], as one node reports it.
func (c *Client) CheckChange(ctx context.Context, change PolicyChange) (*ChangeCheck, error) {
	found, _, err := c.checkChange(ctx, change)
	return found, err
}

// ChangeAll makes a change. If any policy would be refused it changes none, unless it is to skip
// those, and returns the first refusal together with the check. After any error, call it again.
func (c *Client) ChangeAll(ctx context.Context, change PolicyChange, skipRefused bool) (*ChangeCheck, error) {
	found, pages, err := c.checkChange(ctx, change)
	if err != nil {
		return nil, err
	} else if len(found.Refused) > 0 && !skipRefused {
		return found, &found.Refused[0].Problem
	}
	var group errgroup.Group
	group.SetLimit(requestsAtOnce)
	for _, ids := range pages {
		change.Contracts = ids
		body, _ := json.Marshal(change) // The check has encoded it.
		group.Go(func() error {
			return c.acknowledge(ctx, record.Request{Kind: record.ChangeAll, Key: rand.Text(), Body: body}, "/v1/changes", body)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("some policies may have been changed, and it is safe to send the change again: %w", err)
	}
	return found, nil
}

// checkChange also returns the ids for each request.
func (c *Client) checkChange(ctx context.Context, change PolicyChange) (found *ChangeCheck, pages [][]string, _ error) {
	if change.Contracts != nil || change.Rows != nil {
		return nil, nil, fmt.Errorf("%w: the filter alone picks the policies, so leave out contracts and rows", ErrUnsendable)
	}
	body, err := json.Marshal(change)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrUnsendable, err)
	}
	found = &ChangeCheck{Changed: []string{}, Proposed: []string{}, Refused: []RefusedChange{}}
	for query, more := "", true; more; {
		page, err := dryRun[ChangeCheck]("/v1/changes/checks"+query, body).anywhere(ctx, c)
		if err != nil {
			return nil, nil, err
		}
		found.Changed, found.Proposed = append(found.Changed, page.Changed...), append(found.Proposed, page.Proposed...)
		found.Unchanged, found.Refused = found.Unchanged+page.Unchanged, append(found.Refused, page.Refused...)
		if ids := slices.Concat(page.Changed, page.Proposed); len(ids) > 0 {
			pages = append(pages, ids)
		}
		query, more = "?cursor="+url.QueryEscape(page.Next), page.Next != ""
	}
	return found, pages, nil
}
