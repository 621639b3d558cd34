package api_test

import (
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestANodeThatIsBehindShowsNothingOfAPolicyThatHasBecomePrivate(t *testing.T) {
	for _, path := range []string{"questions/ID", "questions/ID/record", "questions/ID/export", "history", "events/page?owner=*", "overview"} {
		for name, isCutOff := range map[string]bool{"cut off": true, "lagging": false} {
			virtual.Run(t, path+", "+name, func(t *testing.T) {
				n := newNetwork(t)
				c, ctx := n.client(), t.Context()
				check(t, c.Create(ctx, "port_closure", client.Policy{ID: "open", Params: []byte(kessa), Cover: always, Public: true}))
				q, err := c.Ask(ctx, "open", "k", nil)
				check(t, err)
				n.runUntil(q.ID, certificate.Final)
				route := "GET /v1/" + strings.Replace(path, "ID", q.ID, 1)
				n.expect(1, route, "", 200, q.ID, nobody) // control

				n.set(1, func(node *node) { node.lags, node.cutOff = true, isCutOff })
				n.expect(0, "POST /v1/contracts/open/amendments", `{"public":false}`, 202, "receipt")
				if response, text := n.curl(1, route, "", nobody); response.StatusCode == 200 && strings.Contains(text, q.ID) {
					t.Errorf("a stranger is shown %.200s", text)
				}
			})
		}
	}
}
