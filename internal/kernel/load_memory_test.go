package kernel

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// Rules 4 kept only a mark of the words that an article was sought by.
func TestACarriedArticleKnowsItsWordsByTheirMark(t *testing.T) {
	a := carryRecalled(stream.Recalled{Address: "http://news.example/retraction", Words: markOf("orvik harbour")})
	if !a.SoughtBy(&contract.Articles{Words: []string{"Orvik", "harbour"}}) || a.SoughtBy(&contract.Articles{Words: []string{"Kessa"}}) {
		t.Error("it does not tell its own words from others")
	}
	if a.IsStillOn("Please log in to read on.") {
		t.Error("a page that has gone behind a paywall counts as still on its subject")
	}
}
