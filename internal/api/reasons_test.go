package api_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A hasteningLog decides an appeal as soon as it has refused so many copies of another.
type hasteningLog struct {
	*node
	copies int
	decide func()
}

func (h *hasteningLog) Submit(ctx context.Context, r *record.Request) (seal.Proof, *accounts.Refusal, error) {
	proof, refusal, err := h.node.Submit(ctx, r)
	h.copies--
	if h.copies == 0 {
		h.decide()
	}
	return proof, refusal, err
}

func TestARefusedAppealKeepsItsReasonThoughThatHasPassed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		for _, isSigned := range []bool{false, true} {
			n := newNetwork(t)
			n.patientContract("slow")
			id := n.fill("slow", 1, "{}", "")
			n.runUntil(id, certificate.Accepted)
			appeal := "POST /v1/questions/" + id + "/appeals"
			n.expect(0, appeal, "{}", http.StatusAccepted, "", "Idempotency-Key: first")

			hasty := &hasteningLog{n.nodes[0], 2, func() { n.run(id, func(q *kernel.Open) bool { return !q.Disputed() }) }}
			headers := []string{"Idempotency-Key: second"} // A bearer's request is carried twice.
			if isSigned {
				hasty.copies, headers = 1, n.sign(&record.Request{Kind: record.Appeal, App: "acme", Key: "second", Subject: id}, n.key)
			}
			n.expect(n.serve(api.New(hasty.config, hasty)), appeal, "{}", http.StatusConflict, "this side's appeal is being heard already", headers...)
		}
	})
}
