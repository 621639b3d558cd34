package founding

import (
	"fmt"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A History is a network's genesis, and the documents of its later epochs, checked.
type History struct {
	Name  string
	Chain epoch.Chain

	genesis   []byte
	documents [][]byte
}

func newHistory(genesis []byte, documents [][]byte) (History, error) {
	g, network, err := home.ParseGenesis(genesis)
	if err != nil {
		return History{}, fmt.Errorf("its genesis: %w", err)
	}
	chain, err := epoch.Chain{g.Epoch(network)}.Extend(documents...)
	return History{g.Name, chain, genesis, documents}, err
}

// Network is the id that the genesis gives.
func (h History) Network() record.Network { return record.Network(h.Chain[0].Digest) }

// NameOf is what operators call a validator. Those of a dealt network have only numbers.
func NameOf(e *epoch.Epoch, v record.Validator) string {
	if name := e.Validators[v].Name; plainName.MatchString(name) {
		return name
	}
	return fmt.Sprint("v", v)
}
