package article

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/andybalholm/cascadia"
	"golang.org/x/net/html"
)

func TestTheMatcherAgreesWithCascadia(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(choices string) string {
		all := strings.Split(choices, "|")
		return all[random.IntN(len(all))]
	}
	var selector func(depth int) string
	selector = func(depth int) string {
		text := pick(`*|*|div|b|.a|.b\,|#\31 x|[title]|[title="a:b) of c"]|[title*=A i]|option`)
		switch {
		case depth > 0 && random.IntN(2) == 0:
			text += pick(`:not(|:IS(|:where(|:is(b, |:has(|:\has(> |:has(+ |:has(~ |:haschild(|:nth-child(2 of |:nth-last-child(odd of |:nth-child(-n+2 of `) + selector(depth-1) + ")" + pick("||.a")
		case random.IntN(3) == 0:
			text += pick(`:first-child|:last-of-type|:only-child|:nth-child(2n)|:nth-of-type(1)|:empty|:root|:lang(en)|:checked|:disabled|:hover|:contains(x)|:containsOwn("x y")|:is(:what)`)
		}
		if random.IntN(3) == 0 {
			text += pick(" |>|+| ~ ") + selector(depth)
		}
		return text
	}
	matched := 0
	for range 5000 {
		page := ""
		for range 30 {
			page += pick(`<div>|<div class=a>|<b class="a b,">|<b id=1x lang=en>|<div title="a:b) of c">|</div>|</div>|</b>|<b></b>|x y|<!---->|<select><option><option selected></select>`)
		}
		tree, text, found := treeOf([]byte(page)), selector(3), map[*html.Node]bool{}
		newMatcher(tree).each(text, func(n *html.Node) { found[n] = true })
		want := cascadia.MustCompile(text)
		for i, n := range tree.elements {
			if found[n] != want(n) {
				t.Fatalf("%s matches element %d: %t, in %s", text, i, found[n], page)
			}
		}
		matched += min(len(found), 1)
	}
	if matched < 1000 {
		t.Errorf("only %d selectors matched anything", matched)
	}
}
