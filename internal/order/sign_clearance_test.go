package order

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func startingRun(key ed25519.PrivateKey, seen int64) *clearance {
	c := &clearance{key: key, chain: &chain{}, signer: &signer{}, pool: newPool(0, 4, seen+1)}
	c.chain.recovered.Store(new(recoveries))
	c.offerNonce(seen)
	return c
}

// A nonce takes two blocks to land. Hostile proposers replay a nonce of an
// earlier run, which anyone can copy from the log.
func TestReplayedNoncesDoNotKeepANodeFromSigning(t *testing.T) {
	for name, replays := range map[string]func(height int64) bool{
		"once":     func(height int64) bool { return height == 101 },
		"for ever": func(int64) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
			old, c := startingRun(key, 7).nonce, startingRun(key, 100)
			blocks, sent := map[int64][][]byte{}, map[string]bool{}
			for height := int64(101); !c.granted(); height++ {
				if height > 200 {
					t.Fatal("it is still not cleared after 100 blocks")
				}
				if !sent[string(c.nonce)] {
					sent[string(c.nonce)], blocks[height+1] = true, [][]byte{c.nonce}
				}
				if replays(height) {
					blocks[height] = append([][]byte{old}, blocks[height]...)
				}
				if err := c.onBlock(height, blocks[height]); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestANonceThatARecoveryGaveUpDisplacesNobody(t *testing.T) {
	virtual.Test(t, testANonceThatARecoveryGaveUpDisplacesNobody)
}

func testANonceThatARecoveryGaveUpDisplacesNobody(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	old, c := startingRun(key, 500).nonce, startingRun(key, 100)
	c.chain.recovered.Store(&recoveries{{Height: 100, Time: time.Now()}})
	err := c.onBlock(101, nil)
	if err = errors.Join(err, c.onBlock(102, [][]byte{c.nonce}), c.onBlock(103, [][]byte{old})); err != nil || !c.granted() {
		t.Errorf("cleared: %v, %v", c.granted(), err)
	}
}
