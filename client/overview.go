package client

import (
	"context"
	"net/url"
)

// An Overview is how a network is doing, as one node lately saw it. It is for
// people: it proves nothing, and its counts are as old as the node is behind.
type Overview struct {
	Node NodeStatus `json:"node"`

	Pending  int `json:"pending"`
	Accepted int `json:"accepted" doc:"And not disputed."`
	Disputed int `json:"disputed"`
	Benched  int `json:"benched"`
	Absent   int `json:"absent"`

	Parked   int     `json:"parked" doc:"Of the pending and the disputed."`
	Hearings int     `json:"hearings" doc:"That are under way."`
	BacklogS float64 `json:"backlog_s" doc:"How long new work would queue for this node's model."`

	Oldest   []Glance `json:"oldest" doc:"The open questions that have waited longest."`
	Disputes []Glance `json:"disputes" doc:"The disputed questions that have waited longest."`
	Latest   []Glance `json:"latest" doc:"The last questions to end, newest first."`
}

// A Glance is a question without its proof, and with how long it has taken.
type Glance struct {
	Question
	WaitS float64 `json:"wait_s" doc:"From being asked until it ended, or until now."`
}

// Matches are what a search found.
type Matches struct {
	Questions []Question `json:"questions"`
	Contracts []string   `json:"contracts"`
	More      bool       `json:"more" doc:"Some were left out."`
}

// Overview returns how the network is doing, as one node reports it.
func (c *Client) Overview(ctx context.Context) (*Overview, error) {
	return get[Overview]("overview", "/v1/overview").anywhere(ctx, c)
}

// Search asks one node for the questions and contracts that text could mean.
func (c *Client) Search(ctx context.Context, text string) (*Matches, error) {
	return get[Matches]("search", "/v1/search?q="+url.QueryEscape(text)).anywhere(ctx, c)
}
