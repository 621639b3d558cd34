package api_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// Node 1 is paused with a bearer's first try unread. Node 0 refuses the second, and the cause is mended before node 1 wakes.
func TestAPausedNodeDoesNotSignABearersRefusedWriteAfresh(t *testing.T) {
	const args = `{"args":{}}`
	capped := func(n *network) string {
		n.reachCap()
		n.expect(0, ask, args, http.StatusPaymentRequired, "raise the cap")
		check(n.t, n.client().SetCap(n.t.Context(), client.Cap{}))
		return ask
	}
	for name, refuse := range map[string]func(*network) (line string){
		"a cap": capped,
		"a note that has been forgotten": func(n *network) string {
			line := capped(n)
			n.idle(record.SignatureLife + time.Second)
			return line
		},
		"no policy yet": func(n *network) string {
			const line = "POST /v1/contracts/later/questions"
			n.expect(0, line, args, http.StatusNotFound, "create it first")
			check(n.t, n.client().Create(n.t.Context(), "port_closure", client.Policy{ID: "later", Params: []byte(kessa), Cover: always}))
			return line
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			n := newNetwork(t)
			n.set(1, func(node *node) { node.lags = true })
			line := refuse(n)
			n.expect(1, line, args, http.StatusServiceUnavailable, "send the same request")
			n.expect(0, "GET /v1/questions/"+client.QuestionID("acme", "k"), "", http.StatusNotFound, "")
			n.expect(1, line, args, http.StatusAccepted, "receipt") // Its sender can still have it taken.
		})
	}
}

// A hooked node has each request that it would submit, but for its first, go through a function.
type hooked struct {
	*node
	begun *atomic.Bool
	later func(context.Context, *record.Request) (seal.Proof, *accounts.Refusal, error)
}

func (h hooked) Submit(ctx context.Context, r *record.Request) (seal.Proof, *accounts.Refusal, error) {
	if h.begun.Swap(true) {
		return h.later(ctx, r)
	}
	return h.node.Submit(ctx, r)
}

// Each node reads its copy before it has heard of a refusal. Node 1 is cut off once its own is refused, and node 0 then tells the bearer "no".
func TestNoNodeSignsAnewWhatAnotherRefusesToABearer(t *testing.T) {
	virtual.Test(t, testNoNodeSignsAnewWhatAnotherRefusesToABearer)
}

func testNoNodeSignsAnewWhatAnotherRefusesToABearer(t *testing.T) {
	const args = `{"args":{}}`
	n := newNetwork(t)
	n.reachCap()
	n.set(1, func(node *node) { node.lags = true })
	cut := unheard{n.nodes[1], make(chan record.Request, 1)}
	second := n.serve(api.New(cut.config, hooked{cut.node, new(atomic.Bool), cut.Submit}))
	first := n.serve(api.New(n.nodes[0].config, hooked{n.nodes[0], new(atomic.Bool), func(ctx context.Context, r *record.Request) (seal.Proof, *accounts.Refusal, error) {
		n.expect(second, ask, args, http.StatusServiceUnavailable, "send the same request")
		return n.nodes[0].Submit(ctx, r)
	}}))
	n.expect(first, ask, args, http.StatusPaymentRequired, "raise the cap")
	check(t, n.client().SetCap(t.Context(), client.Cap{}))
	if _, refusal, _ := n.nodes[0].Submit(t.Context(), new(<-cut.sent)); refusal == nil {
		t.Error("the question that got 402 has been taken")
	}
	n.expect(0, ask, args, http.StatusAccepted, "receipt") // Its sender can still have it taken.
}

// Node 1 has missed the note of a first try, which nobody was told of. A second try was signed past that note, and a liar has it.
func TestANodeThatIsBehindTellsABearerNoOldRefusal(t *testing.T) {
	virtual.Test(t, testANodeThatIsBehindTellsABearerNoOldRefusal)
}

func testANodeThatIsBehindTellsABearerNoOldRefusal(t *testing.T) {
	const args = `{"args":{}}`
	n := newNetwork(t)
	n.reachCap()
	n.set(1, func(node *node) { node.lags = true })
	n.expect(0, ask, args, http.StatusPaymentRequired, "raise the cap")
	check(t, n.client().SetCap(t.Context(), client.Cap{}))
	second := unheard{n.nodes[0], make(chan record.Request, 1)}
	n.expect(n.serve(api.New(second.config, second)), ask, args, http.StatusServiceUnavailable, "send the same request")
	n.expect(1, ask, args, http.StatusServiceUnavailable, "it was behind")
}
