package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

const moveHeld, askHeld = "POST /v1/contracts/held/moves", "POST /v1/contracts/held/questions"

// A replacement is a policy whose holder has a new key, which node 1 does not know yet. The old key has asked two questions.
type replacement struct {
	*network
	old, holder string // tokens
	ended, open string // ids
}

func replaceHolderKey(t *testing.T) replacement {
	n := newNetwork(t)
	leaked, old := client.NewHolder()
	fresh, holder := client.NewHolder()
	check(t, n.client().Create(t.Context(), "port_closure", client.Policy{ID: "held", Params: []byte(kessa), Cover: always, Holder: leaked}))
	claim := func(token, key string, until certificate.Status) string {
		q, err := n.clientWith(token).Ask(t.Context(), "held", key, []byte("{}"))
		check(t, err)
		n.runUntil(q.ID, until)
		return q.ID
	}
	ended, open := claim(old, "ended", certificate.Final), claim(old, "open", certificate.Accepted)

	n.set(1, func(node *node) { node.lags = true })
	check(t, n.client().Move(t.Context(), "held", "propose", client.Move{Holder: fresh, Propose: true}))
	for range 2 { // The second is a retry.
		check(t, n.clientWith(old).Move(t.Context(), "held", "consent", client.Move{Holder: fresh}))
	}
	return replacement{n, old, holder, ended, open}
}

func TestANodeThatIsBehindHeedsAHoldersNewKey(t *testing.T) {
	for name, attempt := range map[string]func(replacement){
		"a read by the old": func(n replacement) { n.expect(1, "GET /v1/questions/"+n.ended, "", 403, "", bearer(n.old)) },
		"a read by the new": func(n replacement) { n.expect(1, "GET /v1/questions/"+n.ended, "", 200, "", bearer(n.holder)) },
		"a repeat": func(n replacement) {
			n.expect(1, askHeld, `{"args":{}}`, 409, "was taken", bearer(n.old), "Idempotency-Key: ended")
		},
		"an appeal": func(n replacement) {
			n.expect(1, "POST /v1/questions/"+n.open+"/appeals", "{}", 202, "", bearer(n.holder))
		},
	} {
		virtual.Run(t, name, func(t *testing.T) { attempt(replaceHolderKey(t)) })
	}
}

func TestAPayerAndItsHolderTogetherReplaceALeakedKey(t *testing.T) {
	virtual.Test(t, testAPayerAndItsHolderTogetherReplaceALeakedKey)
}

func testAPayerAndItsHolderTogetherReplaceALeakedKey(t *testing.T) {
	n := replaceHolderKey(t)
	old, holder, ended, open := n.old, n.holder, n.ended, n.open
	n.expect(0, "POST /v1/questions/"+open+"/appeals", "{}", 403, "", bearer(old))
	n.expect(0, askHeld, `{"args":{}}`, 403, "", bearer(old), "Idempotency-Key: new")
	n.expect(0, askHeld, `{"args":{}}`, 202, "", bearer(holder), "Idempotency-Key: new")
	n.expect(0, "GET /v1/questions", "", 200, `"new"`, bearer(holder))

	for _, path := range []string{
		"contracts", "contracts/held", "questions/" + open, "questions/" + ended, "questions/" + ended + "/record", "questions/" + ended + "/export",
		"questions?owner=*", "events/page?owner=*", "history", "search?q=" + ended,
	} {
		n.expect(0, "GET /v1/"+path, "", 200, `"held"`, bearer(holder))
		for _, path := range []string{path, strings.TrimSuffix(path, "?owner=*"), "overview"} {
			if _, text := n.curl(0, "GET /v1/"+path, "", bearer(old)); strings.Contains(text, `"held"`) {
				t.Errorf("the old key reads %s", path)
			}
		}
	}
}

func TestNobodyTakesAHoldersRightsAlone(t *testing.T) {
	virtual.Test(t, testNobodyTakesAHoldersRightsAlone)
}

