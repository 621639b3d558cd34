package article

import "strings"

const maxOutright = 128 << 10 // bytes of style

// An outright has the selectors, such as ".note", "p.note" and "#note", that hide whatever they
// name, and in which ways. It is what a [styler] falls back on where matching cannot be sure.
type outright map[string][ways]bool

// outrightOf errs toward showing: it leaves out a name that any rule may bring back, as ".tab.open" does ".tab".
func outrightOf(css string) outright {
	hidden, mayReturn := outright{}, map[string][ways]bool{}
	eachRule(css, func(selectors, declarations string, isNested bool) {
		b := blockOf(declarations)
		if b[byAnimation].effect == shows { // It may fade or slide in.
			clear(b[byColour:])
		}
		isHiding := b.hides()
		isRestyled := !isHiding && mayRestyle(declarations)
		var hiding, returning [ways]bool
		for way, d := range b {
			hiding[way] = d.effect == hides
			if way == byStrike {
				returning[way] = d.effect != undeclared && d.effect != hides
			} else {
				returning[way] = isRestyled || way >= byClip && d.effect == shows && !isHiding
			}
		}
		if returning != [ways]bool{} {
			for name := range strings.FieldsFuncSeq(selectors, isSelectorMark) {
				mayReturn[name] = either(mayReturn[name], returning)
			}
		}
		if isHiding && !isNested {
			for selector := range strings.SplitSeq(selectors, ",") {
				selector = strings.TrimSpace(selector)
				hidden[selector] = either(hidden[selector], hiding)
			}
		}
	})
	for selector, hiding := range hidden {
		for way, returns := range mayReturn[selector[strings.LastIndexAny(selector, ".#")+1:]] {
			hiding[way] = hiding[way] && !returns
		}
		hidden[selector] = hiding
	}
	return hidden
}

// of returns the ways in which a selector hides outright.
func (o outright) of(s selector) (hiding [ways]bool) {
	tag, tests := "", s.subject().tests
	if len(tests) == 2 && tests[0].kind == isTag {
		tag, tests = tests[0].name, tests[1:]
	}
	if len(s.compounds) > 1 || len(tests) != 1 || tests[0].kind != hasClass && tests[0].kind != hasID {
		return hiding
	}
	return o[tag+tests[0].name]
}

func either(a, b [ways]bool) [ways]bool {
	for way := range a {
		a[way] = a[way] || b[way]
	}
	return a
}

func mayRestyle(declarations string) bool {
	for _, property := range []string{"display", "visibility", "opacity", "height", "font-size", "transform", "animation", "transition"} {
		if strings.Contains(declarations, property) {
			return true
		}
	}
	return false
}

func isSelectorMark(r rune) bool { return r <= ' ' || strings.ContainsRune(".#,:>+~[]()", r) }

// eachRule visits the innermost blocks, whatever conditions they are under.
func eachRule(css string, visit func(selectors, declarations string, isNested bool)) {
	selectors, depth := "", 0
	for brace := strings.IndexAny(css, "{}"); brace >= 0; brace = strings.IndexAny(css, "{}") {
		if css[brace] == '{' {
			selectors, depth = css[strings.LastIndexByte(css[:brace], ';')+1:brace], depth+1
		} else {
			if selectors != "" {
				visit(selectors, css[:brace], depth > 1)
			}
			selectors, depth = "", max(0, depth-1)
		}
		css = css[brace+1:]
	}
}
