package api

import (
	"bytes"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// respell mends the args and metadata that a plan has copied from a claim of earlier rules, if today's would refuse them.
// A row that those rules took stays as it is, so that sending it again is still a repeat.
func (s *server) respell(plan *client.RetryPlan, app string) *client.RetryPlan {
	if plan == nil {
		return nil
	}
	for i, row := range plan.Questions {
		args, metadata := strictjson.RespellClaim(row.Args, row.Metadata)
		isAsCopied := func(args, metadata []byte) bool {
			return bytes.Equal(args, row.Args) && bytes.Equal(metadata, row.Metadata)
		}
		if isAsCopied(args, metadata) {
			continue
		}
		if taken, err := s.look(record.QuestionFor(app, row.Key), false); err != nil || !isAsCopied(taken.question.Args, taken.question.Metadata) {
			plan.Questions[i].Args, plan.Questions[i].Metadata = args, metadata
		}
	}
	return plan
}
