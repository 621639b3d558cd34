package judge

import (
	"cmp"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

const maxHeard, maxHeardBytes = 512, 128 << 20

// heard keeps the sites of the latest hearings, in case their wordings are weighed next.
type heard struct {
	sites *simplelru.LRU[occasion, weighed]
	bytes int
}

type weighed struct {
	sites []*site
	bytes int
}

func newHeard() *heard {
	h := new(heard)
	h.sites, _ = simplelru.NewLRU(maxHeard, func(_ occasion, w weighed) { h.bytes -= w.bytes })
	return h
}

func (h *heard) add(o occasion, sites []*site) {
	const pageBytes = 1 << 10
	w := weighed{sites: sites}
	for _, s := range sites {
		for _, p := range s.pages {
			w.bytes += pageBytes + len(p.fetch.URL) + len(p.fetch.got.URL) + len(p.fetch.got.Headline) + len(p.fetch.got.Text) + len(p.fetch.got.Rest)
			if p.whole != nil {
				w.bytes += len(p.whole.form.Page.Text)
			}
		}
	}
	h.sites.Remove(o)
	h.sites.Add(o, w)
	h.bytes += w.bytes
	for h.bytes > maxHeardBytes {
		h.sites.RemoveOldest()
	}
}

func (h *heard) get(o occasion) []*site {
	w, _ := h.sites.Get(o)
	return w.sites
}

// An occasion is what a hearing has in common with those on its wordings.
type occasion struct {
	draw   record.HearingID
	repeat bool
}

func (t *task) occasion() occasion { return occasion{t.Draw.Number, t.Repeat} }

// chooseText gives an answer the text of a site that a quorum bear out, and more than say otherwise. It is for text that the contract
// reads, since a count goes by the rulings on the seats' own texts. Like [task.weigh], it gives no answer while the unheard could matter.
func (j *Judge) chooseText(t *task, answer contract.Answer, all *tally, backing []int, without int) (_ contract.Answer, bearers []int, judging bool) {
	template, sameWords, anyFinds := t.Case.Template(), make([]int, len(all.reports)), t.look == lastly && t.takesAnyFinds(all)
	for _, i := range backing {
		for _, other := range backing {
			if a, b := all.reports[i].answer, all.reports[other].answer; t.Case.SameWords(a, b) && t.Case.SameFinds(a, b) && (!template.MeasuresText() || template.SameText(a, b)) {
				sameWords[i]++
			}
		}
	}
	needed, otherwise := max(all.quorum, (len(all.reports)+all.unheard())/2+1), contract.SourcesConflict
	if all.unheard() > 0 {
		otherwise = contract.Answer{}
	}
	authors, measured := backing, template.MeasuresText() && slices.Max(sameWords) < needed
	if measured {
		if all.unheard() > without { // Only the count can tell whether these texts come to the same, and another could tip it.
			return contract.Answer{}, nil, false
		}
		authors = t.middlingFirst(all, backing)
	}
	for _, author := range slices.SortedStableFunc(slices.Values(authors), func(a, b int) int { return cmp.Compare(sameWords[b], sameWords[a]) }) {
		text, _ := template.WithTextOf(answer, all.reports[author].answer)
		var count [unavailable + 1]int
		bearers = nil
		for _, i := range backing {
			if sameWords[author] >= needed && !t.Case.SameWords(text, all.reports[i].answer) || !anyFinds && !t.Case.SameFinds(text, all.reports[i].answer) {
				continue
			}
			judgments := slices.DeleteFunc(t.Case.Judgments(text, all.reports[i].answer), func(j contract.Judgment) bool { return j.Criteria })
			v := j.compare(t, judgments, all.reports[i].page)
			count[v.state]++
			all.trouble = max(all.trouble, v.trouble)
			if v.state == reports {
				bearers = append(bearers, i)
			}
		}
		counted := measured || anyFinds // The count goes by each site that bears it out, so none may be left out.
		switch lacking := needed - count[reports]; {
		case lacking <= 0 && (!counted || count[reading]+count[unavailable] == 0):
			return text, bearers, false
		case lacking <= 0:
			return contract.Answer{}, nil, count[reading] > 0
		case lacking <= count[reading]:
			return contract.Answer{}, nil, true
		case lacking <= count[reading]+count[unavailable]:
			otherwise = contract.Answer{}
		}
	}
	return otherwise, nil, false
}

// middlingFirst puts first the sites whose texts have the middle length, which is all that most awards measure.
func (t *task) middlingFirst(all *tally, sites []int) []int {
	length := func(i int) int { return t.Case.Template().TextLength(all.reports[i].answer) }
	sites = slices.SortedStableFunc(slices.Values(sites), func(a, b int) int { return cmp.Compare(length(a), length(b)) })
	middle := (len(sites) - 1) / 2
	return slices.Concat(sites[middle:], sites[:middle])
}

// takesAnyFinds reports whether a site can bear out a text that has other words of those sought. It can if all have been heard and none
// are most sites', as when each uses another synonym. The vote then carries them all, and the count sees whether they come to the same.
func (t *task) takesAnyFinds(all *tally) bool {
	shared := func(v voice) bool {
		same := slices.DeleteFunc(all.answers(), func(a contract.Answer) bool { return !t.Case.SameFinds(v.answer, a) })
		return len(same) >= max(all.quorum, len(all.reports)/2+1)
	}
	return all.unheard() == 0 && t.Case.Template().CountsFinds() && !slices.ContainsFunc(all.reports, shared)
}

// voteOnWordings accepts each offered text that a quorum of the seat's own
// sites bears out. Its own answer may have the words of one site, which may be the one that lies.
func (j *Judge) voteOnWordings(t *task, all *tally) (more bool) {
	var accepted byte
	var open, short, blocked bool         // a text waits for a judgment, for another site, or for one that is unavailable
	trouble, backed := all.trouble, false // some site bears a text out
	anyFinds, uncompared := t.takesAnyFinds(all), false
	for i, offered := range t.Offered {
		var count [unavailable + 1]int
		for _, report := range all.reports {
			if !anyFinds && !t.Case.SameFinds(offered, report.answer) {
				continue
			}
			v := j.compare(t, t.Case.Judgments(offered, report.answer), report.page)
			count[v.state]++
			trouble, backed = max(trouble, v.trouble), backed || v.state == reports
		}
		others, down := all.underWay()+all.count[unread], count[unavailable]+all.count[unavailable]
		switch lacking := t.bearersNeeded(i, all) - count[reports]; {
		case lacking <= 0:
			accepted |= 1 << i
		case lacking > count[reading]+others+down: // Nothing could bear it out.
		case lacking > count[reading] && others > 0:
			short = true
		case count[reading] > 0:
			open = true
		default:
			blocked, uncompared = true, uncompared || count[unavailable] > 0
		}
	}
	switch {
	case short:
		return j.choose(t, all, true)
	case open:
	case accepted == 0 && t.look < thrice && (backed || blocked): // Sites that all refuse are no sign of a slip.
		t.look = thrice
		return true
	case accepted == 0 && blocked, uncompared && j.awaitsComparison(t) && accepted&1 == 0: // One that accepts the old text has read no correction.
		j.giveUp(t, trouble)
	default:
		j.commit(t, record.Vote{accepted}, nil, nil)
	}
	return false
}

// awaitsComparison reports whether a seat that could accept some other text should still wait for a comparison that has failed, which is no refusal.
// A liar can write a text on which the model fails, in any way. So only a hearing on the old text waits, and no longer than for a link.
func (j *Judge) awaitsComparison(t *task) bool { return t.weighsOldText() && j.clock < t.LinksDue }

func (t *task) weighsOldText() bool { return t.Offered != nil && t.Offered[0] == t.OldText }

// keepOldText gives an answer the words of the one under appeal if the sites still bear those out, and otherwise the commonest of the others. The first
// saves the appeal a hearing on wordings. It is for text that the contract does not read, since a seat's own must otherwise decide its ruling.
func (j *Judge) keepOldText(t *task, answer contract.Answer, all *tally, backing []int) (_ contract.Answer, _ []int, judging bool) {
	if !t.Case.Alike(t.OldText, answer) {
		return answer, backing, false
	}
	var count [unavailable + 1]int
	var others []contract.Answer
	for _, report := range all.reports {
		judgments := slices.DeleteFunc(t.Case.Judgments(t.OldText, report.answer), func(j contract.Judgment) bool { return j.Criteria })
		state := j.compare(t, judgments, report.page).state
		count[state]++
		if state != reports && t.Case.Alike(answer, report.answer) {
			others = append(others, report.answer)
		}
	}
	text := answer
	switch lacking := t.bearersNeeded(0, all) - count[reports] - all.count[unavailable]; { // A site that is down has corrected nothing.
	case lacking <= 0:
		text = t.OldText
	case lacking <= count[reading]:
		return answer, backing, true
	case lacking <= count[reading]+all.underWay()+all.count[unread]:
		return contract.Answer{}, nil, false
	case len(others) > 0:
		text = slices.MaxFunc(others, func(a, b contract.Answer) int { return cmp.Compare(t.wordedAs(a, others), t.wordedAs(b, others)) })
	}
	answer, _ = t.Case.Template().WithTextOf(answer, text)
	return answer, backing, false
}

func (t *task) wordedAs(text contract.Answer, answers []contract.Answer) int {
	return len(slices.DeleteFunc(slices.Clone(answers), func(a contract.Answer) bool { return !t.Case.SameWords(text, a) }))
}

// bearersNeeded returns how many sites must bear out one of the texts offered. The one under appeal needs half of them too, and another
// beside it most, or a few that lag would keep it against all the rest. Those that are gone bear out the old one, or a few would displace it once they had.
func (t *task) bearersNeeded(offered int, all *tally) int {
	sites := len(all.reports) + all.unheard() + t.gone(all)
	switch {
	case t.Offered != nil && !t.weighsOldText():
		return all.quorum
	case offered == 0:
		return max(all.quorum, (sites+1)/2) - t.gone(all)
	}
	return max(all.quorum, sites/2+1)
}

// compare finds by some judgments whether a page reports a text, or is silent on it. A
// no is asked again. Each page has its own calls, so that one wrong yes cannot make a quorum.
func (j *Judge) compare(t *task, judgments []contract.Judgment, p *page) voice {
	result := voice{state: reports}
	for _, judgment := range judgments {
		q := t.judging(judgment, p)
		c := j.nth(q, 0)
		j.calls.await(t, c)
		if c.phase == done && !c.reply.Yes {
			c = j.bestOfThree(t, q)
		}
		switch {
		case c == nil || !c.over():
			result.state = reading
		case c.phase == failed:
			return voice{state: unavailable, trouble: c.trouble}
		case !c.reply.Yes:
			return voice{state: silent}
		}
	}
	return result
}

func (t *task) judging(judgment contract.Judgment, p *page) *query {
	key := record.Hash("judgment", t.asking[:], p.fetch.digest[:], []byte(judgment.Field), []byte(judgment.Proposed), []byte(judgment.Own))
	if t.judgments[key] == nil {
		t.judgments[key] = &query{form: Call{Template: t.Case.Template(), Judgment: judgment}, key: key}
	}
	return t.judgments[key]
}
