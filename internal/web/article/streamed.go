package article

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A framework that streams a page sends a placeholder first, and later the content in a hidden vessel, which a script
// moves into its place. No script is run here. So content is placed where the markup says where it goes, any other
// vessel is read into the rest, and a placeholder that stays empty prevents silence.

// placeStreamed does to the tree what those scripts would.
func (t *tree) placeStreamed() {
	places := map[string]*html.Node{} // by the id of the vessel
	hidden, hasScripts, room := map[*html.Node]bool{}, false, maxMoved
	for _, n := range t.elements {
		hasScripts = hasScripts || n.DataAtom == atom.Script
		if hasAttribute(n, "hidden") {
			hidden[n] = true
		}
		if id := vesselFor(n); id != "" {
			places[id] = n
		}
	}
	for _, n := range t.elements {
		if n.Parent == nil || !t.isOutOfSight(n, hidden) {
			continue
		}
		id := attribute(n, "id")
		switch place := places[id]; {
		case place != nil && mayMove(n, place, &room):
			fill(place, n)
			delete(places, id)
		case isForScript(n, hasScripts):
			t.marks[n] |= vessel
		}
	}
}

func (t *tree) isOutOfSight(n *html.Node, hidden map[*html.Node]bool) bool {
	if len(n.Attr) == 0 && len(hidden) == 0 && n.DataAtom != atom.Template {
		return false
	}
	style := attribute(n, "style")
	isAbsent := strings.Contains(style, "none") && t.styles.get(style, inlineStyle).absent
	isRows := n.Parent.DataAtom == atom.Table && hidden[n.Parent]
	isCells := n.Parent.DataAtom == atom.Tbody && hidden[n.Parent.Parent]
	isInert := n.DataAtom == atom.Template && !isShadowRoot(n)
	return isInert || hidden[n] || isAbsent || isRows || isCells
}

// vesselFor returns the id of the vessel that a placeholder of React's or Solid's waits for, or "".
func vesselFor(n *html.Node) string {
	if n.DataAtom != atom.Template || n.FirstChild != nil {
		return ""
	}
	id := attribute(n, "id")
	if match := reactPlaceholder.FindStringSubmatch(id); match != nil {
		return match[1] + "S" + match[2]
	}
	if key, isSolid := strings.CutPrefix(id, "pl-"); isSolid {
		return key
	}
	return ""
}

var reactPlaceholder = regexp.MustCompile(`^(.*)[BP](:[0-9a-f]+)$`)

// maxMoved bounds the nodes that are moved in a page, since a vessel may be filled and then moved itself.
const maxMoved = 1 << 20

// mayMove reports whether a place lies outside a vessel, and neither is too deep. It takes the vessel's nodes from the room.
func mayMove(vessel, place *html.Node, room *int) bool {
	depth := 0
	for outer := range place.Ancestors() {
		depth++
		if outer == vessel || depth > bound.MaxDepth {
			return false
		}
	}
	return depth > 0 && fits(vessel, bound.MaxDepth, room)
}

func fits(n *html.Node, levels int, room *int) bool {
	for child := range n.ChildNodes() {
		*room--
		if *room < 0 || levels == 0 || !fits(child, levels-1, room) {
			return false
		}
	}
	return true
}

// fill puts a vessel's content where a placeholder and its fallback were.
func fill(place, vessel *html.Node) {
	parent, end := place.Parent, endOfFallback(place)
	for vessel.FirstChild != nil {
		n := vessel.FirstChild
		vessel.RemoveChild(n)
		parent.InsertBefore(n, place)
	}
	for end != nil && place.NextSibling != end {
		parent.RemoveChild(place.NextSibling)
	}
	parent.RemoveChild(place)
}

// endOfFallback returns the comment that ends what is shown until a placeholder is filled, or nil.
func endOfFallback(place *html.Node) *html.Node {
	const maxFallback = 1000 // nodes
	id, depth := attribute(place, "id"), 0
	for n, i := place.NextSibling, 0; n != nil && i < maxFallback; n, i = n.NextSibling, i+1 {
		switch {
		case n.Type != html.CommentNode:
		case n.Data == id, n.Data == "/$" && depth == 0 && strings.Contains(id, "B:"):
			return n
		case n.Data == "/$":
			depth--
		case strings.HasPrefix(n.Data, "$"):
			depth++
		}
	}
	return nil
}

// isForScript reports whether something hidden comes as any framework's vessel does: outside the layout of a page
// that has scripts, under an id with a script behind it, or with the name of its place.
func isForScript(n *html.Node, hasScripts bool) bool {
	next := n.NextSibling
	for next != nil && next.Type != html.ElementNode {
		next = next.NextSibling
	}
	isOutside := hasScripts && n.Parent.DataAtom == atom.Body && n.DataAtom != atom.P
	hasOwnScript := hasAttribute(n, "id") && next != nil && next.DataAtom == atom.Script
	return isOutside || hasOwnScript || n.Parent.Data == "turbo-stream" || hasAttribute(n, "for") || hasAttribute(n, "data-target")
}

// isPlaceholder reports whether an element says that a script will put content in its place.
func isPlaceholder(n *html.Node) bool {
	if n.DataAtom == atom.Template && n.FirstChild == nil {
		before := n.PrevSibling
		isBoundary := before != nil && before.Type == html.CommentNode && strings.HasPrefix(before.Data, "$")
		return isBoundary || hasAttribute(n, "id")
	}
	for _, a := range n.Attr {
		switch {
		case placeholderMarks[a.Key]:
			return true
		case a.Key == "aria-busy" && a.Val == "true", a.Key == "client" && a.Val == "only":
			return true
		case strings.HasSuffix(a.Key, "hx-trigger") && onSight.MatchString(a.Val):
			return true
		case a.Key == "src" && includers[n.Data]:
			return true
		}
	}
	return false
}

