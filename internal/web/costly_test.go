package web

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// numbered repeats a text, whose verbs are given its number and the next.
func numbered(format string, n int) string {
	var all strings.Builder
	for i := range n {
		fmt.Fprintf(&all, format, i, i+1)
	}
	return all.String()
}

// costlyPages are within every limit of size.
func costlyPages() map[string]string {
	times := strings.Repeat
	hides := func(selector string) string { return "<style>" + selector + "{display:none}</style><p>News.</p>" }
	nest, row := times(`<div class="a,">`, 80), times("<b></b>", 45_000)
	return map[string]string{
		"an escape in :has":          hides(times(`div:\has(`, 20)+"b"+times(")", 20)) + nest,
		"a number in :has":           hides(times(`div:h\61s(`, 20)+"b"+times(")", 20)) + nest,
		"an escape in :nth-child":    hides("b"+times(`:\nth-child(n of :is(`, 2)+"b))))") + row,
		"names that end in commas":   hides(`div:is(i\, `+times(`.a\, `, 20)+"div)") + nest,
		"a search from the parent":   hides("b:is(:has(i)>*)") + row,
		"a parent's long class":      hides("b:is(.x>*)") + `<div class="` + times("a ", 1<<20) + `">` + row,
		"many long classes":          hides(numbered("b:not(.x%[1]d%[2]d,.z),", 20_000)+"i") + times(`<b class="`+times("a ", 170)+`z"></b>`, 8000),
		"a parent's many attributes": hides(numbered(".x>b:not(i%[1]d),", 50)+"i") + "<i class=x></i><div" + numbered(" a%[1]d", 49_000) + ">" + row,
		"the chosen option":          hides("option:checked,:not(:checked)") + "<select>" + times("<option></option>", 45_000),
		"a long blank":               hides(numbered("i:empty:not(.x%[1]d),", 40_000)+"u") + "<i>" + times(" ", 2<<20),
		"comments before a child":    hides(numbered("i:first-child:not(.x%[1]d),", 100_000)+"u") + "<div>" + times("<!---->", 90_000) + "<i>",
		"a costly pattern":           hides("i:matches("+times("[ab]{999}", 30)+"c)") + "<i>" + times("a", 1<<20),
		"patterns to compile":        hides(numbered(`p:m\61tches((?i)%[1]d`+times("[B-\U0001e942]", 100)+"),", 1000) + "i"),
		"selectors to compile":       hides(numbered(times(":is(", 650)+".x%[1]d"+times(")!", 650)+",", 1000) + "i"),
		"a long selector's rules":    "<style>." + times("a", 2<<20) + "{" + times("&{opacity:0}", 170_000) + "}</style><p>News.",
		"comments in a script":       "<p>News.<script>" + times("<!--<1", 49_000) + times("-", 3<<20),
		"a table's many attributes":  "<p>News.</p><table" + numbered(" a%05[1]d", 49_000) + ">" + times("<tr>", 99_000),
		"a shadow's many attributes": "<p>News.</p><template" + numbered(" a%013[1]d", 49_000) + " shadowroot>" + times("<link rel=stylesheet href=a>", 90_000),
		"content that keeps moving":  `<p>News.</p><div hidden id="S:ffffff">` + times("a<br>", 50_000) + "</div>" + `<div hidden id="S:0"><template id="B:ffffff"></template></div>` + numbered(`<div hidden id="S:%[2]x"><template id="B:%[1]x"></template></div>`, 12_000),
		"content that keeps sinking": `<p>News.</p><div hidden id="S:0">` + numbered("<style>%[1]d</style>", 25_000) + "</div>" + numbered(`<div hidden id="S:%[2]x">`+times("<b>", 200)+`<template id="B:%[1]x"></template></div>`, 240),
		"imports on a long base":     `<base href="` + times("a/", 2000) + `"><style>` + times(`@import"a";`, 370_000) + "</style><p>News.",
		"frames on a long base":      `<base href="` + times("a/", 2000) + `"><p>News.` + times("<embed src=a>", 99_000),
		"a link that goes up":        `<p>News.<a href="` + times("a/", 800_000) + times("../", 700_000) + `">A title that is long enough</a>`,
		"sentences in a script":      "<p>" + times("A", 3<<20) + "<script>" + times(`"`+times("A", 70)+`."`, 1000) + "</script>",
		"a long stated body":         `<script type="application/ld+json">{"@type":"NewsArticle","articleBody":"` + times("a", 3<<20) + `"}</script>` + numbered("<p>"+times("a", 70)+"b%[1]d.", 1000),
	}
}

// A worker cannot be stopped, so each page must end well before the worker is given up.
func TestNoPageKeepsAWorker(t *testing.T) {
	for name, page := range costlyPages() {
		t.Run(name, func(t *testing.T) {
			for _, isList := range []bool{false, true} {
				took := known.CPU(func() { Parse(source.Request{URL: "https://news.example/", List: isList}, []byte(page), "text/html") })
				if took > parseTimeout {
					t.Errorf("it took %v of a processor (as a list: %t)", took, isList)
				}
			}
		})
	}
}
