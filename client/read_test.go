package client_test

import (
	"encoding/hex"
	"net/http"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/record"
)

// showsOpen answers a read with a true and fresh proof of an entry.
func (n *network) showsOpen(entry record.Entry) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		challenge, _ := hex.DecodeString(r.Header.Get(client.HeaderChallenge))
		proofs := n.proveAll(record.Statement{Entry: &entry}, record.Statement{Reading: &record.Reading{Unix: 1000}},
			record.Statement{Challenges: new(record.ChallengesDigest(challenge))})
		q, _ := new(client.Question).Proving(&client.OpenProof{Entry: proofs[0], Time: proofs[1], Since: proofs[2], Challenges: challenge})
		says(q)(w, r)
	}
}

func TestAWaitTakesNoDeadlineFromAnEarlierProof(t *testing.T) {
	n := newNetwork(t)
	pending := record.Entry{State: record.Result{Question: record.QuestionFor("acme", "k")}}
	accepted := pending
	accepted.State.Answer = []byte("{}")
	accepted.Windows[0].Height, accepted.Windows[0].Ends = 1, 3_600_000
	q, err := n.clientInTurn(n.showsOpen(pending), n.showsOpen(accepted)).Wait(t.Context(), client.QuestionID("acme", "k"), client.UntilAccepted)
	if err != nil || q.AppealableUntil.IsZero() {
		t.Errorf("got %+v, %v", q, err)
	}
}
