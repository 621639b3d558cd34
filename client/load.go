package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	requestsAtOnce = 8
	lotsAtOnce     = 32 // of policies, each of which waits some blocks for its receipt
	refusalsShown  = 20 // in an error's text
)

// A PolicyCheck says which of a request's contracts would be refused.
type PolicyCheck struct {
	Refused []RefusedPolicy `json:"refused" nullable:"false" doc:"Empty if all of them would be made."`
}

// A RefusedPolicy is one of those.
type RefusedPolicy struct {
	Index   int     `json:"index" doc:"From 0."`
	Problem Problem `json:"problem"`
}

// A LoadError says what a failed [Client.Create] has left. It made no policy that is in neither list.
type LoadError struct {
	Made    []string    // the ids of those that are in force
	InDoubt []string    // and of those that were sent, and may yet be
	Refused []*RowError // every bad one, if the check found any; then none was made
	Err     error       // the first failure

	of int
}

func (e *LoadError) Unwrap() error { return e.Err }

func (e *LoadError) Error() string {
	text := fmt.Sprintf("%d of %d policies were made", len(e.Made), e.of)
	if len(e.InDoubt) > 0 {
		text += fmt.Sprintf(", and %d more may have been", len(e.InDoubt))
	}
	if len(e.Refused) == 0 {
		return fmt.Sprintf("%s: %v", text, e.Err)
	}
	text += fmt.Sprintf(", since %d would be refused:", len(e.Refused))
	for _, refusal := range e.Refused[:min(len(e.Refused), refusalsShown)] {
		text += fmt.Sprintf("\n  %v", refusal.Err)
	}
	return text
}

// Create makes contracts from a template, any number of them. It checks them all first, and makes none if any is bad.
// They then go in requests of some hundreds, and while the network is busy it waits.
//
// With several policies, an error is a [*LoadError]. Creating the same contract again is harmless, so after an error call Create again.
func (c *Client) Create(ctx context.Context, template string, policies ...Policy) error {
	if len(policies) <= 1 {
		return errors.Unwrap(c.load(ctx, template, policies))
	}
	var refused []*RowError
	lots, err := pack(policies)
	if err == nil {
		refused, lots, err = c.checkLots(ctx, template, policies, lots, nil)
	}
	if len(refused) > 0 {
		err = refused[0]
	}
	if err != nil {
		return &LoadError{Refused: refused, Err: err, of: len(policies)}
	}
	return c.loadLots(ctx, template, policies, lots, nil)
}

// A Load is [Client.Create] in two steps, each of which tells how many more policies it has dealt with. It may tell that concurrently.
type Load struct {
	client   *Client
	template string
	policies []Policy
	lots     []*lot
}

// NewLoad sends nothing yet.
func (c *Client) NewLoad(template string, policies []Policy) (*Load, error) {
	lots, err := pack(policies)
	return &Load{c, template, policies, lots}, err
}

// Check is [Client.CheckPolicies].
func (l *Load) Check(ctx context.Context, progress func(more int)) (refused []*RowError, _ error) {
	refused, lots, err := l.client.checkLots(ctx, l.template, l.policies, l.lots, progress)
	if err == nil {
		l.lots = lots // They have been cut to fit.
	}
	return refused, err
}

// Make makes the policies, checked or not. Any error is a [*LoadError].
func (l *Load) Make(ctx context.Context, progress func(more int)) error {
	return l.client.loadLots(ctx, l.template, l.policies, l.lots, progress)
}

func tell(progress func(more int), more int) {
	if progress != nil {
		progress(more)
	}
}

// CheckPolicies returns why each policy would be refused that would be, as over a third of the nodes report it. It makes none.
func (c *Client) CheckPolicies(ctx context.Context, template string, policies []Policy) (refused []*RowError, _ error) {
	lots, err := pack(policies)
	if err != nil {
		return nil, err
	}
	refused, _, err = c.checkLots(ctx, template, policies, lots, nil)
	return refused, err
}

