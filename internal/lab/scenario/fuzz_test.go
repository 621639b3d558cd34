package scenario_test

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/scenarios"
)

func FuzzParse(f *testing.F) {
	for _, name := range scenarios.Names() {
		f.Add(scenarios.Source(name))
	}
	f.Fuzz(func(_ *testing.T, source []byte) {
		if s, err := scenario.Parse(source); err == nil {
			s.Cast()
		}
	})
}
