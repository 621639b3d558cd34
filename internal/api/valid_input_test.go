package api_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestALinkOfTheStatedLengthIsTaken(t *testing.T) {
	virtual.Test(t, testALinkOfTheStatedLengthIsTaken)
}

func testALinkOfTheStatedLengthIsTaken(t *testing.T) {
	n := newNetwork(t)
	const site = "http://a.example/"
	for size, status := range map[int]int{record.MaxLink: 202, record.MaxLink + 1: 422} {
		body := fmt.Sprintf(`{"args":{},"links":["%s%s"]}`, site, strings.Repeat("a", size-len(site)))
		n.expect(0, "POST /v1/contracts/kessa/questions", body, status, "", fmt.Sprint("Idempotency-Key: ", size))
	}
}

func TestAFirstVersionIsFoundByItsNumberToo(t *testing.T) {
	virtual.Test(t, testAFirstVersionIsFoundByItsNumberToo)
}

func testAFirstVersionIsFoundByItsNumberToo(t *testing.T) {
	n := newNetwork(t)
	n.expect(0, "POST /v1/contracts/kessa/questions", `{"args":{}}`, 202, "", "Idempotency-Key: k")
	n.expect(0, "GET /v1/questions/totals?template=port_closure@1", "", 200, `"count":1`)
	n.expect(0, "GET /v1/questions?template=port_closure@1", "", 200, `"key":"k"`)
	n.expect(0, "GET /v1/contracts?template=port_closure@1", "", 200, `"id":"kessa"`)
}

func TestABookOfShortRowsIsLoaded(t *testing.T) {
	virtual.Test(t, testABookOfShortRowsIsLoaded)
}

func testABookOfShortRowsIsLoaded(t *testing.T) {
	n := newNetwork(t)
	_, err := n.client().Publish(t.Context(), []byte(`
name: gate
sources: '["http://a.example", "http://b.example", "http://c.example"]'
prompt: Is the gate open?
answer: {open: bool}
equivalence: {open: exact}
award: "answer.open ? 1 : 0"
pays: once
`))
	check(t, err)
	policies := make([]client.Policy, 10_000)
	for i := range policies {
		policies[i] = client.Policy{ID: fmt.Sprint(i), Watch: &client.Schedule{Every: "1d"}}
	}
	if err := n.client().Create(t.Context(), "gate", policies...); len(n.inForce(policies)) != len(policies) {
		t.Error(err)
	}
}

func TestASlowBodyIsNotRefused(t *testing.T) {
	virtual.Test(t, testASlowBodyIsNotRefused)
}

func testASlowBodyIsNotRefused(t *testing.T) {
	n := newNetwork(t)
	const late = 6 * time.Second // more than huma allows unless it is told
	body, sender := io.Pipe()
	time.AfterFunc(late, func() {
		_, err := io.WriteString(sender, `{"args":{}}`)
		sender.CloseWithError(err)
	})
	request, err := http.NewRequest(http.MethodPost, n.urls[0]+"/v1/contracts/kessa/questions", body)
	check(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {"k"}, "Content-Type": {"application/json"}}
	response, err := virtual.Client(n.t).Do(request)
	check(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusAccepted {
		t.Error(response.Status)
	}
}

func TestARefusalAndBadUsageHaveTheirOwnExitCodes(t *testing.T) {
	n := newNetwork(t)
	for line, want := range map[string]int{
		"contract cancel --prefix kes --from 2001-01-01": 4,
		"contract cancel":                    2,
		"contract cancel kessa --prefix kes": 2,
		"ask kessa --metadata nojson":        2,
		"ask kessa --key é":                  2,
	} {
		if got := n.command(append(strings.Fields(line), "--node", n.urls[0])...); got != want {
			t.Errorf("%s exits %d, want %d", line, got, want)
		}
	}
}

func TestAChangeOfManyIgnoresNoListOfIDs(t *testing.T) {
	virtual.Test(t, testAChangeOfManyIgnoresNoListOfIDs)
}

func testAChangeOfManyIgnoresNoListOfIDs(t *testing.T) {
	n := newNetwork(t)
	change := client.PolicyChange{Contracts: []string{"another"}, Filter: client.PolicyFilter{Prefix: "kes"}, Cancel: new(client.Cancellation)}
	if _, err := n.client().ChangeAll(t.Context(), change, false); err == nil {
		t.Error("it was taken")
	}
	n.expect(0, "GET /v1/contracts/kessa", "", 200, `"status":"active"`)
}

func TestATemplateIsTakenHoweverJSONSpellsIt(t *testing.T) {
	virtual.Test(t, testATemplateIsTakenHoweverJSONSpellsIt)
}

func testATemplateIsTakenHoweverJSONSpellsIt(t *testing.T) {
	source := `{name: t, sources: '[\"http://a.example\", \"http://b.example\"]', prompt: p, award: '0', answer: {a: bool}, equivalence: {a: exact}}\n#`
	newNetwork(t).expect(0, "POST /v1/templates", `{"source":"`+source+strings.Repeat(`\u003e`, 64<<10-len(source))+`"}`, 202, "")
}
