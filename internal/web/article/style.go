package article

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/bound"
)

// A styler works out which elements a page's own styles take out of sight. As in a browser,
// whole selectors are matched, and the strongest declaration of each property wins.
//
// It runs no script, reads no linked sheet and has no screen. So a rule hides only if it surely
// applies, and one that possibly applies can show. Where it would have to guess either, it goes by
// what is hidden [outright]. A site can thus hide more than is found here, and against that there is the quorum.
type styler struct {
	matcher
	hiding, others map[string][]*rule
	knowsAll       bool // no script, unread sheet or missing tag can make a browser see the page otherwise
}

// A cascade has the strongest declaration so far, for each way.
type cascade [ways]winner

type winner struct {
	effect
	strength strength
	rule     *rule // unless it is the element's own style
}

// A strength is compared from its start.
type strength [5]int

func strengthOf(d declaration, r *rule) (s strength) {
	if r == nil {
		s[1] = 1
	} else {
		s[2], s[3], s[4] = r.layer, r.specificity, r.number
	}
	if d.isImportant {
		s[0], s[2] = 1, -s[2]
	}
	return s
}

func (w winner) losesTo(d declaration, r *rule) bool {
	s := strengthOf(d, r)
	return w.effect == undeclared || slices.Compare(s[:], w.strength[:]) > 0
}

// inherited is the ways of hiding that an element inside can undo.
type inherited struct {
	size, colour, visibility bool
	isOutright               bool // one of those is
}

func (i inherited) hides() bool { return i.size || i.colour || i.visibility }

// looks returns unseen or blank for each element that is so, or nil if none is.
func looks(t *tree, s *sheet) ([]setting, error) {
	if !s.isSpent() && len(s.hiding) == 0 && !slices.ContainsFunc(t.nodes, func(n node) bool { return strings.Contains(n.attributes, "style\x00") }) {
		return nil, nil
	}
	st := styler{matcher{tree: t, budget: s.budget}, s.hiding, s.others, !s.isInDoubt && !s.isPartial}
	settings, states := make([]setting, len(t.nodes)), make([]inherited, len(t.nodes))
	for n := htmlNode; n < len(t.nodes) && !st.isSpent(); n++ {
		parent := t.nodes[n].parent
		if settings[n] = settings[parent] & unseen; settings[n] == 0 && !streamedID.MatchString(t.nodes[n].value("id")) {
			settings[n], states[n] = st.look(n, states[parent])
		}
	}
	if st.isSpent() {
		return nil, fmt.Errorf("%w: its styles take too many steps", bound.ErrTooLarge)
	}
	// What is invisible, with all that it holds, leaves no empty row or cell behind.
	holdsVisible := make([]bool, len(t.nodes))
	for n := len(t.nodes) - 1; n >= htmlNode; n-- {
		if settings[n]&unseen == 0 && (holdsVisible[n] || !states[n].colour && !states[n].visibility) {
			holdsVisible[t.nodes[n].parent] = true
		} else {
			settings[n] = unseen
		}
	}
	if slices.Max(settings) == 0 {
		return nil, nil
	}
	return settings, nil
}

func (s *styler) look(n int, around inherited) (setting, inherited) {
	if e := s.nodes[n]; around.size && !s.knowsAll { // Columns are often set side by side so, and may get their size from a sheet that is not read.
		around.size = e.value("class") == "" && e.value("id") == "" && e.value("style") == ""
	}
	c, isOutright := s.cascadeOf(n, around)
	for way := byVisibility; way < byAnimation; way++ { // It may fade or slide in.
		eased := c[byTransition]
		if c[byAnimation].effect == shows || s.hasScript && eased.effect == shows && c[way].effect == hides && s.shareName(eased.rule, c[way].rule) {
			c[way].effect = min(c[way].effect, shows)
		}
	}
	inherit := func(way int, isHidden bool) bool { return c[way].effect == hides || isHidden && c[way].effect != shows }
	own := inherited{inherit(bySize, around.size), inherit(byColour, around.colour), inherit(byVisibility, around.visibility), isOutright}
	for way, w := range c {
		if w.effect == hides && way != bySize && way != byColour && way != byVisibility {
			return unseen, own
		}
	}
	if own.hides() {
		return blank, own
	}
	return 0, own
}

