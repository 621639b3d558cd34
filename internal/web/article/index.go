package article

import (
	"slices"
	"strings"

	"golang.org/x/net/html"
)

// An index finds a tree's elements by their names. A template asks for few names, which are searched for, and a sheet for many, so that all are sorted.
type index struct {
	searched []search

	isSorted bool
	numbers  [3]map[string]int32 // of the tags, the ids and the classes
	ends     []int32             // by number, where a name's elements end in sorted
	sorted   []*html.Node
	met      []meeting // only room, for sorting
}

type search struct {
	name  name
	found []*html.Node
}

type meeting struct{ number, element int32 }

// emptied keeps only the buffers, and nothing that holds the page.
func (x index) emptied() index {
	const largest = 4096 // A map that has been larger stays slow to clear.
	for kind, numbers := range x.numbers {
		if len(numbers) > largest {
			x.numbers[kind] = nil
		}
		clear(numbers)
	}
	clear(x.searched)
	clear(x.sorted)
	return index{searched: x.searched[:0], numbers: x.numbers, ends: x.ends[:0], sorted: x.sorted[:0], met: x.met[:0]}
}

func (key name) place() int {
	switch key.kind {
	case '#':
		return 1
	case '.':
		return 2
	}
	return 0
}

// keysOf yields an element's tag, its id and its classes.
func keysOf(n *html.Node, yield func(name)) {
	yield(name{0, n.Data})
	if id := attribute(n, "id"); id != "" {
		yield(name{'#', id})
	}
	for class := range strings.FieldsSeq(attribute(n, "class")) {
		yield(name{'.', class})
	}
}

// named returns the elements that have a name.
func (t *tree) named(wanted name) (found []*html.Node) {
	const few = 6
	if wanted == (name{}) {
		return t.elements
	}
	if !t.isSorted {
		if i := slices.IndexFunc(t.searched, func(s search) bool { return s.name == wanted }); i >= 0 {
			return t.searched[i].found
		}
		if len(t.searched) < few {
			return t.search(wanted)
		}
		t.sort()
	}
	number, isKnown := t.numbers[wanted.place()][wanted.text]
	if !isKnown {
		return nil
	}
	return t.sorted[t.ends[number-1]:t.ends[number]]
}

func (t *tree) search(wanted name) (found []*html.Node) {
	for _, n := range t.elements {
		switch {
		case wanted.kind == 0:
			if n.Data == wanted.text {
				found = append(found, n)
			}
		case len(n.Attr) == 0, !wanted.mayBeOf(n):
		case wanted.kind != '.':
			found = append(found, n)
		default:
			for class := range strings.FieldsSeq(attribute(n, "class")) {
				if class == wanted.text {
					found = append(found, n)
				}
			}
		}
	}
	t.searched = append(t.searched, search{wanted, found})
	return found
}

// sort counts each name's elements, and then puts them in one array. Names are numbered from 1.
func (t *tree) sort() {
	for kind := range t.numbers {
		if t.numbers[kind] == nil {
			t.numbers[kind] = map[string]int32{}
		}
	}
	t.isSorted, t.ends = true, append(t.ends, 0)
	for i, n := range t.elements {
		keysOf(n, func(key name) {
			numbers := t.numbers[key.place()]
			number := numbers[key.text]
			if number == 0 {
				number, t.ends = int32(len(t.ends)), append(t.ends, 0)
				numbers[key.text] = number
			}
			t.ends[number]++
			t.met = append(t.met, meeting{number, int32(i)})
		})
	}
	var start int32
	for number, count := range t.ends {
		t.ends[number], start = start, start+count
	}
	t.sorted = slices.Grow(t.sorted, len(t.met))[:len(t.met)]
	for _, m := range t.met {
		t.sorted[t.ends[m.number]] = t.elements[m.element]
		t.ends[m.number]++
	}
}
