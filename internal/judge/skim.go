package judge

import (
	"slices"
	"strings"
	"unicode"

	"github.com/tallyhall/tallyhall/internal/record"
)

// In bytes. Any model can take a part, and a sentence that one part cuts is whole in the next.
const partSize, partOverlap = 4 << 10, 512

// A skim is what a model makes of a link in parts, when it has balked at the whole.
//
// The link is up, and may be the correction, so an appeal cannot do without it unseen. Nor can the appeal
// always wait, or a party could void any answer by linking a long article. So the parts decide whether it may
// be passed over. They decide nothing else: a part is out of its context, and never gives a site its report.
type skim struct {
	voice    voice   // of the site, if the link cannot be passed over
	complete bool    // no part is left that has to be read
	parts    []voice // those that were read
}

func (j *Judge) skim(t *task, s *site, p *page, whole voice) skim {
	got := &p.fetch.got
	queries := []*query{p.reading} // The model may have balked only at what follows the article, which anyone may have written.
	if j.ask(t, s, p, p.reading).balked && len(p.reading.form.Page.Text) > partSize {
		if p.parts == nil {
			p.parts = p.reading.inParts(got.Headline)
		}
		queries = p.parts
	}
	// If a model that works balks at an article without the template's words, a party has only found an odd page.
	isOdd := !t.brief.Articles.Mentions(got.Headline+" "+got.Text) && !j.model.inDoubt()
	sk := skim{voice: whole, complete: true}
	for _, q := range queries {
		switch v := j.ask(t, s, p, q); {
		case v.state == unread || v.state == reading:
			sk.voice, sk.complete = v, false
		case v.state != unavailable || v.trouble == record.NoPages:
			sk.parts = append(sk.parts, v)
		case !v.balked || !isOdd:
			sk.complete = false
		}
	}
	return sk
}

// mayCorrect reports whether any part of a link says something else than its site does without it.
func (t *task) mayCorrect(sk skim, without voice) bool {
	return slices.ContainsFunc(sk.parts, func(part voice) bool {
		switch {
		case part.state == reports:
			return without.state != reports || !t.Case.Alike(without.answer, part.answer)
		case part.partial == "":
			return false
		case without.state == reports:
			return t.contradicts(part.partial, without.answer)
		}
		return t.isNearlyWhole(part.partial)
	})
}

// inParts returns a reading for each part of a page, under its headline.
// The model is not told that they are cut, or it would keep back what they say.
func (q *query) inParts(headline string) (parts []*query) {
	text := q.form.Page.Text
	for start := 0; ; {
		end := wordStart(text, start+partSize)
		part := &query{form: q.form, key: record.Hash("part", q.key[:], record.Number(uint64(start)))}
		part.form.Page.Text = text[start:end]
		if start > 0 {
			part.form.Page.Text = headline + "\n" + text[start:end]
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
