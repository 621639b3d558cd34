package client

import (
	"context"
	"time"
)

// A PeerList is what each validator told one node, when that node last called them all.
type PeerList struct {
	At    time.Time `json:"at" doc:"When it called them. Among 400 validators, that may be a minute ago."`
	Peers []Peer    `json:"peers" nullable:"false"`
}

// A Peer is one validator's state. Its height and its release are its own word.
type Peer struct {
	Index    int       `json:"index"`
	Name     string    `json:"name,omitempty"`
	Operator string    `json:"operator"`
	State    PeerState `json:"state" enum:"working,behind,unreachable,other_rules"`
	Height   uint64    `json:"height,omitempty"`
	Release  string    `json:"release,omitempty"`
}

// A PeerState says whether a validator follows the log.
type PeerState string

const (
	PeerWorking      PeerState = "working"
	PeerBehind       PeerState = "behind" // it answers, and has not caught up
	PeerUnreachable  PeerState = "unreachable"
	PeerOnOtherRules PeerState = "other_rules" // its address answers that it runs other rules, or another network
)

// Peers returns the state and the release of every validator, as one node finds them.
func (c *Client) Peers(ctx context.Context) (*PeerList, error) {
	return public[PeerList]("peers", "/v1/peers").anywhere(ctx, c)
}
