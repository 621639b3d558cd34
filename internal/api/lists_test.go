package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/sums"
)

// A busyNode is an honest node whose log goes on while it answers.
type busyNode struct {
	*node
	beforeArchive func() // once, before the archive is first read
	afterScan     func() // once, after the first read of the hall that follows a sync
	synced        atomic.Bool
}

func (b *busyNode) Sync(ctx context.Context) error {
	defer b.synced.Store(true)
	return b.node.Sync(ctx)
}

func (b *busyNode) Read(read func(*hall.Hall)) {
	b.node.Read(read)
	if b.afterScan != nil && b.synced.Load() {
		b.afterScan()
	}
}

func (b *busyNode) Sums() *sums.View {
	if b.beforeArchive != nil {
		b.beforeArchive()
	}
	return b.node.Sums()
}

func TestTotalsCountAPayoutOnce(t *testing.T) {
	virtual.Test(t, testTotalsCountAPayoutOnce)
}

func testTotalsCountAPayoutOnce(t *testing.T) {
	for _, target := range []string{"/v1/questions/totals", "/v1/questions?format=csv"} {
		n := newNetwork(t)
		n.patientContract("slow")
		n.runUntil(n.fill("slow", 5001, "{}", ""), certificate.Accepted)
		id := n.ask("the-one-payout")
		n.runUntil(id, certificate.Accepted)

		// Its window closes between the node's look at the hall and its look at the archive.
		busy := &busyNode{node: n.nodes[0], beforeArchive: sync.OnceFunc(func() { n.runUntil(id, certificate.Final) })}
		at := n.serve(api.New(n.nodes[0].config, busy))
		for _, when := range []string{"while a block is applied", "control, on a still log"} {
			_, text := n.curl(at, "GET "+target, "")
			var totals client.Totals
			if json.Unmarshal([]byte(text), &totals) != nil {
				if rows := strings.Count(text, "the-one-payout,acme,kessa,port_closure,final"); rows > 1 {
					t.Errorf("%s, %s: the one payout has %d final rows", target, when, rows)
				}
			} else if totals.Count != 5002 || totals.Paid.Int64() > 100 {
				t.Errorf("%s, %s: count %d, final %d, paid %d; there are 5002 questions, and one has paid 100", target, when, totals.Count, totals.Final, totals.Paid)
			}
		}
	}
}

func TestAListOfResultsLeavesNoneOut(t *testing.T) {
	virtual.Test(t, testAListOfResultsLeavesNoneOut)
}

func testAListOfResultsLeavesNoneOut(t *testing.T) {
	n := newNetwork(t)
	check(t, n.client().Create(t.Context(), "port_closure", client.Policy{ID: "rich", Params: []byte(strings.Replace(kessa, "150", "9000", 1)), Cover: always}))
	decide := func(key string) {
		q, err := n.client().Ask(t.Context(), "rich", key, nil)
		check(t, err)
		n.runUntil(q.ID, certificate.Final)
	}
	decide("first")
	n.set(1, func(node *node) { node.lags = true }) // It still says that it is caught up, as a real one does for ten seconds.
	decide("second")
	decide("third")

	// Nothing moves from here on.
	walk := func(nodes ...int) (keys []string) {
		for cursor, i := "", 0; i == 0 || cursor != ""; i++ {
			_, text := n.curl(nodes[min(i, len(nodes)-1)], "GET /v1/questions?paid=true&limit=1&cursor="+cursor, "")
			var page client.QuestionList
			check(t, json.Unmarshal([]byte(text), &page))
			for _, q := range page.Questions {
				keys = append(keys, q.Key)
			}
			cursor = page.Next
		}
		return keys
	}
	if got := fmt.Sprint(walk(0)); got != "[third second first]" {
		t.Fatalf("control: %s", got)
	}
	if got := fmt.Sprint(walk(0, 1)); got != "[third second first]" {
		t.Errorf("with the cursor passed to another honest node, the payouts are %s", got)
	}
	n.expect(1, "GET /v1/questions/totals?paid=true", "", 200, `"paid":300`)
}

func TestAListHasAQuestionThatComesOffTheShelf(t *testing.T) {
	virtual.Test(t, testAListHasAQuestionThatComesOffTheShelf)
}

