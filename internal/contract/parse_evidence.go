package contract

import (
	"fmt"
	"slices"
	"strings"

	"cel.dev/cel-go/common/types"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
	"github.com/tallyhall/tallyhall/internal/web/selector"
)

const (
	maxGroups = 8
)

var textsTypes = []*types.Type{types.NewListType(types.StringType), types.StringType}

// evidence reads where to look, and how to weigh what is found.
func (p *parser) evidence(root node, subject vars) {
	sources := root.get("sources").required("give an expression for a list of URLs")
	if sources.is(sequence) {
		if n := len(sources.items()); n < 1 || n > maxGroups {
			sources.fail(fmt.Sprintf("lists %d groups", n), fmt.Sprintf("list 1 to %d", maxGroups))
			return
		}
		for _, group := range sources.items() {
			p.sources = append(p.sources, p.sourceGroup(group, subject))
		}
	} else {
		p.sources = []*sourceGroup{{addresses: p.expression(sources, subject, textsTypes...)}}
	}
	switch quorum := root.get("quorum"); {
	case !quorum.present() || quorum.yaml.Value == "majority":
	case quorum.yaml.Value == "authority":
		// One site then decides alone, with no second to wait for. Choose it where only one publishes the fact. It is off since that
		// site's mistake becomes the answer. Not measured; the nearest entry is journal/thirty-rules.md.
		p.authority = true
	default:
		p.quorum = p.expression(quorum, subject, types.IntType)
	}
	// A primary site decides alone while it reports: with one, 27 of 30 real rules could be written, where 7 could
	// (journal/thirty-rules.md). Name one if a rule names an official source. There is none by default, since that
	// site is trusted, and waited for when it is down.
	switch primary := root.get("primary"); {
	case !primary.present():
	case p.authority:
		primary.fail("has no other sites to come before", "leave it out, or give quorum a number")
	default:
		p.primary = p.expression(primary, subject, types.StringType)
	}
	articles := root.get("articles")
	if slices.ContainsFunc(p.sources, func(g *sourceGroup) bool { return g.index }) {
		articles.required("say which of an index's entries to read: give pattern, words and from")
	}
	// With articles, seats follow an index to its reports, and take the parties' links. Give it for news. It is off since only an
	// author knows which addresses are a site's own words. Not measured; the nearest entry is journal/seats-own-answer.md.
	p.articles = p.articleRules(articles, subject)
	prompt := root.get("prompt")
	if p.usesModel() {
		prompt.required("write the question that a model must answer")
	}
	if prompt.is(scalar) && prompt.text() == "" {
		prompt.fail("is empty", "write the question that a model must answer")
	}
	p.prompt = p.pattern(prompt, subject)
	// With combine, sites whose numbers differ still give an answer. Use it where estimates really vary. It is off since a
	// misreading then passes unnoticed. Not measured; see journal/the-template-language.md.
	p.combinations(root.get("combine"))
}

func (t *Template) usesModel() bool {
	return t.articles != nil || slices.ContainsFunc(t.sources, func(g *sourceGroup) bool { return g.mapping == nil })
}

func (p *parser) sourceGroup(n node, subject vars) *sourceGroup {
	g := new(sourceGroup)
	switch {
	case n.get("pages").present():
		p.groupKeys(g, n, subject, "pages")
		g.addresses = p.expression(n.get("pages"), subject, textsTypes...)
	case n.get("index").present():
		p.groupKeys(g, n, subject, "index")
		g.addresses, g.index = p.expression(n.get("index"), subject, textsTypes...), true
	case n.get("data").present():
		g.format = selector.Format(n.get("format").oneOf("json", "csv", "xml"))
		p.groupKeys(g, n, subject, "data", "format", "select", "row", "ids", "where", "sort", "silent", "answer")
		g.addresses = p.expression(n.get("data"), subject, textsTypes...)
		path := n.get("select").required("give a JSONPath, or an XPath for XML")
		g.selector, g.selectorLine = p.pattern(path, subject), path.line
		g.mapping = p.mapping(n, g.format, subject)
		if g.format == selector.CSV && g.mapping != nil {
			g.request.Select.Columns = strings.Join(slices.Concat(g.mapping.paths...), "\n")
		}
	default:
		n.fail("is not a group of sources", "start it with pages, index or data; or write all of sources as one expression, in quotes")
	}
	return g
}

func (p *parser) mapping(n node, format selector.Format, subject vars) *mapping {
	answer := n.get("answer")
	if !answer.present() {
		for _, key := range []string{"row", "ids", "where", "sort", "silent"} {
			if n.get(key).present() {
				answer.fail("is missing", "give an expression for each field of the answer, or leave out "+key)
			}
		}
		return nil
	}
	row := n.get("row").required("declare the fields of each selected value, as in row: {mag: number}")
	m := &mapping{row: p.object(row, "at")}
	if n.failed() {
		return m
	}
	for _, f := range m.row.fields {
		m.paths = append(m.paths, pathOf(row.get(f.name).get("at"), f.name, format))
	}
	m.ids = idPaths(n.get("ids"), format)
	one := subject.with("row", m.row)
	all := subject.with("rows", &shape{kind: listKind, item: m.row, max: maxRows, celType: types.NewListType(m.row.celType)})
	m.where = p.expression(n.get("where"), one, types.BoolType)
	if m.where != nil {
		m.naming = p.namingParts(m.where, m.where.tree.Expr(), one)
	}
	m.sort = p.expression(n.get("sort"), one, types.DoubleType, types.IntType, types.TimestampType)
	m.silent = p.expression(n.get("silent"), all, types.BoolType)
	answer.only(p.answer.fieldNames()...)
	for i, f := range p.answer.fields {
		field := answer.get(f.name)
		if f.fallback == nil && p.rules[i].kind != uncheckedRule {
			field.required("give an expression over rows")
		}
		m.answer = append(m.answer, p.mapped(field, all, f, m.row))
	}
	return m
}

