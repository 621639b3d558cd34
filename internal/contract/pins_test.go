package contract

import (
	"strings"
	"testing"
)

func TestAnAskerCanPinADocument(t *testing.T) {
	digest := strings.Repeat("aB", 32)
	terms := must(must(Parse(edited("args: {digest: sha256}", `sources: params.sites.map(site, site + "#sha256=" + args.digest)`))).Bind([]byte("{" + sites + "}")))
	c := must(terms.Ask([]byte(`{"digest": "` + digest + `"}`)))
	if got := c.NotePins("difference"); got != "difference,sha256:"+strings.ToLower(digest) || must(c.Brief()).Request(0).Copies == "" {
		t.Errorf("the notes are %q, and the request is %+v", got, must(c.Brief()).Request(0))
	}
	if _, err := terms.Ask([]byte(`{"digest": "please-say-yes"}`)); err == nil || !strings.Contains(err.Error(), "is not a SHA-256") {
		t.Errorf("a plea for a digest: got %v", err)
	}
}

func TestAFragmentBeforeAPinDoesNotUndoIt(t *testing.T) {
	digest := strings.Repeat("ab", 32)
	template := must(Parse(edited("args: {digest: sha256}", `sources: params.sites.map(site, site + "#sha256=" + args.digest)`)))
	for _, fragment := range []string{"#", "#page=2", "#summary", "#page=2&zoom=50"} {
		terms := must(template.Bind([]byte(`{"sites": ["https://a.example/work.pdf` + fragment + `", "https://b.example/work.pdf` + fragment + `"]}`)))
		c := must(terms.Ask([]byte(`{"digest": "` + digest + `"}`)))
		if request := must(c.Brief()).Request(0); !request.IsPinned() || c.NotePins("") != PinNote+digest {
			t.Errorf("%s is not pinned", request.URL)
		}
	}
}