// checkLots also returns the lots, cut to what one request may hold.
func (c *Client) checkLots(ctx context.Context, template string, policies []Policy, lots []*lot, progress func(int)) (refused []*RowError, _ []*lot, _ error) {
	problems := clashes(policies, lots)
	lots, err := eachPart(lots, func(l *lot) error {
		k := dryRun[PolicyCheck]("/v1/templates/"+url.PathEscape(template)+"/checks", l.body())
		k.word = inFull
		k.check = func(found *PolicyCheck) (bool, error) {
			if slices.ContainsFunc(found.Refused, func(r RefusedPolicy) bool { return r.Index < 0 || r.Index >= len(l.items) }) {
				return false, fmt.Errorf("%w: it refuses a policy that was not sent", ErrBadProof)
			}
			return false, nil
		}
		found, err := k.anywhere(ctx, c)
		if err != nil {
			return err
		}
		for _, r := range found.Refused {
			problems[l.first+r.Index] = l.place(&r.Problem)
		}
		tell(progress, len(l.items))
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	for i, problem := range problems {
		if problem != nil {
			refused = append(refused, &RowError{i + 1, fmt.Errorf("policy %q: %w", policies[i].ID, problem)})
		}
	}
	return refused, lots, nil
}

func dryRun[T any](path string, body []byte) *call[T] {
	k := get[T]("check", path)
	k.method, k.body, k.patient = http.MethodPost, body, true
	return k
}

// clashes returns, by index, the refusals of policies that have the id of another. No node sees them all.
func clashes(policies []Policy, lots []*lot) []error {
	problems, first := make([]error, len(policies)), map[string][]byte{}
	for _, l := range lots {
		for i, item := range l.items {
			id := policies[l.first+i].ID
			if first[id] == nil {
				first[id] = item
			} else if !bytes.Equal(first[id], item) {
				detail := fmt.Sprintf("contracts[%d].id: an earlier one is named %q too; choose a new id", l.first+i, id)
				problems[l.first+i] = &Problem{Status: http.StatusConflict, Title: "Conflict", Code: CodeConflict, Detail: detail}
			}
		}
	}
	return problems
}

// load sends policies unchecked. Any error is a [*LoadError].
func (c *Client) load(ctx context.Context, template string, policies []Policy) error {
	lots, err := pack(policies)
	if err != nil {
		return &LoadError{Err: err, of: len(policies)}
	}
	return c.loadLots(ctx, template, policies, lots, nil)
}

func (c *Client) loadLots(ctx context.Context, template string, policies []Policy, lots []*lot, progress func(int)) error {
	lots, err := eachPart(lots, func(l *lot) error {
		r := record.Request{Kind: record.Create, Subject: template, Body: l.array()}
		err := c.acknowledge(ctx, r, "/v1/templates/"+url.PathEscape(template)+"/contracts", l.body())
		l.made, l.inDoubt = err == nil, err != nil && !RefusedForGood(err)
		if l.made {
			tell(progress, len(l.items))
		}
		return l.place(err)
	})
	if err == nil {
		return nil
	}
	left := &LoadError{Err: err, of: len(policies)}
	for _, l := range lots {
		for _, policy := range policies[l.first:][:len(l.items)] {
			if l.made {
				left.Made = append(left.Made, policy.ID)
			} else if l.inDoubt {
				left.InDoubt = append(left.InDoubt, policy.ID)
			}
		}
	}
	return left
}

// A lot is the policies of one request, which is taken whole or not at all.
type lot struct {
	first         int // the index of its first, among all
	items         [][]byte
	made, inDoubt bool
}

func (l *lot) array() []byte { return fmt.Appendf(nil, "[%s]", bytes.Join(l.items, []byte(","))) }
func (l *lot) body() []byte  { return fmt.Appendf(nil, `{"contracts":%s}`, l.array()) }

var blame = regexp.MustCompile(`^contracts\[([0-9]{1,9})\]`)

// blamed returns the index of the policy that a refusal's text begins with, and the rest.
func blamed(text string) (index int, rest string, ok bool) {
	found := blame.FindStringSubmatch(text)
	if found == nil {
		return 0, text, false
	}
	index, _ = strconv.Atoi(found[1]) // It is a few digits.
	return index, text[len(found[0]):], true
}

// place has a refusal count the caller's policies, and not the request's.
func (l *lot) place(err error) error {
	shift := func(text *string) {
		if index, rest, ok := blamed(*text); ok {
			*text = fmt.Sprintf("contracts[%d]%s", l.first+index, rest)
		}
	}
	if problem, ok := errors.AsType[*Problem](err); ok {
		shift(&problem.Detail)
		for i := range problem.Errors {
			shift(&problem.Errors[i].Location)
		}
	}
	return err
}

// inParts does a lot, or else its halves, if a node says that they are too many for one request. It returns the parts.
func (l *lot) inParts(do func(*lot) error) ([]*lot, error) {
	err := do(l)
	problem, _ := errors.AsType[*Problem](err)
	if len(l.items) == 1 || ErrorCode(err) != CodeInvalid || !strings.HasPrefix(problem.Detail, "contracts: ") {
		return []*lot{l}, err
	}
	half := len(l.items) / 2
	parts, err := (&lot{first: l.first, items: l.items[:half]}).inParts(do)
	if err != nil {
		return parts, err
	}
	more, err := (&lot{first: l.first + half, items: l.items[half:]}).inParts(do)
	return append(parts, more...), err
}

// eachPart does every lot in parts, and returns those in order.
func eachPart(lots []*lot, do func(*lot) error) ([]*lot, error) {
	parts := make([][]*lot, len(lots))
	err := eachLot(lots, lotsAtOnce, func(l *lot) (err error) {
		parts[slices.Index(lots, l)], err = l.inParts(do)
		return err
	})
	return slices.Concat(parts...), err
}

func pack(policies []Policy) ([]*lot, error) {
	return packWithin(policies, record.MaxPolicies, len(policies))
}

// packWithin gives each lot at most so many bytes, and so many policies.
func packWithin(policies []Policy, bytes, most int) (lots []*lot, _ error) {
	room := 0
	for i, policy := range policies {
		if len(policy.Params) == 0 {
			policy.Params = json.RawMessage("{}")
		}
		item, err := json.Marshal(policy)
		if err != nil {
			return nil, fmt.Errorf("contract %s: %w", policy.ID, err)
		}
		if len(item)+len(",") > room || len(lots[len(lots)-1].items) == most {
			lots, room = append(lots, &lot{first: i}), bytes-len("[")
		}
		last := lots[len(lots)-1]
		last.items, room = append(last.items, item), room-len(item)-len(",")
	}
	return lots, nil
}

// CreateEach is like [Client.Create], but leaves out the policies that are
// refused and makes the rest. After an error, call it again.
func (c *Client) CreateEach(ctx context.Context, template string, policies []Policy) (refused []*RowError, err error) {
	var create func(first int, some []Policy) error
	create = func(first int, some []Policy) error {
		err := errors.Unwrap(c.load(ctx, template, some))
		_, unencodable := errors.AsType[*json.MarshalerError](err)
		switch status := StatusCode(err); {
		case !unencodable && !errors.Is(err, ErrUnsendable) && status != http.StatusConflict && status != http.StatusUnprocessableEntity:
			return err // nil, or no fault of any one policy
		case len(some) == 1:
			if problem, ok := errors.AsType[*Problem](err); ok {
				problem.Detail = strings.TrimPrefix(problem.Detail, "contracts[0].")
			}
			refused = append(refused, &RowError{first + 1, err})
			return nil
		}
		// The suspect is tried alone, so a node that blames the wrong one loses no policy.
		i := suspect(len(some), err)
		for _, part := range [][2]int{{0, i}, {i, i + 1}, {i + 1, len(some)}} {
			if err := create(first+part[0], some[part[0]:part[1]]); err != nil {
				return err
			}
		}
		return nil
	}
	err = create(0, policies)
	return refused, err
}

// suspect returns the index of the policy that a refusal blames, or else the middle.
func suspect(policies int, refusal error) int {
	if problem, ok := errors.AsType[*Problem](refusal); ok {
		if i, _, ok := blamed(problem.Detail); ok && i < policies {
			return i
		}
	}
	return policies / 2
}
