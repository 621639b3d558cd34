package judge

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A tally is what is said by the sites on which a task's answer depends.
type tally struct {
	sites   []*site
	quorum  int
	reports []voice // one for each site, counted after redirects
	count   [unavailable + 1]int
	trouble record.Trouble // of a site that is unavailable
}

// hearAll hears the primary site alone, if the template has one, and the others only once that has had nothing to say.
func (j *Judge) hearAll(t *task) tally {
	for i, s := range t.sites {
		if !t.isPrimary(s) {
			continue
		}
		if alone := j.hearEach(t, t.sites[i:i+1], 1); s.voice.state != silent && !s.isBorrowed() {
			return alone
		}
	}
	return j.hearEach(t, t.sites, t.brief.Quorum)
}

func (t *task) isPrimary(s *site) bool { return t.brief.Primary != "" && s.name == t.brief.Primary }

// isBorrowed reports whether a site's report is an article that redirects to another site, which a party may have arranged.
func (s *site) isBorrowed() bool {
	return s.voice.state == reports && s.voice.page.kind != named && s.voice.page.site() != s.name
}

func (j *Judge) hearEach(t *task, sites []*site, quorum int) tally {
	all := tally{sites: sites, quorum: quorum}
	for _, s := range sites {
		s.voice = j.hear(t, s)
	}
	for _, s := range sites {
		v := s.voice
		if v.state == reports && !all.admit(s) {
			v.state = silent
		}
		all.count[v.state]++
		all.trouble = max(all.trouble, v.trouble)
	}
	return all
}

// admit adds a site's report, and says whether that is one more voice. A report that rests on another site's
// word counts only once that site has nothing to say for itself. Of two that have led to the same, the later stands.
func (all *tally) admit(s *site) bool {
	v, owner := s.voice, s.voice.page.site()
	if slices.ContainsFunc(all.sites, func(other *site) bool { return other != s && other.name == owner && other.voice.state != silent }) {
		return false
	}
	i := slices.IndexFunc(all.reports, func(other voice) bool { return other.page.site() == owner })
	if i < 0 {
		all.reports = append(all.reports, v)
	} else if v.page.date().After(all.reports[i].page.date()) {
		all.reports[i] = v
	}
	return i < 0
}

func (all *tally) answers() []contract.Answer {
	answers := make([]contract.Answer, len(all.reports))
	for i, report := range all.reports {
		answers[i] = report.answer
	}
	return answers
}

func (all *tally) underWay() int { return all.count[fetching] + all.count[reading] }

// unheard counts the sites that may yet report.
func (all *tally) unheard() int { return len(all.sites) - len(all.reports) - all.count[silent] }
