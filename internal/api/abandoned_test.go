package api_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// A countedHall counts how often the hall is lent, and has the client hang up at one of those times.
type countedHall struct {
	*node
	loans, hangUpAt int
	hangUp          context.CancelFunc
}

func (c *countedHall) Read(read func(*hall.Hall)) {
	c.node.Read(read)
	c.loans++
	if c.loans == c.hangUpAt {
		c.hangUp()
	}
}

func TestNoReadOfManyQuestionsOutlivesItsClient(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.patientContract("slow")
		n.runUntil(n.fill("slow", 2400, "{}", ""), certificate.Accepted)
		if census := n.nodes[0].hall.Census(); census.Shelved < 2000 {
			t.Fatalf("%+v", census)
		}
		loans := func(path string, hangUpAt int) (count, status int) {
			ctx, hangUp := context.WithCancel(t.Context())
			defer hangUp()
			counted, reply := &countedHall{node: n.nodes[0], hangUpAt: hangUpAt, hangUp: hangUp}, httptest.NewRecorder()
			request := httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil)
			request.Header.Set("Authorization", "Bearer "+token)
			api.New(counted.config, counted).ServeHTTP(reply, request)
			return counted.loans, reply.Code
		}
		for _, path := range []string{"/v1/questions/totals", "/v1/questions/totals?contract=slow", "/v1/questions?format=csv", "/v1/questions?status=pending"} {
			whole, status := loans(path, 0)
			if status != http.StatusOK {
				t.Fatalf("%s: %d", path, status)
			}
			const credentialsChecks = 2
			if cut, _ := loans(path, whole/2); cut > whole/2+credentialsChecks {
				t.Errorf("%s: its client left at loan %d of %d, and it went on to %d", path, whole/2, whole, cut)
			}
		}
	})
}
