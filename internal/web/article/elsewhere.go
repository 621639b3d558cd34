package article

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/html/atom"
)

// A frame shows another document within a page.
type frame struct {
	address string
	part    int // that holds it
}

// noteOthers keeps what an element says of another document that a browser would show.
func (s *sifter) noteOthers(e element, around, styled setting) {
	const maxFrames, maxAddress = 100, 4 << 10 // To resolve an address can take the square of its length.
	clip := func(address string) string { return address[:min(len(address), maxAddress)] }
	switch e.tag {
	case atom.Meta:
		n := attributes(s.attributes)
		if strings.EqualFold(n.value("http-equiv"), "refresh") && around&(unseen|comments) == 0 {
			s.refresh = cmp.Or(s.refresh, clip(n.value("content")))
		}
	case atom.Iframe, atom.Frame, atom.Embed, atom.Object:
		n := attributes(s.attributes)
		address := strings.TrimSpace(cmp.Or(n.value("data-src"), n.value("src"), n.value("data")))
		_, isHidden := n.attribute("hidden")
		width, height := n.extent("width"), n.extent("height")
		// aria-hidden hides nothing itself, but a frame that has it and states no size is most often a script's, which a linked sheet hides.
		isHidden = isHidden || n.value("aria-hidden") == "true" && width != large && height != large
		isHidden = isHidden || width == speck || height == speck || e.tag != atom.Iframe && strings.HasPrefix(n.value("type"), "image/")
		own := styled | settingOfNames(e.tag, []byte(n.value("class")+" "+n.value("id")))
		isShown := !isHidden && around&unseen == 0 && own&(unseen|aside) == 0
		if isShown && (address != "" || n.value("srcdoc") != "") && len(s.frames) < maxFrames {
			s.frames = append(s.frames, frame{clip(address), e.part})
		}
	}
}

// An extent is what a frame's tag says of its width or its height.
type extent int

const (
	unstated extent = iota
	speck
	large
)

// extent takes a side for a speck only if nothing in its style may make it larger.
func (a attributes) extent(side string) extent {
	stated := unstated
	if size := a.value(side); isSpeck(size) {
		stated = speck
	} else if size != "" {
		stated = large
	}
	for declaration := range strings.SplitSeq(strings.ToLower(a.value("style")), ";") {
		name, size, _ := strings.Cut(declaration, ":")
		size, _, _ = strings.Cut(size, "!")
		name, isLeast := strings.CutPrefix(strings.TrimSpace(name), "min-")
		switch size = strings.TrimSpace(size); {
		case name != side:
		case !isSpeck(size):
			return large
		case !isLeast && (size == "0" || size == "0px" || size == "1px"):
			stated = speck
		}
	}
	return stated
}

// attributes has each key and each value of a tag, with a zero after it.
type attributes string

func (a attributes) attribute(key string) (value string, isThere bool) {
	for rest := string(a); rest != ""; {
		var name string
		name, rest, _ = strings.Cut(rest, "\x00")
		value, rest, _ = strings.Cut(rest, "\x00")
		if name == key {
			return value, true
		}
	}
	return "", false
}

func (a attributes) value(key string) string {
	value, _ := a.attribute(key)
	return value
}

func isSpeck(size string) bool {
	const least = 40 // pixels, which a counter or a button does not have
	pixels, err := strconv.Atoi(strings.TrimSuffix(size, "px"))
	return err == nil && pixels < least
}

// ownFrames returns the addresses of the frames that are not in a menu, an advert or the like.
func (o *outline) ownFrames() (addresses []string) {
	for _, f := range o.frames {
		if o.parts[f.part].within&aside == 0 {
			addresses = append(addresses, f.address)
		}
	}
	return addresses
}

// mutedText returns the lines that an article would gain if what is muted is in sight.
func mutedText(page []byte, a Article) (string, error) {
	o, err := outlineOf(page, true)
	if err != nil {
		return "", err
	}
	defer o.release()
	known := map[string]bool{}
	for line := range strings.SplitSeq(a.Text+"\n"+a.Rest, "\n") {
		known[line] = true
	}
	chosen := slices.Clone(o.choose())
	return o.write("", slices.DeleteFunc(chosen, func(l line) bool { return !l.hasMuted || known[string(o.textOf(l))] })), nil
}
