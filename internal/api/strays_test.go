package api_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// signedAt returns the headers of one and the same claim, as it is signed by a clock that is so far ahead.
func (n *network) signedAt(ahead time.Duration) []string {
	r := record.Request{Kind: record.Ask, App: "acme", Key: "claim", Subject: "kessa", Body: []byte("{}"), Until: time.Now().Add(record.SignatureLife + ahead).UnixMilli()}
	r.Sign(n.config.Network, n.key)
	return []string{"Idempotency-Key: claim", "Tallyhall-App: acme", fmt.Sprintf("Tallyhall-Signature: %x", r.Signature), fmt.Sprint("Tallyhall-Until: ", r.Until)}
}

// A try is left at a node that is cut off. The next is signed by a clock that is behind, and refused.
func TestARefusalHoldsForAnOlderSignatureThatExpiresLater(t *testing.T) {
	const args = `{"args":{}}`
	for name, story := range map[string]struct{ refusedBefore, mended, bearer bool }{
		"signed":                           {},
		"with a token":                     {bearer: true},
		"under an earlier note":            {refusedBefore: true},
		"under a note whose cause is gone": {refusedBefore: true, mended: true},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			n := newNetwork(t)
			n.reachCap()
			raiseCap := func() { check(t, n.client().SetCap(t.Context(), client.Cap{})) }
			if story.refusedBefore {
				n.expect(0, ask, args, http.StatusPaymentRequired, "raise the cap", n.signedAt(30*time.Second)...)
			}
			if story.mended {
				raiseCap()
			}
			cut := unheard{n.nodes[1], make(chan record.Request, 1)}
			n.expect(n.serve(api.New(cut.config, cut)), ask, args, http.StatusServiceUnavailable, "", n.signedAt(time.Minute)...)
			next := n.signedAt(0)
			if story.bearer {
				next = []string{"Idempotency-Key: claim"}
			}
			n.expect(0, ask, args, http.StatusPaymentRequired, "", next...)
			raiseCap()
			if _, refusal, _ := n.nodes[0].Submit(t.Context(), new(<-cut.sent)); refusal == nil {
				t.Error("the question that got 402 has been taken")
			}
			n.expect(0, ask, args, http.StatusAccepted, "receipt", n.signedAt(2*time.Minute)...)
		})
	}
}

func TestANodeThatMissedARefusalDoesNotRefuseANewSignatureForGood(t *testing.T) {
	virtual.Test(t, testANodeThatMissedARefusalDoesNotRefuseANewSignatureForGood)
}

func testANodeThatMissedARefusalDoesNotRefuseANewSignatureForGood(t *testing.T) {
	const args = `{"args":{}}`
	n := newNetwork(t)
	n.reachCap()
	n.set(1, func(node *node) { node.lags = true })
	n.expect(0, ask, args, http.StatusPaymentRequired, "", n.signedAt(0)...)
	check(t, n.client().SetCap(t.Context(), client.Cap{}))
	again := n.signedAt(time.Second)
	n.expect(1, ask, args, http.StatusServiceUnavailable, "send the same request", again...)
	n.expect(1, ask, args, http.StatusAccepted, "receipt", again...)
}

// An erasure waits unread while another copy gets 404, and the question is asked.
func TestAPausedNodeDoesNotEraseForABearerThatWasTold404(t *testing.T) {
	virtual.Test(t, testAPausedNodeDoesNotEraseForABearerThatWasTold404)
}

func testAPausedNodeDoesNotEraseForABearerThatWasTold404(t *testing.T) {
	n := newNetwork(t)
	erase := "POST /v1/questions/" + client.QuestionID("acme", "later") + "/erasures"
	n.set(1, func(node *node) { node.lags = true })
	n.expect(0, erase, "{}", http.StatusNotFound, "")
	n.runUntil(n.ask("later"), certificate.Accepted)
	n.expect(1, erase, "{}", http.StatusServiceUnavailable, "it was behind")
	n.expect(1, erase, "{}", http.StatusAccepted, "receipt")
}

// A tapped node notes each time that it waits for the log to hear a request.
type tapped struct {
	*node
	submitted *int
}

func (s tapped) Submit(ctx context.Context, r *record.Request) (seal.Proof, *accounts.Refusal, error) {
	*s.submitted++
	return s.node.Submit(ctx, r)
}

func TestAStrangersAppealFaresAlikeWhetherOrNotTheQuestionHasEnded(t *testing.T) {
	virtual.Test(t, testAStrangersAppealFaresAlikeWhetherOrNotTheQuestionHasEnded)
}

func testAStrangersAppealFaresAlikeWhetherOrNotTheQuestionHasEnded(t *testing.T) {
	n := replaceHolderKey(t)
	_, stranger := client.NewHolder()
	var trips [2][]int
	for i, id := range []string{n.open, n.ended} {
		node := tapped{n.nodes[0], new(0)}
		at := n.serve(api.New(node.config, node))
		for range 2 { // The second is a repeat.
			n.expect(at, "POST /v1/questions/"+id+"/appeals", "{}", http.StatusForbidden, "among its parties", bearer(stranger))
			trips[i] = append(trips[i], *node.submitted)
		}
	}
	if !slices.Equal(trips[0], trips[1]) {
		t.Errorf("it takes %v trips to the log while the question is open, and %v afterward", trips[0], trips[1])
	}
}
