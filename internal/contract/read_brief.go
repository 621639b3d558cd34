package contract

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	maxSources = 16
	maxURL     = 2000
	maxPrompt  = 32 << 10
)

// A Brief tells a validator what to read and what to ask.
type Brief struct {
	Prompt      string
	Zone        string   // in which the incident is dated, or ""; the prompt names it
	Sources     []string // addresses; [Brief.Request] says how to read each
	Sites       int      // how many different sites they are on
	Voices      []string // the sites that a vote has a voice for: those, in order, and then any that only articles are on
	Quorum      int      // how many sites must report an answer
	Authority   bool     // the one site decides alone
	Primary     string   // a site whose report is the answer, so that the quorum counts only if it is silent; or ""
	PrimaryList string   // the index by which the template names it, if it does. That may be on another site than its articles
	Links       []string // articles that the parties have added

	Period AskedPeriod // that the question is about, if any; the prompt names it

	// Articles says which entries of an index, and which links, may be read. It is nil if none may.
	Articles *Articles

	readings []reading // one for each source
	outlying []reading // one for each site that only the articles' patterns name
}

// A reading says how a group of sources has a site's pages read.
type reading struct {
	group    *sourceGroup
	site     string
	request  source.Request // with no address
	declared []byte         // the values of the group's keys there, for the subject
}

// Request returns how to fetch and read source i.
func (b Brief) Request(i int) source.Request {
	r := b.readings[i]
	if r.group.index {
		request := b.ListRequest(i, b.Sources[i])
		request.Search = b.Articles.searchedBy(b.Sources[i])
		return request
	}
	r.request.URL = b.Sources[i]
	return r.request
}

// ListRequest returns how to read a list that source i is, or names.
func (b Brief) ListRequest(i int, address string) source.Request {
	return source.Request{URL: address, List: true, Encoding: b.readings[i].request.Encoding}
}

// ArticleRequest returns how to read an article, whoever has listed or linked it. What counts is
// the first group with an index on its site, or else with pages there, or else the template's first index.
func (b Brief) ArticleRequest(address string) source.Request {
	site := b.VoiceOf(source.Site(address))
	best, request := 0, source.Request{}
	for _, readings := range [][]reading{b.readings, b.outlying} {
		for _, r := range readings {
			if rank := r.group.rankForArticles(); r.site == site && rank > best {
				best, request = rank, r.request
			}
		}
	}
	request.URL, request.SHA256 = address, ""
	return request
}

// Site returns whose source i is.
func (b Brief) Site(i int) string { return b.readings[i].site }

// Mapped reports whether source i is answered by [Case.Map], and not by a model.
func (b Brief) Mapped(i int) bool { return b.readings[i].group.mapping != nil }

// ReadsByModel reports whether a model reads any of a template's sources.
func (t *Template) ReadsByModel() bool {
	return slices.ContainsFunc(t.sources, func(g *sourceGroup) bool { return g.mapping == nil })
}

// A sourceGroup is some sources that are read in one way.
type sourceGroup struct {
	addresses *program
	index     bool
	format    selector.Format // "" unless it is data
	selector  pattern
	mapping   *mapping       // nil if a model reads it
	request   source.Request // has the keys that are the same for every question,
	declared  []declaration  // and these are the others

	selectorLine int
}

// A pattern is text with {{ holes }}.
type pattern []patternPart

// A patternPart is plain text, followed by the value of a hole if any.
type patternPart struct {
	text string
	hole *program
}

// Brief works out the case's prompt and sources. The case does not keep them,
// because only the few validators who judge a question need them.
func (c *Case) Brief() (b Brief, _ error) {
	if err := c.brief(&b, c.scope()); err != nil {
		return Brief{}, err
	}
	return b, nil
}

func (c *Case) day() string { return c.asked.Format(time.DateOnly) }

// brief fills in one that is empty.
func (c *Case) brief(b *Brief, s *scope) error {
	t := c.template
	err := t.listSources(b, s)
	if err != nil {
		return err
	}
	b.Authority, b.Links = t.authority, slices.Clone(c.links)
	voters := b.Sites
	if t.primary != nil {
		voters--
	}
	if b.Quorum, err = t.quorumOf(voters, s); err != nil {
		return err
	}
	if b.Articles, err = t.articles.fill(s, b.Sources); err != nil {
		return err
	}
	if b.outlying, err = t.outlyingSites(*b, s); err != nil {
		return err
	}
	for _, pattern := range cmp.Or(b.Articles, new(Articles)).patterns {
		host, _ := splitPattern(pattern)
		if site, ok := t.memory.siteOf("https://" + host); ok && !slices.Contains(b.Voices, b.VoiceOf(site)) {
			b.Voices = append(b.Voices, site)
		}
	}
	if t.primary != nil {
		if err := t.findPrimary(b, s); err != nil {
			return err
		}
	}
	prompt, err := t.prompt.fill(s, verbatim)
	if err != nil {
		return err
	}
	b.Prompt, b.Zone = strings.TrimSpace(prompt), c.zone()
	if b.Period, err = t.asks.fill(s); err != nil {
		return err
	}
	b.Articles.holdPeriod(b.Period)
	if b.Prompt != "" && !b.Period.IsZero() {
		b.Prompt += b.Period.inPrompt()
	}
	if b.Prompt != "" && t.Zoned() {
		b.Prompt += fmt.Sprintf("\nGive %q as the date in the time zone %s.", t.rules[t.began].field.name, b.Zone)
	}
	c.known.Store(uint32(panelOf(b)))
	return nil
}

