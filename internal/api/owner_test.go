package api_test

import (
	"errors"
	"testing"

	"github.com/tallyhall/tallyhall/client"
)

func TestAReceiptBindsItsOwner(t *testing.T) {
	n := newNetwork(t)
	verifier, err := client.NewVerifier(n.config.Network.String(), n.group.Key.String())
	check(t, err)
	known, err := n.client().Template(t.Context(), "port_closure")
	check(t, err)
	template, err := n.client().Publish(t.Context(), []byte(known.Source))
	check(t, err)
	q, err := n.client().Ask(t.Context(), "kessa", "k", nil)
	check(t, err)
	check(t, errors.Join(verifier.Template(template), verifier.Acknowledgement(q)))
	other := *q
	template.Owner, q.Owner, other.Template = "brightwater", "brightwater", "another"
	for i, err := range []error{verifier.Template(template), verifier.Acknowledgement(q), verifier.Acknowledgement(&other)} {
		if !errors.Is(err, client.ErrBadProof) {
			t.Errorf("change %d gives %v", i, err)
		}
	}
}
