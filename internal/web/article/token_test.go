package article

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/html"
)

func compareTokens(t *testing.T, page string) {
	ours, theirs := tokenizer{unread: page}, html.NewTokenizer(strings.NewReader(page))
	for {
		got, kind := ours.next(), theirs.Next()
		if got.kind != kind {
			t.Fatalf("in %q, %q is of the kind %v, and not %v", page, got.raw, got.kind, kind)
		}
		if kind == html.ErrorToken {
			return
		}
		raw := string(theirs.Raw())
		want := theirs.Token()
		if got.raw != raw || !slices.Equal(got.attributes, want.Attr) {
			t.Fatalf("in %q, got %q with %q, and not %q with %q", page, got.raw, got.attributes, raw, want.Attr)
		}
		if isTag := kind == html.StartTagToken || kind == html.EndTagToken || kind == html.SelfClosingTagToken; isTag && got.name != tagName(raw) {
			t.Fatalf("in %q, %q has the name %q", page, raw, got.name)
		}
		if kind == html.TextToken && got.text() != want.Data {
			t.Fatalf("in %q, got the text %q, and not %q", page, got.text(), want.Data)
		}
	}
}

func TestTokensAreTheLibrarys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, pieces := range []string{
		"<a|<A |</a|<|</|>|>|/|=|=|\"|'| | |\r|\n|\x00|b|B|É|\xff|<?|<!|<!DOCtype|<!doc",
		"<script>|<SCRIPT |</script>|</scripts>|</script|<!--|<!-|-->|--!>|-|!|>|<|</|x|&lt;",
		"<title>|</title>|<style/>|</STYLE |<textarea>|<plaintext>|<noscript>|</noscript>|<b>|>|<|&amp;|\x00|\r|\n",
		"<a b='|<a b='|'>|'>|&|&|amp|not|in|NotEqualTilde|lt|;|;|=|#|x|65|\r\n|\x00",
	} {
		pieces := strings.Split(pieces, "|")
		for range 30_000 {
			var page strings.Builder
			for range random.IntN(14) {
				page.WriteString(pieces[random.IntN(len(pieces))])
			}
			compareTokens(t, page.String())
		}
	}
}

func FuzzTokens(f *testing.F) {
	wide := "<p"
	for i := range 200 {
		wide += fmt.Sprintf(" a%d=%d", i%70, i)
	}
	f.Add(wide + ">")
	f.Add(`<!doctype html><a href=/a/ HREF="?b&copy=1&amp;c"/>x &lt; y<!-- z --><script><!--<script></script>--></script>`)
	f.Fuzz(compareTokens)
}
