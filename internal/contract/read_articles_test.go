package contract_test

import (
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/contract"
)

// Every node holds each link against each pattern, and tries what follows a star at every place.
func TestPatternsThatAreSlowToMatchAreRefused(t *testing.T) {
	for text, sound := range map[string]bool{"-[0-9].html": true, strings.Repeat("a", 190) + "b": false} {
		template, err := contract.Parse([]byte(`{name: t, sources: '["http://a.example", "http://b.example"]', prompt: p, award: '0', answer: {a: bool},
			equivalence: {a: exact}, articles: {from: today, pattern: '[1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16].map(n, "/*` + text + `")'}}`))
		if err != nil {
			t.Fatal(err)
		}
		terms, _ := template.Bind(nil)
		asked, _ := terms.Ask(nil)
		if _, err := asked.Subject(); (err == nil) != sound {
			t.Errorf("with %.20s: %v", text, err)
		}
	}
}
