package api_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestASearchFindsEveryPartysClaimUnderANumber(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		key, holder := client.NewHolder()
		_, stranger := client.NewHolder()
		check(t, n.client().Create(t.Context(), "port_closure", client.Policy{ID: "held", Params: []byte(kessa), Cover: always, Holder: key}))
		holders, err := n.clientWith(holder).Ask(t.Context(), "held", "CLM-1", nil)
		check(t, err)
		payers := n.ask("CLM-1")
		search := func(when string) {
			for _, id := range []string{holders.ID, payers} {
				n.expect(0, "GET /v1/search?q=CLM-1", "", 200, id)
			}
			n.expect(0, "GET /v1/search?q=CLM-1", "", 200, `"questions":[]`, bearer(stranger))
			if t.Failed() {
				t.Fatal("that was " + when)
			}
		}
		search("while they were open")
		n.runUntil(holders.ID, certificate.Final)
		search("once the holder's had ended")
	})
}

func TestAListHasEveryContractThatContainsAText(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		want := []string{"port-zed"}
		for i := range 11 {
			want = append(want, fmt.Sprintf("%c-port", 'a'+i))
		}
		for _, id := range want {
			check(t, n.client().Create(t.Context(), "port_closure", client.Policy{ID: id, Params: []byte(kessa)}))
		}
		var got []string
		for page := (client.ContractList{Next: "0"}); page.Next != ""; {
			_, text := n.curl(0, "GET /v1/contracts?contains=Port&limit=5&cursor="+page.Next, "")
			page = client.ContractList{}
			check(t, json.Unmarshal([]byte(text), &page))
			for _, c := range page.Contracts {
				got = append(got, c.ID)
			}
		}
		if slices.Sort(want); !slices.Equal(got, want) {
			t.Errorf("listed %v, want %v", got, want)
		}
	})
}

func TestAHolderOfNoContractHasNoAccount(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		key, holder := client.NewHolder()
		n.expect(0, "GET /v1/account", "", 403, "no contract has this holder", bearer(holder))
		check(t, n.client().Create(t.Context(), "port_closure", client.Policy{ID: "held", Params: []byte(kessa), Holder: key}))
		n.expect(1, "GET /v1/account", "", 200, key, bearer(holder))
	})
}
