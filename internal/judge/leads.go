package judge

import (
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A lead is an article that a list has named during an appeal. A party can have an appeal wait, with a link that
// is down, until a correction has left its feed. So each try reads the leads of the earlier ones as if they were still listed.
//
// Only the address is kept, and the article is fetched again. A seat that restarts has no leads.
type lead struct {
	source.Entry
	newest time.Time // of the dates that its list has given it
	spare  bool      // it is fetched only if its turn comes
	read   bool      // this seat has had it from its site
}

// A trail is one list in one appeal. The next appeal needs none of its leads, since it is given what this one cited.
type trail struct {
	question record.QuestionID
	stage    int
	list     string
}

// These bound the trails that a seat keeps, and the memory of each.
const (
	maxTrails    = 1 << 13
	maxTrailBulk = 16 << 10
)

func (t *task) trail(list *page) trail { return trail{t.Asker.ID, t.Stage, list.fetch.URL} }

// leadsOf returns the articles that a list has on the subject, and those that it has dropped since an earlier try, or no longer
// shows to be on the subject. A new date or headline is a site's word on that one article. But if there are too many, or one has been
// taken out, they are all forgotten, since a report must not be kept without its correction.
func (j *Judge) leadsOf(t *task, list *page) (listed, dropped []*lead) {
	var earlier []*lead
	if t.Appeal {
		earlier, _ = j.trails.Get(t.trail(list))
		earlier = slices.Clone(earlier)
	}
	for i, e := range slices.Concat(list.listing.Picked, list.listing.Spare) {
		l := &lead{Entry: source.Entry{URL: strings.Clone(e.URL)}}
		if at := slices.IndexFunc(earlier, func(old *lead) bool { return old.URL == e.URL }); at >= 0 {
			*l = *earlier[at]
			earlier = slices.Delete(earlier, at, at+1)
		}
		l.spare = i >= len(list.listing.Picked)
		l.redate(e)
		listed = append(listed, l)
	}
	var gone, unpicked []*lead
	for _, old := range earlier {
		l := *old
		e, isListed, isOutside := t.brief.Articles.Find(&list.fetch.got, l.URL)
		if !e.Date.IsZero() {
			l.redate(e)
		}
		if isListed {
			unpicked = append(unpicked, &l)
		} else {
			gone = append(gone, &l)
		}
		if !isOutside {
			dropped = append(dropped, &l)
		}
	}
	isCrowded, staying := len(list.listing.Beyond) > 0, slices.Concat(listed, unpicked)
	if isCrowded && len(unpicked) > 0 || slices.ContainsFunc(gone, func(l *lead) bool { return l.wasTakenOut(staying) }) {
		dropped = nil
	}
	switch all := slices.Concat(listed, dropped); {
	case !t.Appeal:
	case len(all) == 0 || isCrowded || bulkOf(all) > maxTrailBulk:
		j.trails.Remove(t.trail(list))
	default:
		j.trails.Add(t.trail(list), all)
	}
	return listed, dropped
}

// redate gives a lead the date that its list has for it now.
func (l *lead) redate(e source.Entry) {
	l.Date, l.Changed, l.MayBeEarlier, l.MayBeLater = e.Date, e.Changed, e.MayBeEarlier, e.MayBeLater
	if e.Date.After(l.newest) {
		l.newest = e.Date
	}
}

// wasTakenOut reports whether a lead has left its list while an older one stays, which is its site's own word. A list rolls off
// only its oldest. One that has been redated may have kept its place, so it must have been older by every date that it had.
func (l *lead) wasTakenOut(staying []*lead) bool {
	return slices.ContainsFunc(staying, func(other *lead) bool { return !other.newest.IsZero() && other.newest.Before(l.Date) })
}

func bulkOf(leads []*lead) (bytes int) {
	const leadBytes = 96
	for _, l := range leads {
		bytes += leadBytes + len(l.URL)
	}
	return bytes
}
