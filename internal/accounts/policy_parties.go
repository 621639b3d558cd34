package accounts

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/shelving"
)

// Two indexes spare a list the contracts and the questions that its reader cannot see. No rule reads them, and no row of them is
// ever taken out. So they may say that an application can see more than it can, and never less.

const (
	// Everyone is the reader that a public contract is shared with.
	Everyone = ""
	// Crowd is the reader of a contract that names more than mostNoted applications. A row for each would cost far more than its name was charged for.
	Crowd, mostNoted = "*", 16
)

var present = []byte{1}

// noteReaders must hear of each contract that is made, made public or moved.
func (b *Books) noteReaders(c *Contract) {
	readers := []string{Crowd}
	if len(c.Askers)+len(c.Appellants) <= mostNoted {
		readers = slices.Concat(c.Askers, c.Appellants)
	}
	if c.Adjuster != "" {
		readers = append(readers, c.Adjuster)
	}
	for _, reader := range readers {
		if reader != c.Owner {
			b.host.Shelf.Put(sharingSection.key(reader, c.Owner), present)
		}
	}
	if c.Public {
		b.host.Shelf.Put(sharingSection.key(Everyone, c.Owner), present)
	}
	if slices.ContainsFunc(c.Moves, func(m Move) bool { return unversioned(m.Template) != unversioned(c.Template) }) {
		b.host.Shelf.Put(sharingSection.key(c.Owner, c.Owner), present)
	}
}

func unversioned(template string) string {
	name, _, _ := strings.Cut(template, "@")
	return name
}

// SharingWith yields the other applications that have ever named a reader on a contract. For [Everyone], they have made one public.
func (b *Books) SharingWith(reader string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for key := range shelving.Under(b.host.Shelf, sharingSection.key(reader), nil) {
			if owner := string(key[:len(key)-1]); owner != reader && !yield(owner) {
				return
			}
		}
	}
}

// HasChangedTemplates reports whether any of an owner's policies has moved to a template with another name.
func (b *Books) HasChangedTemplates(owner string) bool {
	return b.host.Shelf.Get(sharingSection.key(owner, owner)) != nil
}

// OwnedBy yields the ids of an application's policies that are from or later, in order.
func (b *Books) OwnedBy(owner, from string) iter.Seq[string] {
	return shelving.List(b.host.Shelf, ownerSection.key(owner), []byte(from), func(id, _ []byte) string { return string(id) })
}

// Quarantined returns the ids of the contracts that are [Books.Held], in order.
func (b *Books) Quarantined() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.Emergency.Contracts)), func(id string) bool { return !b.Held(id) })
}
