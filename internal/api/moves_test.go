package api_test

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestAChangeOfManyPoliciesIsCheckedAndMadeInPages(t *testing.T) {
	virtual.Test(t, testAChangeOfManyPoliciesIsCheckedAndMadeInPages)
}

func testAChangeOfManyPoliciesIsCheckedAndMadeInPages(t *testing.T) {
	n := newNetwork(t)
	c, ctx := n.client(), t.Context()
	policies := make([]client.Policy, 1200)
	for i := range policies {
		policies[i] = client.Policy{ID: fmt.Sprint("many-", i), Params: []byte(kessa)}
	}
	policies[7].Askers = []string{"broker"}
	check(t, c.Create(ctx, "port_closure", policies...))
	change := client.PolicyChange{
		Filter: client.PolicyFilter{Prefix: "many-", Params: []byte(`{"place":"kessa"}`)},
		Move:   &client.Move{Params: []byte(`{"place":"orvik"}`), Earlier: "replace"},
	}
	if found, err := c.ChangeAll(ctx, change, false); client.StatusCode(err) != 409 || len(found.Changed) != 1199 || found.Refused[0].ID != "many-7" {
		t.Fatalf("with one refused, the change gave %v", err)
	}
	n.expect(1, "GET /v1/contracts/many-0", "", 200, `"place":"kessa"`)
	_, err := c.ChangeAll(ctx, change, true)
	check(t, err)
	n.expect(1, "GET /v1/contracts/many-999", "", 200, `"withdrawn":true`)
	change.Move.Propose = true
	if found, err := c.ChangeAll(ctx, change, false); err != nil || len(found.Changed) != 0 || fmt.Sprint(found.Proposed) != "[many-7]" {
		t.Errorf("the last was %+v, %v", found, err)
	}
	n.expect(1, "GET /v1/contracts/many-7", "", 200, `"waiting":["broker"]`)
	n.expect(0, "POST /v1/changes/checks", `{"filter":{},"cancel":{}}`, 422, "give a template")
	n.expect(0, "POST /v1/changes", `{"filter":{"prefix":"many-"},"cancel":{}}`, 422, "list from 1")
}

func TestAHolderConsentsToAMove(t *testing.T) {
	virtual.Test(t, testAHolderConsentsToAMove)
}

func testAHolderConsentsToAMove(t *testing.T) {
	n := newNetwork(t)
	c, ctx := n.client(), t.Context()
	public, secret, err := ed25519.GenerateKey(nil)
	check(t, err)
	holder := "Authorization: Bearer " + record.Token(record.HolderName(public), secret)
	check(t, c.Create(ctx, "port_closure",
		client.Policy{ID: "p", Params: []byte(kessa), Holder: hex.EncodeToString(public)},
		client.Policy{ID: "joint", Params: []byte(kessa), Holder: hex.EncodeToString(public), Askers: []string{"broker"}}))
	const move = `"params":{"place":"orvik"},"earlier":"replace"`
	for id, then := range map[string]string{"p": `"withdrawn":true`, "joint": `"waiting":["broker"]`} {
		n.expect(0, "POST /v1/contracts/"+id+"/moves", "{"+move+`,"propose":true}`, 202, "receipt", "Idempotency-Key: "+id)
		n.expect(0, "POST /v1/contracts/"+id+"/moves", "{"+move+"}", 202, "receipt", holder, "Idempotency-Key: "+id)
		n.expect(1, "GET /v1/contracts/"+id, "", 200, then)
	}
	n.expect(0, "POST /v1/contracts/kessa/moves", "{"+move+"}", 403, "", holder)
	n.expect(0, "POST /v1/changes", `{"contracts":["p"],"filter":{"id":"p"},"cancel":{}}`, 403, "", holder)
	n.expect(0, "POST /v1/templates/port_closure/retirement", "", 403, "", holder)
}

func TestTheCommandsShowAMoveAndTheCoverThatIsLeft(t *testing.T) {
	n := newNetwork(t)
	c, ctx := n.client(), t.Context()
	check(t, c.Create(ctx, "port_closure", client.Policy{ID: "p", Params: []byte(kessa), Cover: always}))
	check(t, c.Amend(ctx, "p", "1", client.Amendment{Params: []byte(`{"payout":7}`)}))
	check(t, c.Move(ctx, "p", "2", client.Move{Params: []byte(`{"payout":9}`), Earlier: "replace"}))
	check(t, c.Cancel(ctx, "p", "3", client.Cancellation{}))
	said := n.written(&os.Stdout, "contract", "history", "p", "--node", n.urls[0]) + n.written(&os.Stdout, "contract", "show", "p", "--node", n.urls[0])
	for _, want := range []string{`"payout":7`, "edition 2, moved", `"payout":9`, "left      0"} {
		if !strings.Contains(said, want) {
			t.Errorf("they do not say %s:\n%s", want, said)
		}
	}
}
