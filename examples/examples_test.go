package examples_test

import (
	"testing"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/contract"
)

func TestEveryExampleIsSound(t *testing.T) {
	for _, name := range examples.All {
		template, err := contract.Parse(examples.Source(name))
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		for _, warning := range contract.Lint(template) {
			t.Errorf("%s: %v", name, warning)
		}
		if template.Name != name {
			t.Errorf("%s.yaml is named %s", name, template.Name)
		}
	}
}
