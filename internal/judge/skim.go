package judge

import (
	"slices"
	"strings"
	"unicode"

	"github.com/tallyhall/tallyhall/internal/record"
)

// In bytes. Any model can take a part, and a sentence that one part cuts is whole in the next.
const partSize, partOverlap = 4 << 10, 512

// A skim is all that a model makes of a link that loads but gives no voice: its article, with what follows that
// and without, and in parts if the model has balked at the whole.
//
// The link is up, and may be the correction, so an appeal cannot do without it unseen. Nor can the appeal
// always wait, or a party could void any answer by linking a long article. So these readings decide whether it may
// be passed over. They decide nothing else: each may be out of its context, and never gives a site its report.
type skim struct {
	voice    voice   // of the site, if the link cannot be passed over
	complete bool    // no part is left that has to be read
	parts    []voice // those that were read
}

func (j *Judge) skim(t *task, s *site, p *page, whole voice) skim {
	got := &p.fetch.got
	// If a model that works balks at an article without the template's words, a party has only found an odd page.
	isOther := !t.brief.Articles.Mentions(got.Headline + " " + got.Text)
	isOdd := isOther && !j.model.inDoubt()
	own := j.askInParts(t, s, p, p.reading)
	var rest []voice
	// What follows a silent article on another subject is a teaser, and no correction.
	if !isOther || got.Rest == "" || slices.ContainsFunc(own, voice.saysAnything) {
		rest = j.askInParts(t, s, p, p.whole)
	}
	if got.Rest != "" && !j.model.inDoubt() { // Anyone may have written what it balks at there.
		rest = slices.DeleteFunc(rest, func(v voice) bool { return v.balked })
	}
	sk := skim{voice: whole, complete: true}
	for _, v := range slices.Concat(own, rest) {
		switch {
		case v.isPending():
			sk.voice, sk.complete = v, false
		case v.state != unavailable || v.trouble == record.NoPages:
			sk.parts = append(sk.parts, v)
		case !v.balked || !isOdd:
			sk.complete = false
		}
	}
	return sk
}

func (v voice) isPending() bool { return v.state == unread || v.state == reading }

func (v voice) saysAnything() bool { return v.state == reports || v.partial != "" }

// askInParts returns what one reading says, or what its parts do if the model balks at it. The parts that
// say anything are read together if the model can take them, since a live blog's last figure replaces its first.
func (j *Judge) askInParts(t *task, s *site, p *page, q *query) (voices []voice) {
	if q == nil {
		return nil
	}
	if v := j.ask(t, s, p, q); !v.balked || len(q.form.Page.Text) <= partSize {
		return []voice{v}
	}
	var (
		said   []voice
		saying []string
	)
	for _, text := range inParts(p.fetch.got.Headline, q.form.Page.Text) {
		if v := j.ask(t, s, p, p.part(text)); v.saysAnything() {
			said, saying = append(said, v), append(saying, text)
		} else {
			voices = append(voices, v)
		}
	}
	if len(said) > 1 && !slices.ContainsFunc(voices, voice.isPending) {
		if v := j.ask(t, s, p, p.part(strings.Join(saying, "\n"))); v.state == reports || v.isPending() {
			said = []voice{v}
		}
	}
	return append(voices, said...)
}

// mayCorrect reports whether any part of a link says something else than its site does without it.
func (t *task) mayCorrect(sk skim, without voice) bool {
	return slices.ContainsFunc(sk.parts, func(part voice) bool {
		switch {
		case part.state == reports:
			return without.state != reports || t.differ(without, part)
		case part.partial == "":
			return false
		case without.state == reports:
			return t.contradicts(part.partial, without, t.differ)
		}
		return t.isNearlyWhole(part.partial)
	})
}

// part returns the reading of some of a page's text. The model is not told that it is cut, or it would keep back what it says.
func (p *page) part(text string) *query {
	key := record.Hash("part", p.reading.key[:], []byte(text))
	if i := slices.IndexFunc(p.parts, func(q *query) bool { return q.key == key }); i >= 0 {
		return p.parts[i]
	}
	q := &query{form: p.reading.form, key: key}
	q.form.Page.Text = text
	p.parts = append(p.parts, q)
	return q
}

// inParts cuts a text into parts, each under its headline.
func inParts(headline, text string) (parts []string) {
	for start := 0; ; {
		end := wordStart(text, start+partSize)
		part := text[start:end]
		if start > 0 {
			part = headline + "\n" + part
		}
		parts = append(parts, part)
		if end == len(text) {
			return parts
		}
		start = wordStart(text, end-partOverlap)
	}
}

// wordStart returns a place at or shortly before another, where a cut does not make 3 of 53. In a script with no spaces, that is any letter's start.
func wordStart(text string, at int) int {
	const longestWord = 128
	if at >= len(text) {
		return len(text)
	}
	from := at - longestWord
	before := text[from:at]
	if i := strings.LastIndexAny(before, " \n"); i >= 0 {
		return from + i + 1
	}
	return from + max(strings.LastIndexFunc(before, unicode.IsLetter), 0)
}
