package home_test

import (
	"crypto/ed25519"
	"math/rand/v2"
	"testing"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/seal"
)

func FuzzGenesis(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	g := home.Genesis{Hall: hall.DefaultConfig(make([]hall.Member, 4)), CheckpointEvery: 1}
	g.Seal, _, _ = seal.Deal(4, random)
	for range 4 {
		key, _, _ := ed25519.GenerateKey(random)
		g.Validators = append(g.Validators, home.Validator{Key: key})
	}
	file, _, err := g.Encode()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		g, network, err := home.ParseGenesis(file)
		if err != nil {
			return
		}
		_, _ = seal.NewCollector(network, g.Seal)
		h, err := hall.New(g.Hall, hall.Host{})
		if err != nil {
			t.Fatalf("the genesis passed, and the hall refuses it: %v", err)
		}
		h.Apply(hall.Block{Height: 1, Time: g.Time})
	})
}
