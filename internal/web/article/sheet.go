package article

import (
	"slices"
	"strings"
)

// What is past these bounds is like a linked sheet, which is not read.
const (
	maxSheet   = 1 << 20 // bytes
	maxTests   = 200_000 // in all selectors
	maxNesting = 8       // of blocks, and of a selector's parentheses
	maxLayers  = 250
)

// A sheet is the rules of a page's own <style> elements that bear on what can be seen.
type sheet struct {
	*budget
	outright outright
	// Each rule is under the names of its subject, or else its tag or "*". The
	// others are looked at only for an element that something would hide.
	hiding, others map[string][]*rule
	layers         map[string]int
	rules, tests   int
	isPartial      bool // the page has styles that are not here
	isInDoubt      bool // a script, a linked sheet or a missing tag may make a browser see the page otherwise
}

type rule struct {
	selector
	*block
	names      []string // the classes and the id of its subject, as in ".note" and "#end"
	holds      truth    // its conditions, such as @media
	isOutright [ways]bool
	layer      int
	number     int
}

// A scope is what the blocks around some rules say of them.
type scope struct {
	holds     truth
	isGuess   bool // it has a condition that is unknown
	layer     int
	selectors []selector
	depth     int
}

func sheetOf(t *tree, b *budget) *sheet {
	s := &sheet{budget: b, hiding: map[string][]*rule{}, others: map[string][]*rule{}, layers: map[string]int{}, isPartial: t.linksSheets}
	s.isInDoubt = t.hasScript || t.linksSheets || t.isMisnested
	var forAllMedia strings.Builder
	texts, left := make([]string, len(t.sheets)), maxSheet
	for i, e := range t.sheets {
		css := e.css[:min(len(e.css), left)]
		left, s.isPartial = left-len(css), s.isPartial || len(css) < len(e.css)
		if !s.afford(len(css) + len(e.media)) {
			return s
		}
		texts[i] = withoutMarkup.Replace(withoutComments(css))
		if e.media == "" {
			forAllMedia.WriteString(texts[i][:min(len(texts[i]), maxOutright-forAllMedia.Len())])
		}
	}
	if s.afford(forAllMedia.Len()) {
		s.outright = outrightOf(forAllMedia.String())
	}
	for i, e := range t.sheets {
		s.read(texts[i], scope{holds: onScreen(e.media), layer: maxLayers})
	}
	return s
}

var withoutMarkup = strings.NewReplacer("<!--", " ", "-->", " ", "<![CDATA[", " ", "]]>", " ")

// read takes a sheet, or what is inside a block.
func (s *sheet) read(css string, in scope) {
	if in.holds == no || !s.afford(len(css)) {
		return
	}
	declarations, unread := css, 0 // since the last block
	for css != "" && !s.isSpent() {
		if s.tests > maxTests || in.depth > maxNesting {
			s.isPartial = true
			return
		}
		end := find(css, ";{")
		prelude := strings.TrimSpace(css[:end])
		if end == len(css) || css[end] == ';' {
			s.readStatement(prelude)
			end = min(end+1, len(css))
			css, unread = css[end:], unread+end
			continue
		}
		s.add(declarations[:unread], in)
		css = css[end+1:]
		end = find(css, "}")
		s.read(css[:end], s.enter(prelude, in))
		css = css[min(end+1, len(css)):]
		declarations, unread = css, 0
	}
	s.add(declarations[:unread], in)
}

func (s *sheet) readStatement(statement string) {
	s.isPartial = s.isPartial || strings.HasPrefix(statement, "@import")
	if names, ok := strings.CutPrefix(statement, "@layer"); ok {
		for name := range strings.SplitSeq(names, ",") {
			s.layer(name)
		}
	}
}

func (s *sheet) layer(name string) int {
	name = strings.TrimSpace(name)
	if _, known := s.layers[name]; !known && len(s.layers) < maxLayers {
		s.layers[name] = len(s.layers)
	}
	return s.layers[name]
}

