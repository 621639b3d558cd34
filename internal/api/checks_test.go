package api_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func book(size int) []client.Policy {
	policies := make([]client.Policy, size)
	for i := range policies {
		policies[i] = client.Policy{ID: fmt.Sprintf("X-%04d", i), Params: []byte(kessa), Cover: always}
	}
	return policies
}

func (n *network) inForce(policies []client.Policy) (ids []string) {
	n.set(0, func(v *node) {
		for _, p := range policies {
			if c := v.hall.Books().Contract(p.ID); c != nil && !c.Public {
				ids = append(ids, p.ID)
			}
		}
	})
	return ids
}

func TestALoadWithBadRowsMakesNoneAndNamesThemAll(t *testing.T) {
	n := newNetwork(t)
	policies := book(5000)
	policies[4000].Params, policies[4001].Params = []byte("{}"), []byte("{}")
	check(t, n.client().Create(t.Context(), "port_closure", client.Policy{ID: "X-4500", Params: []byte(kessa), Public: true}))
	policies[4999].ID, policies[4999].Askers = "X-0000", []string{"broker"}
	left, ok := errors.AsType[*client.LoadError](n.client().Create(t.Context(), "port_closure", policies...))
	if !ok {
		t.Fatal("the load did not say what it left")
	}
	var rows []int
	for _, refusal := range left.Refused {
		rows = append(rows, refusal.Row)
	}
	if !slices.Equal(rows, []int{4001, 4002, 4501, 5000}) || client.StatusCode(left) != 422 || len(left.Made)+len(left.InDoubt) > 0 {
		t.Errorf("it says: %v", left)
	}

	file := filepath.Join(t.TempDir(), "book.json")
	data, err := json.Marshal(policies)
	check(t, errors.Join(err, os.WriteFile(file, data, 0o600)))
	said := n.complaint("contract", "create", "port_closure", "--from", file, "--node", n.urls[0])
	for _, want := range []string{"0 of 5000 policies were made", `"X-4000"`, "contracts[4000].params"} {
		if !strings.Contains(said, want) {
			t.Errorf("the command does not say %s:\n%s", want, said)
		}
	}
	if made := n.inForce(policies); len(made) > 0 {
		t.Errorf("%d are in force", len(made))
	}
}

// Another client takes an id after the check.
func TestALoadThatFailsPartWaySaysWhatWasMade(t *testing.T) {
	virtual.Test(t, testALoadThatFailsPartWaySaysWhatWasMade)
}

func testALoadThatFailsPartWaySaysWhatWasMade(t *testing.T) {
	n := newNetwork(t)
	policies, other, node := book(5000), n.client(), n.proxy(n.urls[0])
	take := sync.OnceFunc(func() {
		if err := other.Create(t.Context(), "port_closure", client.Policy{ID: "X-4000", Params: []byte(kessa), Public: true}); err != nil {
			t.Error(err)
		}
	})
	at := n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/contracts") {
			take()
		}
		node.ServeHTTP(w, r)
	}))
	n.urls = n.urls[at:]
	left, ok := errors.AsType[*client.LoadError](n.client().Create(t.Context(), "port_closure", policies...))
	if !ok {
		t.Fatal("the load did not say what it left")
	}
	if made := n.inForce(policies); len(made) == 0 || !slices.Equal(made, left.Made) || !strings.Contains(left.Error(), "contracts[4000].id") {
		t.Errorf("%d are in force, and it says: %v", len(made), left)
	}
}

func TestACheckOfPoliciesNeedsTheRightToMakeThem(t *testing.T) {
	virtual.Test(t, testACheckOfPoliciesNeedsTheRightToMakeThem)
}

func testACheckOfPoliciesNeedsTheRightToMakeThem(t *testing.T) {
	n := newNetwork(t)
	const route = "POST /v1/templates/port_closure/checks"
	body := fmt.Sprintf(`{"contracts":[{"id":"a","params":%s},{"id":"b","colour":1}]}`, kessa)
	n.expect(0, route, body, 200, `"refused":[{"index":1,`)
	n.expect(0, route, fmt.Sprintf(`{"contracts":[{"id":"a","params":%s},{"id":"a","params":%[1]s,"public":true}]}`, kessa), 200, "contracts[1].id")
	n.expect(0, route, body, 401, "unauthenticated", nobody)
	n.expect(0, "POST /v1/templates/none/checks", body, 404, "publish it first")
}
