package accounts

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// In an emergency, over two thirds of the validators can suspend an application
// or quarantine a contract, and undo that. An order stops new work and destroys
// nothing:
//
//   - A suspended application can only appeal and revoke its keys and webhooks, and
//     nobody can ask on its contracts. Its open questions go on to their end.
//   - A quarantined contract takes no new question, and its open ones wait.
//   - A closed network takes nothing but the votes to open it, and no window runs.
const (
	voteLife        = 24 * time.Hour
	maxVotesPending = 256 // of one validator
)

// An emergency holds the orders so far. Each map counts the orders on a target.
// They alternate, so an odd count means that one is in force.
type emergency struct {
	Applications, Contracts, Network map[string]uint64
	Votes                            []vote // for orders that have too few yet, oldest first
}

type vote struct {
	record.OrderBody
	Cast time.Duration
}

func newEmergency() emergency {
	return emergency{Applications: map[string]uint64{}, Contracts: map[string]uint64{}, Network: map[string]uint64{}}
}

func (e *emergency) counts(action record.OrderAction) map[string]uint64 {
	switch action {
	case record.Suspend, record.Resume:
		return e.Applications
	case record.Close, record.Reopen:
		return e.Network
	}
	return e.Contracts
}

// Suspended reports whether an application is suspended.
func (b *Books) Suspended(app string) bool { return b.Emergency.Applications[app]%2 == 1 }

// Held reports whether a contract is quarantined. The hall evaluates nothing of
// it meanwhile, and lets none of its questions end.
func (b *Books) Held(contract string) bool { return b.Emergency.Contracts[contract]%2 == 1 }

// IsClosed reports whether the network is closed.
func (b *Books) IsClosed() bool { return b.Emergency.Network[record.WholeNetwork]%2 == 1 }

// IsVoteToOpen reports whether a closed network takes a request. Each validator has one such, so a liar can call for one seal.
func (b *Books) IsVoteToOpen(carrier record.Validator, r *record.Request) bool {
	own := record.OrderBody{Validator: carrier, Action: record.Reopen, Target: record.WholeNetwork, Serial: b.Serial(record.Reopen, record.WholeNetwork)}
	isCast := slices.ContainsFunc(b.Emergency.Votes, func(v vote) bool { return v.OrderBody == own })
	return r.Kind == record.Order && !isCast && bytes.Equal(r.Body, own.Encode()) && r.Check() == nil
}

// Serial returns what a vote for an order must give as its serial.
func (b *Books) Serial(action record.OrderAction, target string) uint64 {
	return b.Emergency.counts(action)[target]
}

func suspended(app string) *Refusal {
	return refusal(Forbidden, "application", "the validators have suspended %q; retry once they resume it", app)
}

func (b *Books) votesNeeded() int { return 2*b.validators/3 + 1 }

func (b *Books) considerOrder(v *requestState, mayVote func(record.Validator) bool) (Action, *Refusal) {
	var o record.OrderBody
	if v.Check() != nil || strictjson.Unmarshal(v.Body, &o) != nil {
		return Refuse(Invalid, "body", "send a JSON object with a validator, an action, a target and a serial")
	}
	if !mayVote(o.Validator) {
		return Refuse(Unsigned, "validator", "only validator %d can cast its vote", o.Validator)
	}
	if refusal := b.CheckOrder(o.Action, o.Target); refusal != nil {
		return nil, refusal
	}
	serial := b.Serial(o.Action, o.Target)
	switch inForce := serial%2 == 1; {
	case inForce != o.Action.Undoes() && (o.Serial == serial || o.Serial+1 == serial):
		return nil, nil // enough others were quicker
	case o.Serial != serial:
		return Refuse(Conflict, "serial", "there have been %d orders on %q; give that number", serial, o.Target)
	}
	own := 0
	for _, earlier := range b.Emergency.Votes {
		if earlier.OrderBody == o {
			return nil, nil
		}
		if earlier.Validator == o.Validator {
			own++
		}
	}
	if own >= maxVotesPending {
		return Refuse(Full, "validator", "it has voted for %d orders that lack enough votes; each lapses after a day", own)
	}
	return func() { b.cast(o) }, nil
}

// CheckOrder refuses an action that is unknown, or whose target does not exist.
func (b *Books) CheckOrder(action record.OrderAction, target string) *Refusal {
	switch action {
	case record.Suspend, record.Resume:
		if b.Accounts[target] == nil {
			return refusal(NotFound, "target", "no application is named %q", target)
		}
	case record.Quarantine, record.Release:
		if b.stored(target) == nil {
			return refusal(NotFound, "target", "no contract is named %q", target)
		}
	case record.Close, record.Reopen:
		if target != record.WholeNetwork {
			return refusal(Invalid, "target", "only the whole network is closed or opened; write %q", record.WholeNetwork)
		}
	default:
		return refusal(Invalid, "action", "use suspend, resume, quarantine, release, close or open")
	}
	return nil
}

func (b *Books) cast(o record.OrderBody) {
	e := &b.Emergency
	e.Votes = append(e.Votes, vote{o, b.Now.Clock})
	alike := func(v vote) bool { return v.Action == o.Action && v.Target == o.Target }
	count := 0
	for _, v := range e.Votes {
		if alike(v) {
			count++
		}
	}
	if count >= b.votesNeeded() {
		e.counts(o.Action)[o.Target]++
		e.Votes = slices.DeleteFunc(e.Votes, alike)
		if o.Action == record.Suspend || o.Action == record.Resume {
			b.recountChecks()
		}
	}
}

func (b *Books) forgetVotes() {
	e := &b.Emergency
	for len(e.Votes) > 0 && e.Votes[0].Cast+voteLife < b.Now.Clock {
		e.Votes = e.Votes[1:]
	}
}

// An Order is one that is in force, or that some validators have voted for.
type Order struct {
	Action  record.OrderAction
	Target  string
	Serial  uint64
	Votes   []record.Validator // so far; none once it is in force
	Needed  int
	InForce bool
}

// Orders lists them, by target.
func (b *Books) Orders() (orders []Order) {
	for _, action := range []record.OrderAction{record.Suspend, record.Quarantine, record.Close} {
		for target, count := range b.Emergency.counts(action) {
			if count%2 == 1 {
				orders = append(orders, Order{Action: action, Target: target, Serial: count - 1, Needed: b.votesNeeded(), InForce: true})
			}
		}
	}
	places := map[record.OrderBody]int{}
	for _, v := range b.Emergency.Votes {
		what := record.OrderBody{Action: v.Action, Target: v.Target}
		if _, listed := places[what]; !listed {
			places[what] = len(orders)
			orders = append(orders, Order{Action: v.Action, Target: v.Target, Serial: v.Serial, Needed: b.votesNeeded()})
		}
		order := &orders[places[what]]
		order.Votes = append(order.Votes, v.Validator)
	}
	slices.SortFunc(orders, func(a, b Order) int {
		return cmp.Or(cmp.Compare(a.Target, b.Target), cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Action, b.Action))
	})
	return orders
}
