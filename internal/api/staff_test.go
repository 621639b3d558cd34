package api_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestAnExportProvesEveryValueInIt(t *testing.T) {
	virtual.Test(t, testAnExportProvesEveryValueInIt)
}

func testAnExportProvesEveryValueInIt(t *testing.T) {
	n := newNetwork(t)
	id := n.ask("k")
	n.expect(0, "GET /v1/questions/"+id+"/export", "", 409, "still pending")
	n.runUntil(id, certificate.Accepted)
	_, err := n.client().Appeal(t.Context(), id, "a", "No.")
	check(t, err)
	n.runUntil(id, certificate.Final)
	_, compact := n.curl(1, "GET /v1/questions/"+id+"/export", "")
	var indented bytes.Buffer
	check(t, json.Indent(&indented, []byte(compact), "", " "))
	file := indented.Bytes()

	verifier, err := client.NewVerifier(n.config.Network.String(), n.group.Key.String())
	check(t, err)
	if d, err := dossier.Verify(verifier, file); err != nil || d.Result.Paid != 100 || !d.Record.Rounds[0].Seats[0].Agrees {
		t.Fatalf("got %+v, %v", d, err)
	}
	rejects := func(what string, forged []byte) {
		if _, err := dossier.Verify(verifier, forged); !errors.Is(err, client.ErrBadProof) {
			t.Errorf("with %s changed, got %v", what, err)
		}
	}

	// Change the first character of each value in turn.
	values := regexp.MustCompile(`(?m)^ *(?:"\w+": "?|")([\w+/#{])`).FindAllSubmatchIndex(file, -1)
	for _, at := range values {
		forged := bytes.Clone(file)
		forged[at[2]] = map[bool]byte{true: '2', false: '1'}[file[at[2]] == '1']
		rejects(string(file[at[0]:at[1]]), forged)
	}
	if len(values) < 100 {
		t.Errorf("only %d values were tried", len(values))
	}
	rejects("a repeated key", bytes.Replace(file, []byte(`"agrees": true`), []byte(`"agrees": false, "agrees": true`), 1))
	rejects("an added key", bytes.Replace(file, []byte(`"vote":`), []byte(`"note": "bribed", "vote":`), 1))

	other := newNetwork(t)
	verifier, err = client.NewVerifier(other.config.Network.String(), other.group.Key.String())
	check(t, err)
	rejects("the network", file)
}

// A majority that seals whatever it likes still cannot pass off a count that did not happen.
func TestAnExportIsCountedAgainWhateverWasSealed(t *testing.T) {
	virtual.Test(t, testAnExportIsCountedAgainWhateverWasSealed)
}

func testAnExportIsCountedAgainWhateverWasSealed(t *testing.T) {
	for name, forge := range map[string]func(*certificate.Question){
		"nothing": func(*certificate.Question) {},
		"a chosen seat": func(q *certificate.Question) {
			seats := q.Rounds[0].Hearing.Seats
			seats[0], seats[1] = seats[1], seats[0]
		},
		"a lower bar":      func(q *certificate.Question) { q.Rounds[0].Count.Bar-- },
		"a larger award":   func(q *certificate.Question) { q.Rounds[0].Ruling.Award++ },
		"a short window":   func(q *certificate.Question) { q.Ended = q.Accepted },
		"an unopened vote": func(q *certificate.Question) { q.Rounds[0].Hearing.Seats[0].Salt[0]++ },
	} {
		n := newNetwork(t)
		id := n.ask("k")
		n.runUntil(id, certificate.Final)
		n.set(0, func(node *node) {
			q := node.ended[0].question
			forge(q)
			node.ended = nil
			delete(n.seals, node.hall.Now().Height)
			node.seal(hall.Effects{Now: node.hall.Now(), Effects: kernel.Effects{Ended: []*certificate.Question{q}}})
		})
		_, file := n.curl(0, "GET /v1/questions/"+id+"/export", "")
		verifier, _ := client.NewVerifier(n.config.Network.String(), n.group.Key.String())
		if _, err := dossier.Verify(verifier, []byte(file)); (err == nil) != (name == "nothing") || err != nil && !strings.Contains(err.Error(), "its own rules") {
			t.Errorf("with %s: %v", name, err)
		}
	}
}

func TestTheOverviewCountsAndTimesQuestions(t *testing.T) {
	virtual.Test(t, testTheOverviewCountsAndTimesQuestions)
}

func testTheOverviewCountsAndTimesQuestions(t *testing.T) {
	n := newNetwork(t)
	ended := n.ask("ended")
	n.runUntil(ended, certificate.Final)
	disputed := n.ask("disputed")
	n.runUntil(disputed, certificate.Accepted)
	_, err := n.client().Appeal(t.Context(), disputed, "a", "No.")
	check(t, err)
	pending := n.ask("pending")

	o, err := n.client().Overview(t.Context())
	check(t, err)
	if o.Pending != 1 || o.Accepted != 0 || o.Disputed != 1 || o.Disputes[0].ID != disputed ||
		o.Oldest[0].ID != disputed || o.Oldest[1].ID != pending || o.Latest[0].ID != ended || o.Latest[0].WaitS < 5 {
		t.Errorf("got %+v", o)
	}
}

func TestSearchFindsByIDKeyAndName(t *testing.T) {
	virtual.Test(t, testSearchFindsByIDKeyAndName)
}

func testSearchFindsByIDKeyAndName(t *testing.T) {
	n := newNetwork(t)
	ended := n.ask("claim-1")
	n.runUntil(ended, certificate.Final)
	open := n.ask("claim-2")
	for text, want := range map[string]string{
		"claim-1": ended, ended[:8]: ended, open: open, open[:9]: open,
		"KES": `"contracts":["kessa"]`, "nothing": `{"questions":[],"contracts":[]`,
	} {
		n.expect(0, "GET /v1/search?q="+text, "", 200, want)
	}
}

// Searches and lists give the hall back every 2,000 contracts, and must lose none at the seams.
func TestEveryContractIsFoundAmongThousands(t *testing.T) {
	virtual.Test(t, testEveryContractIsFoundAmongThousands)
}

func testEveryContractIsFoundAmongThousands(t *testing.T) {
	n := newNetwork(t)
	var book []client.Policy
	for i := range 4100 {
		book = append(book, client.Policy{ID: fmt.Sprintf("book-%04d", i), Params: []byte(kessa)})
	}
	check(t, n.client().Create(t.Context(), "port_closure", book...))
	for _, digits := range []string{"1999", "2000", "2001", "4000", "4099"} {
		n.expect(0, "GET /v1/search?q="+digits, "", 200, `"contracts":["book-`+digits+`"]`)
	}
	n.expect(0, "GET /v1/search?q=book-", "", 200, `"book-0024"],"more":true`)
}

func TestANodeThatIsBehindIsAliveButNotReady(t *testing.T) {
	virtual.Test(t, testANodeThatIsBehindIsAliveButNotReady)
}

func testANodeThatIsBehindIsAliveButNotReady(t *testing.T) {
	n := newNetwork(t)
	n.expect(1, "GET /readyz", "", 200, "ok")
	n.mu.Lock()
	n.nodes[1].replaying = true
	n.mu.Unlock()
	n.expect(1, "GET /readyz", "", 503, "behind the log")
	n.expect(1, "GET /healthz", "", 200, "ok")
	for _, list := range []string{"questions", "questions?status=final", "contracts", "history", "validators"} {
		n.expect(1, "GET /v1/"+list, "", 503, "catching up") // An empty list would look complete.
	}
}
