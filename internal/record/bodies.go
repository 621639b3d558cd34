package record

import (
	"crypto/ed25519"
	"encoding/json"
	"time"
)

// A Policy asks for one contract to be made from a template. The application
// that creates it is its payer, and may always ask and appeal on it. Whoever
// else it names is on the claimant's side, and is named for good.
type Policy struct {
	ID         string          `json:"id"`
	Params     json.RawMessage `json:"params"`
	Askers     []string        `json:"askers,omitempty"`     // other applications that may ask and appeal
	Appellants []string        `json:"appellants,omitempty"` // other applications that may only appeal
	Holder     string          `json:"holder,omitempty"`     // a public key in hexadecimal, which may ask and appeal without being enrolled
	Adjuster   string          `json:"adjuster,omitempty"`   // an application that may rule on its unresolved claims
	Public     bool            `json:"public,omitempty"`     // anyone may read it and its questions
	Cover      Cover           `json:"cover,omitzero"`
	Watch      *Schedule       `json:"watch,omitempty"`
	Currency   string          `json:"currency,omitempty"` // these two are its [Label]
	Metadata   json.RawMessage `json:"metadata,omitempty"`
}

// A Cover is the time in which an incident must begin for a policy to pay.
type Cover struct {
	From    time.Time `json:"from,omitzero"`     // when the policy is made, unless this says otherwise
	Until   time.Time `json:"until,omitzero"`    // zero for no end
	Waiting string    `json:"waiting,omitempty"` // how long after From it begins to pay, such as "72h"
	// These may stand for From and Until: a date in the policy's zone, or a time from now such as "+30d".
	Starts string `json:"starts,omitempty"`
	Ends   string `json:"ends,omitempty"`
}

// A Schedule has the network ask a policy's question by itself.
type Schedule struct {
	Every string          `json:"every"` // such as "1m"
	Args  json.RawMessage `json:"args,omitempty"`
}

// An Amendment is the body of a request to amend, renew or cancel a policy.
type Amendment struct {
	From   time.Time       `json:"from,omitzero"`    // never in the past; now, or for a renewal the end of cover, unless this says otherwise
	Until  time.Time       `json:"until,omitzero"`   // a new end of cover
	Params json.RawMessage `json:"params,omitempty"` // those that change
	Public *bool           `json:"public,omitempty"`
	// These may stand for From and Until: a date in the policy's zone, or a time from now such as "+30d".
	Starts string `json:"starts,omitempty"`
	Ends   string `json:"ends,omitempty"`
	// Version, unless it is 0, refuses the change if the policy's history has another length.
	Version int `json:"version,omitempty"`
}

// An Application is a party that may sign requests.
type Application struct {
	Name      string            `json:"name"`
	Key       ed25519.PublicKey `json:"key"`             // its first; see [Key]
	Allowance int               `json:"allowance"`       // appeals that it may lose in an hour
	Admin     bool              `json:"admin,omitempty"` // it may enrol others
}

// Preferences are what an application chooses for itself.
type Preferences struct {
	Keepers []Validator `json:"keepers"` // those who keep the statements made on its contracts
}

// An OrderBody is one validator's vote for an emergency order. It counts only
// in that validator's own batch.
type OrderBody struct {
	Validator Validator   `json:"validator"`
	Action    OrderAction `json:"action"`
	Target    string      `json:"target"` // an application's name, or a contract's id
	// Serial counts the orders on this target so far, so that no vote can be used twice.
	Serial uint64 `json:"serial"`
}

// Encode returns the body of the request.
func (o OrderBody) Encode() []byte { return must(json.Marshal(o)) }

// An OrderAction is what an emergency order does.
type OrderAction string

const (
	Suspend    OrderAction = "suspend" // an application
	Resume     OrderAction = "resume"
	Quarantine OrderAction = "quarantine" // a contract
	Release    OrderAction = "release"
	Close      OrderAction = "close" // the [WholeNetwork]
	Reopen     OrderAction = "open"
)

// WholeNetwork is the target of [Close] and [Reopen].
const WholeNetwork = "network"

// Undoes reports whether an action ends an earlier order.
func (a OrderAction) Undoes() bool { return a == Resume || a == Release || a == Reopen }

// A HookList is a validator's note of the webhooks that one application has there, by which it can
// tell that its own disk is out of date. It counts only in that validator's own batch, and decides nothing.
type HookList struct {
	Validator Validator         `json:"validator"`
	App       string            `json:"app"`
	Serial    uint64            `json:"serial"` // one above that of the list which it replaces
	Hooks     map[string]string `json:"hooks"`  // digests: of each one's settings, by that of its name
}

// Encode returns the body of the request.
func (l HookList) Encode() []byte { return must(json.Marshal(l)) }
