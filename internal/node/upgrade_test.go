package node

import (
	"crypto/ed25519"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

func TestOnlyAThirdOfTheValidatorsCanMakeANodeOutOfDate(t *testing.T) {
	l := lookout{ahead: map[record.Validator]bool{}}
	var signers []ed25519.PrivateKey
	for range 7 {
		public, private, _ := ed25519.GenerateKey(nil)
		l.keys, signers = append(l.keys, public), append(signers, private)
	}
	newer := func(from byte, signer int) []byte {
		body := []byte{record.Version + 1, from, 0, 0}
		message := record.Hash("batch", l.network[:], body)
		return append(ed25519.Sign(signers[signer], message[:]), body...)
	}
	if _, err := record.Open(newer(0, 0), l.network, l.keys); err == nil {
		t.Error("a batch of an unknown version was read")
	}
	current := (&record.Batch{From: 4}).Sign(l.network, signers[4])
	if err := l.watch([][]byte{newer(0, 0), newer(0, 0), newer(1, 1), newer(2, 0), newer(9, 0), current, nil}); err != nil {
		t.Errorf("two liars stopped a node: %v", err)
	}
	if l.watch([][]byte{newer(2, 2)}) == nil {
		t.Error("the node ran on after three of seven had moved on")
	}
}
