package ruling

// An Outlook is what a seat can tell of its vote with no policy's terms. It says when to vote, and decides nothing.
type Outlook struct {
	Note    Note      // Exact if there is an event, or else Waits, Conflict or Nothing
	Event   Statement // the report that most sites back
	Settled bool      // no site that is unheard could change the ruling, under any terms
}

// Foresee returns a vote's outlook. In an appeal, sites need not be within the tolerance of each other, and silent ones count.
func (f Form) Foresee(vote []Voice, appeal bool) Outlook {
	h := f.hear(vote, nil, make([]Voice, 0, usualSites))
	sites, quorum := len(h.left), h.quorum
	if appeal {
		quorum = max(min(quorum, sites), 1)
		h.backed = count(h.left, func(v Voice) bool { return f.about(h.event, v) }) >= needed(sites, quorum)
	}
	if appeal && f.Primary == NoPrimary {
		sites = len(vote)
	}
	allHeard := h.undecided() != Waits
	switch {
	case len(h.left) < quorum:
		return Outlook{Note: Nothing, Settled: true}
	case !h.backed:
		return Outlook{Note: h.undecided(), Settled: allHeard}
	}
	return Outlook{Event: h.event, Settled: allHeard || h.pinned(sites)}
}

// Pinning returns what the sites say that settle a vote in a first hearing, whatever the others say. It is nil if none do.
func (f Form) Pinning(vote []Voice) []Statement {
	h := f.hear(vote, nil, make([]Voice, 0, usualSites))
	for _, v := range h.left {
		if v.Kind != Speaks {
			continue
		}
		h.event = v.Statements[0]
		if isAlone := len(h.left) == 1 && h.quorum == 1; isAlone || h.pinned(len(h.left)) {
			return v.Statements
		}
	}
	return nil
}

// pinned reports whether so many of some sites say just the event that they hold every rank which counts.
func (h hearing) pinned(sites int) bool {
	same := count(h.left, func(v Voice) bool { return len(v.Statements) == 1 && v.Statements[0].compare(h.event) == 0 })
	othersMatter := (h.combines() || IsVague(h.when(h.event))) && sites-same >= h.quorum // They could give a figure, or a day.
	return same >= needed(sites, h.quorum) && !othersMatter
}
