package cli

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// Rules 5 sealed such results.
func TestVerifyDoesNotVouchForAOneOffWithTwoMeanings(t *testing.T) {
	for args, want := range map[string]error{
		`{"sources":["http://a.example/"]}`:                                 nil,
		`{"sources":["http://a.example/"],"Sources":["http://b.example/"]}`: client.ErrAmbiguous,
	} {
		id, network := record.QuestionFor("cheat", "k"), record.Network{7}
		result := record.Result{Question: id, Contract: record.OneOffContract(id), Asked: record.Submission{Args: []byte(args)}, Final: true, Answer: []byte(`{"value":true}`)}
		statement := record.Encode(record.Statement{Result: &result})
		tree := seal.NewTree([]record.Digest{seal.Leaf(statement)})
		group, secrets, _ := seal.Deal(1, rand.Reader)
		collector, _ := seal.NewCollector(network, group)
		collector.Expect(1, tree.Root())
		collector.Add(0, secrets[0].Sign(network, 1, tree.Root()))
		seals, _, _ := collector.Combine(2)
		q := client.Sealed(&result)
		q.Proof = new(tree.Prove(1, seals[0].Signature, 0, statement))

		verifier, _ := client.NewVerifier(network.String(), group.Key.String())
		for _, reply := range []any{q, client.ResultEvent(0, q)} {
			file, _ := json.Marshal(reply)
			if _, err := verifyAll(verifier, file); !errors.Is(err, want) {
				t.Errorf("%T with %s: got %v, want %v", reply, args, err, want)
			}
		}
	}
}
