// Package contracttest helps tests that parse the same templates again and again.
package contracttest

import (
	"sync"

	"github.com/tallyhall/tallyhall/internal/contract"
)

// Parse is [contract.Parse], but parses each sound source only once. All of its templates share one memory.
var Parse = once(contract.NewMemory())

// ParseForgetful is the same for templates that remember nothing, and that [Parse] never returns.
var ParseForgetful = once(new(contract.Memory))

func once(memory *contract.Memory) func(source []byte) (*contract.Template, error) {
	var parsed sync.Map // templates by their source; they are immutable, so tests can share them
	return func(source []byte) (*contract.Template, error) {
		if t, ok := parsed.Load(string(source)); ok {
			return t.(*contract.Template), nil
		}
		t, err := memory.Parse(source)
		if err == nil {
			parsed.Store(string(source), t)
		}
		return t, err
	}
}
