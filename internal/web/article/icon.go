package article

import (
	"cmp"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// An icon has no words, but the sets in common use name it in its markup.

var (
	iconFamilies = wordSet("fa bi ti ri ph pi la bx bxs mdi ion uil lucide feather")
	iconSigns    = byWord(map[string]string{"✓": "check tick checkmark done", "✗": "times xmark cross x", "−": "minus"})
	// These may stand beside the sign in its name. Any other word, as in "check-empty", may mean the opposite.
	iconFrames = wordSet("circle square sign")
	iconForms  = wordSet("o fill filled line outline mark lg big small bold solid alt")
)

// iconName returns a name such as "circle-check", or "".
func iconName(n *html.Node) (name string) {
	if isLigature(n) {
		return strings.ReplaceAll(strings.TrimSpace(n.FirstChild.Data), "_", "-")
	}
	for child := range n.ChildNodes() {
		if child.Data == "use" {
			_, sprite, _ := strings.Cut(cmp.Or(attribute(child, "href"), attribute(child, "xlink:href")), "#")
			return cmp.Or(nameInFamily(sprite), sprite)
		}
	}
	for class := range strings.FieldsSeq(attribute(n, "class")) {
		if signOfIcon(name) == "" {
			name = cmp.Or(nameInFamily(class), name)
		}
	}
	return cmp.Or(attribute(n, "data-lucide"), attribute(n, "data-feather"), name, attribute(n, "data-icon"))
}

func nameInFamily(class string) string {
	if family, name, _ := strings.Cut(class, "-"); iconFamilies[family] || strings.HasSuffix(strings.TrimSuffix(family, "s"), "icon") {
		return name
	}
	return ""
}

// isLigature reports whether an element's word is one that its font draws as an icon, and that is not for reading.
func isLigature(n *html.Node) bool {
	hasOneText := n.FirstChild != nil && n.FirstChild == n.LastChild && n.FirstChild.Type == html.TextNode
	return hasOneText && attribute(n, "aria-hidden") == "true" && strings.Contains(attribute(n, "class"), "material-")
}

// mayBeIcon reports whether an element is a drawing, or one with no words that a font may fill.
func mayBeIcon(n *html.Node) bool {
	if n.DataAtom != atom.I && n.DataAtom != atom.Span && n.DataAtom != atom.Em {
		return n.DataAtom == atom.Svg || isLigature(n)
	}
	child := n.FirstChild
	return child == nil || child == n.LastChild && strings.TrimSpace(child.Data) == "" || isLigature(n)
}

func signOfIcon(name string) (sign string) {
	isFramed := false
	for word := range strings.SplitSeq(name, "-") {
		switch {
		case iconFrames[word]:
			isFramed = true
		case sign == "" && iconSigns[word] != "":
			sign = iconSigns[word]
		case !iconForms[word]:
			return ""
		}
	}
	if sign == "−" && isFramed { // It means "steady", or folds a row, and is no figure's sign.
		return "⊖ "
	}
	return sign
}

// unreadIcon returns what stands for a picture that is all of its cell, lest the cell pass for a blank one.
func unreadIcon(n *html.Node) string {
	if n.DataAtom == atom.Img && !hasAttribute(n, "alt") {
		return "(icon)"
	}
	if !mayBeIcon(n) {
		return ""
	}
	switch name := iconName(n); {
	case name != "" && len(name) <= maxIcon && lastingName.MatchString(name):
		return "(icon: " + name + ")"
	case name != "" || n.DataAtom == atom.Svg || n.DataAtom == atom.I && hasAttribute(n, "class"):
		return "(icon)"
	}
	return ""
}