// enter returns the scope inside a block.
func (s *sheet) enter(prelude string, in scope) scope {
	in.depth++
	if !strings.HasPrefix(prelude, "@") {
		p := selectorParser{rest: prelude, parent: in.selectors, tests: &s.tests}
		if in.selectors = p.list(0); p.failed || p.rest != "" {
			in.holds = no
		}
		return in
	}
	p := selectorParser{rest: prelude[1:]}
	switch strings.ToLower(p.name()) {
	case "media":
		in.holds = min(in.holds, onScreen(p.rest))
	case "supports", "container", "scope":
		in.holds, in.isGuess = min(in.holds, maybe), true
	case "layer":
		in.layer = s.layer(p.rest)
	default: // such as @keyframes
		in.holds = no
	}
	return in
}

// onScreen judges a list of media queries. A screen may be of any size.
func onScreen(media string) (holds truth) {
	for query := range strings.SplitSeq(strings.ToLower(media), ",") {
		switch query = strings.TrimPrefix(strings.TrimSpace(query), "only "); {
		case query == "" || query == "all" || query == "screen" || query == "not print":
			return yes
		case !strings.HasPrefix(query, "print") && !strings.HasPrefix(query, "speech"):
			holds = maybe
		}
	}
	return holds
}

func (s *sheet) add(declarations string, in scope) {
	if len(in.selectors) == 0 || declarations == "" || !s.afford(len(declarations)) {
		return
	}
	b := blockOf(declarations)
	if b == (block{}) {
		return
	}
	s.rules++
	for _, selector := range in.selectors {
		subject := selector.subject()
		if !s.afford(subject.size()) {
			return
		}
		if slices.ContainsFunc(subject.tests, func(t test) bool { return t.kind == isNoElement }) {
			continue
		}
		selector.isGuess = selector.isGuess || in.isGuess
		r := &rule{selector, &b, subject.names(), in.holds, s.outright.of(selector), in.layer, s.rules}
		index := s.others
		if b.hides() && (!s.isInDoubt || r.isOutright != [ways]bool{} || b[byStrike].effect == hides) {
			index = s.hiding
		}
		keys := subject.keys()
		s.tests += len(keys)
		for _, key := range keys {
			index[key] = append(index[key], r)
		}
	}
}

// find returns where the first of some marks is that no quotes or brackets enclose, or else the end.
func find(css, marks string) int {
	depth := 0
	for i := 0; i < len(css); i = skip(css, i) {
		switch c := css[i]; {
		case depth == 0 && strings.IndexByte(marks, c) >= 0:
			return i
		case c == '(' || c == '[' || c == '{':
			depth++
		case c == ')' || c == ']' || c == '}':
			depth = max(0, depth-1)
		}
	}
	return len(css)
}

// skip returns the end of the character, escape, string or bare address at i.
func skip(css string, i int) int {
	end := css[i]
	switch {
	case end == '\\':
		return min(i+2, len(css))
	case end == 'u' && strings.HasPrefix(css[i:], "url(") && !isQuoted(strings.TrimLeft(css[i+len("url("):], " \t\n")):
		end = ')'
	case end != '"' && end != '\'':
		return i + 1
	}
	for i++; i < len(css) && css[i] != end && (css[i] != '\n' || end == ')'); i++ {
		if css[i] == '\\' {
			i++
		}
	}
	return min(i+1, len(css))
}

func isQuoted(css string) bool { return css != "" && (css[0] == '"' || css[0] == '\'') }

func withoutComments(css string) string {
	if !strings.Contains(css, "/*") {
		return css
	}
	var kept strings.Builder
	for css != "" {
		if comment, ok := strings.CutPrefix(css, "/*"); ok {
			_, css, _ = strings.Cut(comment, "*/")
			continue
		}
		end := skip(css, 0)
		kept.WriteString(css[:end])
		css = css[end:]
	}
	return kept.String()
}
