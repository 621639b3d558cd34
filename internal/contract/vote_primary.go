package contract

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

func (t *Template) findPrimary(b *Brief, s *scope) error {
	addresses, err := t.primary.evalTexts(s)
	if err != nil {
		return err
	}
	b.Primary = b.VoiceOf(source.Site(addresses[0]))
	switch {
	case !slices.Contains(b.Voices, b.Primary):
		return t.primary.failure("is not on the site of any source", "give the address of one of the sources")
	case b.Sites == 1:
		return t.primary.failure("is the only site", "list others too, or say quorum: authority")
	}
	own := slices.DeleteFunc(slices.Clone(b.Sources), func(address string) bool { return SiteOf(address) != b.Primary })
	if len(own) == 1 {
		addresses = own
	}
	if i := slices.Index(b.Sources, addresses[0]); i >= 0 && b.readings[i].group.index {
		b.PrimaryList = addresses[0]
	}
	return nil
}

// IsPrimaryPage reports whether source i is a page of the primary's that a model reads.
func (b Brief) IsPrimaryPage(i int) bool {
	return b.Site(i) == b.Primary && !b.Mapped(i) && !b.readings[i].group.index
}

// UsualPrimaryPages returns those of the same question with no args. By its args, a claimant could otherwise choose where the primary is silent.
func (c *Case) UsualPrimaryPages() (addresses []string) {
	usual, err := c.cover.Ask([]byte("{}"), c.asked)
	if err != nil {
		return nil
	}
	b, _ := usual.Brief() // If that fails it has no sources.
	for i, address := range b.Sources {
		if b.IsPrimaryPage(i) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// HasPrimary reports whether one site's report is the answer.
func (t *Template) HasPrimary() bool { return t.primary != nil }
