package judge

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/evidence"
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
			w.bytes += pageBytes + len(p.fetch.URL) + len(p.fetch.got.URL) + len(p.fetch.got.Headline) + len(p.fetch.got.Text)
			if p.rest != nil {
				w.bytes += len(p.rest.form.Page.Text)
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

// voteOnWordings accepts each offered text that a quorum of the seat's own
// sites bears out. Its own answer may have the words of one site, which may be the one that lies.
func (j *Judge) voteOnWordings(t *task, all *tally) (more bool) {
	var accepted byte
	var open, short, blocked bool         // a text waits for a judgment, for another site, or for one that is unavailable
	trouble, backed := all.trouble, false // some site bears a text out
	uncompared := false
	for i, offered := range t.Offered {
		var count [unavailable + 1]int
		for _, report := range all.reports {
			said, fault := j.compare(t, t.Case.Judgments(offered, report.answer), report.page)
			count[said]++
			trouble, backed = max(trouble, fault.Cause.Trouble()), backed || said == reports
		}
		others, down := all.pending(), count[unavailable]+all.count[unavailable]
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
	case uncompared && j.model.inDoubt(): // An outage refuses no text. A probe soon tells it from a text that fails.
		j.due(t, j.now.Add(tick))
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

// wording returns the report whose words explain a vote: those that most of its backers use. Seats
// break a tie in different ways, so that one odd site's text is not the only one that is offered.
func (j *Judge) wording(t *task, b ballot) (worded contract.Answer) {
	most := 0
	for i := range b.backers {
		report := b.backers[(i+int(j.cfg.Self))%len(b.backers)].voice.statements[0].answer
		same := slices.DeleteFunc(slices.Clone(b.backers), func(s *site) bool { return !t.Case.SameWords(report, s.voice.statements[0].answer) })
		if len(same) > most {
			worded, most = report, len(same)
		}
	}
	return worded
}

// keepsOldText reports whether the sites still bear out the text under appeal, which saves a hearing on wordings.
func (j *Judge) keepsOldText(t *task, all *tally, b ballot) (keeps, isKnown bool) {
	if t.OldText.IsZero() || b.backers == nil {
		return false, true
	}
	count := j.compareOldText(t, all)
	lacking := t.bearersNeeded(0, all) - count[reports] - all.count[unavailable] // A site that is down has corrected nothing.
	return lacking <= 0, lacking <= 0 || lacking > count[reading]+all.pending()
}

// compareOldText counts the sites that have reported, by what they say of the text under appeal.
func (j *Judge) compareOldText(t *task, all *tally) (count [unavailable + 1]int) {
	if t.OldText.IsZero() || t.Offered != nil {
		return count
	}
	for _, report := range all.reports {
		judgments := slices.DeleteFunc(t.Case.Judgments(t.OldText, report.answer), func(j contract.Judgment) bool { return j.Criteria })
		said, _ := j.compare(t, judgments, report.page)
		count[said]++
	}
	return count
}

// bearersNeeded returns how many sites must bear out one of the texts offered. The one under appeal needs half of them too, and another
// beside it most, or a few that lag would keep it against all the rest. The silent bear out a sure one, or a few would displace it once those had gone.
func (t *task) bearersNeeded(offered int, all *tally) int {
	gone := 0
	switch primary := slices.IndexFunc(t.sites, t.isPrimary); {
	case t.Report.IsZero():
	case primary >= 0 && t.sites[primary].voice.state == silent:
		gone = len(t.sites) // It may have overruled all the rest.
	default:
		gone = all.count[silent]
	}
	sites := len(all.sites) - all.count[silent] + gone
	switch {
	case t.Offered != nil && !t.weighsOldText():
		return all.quorum
	case offered == 0:
		return max(all.quorum, (sites+1)/2) - gone
	}
	return max(all.quorum, sites/2+1)
}

// compare finds by some judgments whether a page reports a text, or is silent on it. A
// no is asked again. Each page has its own calls, so that one wrong yes cannot make a quorum.
func (j *Judge) compare(t *task, judgments []contract.Judgment, p *page) (state, evidence.Fault) {
	result := reports
	for _, judgment := range judgments {
		q := t.judging(judgment, p)
		c := j.firstReply(t, q)
		if c.phase == done && !c.reply.Yes {
			c = j.bestOfThree(t, q)
		}
		switch {
		case c == nil || !c.over():
			result = reading
		case c.phase == failed:
			return unavailable, c.fault()
		case !c.reply.Yes:
			return silent, noFault
		}
	}
	return result, noFault
}

// firstReply returns the call for a comparison that was answered first, or else one that is awaited. A comparison is short and holds up
// its whole hearing, so it is asked several times at once. The first reply counts whatever it says, so a wrong yes is no likelier.
func (j *Judge) firstReply(t *task, q *query) *Call {
	if q.first != nil {
		return q.first
	}
	c := j.nth(t, q, 0)
	j.awaitCall(t, c)
	for n := 1; !c.over() && n < j.racers(t, q); n++ {
		j.awaitCall(t, j.nth(t, q, n))
	}
	for _, raced := range q.calls {
		if raced != nil && raced.phase == done {
			q.first = raced
			return raced
		}
	}
	return c
}

// racers returns how many times.
func (j *Judge) racers(t *task, q *query) int {
	switch {
	case q.form.Reads():
		return 2
	case kHotText > 0 && t.Urgent && !t.Thrifty && len(q.form.Judgment.Proposed) <= record.MaxWording:
		return kHotText
	case t.Thrifty, len(q.form.Judgment.Proposed) > record.MaxWording, j.crowded():
		return 1
	case t.Appeal:
		return len(q.calls)
	}
	return 2
}

func (t *task) judging(judgment contract.Judgment, p *page) *query {
	key := record.Hash("judgment", t.asking[:], []byte(p.fetch.got.URL), []byte(p.fetch.got.Text), []byte(judgment.Field), []byte(judgment.Proposed), []byte(judgment.Own))
	if t.judgments == nil {
		t.judgments = make(map[record.Digest]*query)
	}
	if t.judgments[key] == nil {
		t.judgments[key] = &query{form: Call{Template: t.Case.Template(), Judgment: judgment}, key: key}
	}
	return t.judgments[key]
}
