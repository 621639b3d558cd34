package client_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (n *network) endedWith(contract, args string) client.Question {
	r := request("k")
	r.Subject, r.Body = contract, []byte(args)
	result := record.Result{Question: record.QuestionFor("acme", "k"), Request: r.Digest(), Contract: contract, Asked: r.Submission(), Owner: "acme"}
	result.Final, result.Answer, result.Award = true, []byte(`{"value":true}`), 1
	q := client.Sealed(&result)
	q.Proof = new(n.prove(record.Statement{Result: &result}))
	return q
}

func TestAOneOffWithTwoMeaningsShowsNeither(t *testing.T) {
	n, id := newNetwork(t), record.QuestionFor("acme", "k")
	verifier, _ := client.NewVerifier(n.id.String(), n.group.Key.String())
	for _, name := range []string{"choices", "sources", "Sources", "ſources", `s\u006furces`} {
		args, isAmbiguous := `{"sources":["http://a.example/"], "`+name+`":["http://b.example/"]}`, name != "choices"
		q, err := n.clientInTurn(says(n.endedWith(record.OneOffContract(id), args))).Wait(t.Context(), id.String(), client.UntilFinal)
		if err != nil {
			t.Fatal(err)
		}
		var shown map[string]any
		_ = json.Unmarshal(q.Args, &shown)
		if q.IsAmbiguous() != isAmbiguous || (shown["sources"] == nil && shown[client.AmbiguousArg] == args) != isAmbiguous {
			t.Errorf("%s is shown as %s", args, q.Args)
		}
		r := request("k")
		r.Subject, r.Body = q.Contract, []byte(args)
		err = verifier.Receipt(client.ReceiptFor(r, n.prove(record.Statement{Receipt: new(r.Digest())})))
		if errors.Is(err, client.ErrAmbiguous) != isAmbiguous {
			t.Errorf("the receipt of %s: %v", args, err)
		}
	}
}

func TestArgsThatEarlierRulesTookAreStillProved(t *testing.T) {
	for _, hidden := range []string{strings.Repeat("9", 5000), strings.Repeat("[", 4000) + strings.Repeat("]", 4000)} {
		n := newNetwork(t)
		sent := n.endedWith("kessa", `{"@edition":`+hidden+`,"@edition":1}`)
		if _, err := n.clientInTurn(says(sent)).Wait(t.Context(), sent.ID, client.UntilFinal); err != nil {
			t.Error(err)
		}
	}
}