func (t *Template) listSources(b *Brief, s *scope) error {
	for _, group := range t.sources {
		sources, err := group.addresses.appendTexts(b.Sources, s)
		if err != nil {
			return err
		}
		path, err := group.selector.fill(s, group.quote)
		if err != nil {
			return err
		}
		if len(path) > selector.MaxPath {
			return tooLarge("sources.select", selector.MaxPath)
		}
		b.Sources, b.readings = sources, slices.Grow(b.readings, len(sources)-len(b.readings))
		for len(b.readings) < len(sources) {
			b.readings = append(b.readings, reading{group: group, request: group.selecting(path)})
		}
	}
	if n := len(b.Sources); n < 1 || n > maxSources {
		return t.sources[0].addresses.failure(fmt.Sprintf("lists %d sources", n), fmt.Sprintf("list 1 to %d", maxSources))
	}
	sites := slices.Grow(b.Voices, len(b.Sources))
	for i, address := range b.Sources {
		site, ok := t.memory.siteOf(address)
		if !ok {
			bad := notAnAddress(address)
			return b.readings[i].group.addresses.failure(bad.Problem, bad.Fix)
		}
		if err := b.readings[i].declare(site, s); err != nil {
			return err
		}
		if !slices.Contains(sites, site) {
			sites = append(sites, site)
		}
	}
	b.Sites, b.Voices = len(sites), sites
	return nil
}

func (t *Template) quorumOf(sites int, s *scope) (int, error) {
	addresses := t.sources[0].addresses
	switch {
	case t.authority && sites > 1:
		return 0, addresses.failure(fmt.Sprintf("lists %d sites as the one authority", sites), "list one, or use a quorum")
	case sites == 1 && len(t.sources) == 1 && t.fewestSources >= 2:
		return 0, addresses.failure("lists only one site", "list independent sites; two pages on one site have one voice")
	case t.quorum == nil:
		return sites/2 + 1, nil
	}
	quorum, err := t.quorum.evalInt(s)
	if err == nil && (quorum < 1 || quorum > int64(sites)) {
		return 0, t.quorum.failure(fmt.Sprintf("is %d", quorum), fmt.Sprintf("ask for 1 to %d sites", sites))
	}
	return int(quorum), err
}

func verbatim(text string) (string, error) { return text, nil }

// fill writes the pattern out. Whatever is not a number or a bool goes through literal.
func (p pattern) fill(s *scope, literal func(string) (string, error)) (string, error) {
	filled := make([]byte, 0, 512)
	for _, part := range p {
		filled = append(filled, part.text...)
		if part.hole == nil {
			continue
		}
		text, isText, err := part.hole.evalText(s)
		if err != nil {
			return "", err
		}
		if isText {
			if text, err = literal(text); err != nil {
				return "", part.hole.failure("cannot be quoted", "leave out one kind of quotation mark")
			}
		}
		filled = append(filled, text...)
		if len(filled) > maxPrompt {
			return "", tooLarge(part.hole.field, maxPrompt)
		}
	}
	return string(filled), nil
}

func (p *program) evalText(s *scope) (text string, isText bool, _ error) {
	if p.gives == types.StringKind {
		if v, ok := p.quickly(s, nil); ok {
			return v.text, true, nil
		}
	}
	v, err := p.eval(s)
	text, isText = plainText(v)
	return text, isText, err
}

func plainText(v ref.Val) (_ string, isText bool) {
	if text, ok := v.(types.String); ok {
		return string(text), true
	}
	written := appendJSON(nil, v)
	if written[0] == '"' {
		return unquote(written), true
	}
	return string(written), false
}

func (p pattern) holes() (holes []*program) {
	for _, part := range p {
		holes = append(holes, part.hole)
	}
	return holes
}

// AddressOf returns the first source of one of the voices, or else its home page.
func (b Brief) AddressOf(voice int) string {
	if i := slices.IndexFunc(b.Sources, func(address string) bool { return SiteOf(address) == b.Voices[voice] }); i >= 0 {
		return b.Sources[i]
	}
	return "https://" + b.Voices[voice] + "/"
}

// SiteOf returns whose voice a page adds to.
func SiteOf(address string) string { return source.Site(address) }

// VoiceOf returns the name that a site has among the voices, or else its own. Patterns
// overlook "www.", and so must this where that is all that stands before a public suffix, as in www.gov.uk.
func (b *Brief) VoiceOf(site string) string {
	isSame := func(voice string) bool { return strings.TrimPrefix(voice, "www.") == strings.TrimPrefix(site, "www.") }
	if i := slices.IndexFunc(b.Voices, isSame); i >= 0 && !slices.Contains(b.Voices, site) {
		return b.Voices[i]
	}
	return site
}
