package dossier_test

import (
	"os"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
)

// A network of rules 5 made the export. Its appeal found a short closure, 90 days after the date that both sides had signed.
func TestARulingThatRules5LetAnotherLossReplaceStillVerifies(t *testing.T) {
	const (
		network   = "3938330edf9136f788d35ff2e8f1b7993feb2e2de94cca108d7a5f14f888e429"
		publicKey = "8ab39efb805c2e42d8dcc3d5c0daa641a78a440f1efb95dc2bd3c5a14010b03afb1872fb3390521931844157d9d6ab53" +
			"14f38105ea296171fb2ca6d0ceb04c03d1b0399ece5d67b083f6d815e9fd8c3be3a2e87f36f4711a6145497e1982a68a"
	)
	verifier, err := client.NewVerifier(network, publicKey)
	if err != nil {
		t.Fatal(err)
	}
	export, err := os.ReadFile("testdata/replaced-ruling-of-rules-5.json")
	if err != nil {
		t.Fatal(err)
	}
	if proved, err := dossier.Verify(verifier, export); err != nil || proved.Older() {
		t.Errorf("it was not counted again, and found true: %v", err)
	}
}
