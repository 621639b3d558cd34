package desk

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
)

func TestATrueQuoteOfACellOrOfPartOfARowIsFound(t *testing.T) {
	known.Bug(t, "LEFT13", "is not found")
	for page, quote := range map[string]string{
		"Port,Day,Hours,Ships\nTarn,2026-01-05,53,4":                                    "Tarn,2026-01-05,53",
		"Port   State        Ships\nTarn   Closed       4\n       for 53\n       hours": "Closed for 53 hours",
	} {
		if passage(page, []string{quote}) == "" {
			t.Errorf("%q is not found on %q", quote, page)
		}
	}
}
