package judge

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A tally is what is said by the sites on which a task's vote depends.
type tally struct {
	sites   []*site
	quorum  int
	reports []statement // one for each site that has one
	count   [unavailable + 1]int
	trouble record.Trouble // of a site that is unavailable
}

func (j *Judge) hearEach(t *task, sites []*site, quorum int) tally {
	for _, s := range sites {
		s.voice = j.hear(t, s)
	}
	all := t.tallyOf(sites, quorum)
	if t.dissent(sites, quorum) {
		return t.tallyOf(sites, quorum)
	}
	return all
}

func (t *task) tallyOf(sites []*site, quorum int) tally {
	all := tally{sites: sites, quorum: quorum}
	for _, s := range sites {
		if s.voice.state == reports && !all.admit(t, s) {
			s.voice = voice{state: silent}
		}
		all.count[s.voice.state]++
		if s.voice.state == unavailable {
			all.trouble = max(all.trouble, s.voice.fault.Cause.Trouble())
		}
	}
	return all
}

// admit adds a site's report, unless its page redirects to a site that speaks for itself, or to which another's has led already.
func (all *tally) admit(t *task, s *site) bool {
	report := s.voice.statements[0]
	owner := t.ownerOf(report.page)
	speaks := func(other *site) bool { return other != s && other.name == owner && other.voice.state != silent }
	if slices.ContainsFunc(all.sites, speaks) || slices.ContainsFunc(all.reports, func(other statement) bool { return t.ownerOf(other.page) == owner }) {
		return false
	}
	all.reports = append(all.reports, report)
	return true
}

// pending counts the sites that will yet have a voice, or fail to.
func (all *tally) pending() int { return all.count[fetching] + all.count[unread] + all.count[reading] }

// gaps gives the address and the words for each fault that a vote has only as a number.
func (t *task) gaps() (gaps []record.Gap) {
	for i, s := range t.sites {
		gap := func(p *page, cause record.Cause, detail string) {
			gaps = append(gaps, record.Gap{Site: uint8(i), Cause: cause, Address: record.GapText(p.fetch.URL), Detail: record.GapText(detail)})
		}
		switch v := &s.voice; {
		case v.fault != noFault:
			gap(v.page, v.fault.Cause, v.fault.Detail)
		case v.without != nil:
			gap(v.without, v.lacking.Cause, v.lacking.Detail)
		}
	}
	return gaps
}
