package judge

import (
	"bytes"
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Only a report overturns a report, and sites drop their pages one at a time. A count sees only a seat's whole
// answer, so it is the seat that must tell a report which has lost a site from one that has been corrected.

// voices returns what the sites report, if they differ. The hall keeps none for an answer with text that a model compares.
func (t *task) voices(all *tally) record.Voices {
	template := t.Case.Template()
	if template.Judged() {
		return nil
	}
	var (
		each   []record.Voice
		differ bool
		last   []byte
	)
	for _, v := range all.reports {
		packed := template.Pack(template.AsQuoted(v.answer, v.passage))
		differ = differ || last != nil && !bytes.Equal(packed, last)
		each, last = append(each, record.VoiceOf(v.page.site(), packed)), packed
	}
	if !differ {
		return nil
	}
	return record.VoicesOf(each...)
}

// isOld reports whether a site says what it did when the report under appeal was made.
func (t *task) isOld(v voice) bool {
	template := t.Case.Template()
	quoted := template.AsQuoted(v.answer, v.passage)
	return t.Voices.Has(record.VoiceOf(v.page.site(), template.Pack(quoted))) && t.equivalent(quoted, v.answer)
}

// equivalent reports whether two answers are alike, and mean the same for an appeal's question.
func (t *task) equivalent(centre, a contract.Answer) bool {
	return t.sameRuling(centre, a) && t.Case.Alike(centre, a) && t.Case.SameWords(centre, a)
}

func (t *task) sameRuling(centre, a contract.Answer) bool {
	own, errOwn := t.Case.Rule(a)
	ruling, err := t.Case.Rule(centre)
	return errOwn == nil && err == nil && own == ruling
}

// meaning returns what the count of an appeal against a sure report would make of an answer. Text that matters has yet to be chosen.
func (t *task) meaning(answer contract.Answer, reports []contract.Answer, backing []int, unheard int) contract.Answer {
	if backing == nil || t.Case.Template().TextMatters() {
		return answer
	}
	chosen, _ := t.Case.Choose(t.Case.VoteAhead(answer, reports, backing, unheard))
	return chosen
}

// reconsider returns the vote of a seat in an appeal against a sure report, given the answer that its sites now come to.
// It is the zero value while a site that has not been heard could change it.
func (t *task) reconsider(answer contract.Answer, all *tally) contract.Answer {
	if t.Report.IsZero() || t.Offered != nil || answer.IsZero() || t.equivalent(t.Report, answer) {
		return answer
	}
	var old, quoted, news []contract.Answer
	for _, v := range all.reports {
		switch {
		case t.Case.Misses(v.answer, t.Report): // It has gone on to a later incident, and so is silent on this one.
		case t.equivalent(t.Report, v.answer), t.isOld(v):
			old, quoted = append(old, v.answer), append(quoted, t.Case.Template().AsQuoted(v.answer, v.passage))
		default:
			news = append(news, v.answer)
		}
	}
	switch {
	case t.Case.Misses(answer, t.Report):
		return t.unlessRetracted(answer, news, all.unheard())
	case len(news) > 0:
	case all.underWay()+all.count[unread] > 0:
		return contract.Answer{}
	case all.unheard() == 0 && t.hasOnlyLost(old, all) && t.isBorneOut(quoted):
		return contract.NothingReported // which counts for the report
	}
	return answer
}

// gone returns how many silent sites are taken to give the report under appeal still, as far as its figures and its text go.
// Any that the template names may have given it. A party can cite dead links, so the others are taken to be fewer than those that report.
func (t *task) gone(all *tally) int {
	if t.Report.IsZero() {
		return 0
	}
	if t.brief.Primary != "" && (len(all.sites) != 1 || !t.isPrimary(all.sites[0])) {
		return len(all.sites) // The primary site may have overruled all the rest, so its silence outweighs them.
	}
	silentNamed := 0
	for _, s := range all.sites {
		if s.named && s.voice.state == silent {
			silentNamed++
		}
	}
	return max(silentNamed, min(all.count[silent], max(len(all.reports)-1, t.Voices.Len()-len(all.reports)-all.unheard())))
}

// uncorrected returns those figures of the report that an answer has left, though most of the sites have not. Only a site's own word moves
// a figure within its tolerance, so the silent and the unheard count for the report. open says that the unheard could yet move one.
func (t *task) uncorrected(answer contract.Answer, all *tally, backing []int, without int) (kept []contract.Figure, open bool) {
	c, template, pays := t.Case, t.Case.Template(), t.award(t.Report) > 0
	old := template.Figures(t.Report, pays)
	if len(old) == 0 {
		return nil, false
	}
	// The text is weighed apart.
	reports := all.answers()
	for i := range reports {
		reports[i], _ = template.WithTextOf(reports[i], t.Report)
	}
	asOld, _ := template.WithTextOf(answer, t.Report)
	vote := t.vote(asOld, reports, backing, all.unheard(), without)
	if vote.IsZero() {
		return nil, false
	}
	meant, settled := c.Choose(vote)
	own := template.Figures(meant, pays)
	if !settled || !t.equivalent(t.Report, meant) || len(own) != len(old) || slices.Equal(own, old) {
		return nil, false
	}
	if worded, _ := template.WithTextOf(meant, answer); !t.sameRuling(t.Report, worded) {
		return nil, false // Its text overturns the report, so it is a new answer.
	}
	reports = append(reports, slices.Repeat([]contract.Answer{t.Report}, t.gone(all)+all.unheard())...)
	whole, wholeBacking := c.Weigh(reports, all.quorum, 0)
	if wholeBacking != nil {
		whole, _ = c.Choose(c.Vote(whole, reports, wholeBacking, 0))
	}
	ofWhole, needed := template.Figures(whole, pays), max(all.quorum, len(reports)/2+1)
	for f := range old {
		left := 0
		for _, i := range backing {
			if given := template.Figures(reports[i], pays); len(given) == len(old) && given[f].Leaves(old[f], own[f]) {
				left++
			}
		}
		if own[f] != old[f] && (left < needed || len(ofWhole) != len(old) || ofWhole[f] == old[f]) {
			kept, open = append(kept, old[f]), open || all.unheard() > 0 && left+all.unheard() >= needed
		}
	}
	if !t.equivalent(t.Report, template.WithFigures(meant, t.Report, kept)) { // An award may weigh one figure against another.
		return nil, false
	}
	return kept, open
}

// hasOnlyLost reports whether some of the report's sites have gone, and it would stand if they still gave it.
// So even liars who held its whole count cannot keep it against sites that would outvote the silent.
func (t *task) hasOnlyLost(old []contract.Answer, all *tally) bool {
	lost := max(min(t.Voices.Len(), len(all.sites)), len(all.reports)) - len(old)
	if lost == 0 {
		return false
	}
	reports := slices.Concat(old, slices.Repeat([]contract.Answer{t.Report}, lost))
	whole, backing := t.Case.Weigh(reports, all.quorum, 0)
	return t.equivalent(t.Report, t.meaning(whole, reports, backing, 0))
}

// isBorneOut reports whether more of the sites that are left would pay what the report does than deny it.
// A site that denied it from the first may have been the first to correct, and the silent may have withdrawn it since.
// One that agrees with a site that pays denies nothing, since the report is only a model's reading of such a site.
func (t *task) isBorneOut(left []contract.Answer) bool {
	paying := slices.DeleteFunc(slices.Clone(left), func(a contract.Answer) bool { return t.award(a) < t.award(t.Report) })
	denials := 0
	for _, a := range left {
		agrees := slices.ContainsFunc(paying, func(p contract.Answer) bool { return !t.Case.Denies(a, p) })
		if !agrees && t.Case.Denies(a, t.Report) {
			denials++
		}
	}
	return len(paying) > denials
}

// award is nothing for what the contract fails on.
func (t *task) award(a contract.Answer) int64 {
	award, _ := t.Case.Award(a)
	return award
}

// unlessRetracted keeps corrections that are too few for a quorum from passing for silence, if one of them must be from a site
// that the report rested on. Sites beyond its quorum may have been false all along, and any number outranked by a primary site.
func (t *task) unlessRetracted(nothing contract.Answer, news []contract.Answer, unheard int) contract.Answer {
	if t.brief.Primary != "" || t.brief.Articles != nil || t.award(t.Report) == 0 || !t.Case.Template().MayBeRetracted() {
		return nothing
	}
	spare := t.brief.Sites - t.brief.Quorum
	retractions := len(slices.DeleteFunc(news, func(a contract.Answer) bool { return !t.Case.Retracts(a, t.Report) }))
	switch {
	case retractions > spare:
		return contract.SourcesConflict
	case retractions+unheard > spare:
		return contract.Answer{}
	}
	return nothing
}
