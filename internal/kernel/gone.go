package kernel

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A page counts as gone once it has been missing for long enough. Time in which its site was down is no part of that.

// Downtime says until when a hearing's tries could not see whether its pages were there.
type Downtime struct {
	_     struct{}          `cbor:",toarray"`
	All   certificate.Clock // by a fault that named no site
	Sites []certificate.Clock
}

// noteDowntime takes what parked a hearing to last until its next try. Unless that was for want of some sites, nobody could look at any.
func (h *Hearing) noteDowntime(next certificate.Clock) {
	d, gaps := &h.state.Origin.Down, h.state.Record.Lacks.Gaps()
	if len(gaps) == 0 || h.state.Trouble != record.NoPages {
		d.All = next
	}
	d.Sites = slices.Clone(d.Sites)
	for _, gap := range gaps {
		if !certificate.IsGone(gap) {
			d.Sites = append(d.Sites, make([]certificate.Clock, max(int(gap.Site)+1-len(d.Sites), 0))...)
			d.Sites[gap.Site] = next
		}
	}
}

// BackAt returns when a site was last down, as far as the hearing's patience went, or 0.
func (m *Matter) BackAt(site int) certificate.Clock {
	back := m.Down.All
	if 0 <= site && site < len(m.Down.Sites) {
		back = max(back, m.Down.Sites[site])
	}
	return min(back, m.LinksDue)
}

// GoneAt returns when a page of a site will have been missing for a patience.
func (m *Matter) GoneAt(site int) certificate.Clock {
	if back := m.BackAt(site); back != 0 {
		return max(m.LinksDue, back+m.Asker.Limits.Patience)
	}
	return m.LinksDue
}

// awaitGone gives a hearing's questions the time for that, and reports whether any needed more.
func (h *Hearing) awaitGone() (isExtended bool) {
	for _, gap := range h.state.Record.Lacks.Gaps() {
		if site := int(gap.Site); certificate.IsGone(gap) && h.matter().BackAt(site) != 0 {
			for _, q := range h.waiting {
				if more := h.matter().GoneAt(site) - q.Deadline(); more > 0 && q.state.Record.Held() == nil {
					q.extendBy(more)
					isExtended = true
				}
			}
		}
	}
	return isExtended
}