func idPaths(n node, format selector.Format) (paths [][]string) {
	const most = 4
	if !n.present() {
		return nil
	}
	if !n.is(sequence) || len(n.items()) == 0 || len(n.items()) > most {
		n.fail(fmt.Sprintf("is not a list of 1 to %d places", most), "say where a row's ids lie, as in ids: [id, properties.ids]")
		return nil
	}
	for _, at := range n.items() {
		paths = append(paths, pathOf(at, "", format))
	}
	return paths
}

// mapped compiles the expression for one field of the answer. A list of objects may be given rows that have its fields.
func (p *parser) mapped(n node, vs vars, f, row *shape) *program {
	if f.kind != listKind || f.item.kind != objectKind {
		return p.expression(n, vs, f.celType)
	}
	for _, wanted := range f.item.fields {
		i := row.index(wanted.name)
		if fits := i >= 0 && row.fields[i].celType.IsExactType(wanted.celType); !fits && strings.Contains(n.text(), "rows") {
			n.fail("needs rows that have "+wanted.name+", of type "+string(wanted.kind), "declare that under row")
		}
	}
	return p.expression(n, vs, types.NewListType(row.celType))
}

func (p *parser) articleRules(n node, subject vars) *articleRules {
	if !n.present() {
		return nil
	}
	n.only("pattern", "words", "prefer", "from", "until", "most") // Stored templates have the last, which means nothing.
	return &articleRules{
		patterns: p.expression(n.get("pattern").required(`give the form of an article's address, as in '"/news/*"'`), subject, textsTypes...),
		words:    p.expression(n.get("words"), subject, textsTypes...),
		prefer:   p.expression(n.get("prefer"), subject, textsTypes...),
		from:     p.expression(n.get("from").required("give the earliest date of an article, as in add_days(today, -14)"), subject, momentTypes...),
		until:    p.expression(n.get("until"), subject, momentTypes...),
	}
}

func (p *parser) combinations(n node) {
	n.only(p.answer.fieldNames()...)
	for i, f := range p.answer.fields {
		how := n.get(f.name)
		if !how.present() {
			continue
		}
		if !f.takesBounds || !f.numeric() {
			how.fail("is not a number that is compared by exact or within", "leave it out: sites must then agree on it")
		}
		p.rules[i].combination = ruling.Combination(how.oneOf("largest", "smallest", "median", "interval"))
	}
}

// pattern cuts a text at its {{ holes }}.
func (p *parser) pattern(n node, vs vars) (parts pattern) {
	rest := n.text()
	if rest == "" {
		return nil
	}
	n.line = n.textLine()
	for {
		text, after, found := strings.Cut(rest, "{{")
		if !found {
			return append(parts, patternPart{text: text})
		}
		n.line += strings.Count(text, "\n")
		var hole string
		if hole, rest, found = strings.Cut(after, "}}"); !found {
			n.fail("has {{ with no }}", "close the expression")
			return nil
		}
		printable := []*types.Type{types.StringType, types.IntType, types.DoubleType, types.BoolType, types.TimestampType, types.DurationType}
		parts = append(parts, patternPart{text, p.compile(n, hole, vs, printable...)})
		n.line += strings.Count(hole, "\n")
	}
}

// surveySubject notes which params and args the subject depends on.
func (p *parser) surveySubject() {
	brief := slices.Concat([]*program{p.quorum, p.primary}, p.prompt.holes(), p.articles.programs())
	var seat []*program
	matter := p.prompt.holes()
	for _, g := range p.sources {
		brief = append(append(brief, g.addresses), g.selector.holes()...)
		for _, d := range g.declared {
			brief = append(brief, d.text.holes()...)
		}
		seat, matter = append(seat, g.mapping.programs()...), slices.Concat(matter, g.selector.holes(), g.mapping.programs())
		p.fewestSources += p.fewestItems(g.addresses.tree, g.addresses.tree.Expr())
	}
	seat = append(seat, p.asks.programs()...) // It puts reports aside by the period.
	for _, r := range p.rules {
		seat = append(seat, r.predicate) // Sites' reports are weighed by it.
	}
	p.seatUses, p.subjectUses = usesOf(seat...), usesOf(slices.Concat(brief, seat)...)
	p.matterUses = usesOf(matter...)
	if p.zone >= 0 { // A seat dates the incident by it.
		p.seatUses.params |= 1 << p.zone
		p.subjectUses.params |= 1 << p.zone
	}
	readsToday := func(e *program) bool { return e.reads("today", "") }
	p.seatReadsToday, p.briefReadsToday = slices.ContainsFunc(seat, readsToday), slices.ContainsFunc(brief, readsToday)
}
