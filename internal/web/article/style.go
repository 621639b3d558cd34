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
// applies, and one that possibly applies can show. A site can thus hide more than is found here,
// and against that there is the quorum.
type styler struct {
	matcher
	*sheet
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
type inherited struct{ size, colour, visibility bool }

// looks returns unseen or blank for each element that is so, or nil if none is.
func looks(t *tree, s *sheet) ([]setting, error) {
	if len(s.hiding) == 0 && !slices.ContainsFunc(t.nodes, func(n node) bool { return strings.Contains(n.attributes, "style\x00") }) {
		return nil, nil
	}
	st := styler{matcher{tree: t}, s}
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
	if e := s.nodes[n]; around.size { // Columns are often set side by side so, and may get their size from a sheet that is not read.
		isNamed := e.value("class") != "" || e.value("id") != ""
		mayBeSized := isNamed && (s.isPartial || s.hasScript) || s.isPartial && isBlock(atom.Lookup([]byte(e.name)))
		around.size = !mayBeSized
	}
	c := s.cascadeOf(n, around != inherited{})
	for way := byVisibility; way < byAnimation; way++ { // It may fade or slide in.
		eased := c[byTransition]
		if c[byAnimation].effect == shows || s.hasScript && eased.effect == shows && eased.rule.sharesNameWith(c[way].rule) {
			c[way].effect = min(c[way].effect, shows)
		}
	}
	inherit := func(way int, isHidden bool) bool { return c[way].effect == hides || isHidden && c[way].effect != shows }
	own := inherited{inherit(bySize, around.size), inherit(byColour, around.colour), inherit(byVisibility, around.visibility)}
	for way, w := range c {
		if w.effect == hides && way != bySize && way != byColour && way != byVisibility {
			return unseen, own
		}
	}
	if own != (inherited{}) {
		return blank, own
	}
	return 0, own
}

func (s *styler) cascadeOf(n int, isInHidden bool) (c cascade) {
	own := blockOf(withoutComments(s.nodes[n].value("style")))
	for way, d := range own {
		c[way] = winner{d.effect, strengthOf(d, nil), nil}
	}
	if n <= bodyNode { // A whole page is hidden only until it has loaded.
		return c
	}
	hiding := s.rulesFor(n, s.hiding)
	for _, r := range hiding {
		s.offer(&c, r, func(way int) bool { return r.block[way].effect == hides && s.surelyHides(r, n, way) })
	}
	if !isInHidden && !slices.ContainsFunc(c[:], func(w winner) bool { return w.effect == hides }) {
		return c
	}
	hidden := c
	for _, r := range slices.Concat(hiding, s.rulesFor(n, s.others)) {
		s.offer(&c, r, func(way int) bool { return r.block[way].effect != hides && s.mayShow(r, n, way, &hidden) })
	}
	return c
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
	const stepsPerRule = 4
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

// surelyHides believes a stroke as it was sent. Where there are scripts, any other rule must name
// what it hides, and not rest on what they may change, as ".collapsed p" and ".no-js .story" do.
func (s *styler) surelyHides(r *rule, n, way int) bool {
	isOneName := len(r.compounds) == 1 && len(r.names) == 1 && !slices.ContainsFunc(r.subject().tests, func(t test) bool { return t.kind > hasClass })
	switch {
	case way == byStrike:
		return s.surely(r, n, atRest)
	case !s.hasScript || isOneName:
		return s.surely(r, n, inUse)
	}
	return len(r.names) > 0 && s.surely(r, n, afterScripts)
}

// mayShow allows for a script only if a rule is about the same name as one that hides, as ".tab.open" is of ".tab".
func (s *styler) mayShow(r *rule, n, way int, hidden *cascade) bool {
	if way == byStrike {
		return hidden[way].effect == hides && s.possibly(r, n, atRest)
	}
	if hidden[way].effect != hides && way != bySize && way != byColour && way != byVisibility && way < byAnimation {
		return false // There is nothing to undo.
	}
	if r.block[way].effect == inherits && hidden[way].effect != hides {
		return s.surely(r, n, inUse)
	}
	undoes := func(w winner) bool {
		s.steps += len(r.names) * len(r.names)
		return w.effect == hides && r.sharesNameWith(w.rule)
	}
	if s.hasScript && (undoes(hidden[way]) || way >= byAnimation && slices.ContainsFunc(hidden[byVisibility:], undoes)) {
		return s.possibly(r, n, afterScripts)
	}
	return s.possibly(r, n, inUse)
}
