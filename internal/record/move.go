package record

import (
	"encoding/json"
)

// A MoveBody is the body of a request to move a policy to another template, or to other sources.
type MoveBody struct {
	Template string          `json:"template,omitempty"` // the one that it has, unless this says otherwise
	Params   json.RawMessage `json:"params,omitempty"`   // those that change
	Earlier  Earlier         `json:"earlier,omitempty"`  // Offer, unless this says otherwise
	Holder   string          `json:"holder,omitempty"`   // a new public key for the holder, in hexadecimal, in place of all those
	Adjuster *string         `json:"adjuster,omitempty"` // or the policy's new adjuster, which is "" for none
	Loss     *LossDate       `json:"loss,omitempty"`     // or the date of one loss, for its adjuster
	// Propose has a move that needs the claimant's consent wait for it, where it would be refused.
	Propose bool `json:"propose,omitempty"`
}

// Earlier says which edition of a policy judges the incidents that began before a move.
type Earlier string

const (
	Keep    Earlier = "keep"    // the old one
	Offer   Earlier = "offer"   // either, as whoever asks chooses
	Replace Earlier = "replace" // the new one
)

// An Edition is a template with its sources, as a question was asked under it. A policy
// begins with one, and each move gives it another. The zero Edition is that of a policy which had not moved.
type Edition struct {
	_     struct{} `cbor:",toarray"`
	Moves int      // that came before it
	// It judges the incidents that begin in this time, in Unix milliseconds. Either end is 0 if there is none.
	From, Until int64
}

// A Change is the body of a request to change many policies, all or none. Exactly one of the last five is set.
type Change struct {
	Contracts []string `json:"contracts"`
	// Filter is checked for each of them, so whoever signs need not trust the node that listed them.
	Filter Filter `json:"filter"`

	Move   json.RawMessage `json:"move,omitempty"`
	Amend  json.RawMessage `json:"amend,omitempty"`
	Renew  json.RawMessage `json:"renew,omitempty"`
	Cancel json.RawMessage `json:"cancel,omitempty"`
	Rows   []Policy        `json:"rows,omitempty"` // each policy as it should now be, in place of Contracts
}

// A Filter picks those of an application's policies that meet all of its conditions.
type Filter struct {
	ID       string                     `json:"id,omitempty"`
	Template string                     `json:"template,omitempty"`
	Prefix   string                     `json:"prefix,omitempty"` // of the id
	Params   map[string]json.RawMessage `json:"params,omitempty"` // values that its newest terms have
}
