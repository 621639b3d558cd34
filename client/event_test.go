package client_test

import (
	"errors"
	"testing"

	"github.com/tallyhall/tallyhall/client"
)

func TestAnEventCarriesNothingUnprovedBesideAResult(t *testing.T) {
	n := newNetwork(t)
	verifier, _ := client.NewVerifier(n.id.String(), n.group.Key.String())
	sound := client.ResultEvent(0, n.ended("k", true))
	if err := verifier.Event(&sound); err != nil {
		t.Fatal(err)
	}
	withReceipt, withSide := sound, sound
	withReceipt.Question.Receipt, withSide.Side = &client.Receipt{App: "rival"}, "payer"
	notice := client.Event{ID: "0-1-0", Type: client.EventParked, Question: client.Question{Status: client.Pending, Receipt: new(client.Receipt)}}
	for i, forged := range []client.Event{withReceipt, withSide, notice} {
		if err := verifier.Event(&forged); !errors.Is(err, client.ErrBadProof) {
			t.Errorf("forgery %d gives %v", i, err)
		}
	}
}
