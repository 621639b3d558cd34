package client

import (
	"encoding/json"
	"time"
)

// A Cover is the time in which an incident must begin for a policy to pay.
type Cover struct {
	From    time.Time `json:"from,omitzero" required:"false" doc:"When cover begins: when the policy is made, unless this says otherwise. It may be in the past."`
	Until   time.Time `json:"until,omitzero" required:"false" doc:"When it ends. Leave it out for cover with no end."`
	Waiting string    `json:"waiting,omitempty" example:"14d" doc:"A waiting period: incidents that begin this soon after the start of cover are not covered."`
}

// A Schedule has the network ask a policy's question by itself, and claim when it would pay.
type Schedule struct {
	Every string          `json:"every" example:"1m" doc:"From 5s to 7d."`
	Args  json.RawMessage `json:"args,omitempty" doc:"The arguments to ask with; {} by default."`
}
