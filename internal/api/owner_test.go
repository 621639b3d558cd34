package api_test

import (
	"errors"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestAReceiptBindsItsOwner(t *testing.T) {
	virtual.Test(t, testAReceiptBindsItsOwner)
}

func testAReceiptBindsItsOwner(t *testing.T) {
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

func TestAnAppealsReceiptBindsItsOwner(t *testing.T) {
	virtual.Test(t, testAnAppealsReceiptBindsItsOwner)
}

func testAnAppealsReceiptBindsItsOwner(t *testing.T) {
	n := newNetwork(t)
	verifier, err := client.NewVerifier(n.config.Network.String(), n.group.Key.String())
	check(t, err)
	id := n.ask("k")
	n.runUntil(id, certificate.Accepted)
	q, err := n.client().Appeal(t.Context(), id, "a", "too long")
	check(t, err)
	check(t, verifier.Acknowledgement(q))
	q.Owner = "brightwater"
	if err := verifier.Acknowledgement(q); !errors.Is(err, client.ErrBadProof) {
		t.Errorf("another owner gives %v", err)
	}
}