func testNobodyTakesAHoldersRightsAlone(t *testing.T) {
	n := newNetwork(t)
	key, holder := client.NewHolder()
	other, _ := client.NewHolder()
	third, _ := client.NewHolder()
	policy := client.Policy{ID: "held", Params: []byte(kessa), Cover: always, Holder: key}
	check(t, n.client().Create(t.Context(), "port_closure", policy))
	policy.ID, policy.Askers = "brokered", []string{"broker"}
	check(t, n.client().Create(t.Context(), "port_closure", policy))
	move, propose := `{"holder":"`+other+`"}`, `{"propose":true,"holder":"`+other+`"}`

	n.expect(0, moveHeld, move, 409, "must consent")
	n.expect(0, moveHeld, propose, 403, "proposed no move", bearer(holder))
	n.expect(0, moveHeld, `{"params":{"payout":200},`+propose[1:], 422, "nothing else")
	n.expect(0, moveHeld, `{"propose":true,"holder":"`+strings.Repeat("0", 64)+`"}`, 422, "Ed25519")
	n.expect(0, "POST /v1/contracts/kessa/moves", propose, 409, "no holder")

	n.expect(0, moveHeld, propose, 202, "")
	n.expect(0, moveHeld, propose, 202, "", "Idempotency-Key: again")
	n.expect(0, moveHeld, `{"holder":"`+third+`"}`, 409, "not the move", bearer(holder))
	shown, err := n.clientWith(holder).Contract(t.Context(), "held")
	check(t, err)
	if err := n.clientWith(holder).Move(t.Context(), "held", "unread", shown.Proposed.Move); err == nil || shown.Proposed.Holder != other {
		t.Errorf("sending back %+v gets %v", shown.Proposed, err)
	}

	n.expect(0, "POST /v1/contracts/brokered/moves", propose, 202, "", "Idempotency-Key: brokered")
	n.expect(0, "POST /v1/contracts/brokered/moves", move, 202, "", bearer(holder), "Idempotency-Key: brokered")
	for _, id := range []string{"held", "brokered"} {
		n.expect(0, "GET /v1/contracts/"+id, "", 200, `"holder":"`+key, bearer(holder))
	}
}

func TestProposingThePresentKeyWithdrawsAnother(t *testing.T) {
	virtual.Test(t, testProposingThePresentKeyWithdrawsAnother)
}

func testProposingThePresentKeyWithdrawsAnother(t *testing.T) {
	n := replaceHolderKey(t)
	thief, _ := client.NewHolder()
	shown, err := n.client().Contract(t.Context(), "held")
	check(t, err)
	check(t, n.client().Move(t.Context(), "held", "mistake", client.Move{Holder: thief, Propose: true}))
	check(t, n.client().Move(t.Context(), "held", "withdrawal", client.Move{Holder: shown.Holder, Propose: true}))
	n.expect(0, moveHeld, `{"holder":"`+thief+`"}`, 403, "proposed no move", bearer(n.holder))
}

func TestAnAppealThatWasTakenIsNotRefusedAfterAChangeOfKey(t *testing.T) {
	virtual.Test(t, testAnAppealThatWasTakenIsNotRefusedAfterAChangeOfKey)
}

func testAnAppealThatWasTakenIsNotRefusedAfterAChangeOfKey(t *testing.T) {
	n := replaceHolderKey(t)
	next, _ := client.NewHolder()
	appeal := "POST /v1/questions/" + n.open + "/appeals"
	n.expect(0, appeal, "{}", 202, "", bearer(n.holder), "Idempotency-Key: appeal")
	check(t, n.client().Move(t.Context(), "held", "again", client.Move{Holder: next, Propose: true}))
	check(t, n.clientWith(n.holder).Move(t.Context(), "held", "again", client.Move{Holder: next}))
	n.expect(0, appeal, "{}", 409, "was taken", bearer(n.holder), "Idempotency-Key: appeal")
}

func TestAKeyCanBeProposedAgainAfterAMove(t *testing.T) {
	virtual.Test(t, testAKeyCanBeProposedAgainAfterAMove)
}

