package judge

import (
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A lead is an article that a list has named during an appeal. A party can have an appeal wait, with a link that
// is down, until a correction has left its feed. So each try reads the leads of the earlier ones as if they were still listed.
//
// Only the address is kept, and the article is fetched again. A seat that restarts has no leads.
type lead struct {
	source.Entry
	spare bool // it is fetched only if its turn comes
	read  bool // this seat has had it from its site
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

// leadsOf returns the articles that a list has on the subject, and those that it has dropped since an earlier try. Too many
// are all forgotten, since a report must not be kept without its correction.
func (j *Judge) leadsOf(t *task, list *page) (listed, dropped []*lead) {
	if t.Appeal {
		dropped, _ = j.trails.Get(t.trail(list))
		dropped = slices.Clone(dropped)
	}
	for i, e := range slices.Concat(list.listing.Picked, list.listing.Spare) {
		l := &lead{Entry: source.Entry{URL: strings.Clone(e.URL), Date: e.Date, Changed: e.Changed}, spare: i >= len(list.listing.Picked)}
		if at := slices.IndexFunc(dropped, func(old *lead) bool { return old.URL == e.URL }); at >= 0 {
			l.read = dropped[at].read
			dropped = slices.Delete(dropped, at, at+1)
		}
		listed = append(listed, l)
	}
	if slices.ContainsFunc(dropped, func(old *lead) bool { return old.wasRevised(list.fetch.got.Entries, listed) }) {
		dropped = nil // All of them, or a report could be kept without its correction.
		j.trails.Remove(t.trail(list))
	}
	switch all := slices.Concat(listed, dropped); {
	case !t.Appeal || len(all) == 0:
	case len(list.listing.Beyond) > 0 || bulkOf(all) > maxTrailBulk:
		j.trails.Remove(t.trail(list))
	default:
		j.trails.Add(t.trail(list), all)
	}
	return listed, dropped
}

// wasRevised reports whether a list has redated a lead or taken it out, which is its site's own word. A list rolls off only its oldest.
func (l *lead) wasRevised(entries []source.Entry, listed []*lead) bool {
	return slices.ContainsFunc(entries, func(e source.Entry) bool { return source.WithoutQuery(e.URL) == l.URL }) ||
		slices.ContainsFunc(listed, func(other *lead) bool { return !other.Date.IsZero() && other.Date.Before(l.Date) })
}

func bulkOf(leads []*lead) (bytes int) {
	const leadBytes = 96
	for _, l := range leads {
		bytes += leadBytes + len(l.URL)
	}
	return bytes
}
