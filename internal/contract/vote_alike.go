package contract

import (
	"bytes"
	"reflect"
	"slices"
)

// HearsAsOwn reports whether what some sites said to another case, by their places in its votes, is as good as said to this one.
// They must have been asked the same, and most of them at the same pages. The rest must be too few to make an answer.
func (c *Case) HearsAsOwn(other *Case, sites []int) bool {
	own, _ := c.Brief() // It has a subject.
	theirs, err := other.Brief()
	if err != nil || c.template.digest != other.template.digest || !bytes.Equal(c.seatParams(), other.seatParams()) {
		return false
	}
	if own.Prompt != theirs.Prompt || own.Primary != theirs.Primary || own.Quorum > theirs.Quorum || !own.Articles.selectLike(theirs.Articles) {
		return false
	}
	differs := func(site string) bool { return !bytes.Equal(own.pagesAt(site), theirs.pagesAt(site)) }
	strangers := 0
	for _, site := range sites {
		if site >= len(theirs.Voices) || !slices.Contains(own.Voices, theirs.Voices[site]) || differs(theirs.Voices[site]) {
			strangers++
		}
	}
	return strangers < own.Quorum && 2*strangers < len(sites) && !differs(own.Primary)
}

// AwardArgs spells out those of its args that the award reads. Where they differ, two awards show nothing of which answer is worth more.
func (c *Case) AwardArgs() string { return string(c.args.appendSome(nil, c.template.award.uses.args)) }

func (c *Case) seatParams() []byte {
	return c.scope().terms.params.appendSome(nil, c.template.seatUses.params)
}

// pagesAt spells out a site's sources, and how they are read.
func (b *Brief) pagesAt(site string) (text []byte) {
	for i, address := range b.Sources {
		if r := &b.readings[i]; r.site == site {
			text = append(appendCounted(appendCounted(text, address), r.request.Select.Path), r.declared...)
		}
	}
	return text
}

// selectLike reports whether two, which may be nil, admit the same articles of a site that they share.
func (a *Articles) selectLike(other *Articles) bool {
	if a == nil || other == nil {
		return a == other
	}
	rehosted := *other
	rehosted.hosts, rehosted.recent = a.hosts, a.recent
	return reflect.DeepEqual(*a, rehosted)
}
