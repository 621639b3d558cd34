// Package article reduces a page of HTML to what a person would say that it says.
//
// Every validator runs this same code, so no committee corrects its mistakes.
// It therefore shows too much when it is unsure, and fails when a page is a wall
// or a shell, rather than return something else. It works in two steps: a [sifter]
// turns the markup into an [outline] of visible lines, and [outline.choose] picks
// the article's from among them.
package article

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// An Article is what was read from a page.
type Article struct {
	Headline            string
	Text                string // the headline, and then a paragraph or a table's row to a line
	Rest                string // what is set apart from the text, and may be more of it or readers' posts
	Brief               string // of what may be a status board: the part of the text that would be left if it were an article
	Published, Modified time.Time
	Dating              source.Dating
	Cut                 bool // it is only a preview, its end was not read, or the article may be among what was left out

	Frames  []string // the addresses of the documents that it shows within itself, as it gives them
	Refresh string   // the delay and the address of a page that is to take its place, as in "0; url=/new"
}

// maxPreview is the most that a paywall is taken to show, in bytes. Many send the whole article all the same.
const maxPreview = 2000

// Read returns the article on a page in UTF-8. If the page is a wall or a shell,
// the error is that [source.Reason].
func Read(page []byte) (Article, error) {
	o, err := outlineOf(page, false)
	if err != nil {
		return Article{}, err
	}
	defer o.release()
	chosen := o.choose()
	a := Article{Headline: o.headlineText(), Cut: o.cut, Frames: o.ownFrames(), Refresh: o.refresh}
	a.Text = o.write(a.Headline, chosen)
	if err := o.obstacle(page, a); err != nil {
		return Article{}, err
	}
	a.Cut = a.Cut || o.mayHaveLost(chosen) || o.head.isForSubscribers && len(a.Text) <= maxPreview
	switch own, rest := o.split(chosen); {
	case len(rest) == 0:
	case o.mayBeBoard(own):
		a.Brief = o.write(a.Headline, own)
	default:
		a.Text, a.Rest = o.write(a.Headline, own), o.write("", rest)
	}
	a.Published, a.Modified, a.Dating = o.dates(chosen)
	if o.hasMuted {
		more, err := mutedText(page, a)
		a.Rest, a.Cut = strings.TrimSpace(a.Rest+"\n"+more), a.Cut || err != nil
	}
	return a, nil
}

// Text returns all the visible text in a piece of HTML, such as a feed's summary.
func Text(markup []byte) string {
	o := sift(markup, nil, false)
	defer o.release()
	return o.write("", o.lines)
}

func outlineOf(page []byte, withMuted bool) (*outline, error) {
	if err := bound.HTML(page); err != nil {
		return nil, err
	}
	hidden := sheetOf(page)
	o := sift(page, hidden, withMuted)
	if len(o.lines) == 0 && len(hidden) > 0 {
		o.release()
		o = sift(page, nil, withMuted) // The whole page waits for a script to reveal it.
	}
	if o.stopsShort {
		o.release()
		return nil, errors.New("it stops short") // A correction is often at the foot.
	}
	if o.cut && len(o.lines) == 0 {
		o.release()
		return nil, fmt.Errorf("%w: its markup is too deep or too wide", bound.ErrTooLarge)
	}
	return o, nil
}

func (o *outline) write(headline string, lines []line) string {
	var text bytes.Buffer
	text.WriteString(headline)
	for _, l := range lines {
		if string(o.textOf(l)) == headline {
			continue
		}
		if text.Len() > 0 {
			text.WriteByte('\n')
		}
		text.Write(o.textOf(l))
	}
	return text.String()
}