var (
	placeholderMarks = wordSet("data-big-pipe-placeholder-id data-island-id wire:init up-defer")
	includers        = wordSet("turbo-frame include-fragment hx:include esi:include amp-list")
	onSight          = dfa.MustCompile(`load|revealed|intersect|every`)
	// lateData finds a script of SvelteKit's, with data that came too late for the markup.
	lateData = dfa.MustCompile(`^\s*__sveltekit\w*\.resolve\(`)
)

// unfilled says what in a page's box a script is still to fill, or returns "".
//
// A dated article has come whole, and is believed unless it says otherwise. On any other page with scripts, such as a
// board of notices, an empty box may be where the notices go.
func (o *outline) unfilled(box []bool) string {
	if o.hasLateData || slices.ContainsFunc(o.placeholders, func(part int) bool { return o.isNear(part, box) }) {
		return "a script is to fill a part of it"
	}
	if !o.mayBeBuilt() {
		return ""
	}
	holdsFrame := make([]bool, len(o.parts))
	for _, f := range o.frames {
		for i := f.part; !holdsFrame[i]; i = o.parts[i].parent {
			holdsFrame[i] = true
		}
	}
	for i := range o.parts {
		if p := &o.parts[i]; i > 0 && o.isNear(i, box) && !holdsFrame[i] && o.isVacant(p) {
			return fmt.Sprintf("a script may be to fill %.80s; if it holds no news, put that under `ignore`", cmp.Or(selectorOf(p.node), p.node.Data))
		}
	}
	return ""
}

// mayBeBuilt reports whether scripts may supply what the page is there to say.
func (o *outline) mayBeBuilt() bool {
	isWhole := o.isSure && o.isDated
	return o.runsScripts && !isWhole
}

// isVacant reports whether a part asks its reader to wait, or is an empty box that a script can find.
func (o *outline) isVacant(p *part) bool {
	if p.to == p.from+1 && o.lines[p.from].size() <= maxShell {
		text := o.textOf(o.lines[p.from])
		return mayBeWaiting(text) && waiting.Match(bytes.ToLower(text))
	}
	if p.to > p.from || p.hasPicture {
		return false
	}
	switch p.tag {
	case atom.Tbody:
		return true
	case atom.Div, atom.Section, atom.Article, atom.Ul, atom.Ol, atom.Dl, atom.Table, atom.P, atom.Span, atom.Pre:
		return slices.ContainsFunc(p.node.Attr, func(a html.Attribute) bool { return !forLayout[a.Key] })
	}
	return strings.Contains(p.node.Data, "-") // a custom element
}

var forLayout = wordSet("class style align dir lang role aria-hidden")

// noteCarried keeps a text that is out of sight, but that a script could show.
func (s *sifter) noteCarried(text string) {
	e := s.innermost()
	if len(text) <= minCarried || e.setting&dropped != 0 || e.tag == atom.Style {
		return
	}
	if e.tag != atom.Script && IsCorrection(text) {
		s.folded = append(s.folded, source.Line{Text: strings.Clone(strings.Join(strings.Fields(text), " ")), Near: true})
	} else if !e.isBuried {
		s.carried = append(s.carried, text)
	}
}

// isBuried reports whether an element is struck out, or is hidden and has nothing by which a script would find it.
func isBuried(n *html.Node, own setting) bool {
	if n.DataAtom == atom.Del || n.DataAtom == atom.S || n.DataAtom == atom.Strike {
		return true
	}
	if own&removed == 0 || n.DataAtom == atom.Template || n.DataAtom == 0 {
		return false
	}
	return !slices.ContainsFunc(n.Attr, func(a html.Attribute) bool { return a.Key != "style" && a.Key != "hidden" })
}

const minCarried = 20 // bytes

// carriedSentence finds one among a script's strings, or in markup that it holds.
var carriedSentence = dfa.MustCompile(`[\p{Lu}\p{Lo}][^` + regexp.QuoteMeta(endsOfProse) + `]{20,}[.!。](?:$|[\s"'<\\\x60])`)

const endsOfProse = "\"<>{}\\=\n"

var endsProse = setOfBytes(endsOfProse)

// sentencesIn returns at most so many. It cuts the text wherever none can go on, since few of the pieces have one to be searched for.
func sentencesIn(text string, most int) (sentences []string) {
	start := 0
	for i := range len(text) {
		if !endsProse[text[i]] && i < len(text)-1 {
			continue
		}
		if piece := text[start : i+1]; len(piece) > minCarried && carriedSentence.MatchString(piece) {
			sentences = append(sentences, carriedSentence.FindAllString(piece, most-len(sentences))...)
		}
		start = i + 1
	}
	return sentences
}

// carriedSentences returns those that the page holds and does not show, whatever the framework that would show them.
func (o *outline) carriedSentences() (lines []source.Line) {
	const most, maxSearched = 1000, 256 << 10 // sentences, and bytes
	left, shown := most, o.text[:min(len(o.text), maxSearched)]
	for _, text := range o.carried {
		for _, sentence := range sentencesIn(text, left) {
			left--
			sentence = strings.TrimRight(sentence, " \t\r\n\"'<\\`")
			if !bytes.Contains(shown, []byte(sentence)) {
				lines = append(lines, source.Line{Text: strings.Clone(sentence), Near: true})
			}
		}
	}
	o.hasLateData = o.hasLateData || left == 0
	return lines
}