func testAListHasAQuestionThatComesOffTheShelf(t *testing.T) {
	n := newNetwork(t)
	n.patientContract("slow")
	id := n.fill("slow", 1, "{}", "")
	n.runUntil(id, certificate.Accepted)
	n.runUntil(n.ask("time-passes"), certificate.Final)
	if n.nodes[0].hall.Census().Shelved != 1 {
		t.Fatal("control: it is not on the shelf")
	}
	busy := &busyNode{node: n.nodes[0], afterScan: sync.OnceFunc(func() {
		if _, err := n.client().Appeal(t.Context(), id, "a", ""); err != nil {
			t.Error(err)
		}
	})}
	at := n.serve(api.New(n.nodes[0].config, busy))
	n.expect(at, "GET /v1/questions?status=open", "", 200, id) // It is open before, during and after.
	n.expect(at, "GET /v1/questions?status=open", "", 200, id) // control
}

func TestNoReadShowsAStatusGoingBackward(t *testing.T) {
	virtual.Run(t, "search, at another node", func(t *testing.T) {
		n := newNetwork(t)
		id := n.ask("claim")
		n.set(1, func(node *node) { node.lags = true })
		n.runUntil(id, certificate.Final)
		n.expect(0, "GET /v1/search?q=claim", "", 200, `"status":"final"`)
		if _, text := n.curl(1, "GET /v1/search?q=claim", ""); strings.Contains(text, `"status":"pending"`) {
			t.Error("after final, a search shows the question as pending")
		}
	})
	virtual.Run(t, "the overview, at the same node", func(t *testing.T) {
		n := newNetwork(t)
		id := n.ask("claim")
		n.runUntil(id, certificate.Accepted)
		n.expect(0, "GET /v1/overview", "", 200, id)
		n.runUntil(id, certificate.Final)
		n.expect(0, "GET /v1/questions/"+id, "", 200, `"status":"final"`)
		if _, text := n.curl(0, "GET /v1/overview", ""); strings.Contains(text, `"status":"accepted"`) {
			t.Error("after final, the overview shows the question as accepted")
		}
	})
}

// Totals give a cursor once they have taken ten seconds.
func TestTotalsThatGoOnByACursorCountAPayoutOnce(t *testing.T) {
	virtual.Parallel(t, testTotalsThatGoOnByACursorCountAPayoutOnce)
}

func testTotalsThatGoOnByACursorCountAPayoutOnce(t *testing.T) {
	n := newNetwork(t)
	n.patientContract("slow")
	n.runUntil(n.fill("slow", 5001, "{}", ""), certificate.Accepted)
	id := n.ask("the-one-payout")
	n.runUntil(id, certificate.Accepted)
	at := n.serve(api.New(n.nodes[0].config, &busyNode{node: n.nodes[0], beforeArchive: sync.OnceFunc(func() {
		n.runUntil(id, certificate.Final)
		time.Sleep(10 * time.Second)
	})}))
	count := 0
	for cursor, first := "", true; first || cursor != ""; first = false {
		var totals client.Totals
		_, text := n.curl(at, "GET /v1/questions/totals?cursor="+cursor, "")
		check(t, json.Unmarshal([]byte(text), &totals))
		count, cursor = count+totals.Count, totals.Next
	}
	if count != 5002 {
		t.Errorf("of 5002 questions, %d were counted", count)
	}
}

func TestAHolderCanListTheClaimsThatOthersFiledOnItsPolicies(t *testing.T) {
	virtual.Test(t, testAHolderCanListTheClaimsThatOthersFiledOnItsPolicies)
}

func testAHolderCanListTheClaimsThatOthersFiledOnItsPolicies(t *testing.T) {
	n := newNetwork(t)
	holder, holders := client.NewHolder()
	c, ctx := n.client(), t.Context()
	check(t, c.Create(ctx, "port_closure", client.Policy{ID: "held", Params: []byte(kessa), Holder: holder}, client.Policy{ID: "open", Params: []byte(kessa), Public: true}))
	for _, contract := range []string{"held", "open", "kessa"} {
		_, err := c.Ask(ctx, contract, contract, nil)
		check(t, err)
	}
	n.expect(0, "GET /v1/questions?named=true", "", 200, `"contract":"held"`, bearer(holders))
	n.expect(0, "GET /v1/questions/totals?named=true", "", 200, `"count":1,`, bearer(holders))
	n.expect(0, "GET /v1/questions/totals", "", 200, `"count":0,`, bearer(holders))
}
