package founding

import (
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/hall"
)

func TestAFoundingSaysWhoseOutageWouldStopAllAnswers(t *testing.T) {
	for families, want := range map[string][]string{ // a letter for each validator
		"aaabbcc": {"family a (3 of 7 validators) is down", "needs 5 validators.", "at least 4 families", "more than 2 "},
		"aaabbbc": {"a (3 of 7 validators) or b (3 of 7 validators) is down"},
		"aaaabb":  {"or b (2 of 6 validators)", "and two families"},
		"aaaa":    {"a (4 of 4 validators)", "at least 4 families"},
		"aabbccd": nil, "abcd": nil,
	} {
		members := []hall.Member{{Family: "d", Gone: true}, {Family: "d", Gone: true}}
		for _, family := range families {
			members = append(members, hall.Member{Family: string(family)})
		}
		got := outageWarning(members)
		if want == nil && got != "" {
			t.Errorf("%s: %s", families, got)
		}
		for _, words := range want {
			if !strings.Contains(got, words) {
				t.Errorf("%s: %q is not in %q", families, words, got)
			}
		}
	}
}
