package contract

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"cel.dev/cel-go/common/types"

	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	maxDeclared = 1024 // bytes, in one value
	maxOptional = 64   // names

	declarationWork = time.Microsecond // to fill one in, besides its holes
)

// A declaration gives one of the [source.Keys] of a group of sources. Its holes may read the site. If it comes out empty, the default holds.
type declaration struct {
	key   source.Key
	text  pattern
	field string
	line  int
}

var siteVariable = &shape{name: "site", kind: textKind, celType: types.StringType, max: maxURL}

// useOf has the keys that apply to each format of data, and to pages, which have none.
var useOf = map[selector.Format]source.Use{"": source.ForPages, selector.JSON: source.ForJSON, selector.CSV: source.ForCSV, selector.XML: source.ForXML}

// groupKeys reads what a group declares. It refuses any keys but those and the others that are named.
func (p *parser) groupKeys(g *sourceGroup, group node, subject vars, others ...string) {
	subject = append(slices.Clip(subject), siteVariable)
	var inWhole []string
	for _, key := range source.Keys {
		if key.For&useOf[g.format] == 0 {
			continue
		}
		name, inner, isInner := strings.Cut(key.Name, ".")
		values := []node{group.get(name)}
		switch {
		case isInner:
			values[0], inWhole = values[0].get(inner), append(inWhole, inner)
		case name == "whole" && values[0].is(pairs):
			values = nil
		case name == "optional":
			values = values[0].items()
		}
		if len(values) > maxOptional {
			values[maxOptional].fail("is one name too many", "select the objects that have fewer members")
			return
		}
		for _, n := range values {
			if n.present() {
				p.groupKey(g, n, key, subject)
			}
		}
		others = append(others, name)
	}
	if whole := group.get("whole"); whole.is(pairs) {
		whole.only(inWhole...)
	}
	group.only(slices.Compact(others)...)
}

// groupKey sets a key that has no holes at once. Any other is filled in for each site of each question, and is priced so.
func (p *parser) groupKey(g *sourceGroup, n node, key source.Key, subject vars) {
	d := declaration{key, p.pattern(n, subject), n.path, n.line}
	if len(d.text) != 1 {
		g.declared = append(g.declared, d)
		p.work += (maxSources + maxPatterns) * (workOf(d.text.holes()...) + declarationWork)
		return
	}
	text, alone := d.text[0].text, new(source.Request)
	bad := cmp.Or(d.set(alone, text), d.set(&g.request, text))
	switch {
	case strings.HasPrefix(text, "params."):
		n.fail("is plain text, and not an expression", `write "{{ `+text+` }}"`)
	case bad != nil:
		n.fail(bad.Problem, bad.Fix)
	case alone.Check() != nil:
		n.fail("is not a CSS selector", `write one such as "div.story, p.lead", with no regular expression`)
	}
}

func (d declaration) set(request *source.Request, text string) *Error {
	if len(text) > maxDeclared {
		return tooLarge(d.field, maxDeclared)
	}
	if text == "" && d.key.Name != "sha256" { // Or an asker could leave its file unpinned.
		return nil
	}
	if err := d.key.Set(request, text); err != nil {
		return &Error{Line: d.line, Field: d.field, Problem: "cannot be " + quote(text), Fix: err.Error()}
	}
	return nil
}

// declare fills in the group's keys for a site.
func (r *reading) declare(site string, s *scope) error {
	r.site = site
	for _, d := range r.group.declared {
		s.site = types.String(site)
		text, err := d.text.fill(s, verbatim)
		if err != nil {
			return err
		}
		if bad := d.set(&r.request, text); bad != nil {
			return bad
		}
		r.declared = appendCounted(r.declared, text)
	}
	return nil
}

func (g *sourceGroup) declaresAnything() bool {
	return g.declared != nil || g.request != source.Request{}
}

// rankForArticles is highest for the group whose keys say best how an article is read, and 0 for data.
func (g *sourceGroup) rankForArticles() int {
	switch {
	case g.index:
		return 2
	case g.format == "":
		return 1
	}
	return 0
}

// outlyingSites returns how to read the articles of the sites on which the template names no pages and no index.
func (t *Template) outlyingSites(b Brief, s *scope) (outlying []reading, _ error) {
	group := slices.MaxFunc(t.sources, func(g, h *sourceGroup) int { return g.rankForArticles() - h.rankForArticles() })
	if b.Articles == nil || !group.declaresAnything() || group.format != "" {
		return nil, nil
	}
	hosts := slices.Clone(b.Articles.hosts)
	for _, pattern := range b.Articles.patterns {
		host, _ := splitPattern(pattern)
		hosts = append(hosts, host)
	}
	for _, host := range hosts {
		site, ok := t.memory.siteOf("https://" + host)
		isThere := func(r reading) bool { return r.site == site && r.group.format == "" }
		if !ok || slices.ContainsFunc(b.readings, isThere) || slices.ContainsFunc(outlying, isThere) {
			continue
		}
		r := reading{group: group, request: group.request}
		if err := r.declare(site, s); err != nil {
			return nil, err
		}
		outlying = append(outlying, r)
	}
	return outlying, nil
}

// CheckSelectors refuses a template with a selector that could pass over a row for its form, and says what to write instead.
// [Parse] takes one, so that those that were once published can be read. Their sources cannot.
func (t *Template) CheckSelectors() *Error {
	for i, g := range t.sources {
		if g.format == "" {
			continue
		}
		_, err := selector.Compile(g.sampleSpec())
		if err == nil {
			continue
		}
		bad := &Error{Line: g.selectorLine, Field: fmt.Sprintf("sources[%d].select", i), Problem: err.Error()}
		if refused, ok := errors.AsType[*selector.PathError](err); ok {
			bad.Fix = "write select: " + refused.Instead + ", declare the members under row, and move conditions to where and sums to answer; a {{ hole }} brings its own quotes"
		}
		return bad
	}
	return nil
}

// sampleSpec has a stand-in for each hole of the selector, since a literal cannot change its shape.
func (g *sourceGroup) sampleSpec() selector.Spec {
	var path strings.Builder
	for _, part := range g.selector {
		path.WriteString(part.text)
		if part.hole != nil {
			path.WriteString("1")
		}
	}
	return g.selecting(path.String()).Select
}

// selecting returns the group's request with a selector.
func (g *sourceGroup) selecting(path string) source.Request {
	request := g.request
	request.Select.Format, request.Select.Path = g.format, path
	return request
}
