package contract

import (
	"bytes"
	"cmp"
	"crypto/sha256"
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

// A Manner stands for how an edition has an article read, whatever a question's args. Other sites, terms or awards do not change that.
type Manner struct {
	_           struct{} `cbor:",toarray"`
	Wording     [8]byte  // of the prompt
	Reading     [8]byte  // all else that decides what a model finds there
	From, Until [8]byte  // and the dates that a question seeks
}

// Manner returns that of the question whose brief this is.
func (c *Case) Manner(b *Brief, address string) Manner {
	t, request := c.template, b.ArticleRequest(address)
	var told []string
	for _, part := range t.prompt {
		told = append(told, part.text)
	}
	dates := cmp.Or(t.articles, new(articleRules))
	return Manner{
		Wording: c.markOf(told, t.prompt.holes()...), From: c.markOf(nil, dates.from), Until: c.markOf(nil, dates.until),
		Reading: c.markOf([]string{string(t.answerSchema), b.Zone, request.Encoding, request.Own, request.Ignore}),
	}
}

// markOf stands for some texts, and for all that some expressions can give. No move changes an arg without consent.
func (c *Case) markOf(texts []string, programs ...*program) [8]byte {
	t, used := c.template, usesOf(programs...)
	for _, p := range programs {
		texts = append(texts, cmp.Or(p, new(program)).source)
	}
	for i, param := range t.params.fields {
		if used.params&(1<<i) != 0 {
			texts = append(texts, param.name)
		}
	}
	digest := sha256.Sum256(c.scope().terms.params.appendSome(appendTexts(nil, texts), used.params))
	return [8]byte(digest[:])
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
	rehosted.hosts = a.hosts
	return reflect.DeepEqual(*a, rehosted)
}
