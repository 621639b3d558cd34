package contract

import (
	"slices"
	"strings"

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