// cascadeOf also reports whether anything hides the element outright, as its own style does.
func (s *styler) cascadeOf(n int, around inherited) (c cascade, isOutright bool) {
	style := s.value(n, "style")
	if !s.afford(len(style)) {
		return c, false
	}
	var outright [ways]bool
	for way, d := range blockOf(withoutComments(style)) {
		c[way], outright[way] = winner{d.effect, strengthOf(d, nil), nil}, d.effect == hides
	}
	if n <= bodyNode { // A whole page is hidden only until it has loaded.
		return c, false
	}
	hiding := s.rulesFor(n, s.hiding)
	for _, r := range hiding {
		if r.isOutright != [ways]bool{} && s.surely(r, n, atRest) {
			outright = either(outright, r.isOutright)
		}
	}
	rules, isOwn := hiding, outright != [ways]bool{}
	if isOwn {
		rules = slices.Concat(hiding, s.rulesFor(n, s.others))
	}
	for _, r := range rules {
		s.offer(&c, r, func(way int) bool {
			return r.block[way].effect == hides && (outright[way] || s.isBelieved(r, n, way)) && s.surely(r, n, momentOf(way))
		})
	}
	if !around.hides() && !slices.ContainsFunc(c[:], func(w winner) bool { return w.effect == hides }) {
		return c, false
	}
	if !isOwn {
		rules = slices.Concat(hiding, s.rulesFor(n, s.others))
	}
	hidden := c
	isOutright = isOwn || around.hides() && around.isOutright
	for _, r := range rules {
		s.offer(&c, r, func(way int) bool {
			return r.block[way].effect != hides && !(isOutright && r.onlyGuesses(way)) && s.mayShow(r, n, way, &hidden)
		})
	}
	return c, isOutright
}

func (s *styler) offer(c *cascade, r *rule, applies func(way int) bool) {
	for way, d := range r.block {
		if d.effect == undeclared || s.isSpent() {
			continue
		}
		s.steps++
		if c[way].losesTo(d, r) && applies(way) {
			c[way] = winner{d.effect, strengthOf(d, r), r}
		}
	}
}

// rulesFor returns the rules that may be about an element.
func (s *styler) rulesFor(n int, index map[string][]*rule) (rules []*rule) {
	const stepsPerRule = 8
	take := func(key string) {
		if s.steps += stepsPerRule * len(index[key]); !s.isSpent() {
			rules = append(rules, index[key]...)
		}
	}
	take("*")
	take(s.nodes[n].name)
	take("#" + s.value(n, "id"))
	for class := range strings.FieldsSeq(s.value(n, "class")) {
		take("." + class)
	}
	return rules
}

// momentOf takes a stroke as it was sent.
func momentOf(way int) moment {
	if way == byStrike {
		return atRest
	}
	return inUse
}

// isBelieved reports whether a rule can hide what nothing hides outright. A script may
// open ".faq .answer", and a box's size, place or colour says little without its layout.
func (s *styler) isBelieved(r *rule, n, way int) bool {
	switch way {
	case byStrike:
		return s.strikesWords(r, n)
	case byDisplay, byVisibility, byOpacity, bySize:
		return s.knowsAll
	}
	return false
}

// strikesWords tells a figure that is withdrawn from an entry that is crossed off, as by "tr.cancelled td", which is news.
func (s *styler) strikesWords(r *rule, n int) bool {
	s.steps += len(s.nodes[n].name) / bytesPerStep
	switch tag := atom.Lookup([]byte(s.nodes[n].name)); {
	case tag == atom.Li || tag == atom.Tbody || isBlock(tag) && tag != atom.P && s.nodes[n].lastChild != noNode:
		return false
	case len(r.compounds) == 1:
		return true
	}
	for ; n != noNode && s.afford(1); n = s.nodes[n].parent {
		if name := s.nodes[n].name; name == "tr" || name == "li" {
			return false
		}
	}
	return len(r.names) > 0 && !s.isMisnested
}

// onlyGuesses reports whether there is too little to say that a rule shows anything, as with "p:has(img)".
func (r *rule) onlyGuesses(way int) bool {
	if len(r.names) == 0 {
		return r.isGuess || way == byAnimation
	}
	return r.isGuess && way != bySize
}

func (s *styler) mayShow(r *rule, n, way int, hidden *cascade) bool {
	switch {
	case hidden[way].effect == hides:
	case way != bySize && way != byColour && way != byVisibility && way < byAnimation:
		return false // There is nothing to undo.
	case r.block[way].effect == inherits:
		return s.surely(r, n, inUse)
	}
	return s.possibly(r, n, momentOf(way))
}