func testAKeyCanBeProposedAgainAfterAMove(t *testing.T) {
	n := replaceHolderKey(t)
	next, token := client.NewHolder()
	propose := client.Move{Holder: next, Propose: true}
	check(t, n.client().Move(t.Context(), "held", "first", propose))
	for _, party := range []*client.Client{n.client(), n.clientWith(n.holder)} {
		check(t, party.Move(t.Context(), "held", "sites", client.Move{Params: []byte(`{"sites":["http://c.example","http://d.example"]}`), Propose: true}))
	}
	check(t, n.client().Move(t.Context(), "held", "second", propose))
	check(t, n.clientWith(n.holder).Move(t.Context(), "held", "consent", client.Move{Holder: next}))
	n.expect(0, "GET /v1/contracts/held", "", 200, next, bearer(token))
}

// passOn gives the holder yet another key.
func (n replacement) passOn(key string) {
	check(n.t, n.client().Move(n.t.Context(), "held", "again", client.Move{Holder: key, Propose: true}))
	check(n.t, n.clientWith(n.holder).Move(n.t.Context(), "held", "again", client.Move{Holder: key}))
}

func TestWhatAKeyWasRefusedStaysRefusedOnceItIsTheHolders(t *testing.T) {
	last, _ := client.NewHolder()
	for name, send := range map[string]func(replacement, *client.Client) error{
		"a claim": func(_ replacement, c *client.Client) error {
			_, err := c.Ask(t.Context(), "held", "early", nil)
			return err
		},
		"an appeal": func(n replacement, c *client.Client) error {
			_, err := c.AppealAnswer(t.Context(), &client.Question{ID: n.open}, "early", "")
			return err
		},
		"an erasure": func(n replacement, c *client.Client) error { return c.Erase(t.Context(), "held", n.open) },
		"a consent": func(_ replacement, c *client.Client) error {
			return c.Move(t.Context(), "held", "early", client.Move{Holder: last})
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := replaceHolderKey(t)
			next, token := client.NewHolder()
			liar, sendAgain := n.eavesdropper()
			if err := send(n, n.clientWith(token).From(liar)); client.StatusCode(err) != 403 {
				t.Fatalf("control: %v", err)
			}
			n.passOn(next)
			check(t, n.client().Move(t.Context(), "held", "last", client.Move{Holder: last, Propose: true}))
			if status := sendAgain(); status != 403 {
				t.Errorf("a late copy gets %d", status)
			}
			time.Sleep(time.Millisecond) // A new signature must expire later.
			check(t, send(n, n.clientWith(token)))
		})
	}
}

func TestANodeThatIsBehindDoesNotRefuseAnOldKeysAppealThatWasTaken(t *testing.T) {
	virtual.Test(t, testANodeThatIsBehindDoesNotRefuseAnOldKeysAppealThatWasTaken)
}

func testANodeThatIsBehindDoesNotRefuseAnOldKeysAppealThatWasTaken(t *testing.T) {
	n := replaceHolderKey(t)
	next, _ := client.NewHolder()
	appeal := "POST /v1/questions/" + n.open + "/appeals"
	n.expect(1, appeal, "{}", 202, "", bearer(n.holder), "Idempotency-Key: appeal")
	n.passOn(next)
	n.expect(1, appeal, "{}", 409, "was taken", bearer(n.holder), "Idempotency-Key: appeal")
}

func TestAStrangersAppealDoesNotShowWhetherItsQuestionHasEnded(t *testing.T) {
	virtual.Test(t, testAStrangersAppealDoesNotShowWhetherItsQuestionHasEnded)
}

func testAStrangersAppealDoesNotShowWhetherItsQuestionHasEnded(t *testing.T) {
	n := replaceHolderKey(t)
	_, open := n.curl(0, "POST /v1/questions/"+n.open+"/appeals", "{}", bearer(n.old))
	n.expect(0, "POST /v1/questions/"+n.ended+"/appeals", "{}", 403, open, bearer(n.old))
}
