package contract

import (
	"slices"
	"strings"
	"unicode/utf8"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// A search is where an expression looks for words in a text that a model compares. Texts that mean
// the same can differ in those, as "a gale" and "a gale, not sabotage" do, so sites must agree on them too.
type search struct {
	by     *program
	field  int
	finds  func(text, word string) bool
	folded bool // the text's case is changed first
}

func isWord(text, word string) bool { return text == word }

var finders = map[string]func(text, word string) bool{
	overloads.Contains: strings.Contains, overloads.StartsWith: strings.HasPrefix, overloads.EndsWith: strings.HasSuffix,
	operators.Equals: isWord, operators.NotEquals: isWord, operators.In: isWord, operators.Index: isWord, operators.OptIndex: isWord,
}

// readers returns the expressions that may read an answer. Some may be nil.
func (t *Template) readers() []*program {
	return append([]*program{t.award, t.premature, t.pay}, t.update...)
}

func (t *Template) findSearches() (searches []search) {
	for _, p := range t.readers() {
		for i := range t.rules {
			if r := &t.rules[i]; r.judged() && p.reads("answer", r.field.name) {
				calls := p.callsOn(r.field.name)
				folded := slices.Contains(calls, "lowerAscii") || slices.Contains(calls, "upperAscii")
				for _, call := range calls {
					if finds := finders[call]; finds != nil {
						searches = append(searches, search{p, i, finds, folded})
					}
				}
			}
		}
	}
	return searches
}

// callsOn returns the functions that p applies to a field of that name, or to what it makes of one.
func (p *program) callsOn(field string) (calls []string) {
	for _, e := range subexpressions(p.tree) {
		for within := e.Kind() == ast.SelectKind && e.AsSelect().FieldName() == field; within; e, within = e.Parent() {
			if e.Kind() == ast.CallKind && !slices.Contains(calls, e.AsCall().FunctionName()) {
				calls = append(calls, e.AsCall().FunctionName())
			}
		}
	}
	return calls
}

// MeasuresText reports whether a ruling does more with a text that a model compares than to look for stated words in it.
// No seat can then tell which texts it treats alike, so a vote carries each site's.
func (t *Template) MeasuresText() bool { return t.measuresText }

func (t *Template) measures() bool {
	for _, p := range []*program{t.award, t.premature} {
		for i := range t.rules {
			if name := t.rules[i].field.name; t.rules[i].judged() && p.reads("answer", name) && !p.onlySearches(name) {
				return true
			}
		}
	}
	return false
}

// onlySearches reports whether each use of a field of that name is a search, for a word that no function makes.
func (p *program) onlySearches(field string) bool {
	callOf := func(e ast.NavigableExpr) string {
		if e.Kind() != ast.CallKind {
			return ""
		}
		return e.AsCall().FunctionName()
	}
	var isMade func(e ast.NavigableExpr) bool
	isMade = func(e ast.NavigableExpr) bool { return callOf(e) != "" || slices.ContainsFunc(e.Children(), isMade) }
	for _, e := range subexpressions(p.tree) {
		if e.Kind() != ast.SelectKind || e.AsSelect().FieldName() != field || e.AsSelect().IsTestOnly() {
			continue
		}
		use, within := e.Parent()
		for within && (callOf(use) == "lowerAscii" || callOf(use) == "upperAscii") {
			e = use
			use, within = e.Parent()
		}
		if !within || finders[callOf(use)] == nil || slices.ContainsFunc(use.Children(), func(o ast.NavigableExpr) bool { return o.ID() != e.ID() && isMade(o) }) {
			return false
		}
	}
	return true
}

// CountsFinds reports whether it may be left to a count to say that different finds come to the same. It may if all of them show in a ruling.
func (t *Template) CountsFinds() bool {
	return t.searches != nil && !slices.ContainsFunc(t.searches, func(s search) bool { return s.by != t.award && s.by != t.premature })
}

// TextLength returns how long the text is that a model compares.
func (t *Template) TextLength(a Answer) (n int) {
	a, err := t.adopt(a)
	for i := 0; err == nil && a.Inconclusive() == "" && i < len(t.rules); i++ {
		if text, _ := a.body.checked.values[i].(types.String); t.rules[i].judged() {
			n += utf8.RuneCountInString(string(text))
		}
	}
	return n
}

// soughtWords returns the texts that the searching expressions state, and those in the params and args that they read.
// They are part of the subject. No number is among them, and no model sees them.
func (c *Case) soughtWords() (words []string) {
	t, s := c.template, c.scope()
	var collect func(v ref.Val)
	collect = func(v ref.Val) {
		switch v := v.(type) {
		case types.String:
			words = append(words, string(v))
		case *object:
			for i := range v.values {
				collect(v.get(i))
			}
		case traits.Lister:
			for _, item := range items(v) {
				collect(item)
			}
		}
	}
	var read uses
	for _, p := range t.readers() {
		if slices.ContainsFunc(t.searches, func(x search) bool { return x.by == p }) {
			words, read = append(words, p.texts...), uses{read.params | p.uses.params, read.args | p.uses.args}
		}
	}
	s.unpack(read)
	collect(&s.params)
	collect(&s.args)
	return words
}

// SameFinds reports whether every word that the contract looks for in a text is found in both answers or in neither.
func (c *Case) SameFinds(a, b Answer) bool {
	t := c.template
	a, b, ok := t.conclusive(a, b)
	if !ok || t.searches == nil {
		return true
	}
	words := c.soughtWords()
	for _, s := range t.searches {
		finds := func(in Answer, word string) bool {
			text, _ := in.body.checked.values[s.field].(types.String)
			if s.folded {
				return s.finds(strings.ToLower(string(text)), strings.ToLower(word))
			}
			return s.finds(string(text), word)
		}
		if slices.ContainsFunc(words, func(word string) bool { return finds(a, word) != finds(b, word) }) {
			return false
		}
	}
	return true
}
