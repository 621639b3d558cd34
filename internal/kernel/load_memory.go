package kernel

import (
	"encoding/hex"
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// LoadMemory gives a policy what it remembered under earlier rules. Those did not tell its editions apart, so all of it binds each of them.
func (k *Kernel) LoadMemory(p *stream.Policy, editions []record.Edition) {
	was, shelf := &p.Memory, k.host.Shelf
	if len(was.Pages) > 0 {
		shelf.Put([]byte(pagesTable+p.ID), was.Pages)
	}
	var articles []Recalled
	for _, a := range was.Articles {
		articles = append(articles, carryRecalled(a))
	}
	if articles != nil {
		shelf.Put([]byte(recalledTable+p.ID), record.Encode(articles))
	}
	if was.Overturned != 0 {
		shelf.Put([]byte(overturnedTable+p.ID), record.Encode(was.Overturned))
	}
	for _, group := range was.Verdicts {
		var verdicts []verdict
		for _, edition := range editions {
			for _, v := range group.All {
				verdicts = append(verdicts, carryVerdict(v, edition, len(p.History)))
			}
		}
		shelf.Put(slices.Concat([]byte(verdictsTable+p.ID+"\x00"), group.Prompt), record.Encode(verdicts))
	}
}

// carryRecalled leaves an article's text and question unknown, since neither was kept. So it goes on binding every claim on its incident to which it says nothing.
func carryRecalled(a stream.Recalled) Recalled {
	return Recalled{
		Address: a.Address, IsPrimary: a.IsPrimary, Opposes: a.Opposes, Pays: a.Pays, Overturns: a.Overturns, Spoke: a.Spoke,
		Prompt: a.Prompt, Words: carriedWords(a.Words), ByOwner: a.ByOwner, Unix: a.Unix,
		Began: carrySpan(a.Began), Dates: carrySpan(a.Dates), Superseded: carrySpan(a.Superseded),
	}
}

// carriedWords stands for words of which only the mark was kept. It is a word that no page has.
func carriedWords(mark [8]byte) string {
	if mark == [8]byte{} || mark == markOf("") {
		return ""
	}
	return "mark" + hex.EncodeToString(mark[:])
}

// carryVerdict knows the report that fell by its beginnings alone.
func carryVerdict(v stream.Verdict, edition record.Edition, version int) verdict {
	fell, began := carrySpan(v.Fell), carrySpan(v.Began)
	dates := []contract.Span{fell}
	if began != (contract.Span{}) {
		dates = append(dates, began)
	}
	return verdict{
		Hearing: v.Hearing, Edition: edition, Version: version, Fell: fell, Began: began, Report: report{Dates: dates},
		Rulings: []contract.Ruling{{Award: v.Award}}, Answer: v.Answer, Args: markOf(""),
	}
}

func carrySpan(s [2]int64) contract.Span { return contract.Span{First: s[0], Last: s[1]} }
