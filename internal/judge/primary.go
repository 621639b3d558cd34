package judge

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// hearAll hears the primary site alone, if the template has one, and the others only once that has had nothing to say.
func (j *Judge) hearAll(t *task) tally {
	for _, s := range t.sites {
		s.voice = voice{state: unread}
	}
	if t.brief.Primary == "" {
		return j.hearEach(t, t.sites, t.brief.Quorum)
	}
	primary := t.site(t.brief.Primary)
	said := j.hear(t, primary)
	if said.state == silent && primary.publisher != nil {
		primary.publisher.chosen = true
		said = j.hear(t, primary.publisher)
	}
	if said.state == silent {
		all := j.hearEach(t, t.sites, t.brief.Quorum)
		said = j.hearElsewhere(t, primary, all.reports)
		if said.state == silent {
			return all
		}
	}
	primary.voice = said
	return t.tallyOf([]*site{primary}, 1)
}

func (t *task) isPrimary(s *site) bool {
	return t.brief.Primary != "" && (s.name == t.brief.Primary || s == t.site(t.brief.Primary).publisher)
}

// hearElsewhere returns what a silent primary says of an incident that others report, on a page that other args would have named.
func (j *Judge) hearElsewhere(t *task, primary *site, others []statement) voice {
	template := t.Case.Template()
	isReported := func(a contract.Answer) bool {
		return slices.ContainsFunc(others, func(other statement) bool { return template.MayBeOneIncident(other.answer, a) })
	}
	if !slices.ContainsFunc(others, func(other statement) bool { return template.Beginning(other.answer) != 0 }) {
		return voice{state: silent}
	}
	if primary.elsewhere == nil {
		primary.elsewhere = j.otherPages(t)
	}
	j.openAll(t, primary.elsewhere)
	for _, s := range primary.elsewhere {
		v := j.hear(t, s)
		isOfAnother := v.state == reports && !isReported(v.statements[0].answer)
		saysNothing := v.state == silent || v.state == unclear && v.fault.Cause != record.Disputed
		if !isOfAnother && !saysNothing {
			return v
		}
	}
	return voice{state: silent}
}

// otherPages has a task fetch the primary's usual pages, and those that the policy's earlier questions read. Each is heard by itself.
func (j *Judge) otherPages(t *task) []*site {
	addresses, sites := t.Case.UsualPrimaryPages(), []*site{}
	for _, a := range t.Recalled {
		if a.IsPrimary {
			addresses = append(addresses, a.Address)
		}
	}
	for source := range t.brief.Sources {
		if !t.brief.IsPrimaryPage(source) {
			continue
		}
		request := t.brief.Request(source)
		for _, request.URL = range addresses {
			if !slices.Contains(t.brief.Sources, request.URL) && contract.SiteOf(request.URL) == t.brief.Primary {
				sites = append(sites, &site{name: t.brief.Primary, named: true, chosen: true})
				j.addAt(t, sites[len(sites)-1], request, &page{source: source, recalled: t.Recalls(request.URL)})
			}
		}
		break
	}
	return sites
}
