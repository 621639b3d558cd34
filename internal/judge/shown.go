package judge

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyhall/tallyhall/internal/record"
)

const maxShown, maxShownBytes = 4096, 16 << 20

// A Shown is one text behind a vote's passages. Of its call only the exported fields are set, and for data that no model read only the page.
type Shown struct {
	Call
	Asked string // the address, before redirects
}

// shown keeps those of the latest votes that may matter, in case this seat is asked to explain them.
type shown struct {
	byVote *simplelru.LRU[record.Commitment, []Shown]
	bytes  int
}

func newShown() *shown {
	s := new(shown)
	s.byVote, _ = simplelru.NewLRU(maxShown, func(_ record.Commitment, pages []Shown) { s.bytes -= bytesOf(pages) })
	return s
}

func bytesOf(pages []Shown) (bytes int) {
	for i := range pages {
		bytes += len(pages[i].Prompt) + len(pages[i].Page.Text)
	}
	return bytes
}

func (s *shown) add(vote record.Commitment, pages []Shown) {
	if len(pages) == 0 {
		return
	}
	s.byVote.Remove(vote)
	s.byVote.Add(vote, pages)
	for s.bytes += bytesOf(pages); s.bytes > maxShownBytes; {
		s.byVote.RemoveOldest()
	}
}

// toShow returns the texts behind some sites' statements, or nil if the vote pays nobody and is not on an appeal.
func (j *Judge) toShow(t *task, vote record.Vote, cited []*site) (all []Shown) {
	if j.cfg.Transcribe == nil || !t.Appeal && !t.ForMany && !t.Pays(vote) {
		return nil
	}
	var pages []*page
	for _, s := range cited {
		for _, said := range s.voice.statements {
			if len(pages) < record.MaxEvidence && !slices.Contains(pages, said.page) {
				pages = append(pages, said.page)
			}
		}
	}
	all = make([]Shown, 0, len(pages))
	for _, p := range pages {
		if p.own == nil {
			all = append(all, Shown{Call{Page: Page{URL: p.fetch.got.URL, Text: p.fetch.got.Text, Cut: p.fetch.got.Cut}}, p.fetch.URL})
		}
		for _, q := range [...]*query{p.own, p.rest} {
			if q != nil {
				all = append(all, Shown{Call{Template: q.form.Template, Prompt: q.form.Prompt, Today: q.form.Today, Page: q.form.Page}, p.fetch.URL})
			}
		}
	}
	return all
}

// transcriptOf returns nil if the pages behind a vote were not kept, or have been lost to a restart.
func (j *Judge) transcriptOf(vote record.Commitment) *record.TranscriptDigest {
	pages, isKept := j.shown.byVote.Peek(vote)
	if !isKept {
		return nil
	}
	return j.cfg.Transcribe(pages)
}
