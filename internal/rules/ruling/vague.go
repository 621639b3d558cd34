package ruling

import "slices"

// A site that gives no day for an event may mean the one that other sites date, or another. Nothing shows which.
// So the sites are ranked both ways, and only what holds both ways is paid or denied. A vague site then cannot
// outvote the others by saying less than they do, and its figure cannot be paid on the strength of their date.

// Ever is the earliest beginning of a report that has no date: the year 1900.
const Ever = -2_208_988_800

// plainDay is how many seconds a date lasts, from its start in the first zone to its end in the last.
const plainDay = 50 * 60 * 60

// IsVague reports whether the bounds of a time are wider than a plain day. Those of a statement that dates nothing are not.
func IsVague(when Bounds) bool { return when != Anything && width(when) > plainDay }

func isUndated(when Bounds) bool { return when.Least == Ever }

// isDate is false of [Anything], and of the blank in a field that does not apply.
func isDate(when Bounds) bool { return when.Least >= Ever }

func width(b Bounds) float64 { return b.Most - b.Least }

// A vagueness picks out the times that say too little.
type vagueness func(when Bounds) bool

// degrees are tried in turn: sites that give a day lend it to all others, and those that give any date lend it to the undated.
var degrees = [...]vagueness{IsVague, isUndated}

// when returns the time at which a statement says that its event happened.
func (f Form) when(s Statement) Bounds {
	if f.When == 0 || s.Numbers == nil { // A vote with no event has none.
		return s.Began
	}
	return s.Numbers[f.When-1]
}

func (f Form) withWhen(s Statement, when Bounds) Statement {
	if f.When == 0 {
		s.Began = when
		return s
	}
	s.Numbers = slices.Clone(s.Numbers)
	s.Numbers[f.When-1] = when
	return s
}

// reports tells whether a site's report has a time of some kind.
func (f Form) reports(v Voice, is vagueness) bool {
	return v.Kind == Speaks && is(f.when(v.Statements[0]))
}

func (f Form) anyReports(voices []Voice, is vagueness) bool {
	return slices.ContainsFunc(voices, func(v Voice) bool { return f.reports(v, is) })
}

// lend returns the sites with each vague report, and its vague doubts, narrowed to what they share with a time.
func (f Form) lend(voices []Voice, isVague vagueness, when Bounds) []Voice {
	voices = slices.Clone(voices)
	for i, v := range voices {
		if !f.reports(v, isVague) {
			continue
		}
		voices[i].Statements = slices.Clone(v.Statements)
		for j, s := range v.Statements {
			if own := f.when(s); isVague(own) && own.meets(when) {
				voices[i].Statements[j] = f.withWhen(s, Bounds{max(own.Least, when.Least), min(own.Most, when.Most)})
			}
		}
	}
	return voices
}

// hasVagueDoubt reports whether one of a site's doubts has a vague time, which holds its report's.
func (f Form) hasVagueDoubt(v Voice) bool {
	return len(v.Statements) > 1 && slices.ContainsFunc(v.Statements[1:], func(s Statement) bool { return f.isVagueDoubt(s, v.Statements[0]) })
}

func (f Form) isVagueDoubt(doubt, report Statement) bool {
	own := f.when(doubt)
	return IsVague(own) && own.join(f.when(report)) == own
}

// datingDoubts gives such doubts their report's time, so that a follow-up stops no payment merely by having no date.
func (f Form) datingDoubts(v Voice) Voice {
	report := v.Statements[0]
	v.Statements = slices.Clone(v.Statements)
	for i, s := range v.Statements[1:] {
		if f.isVagueDoubt(s, report) {
			s.orWhen = new(f.when(s))
			v.Statements[1+i] = f.withWhen(s, f.when(report))
		}
	}
	return v
}

// datedByEarners gives a payment the time of the sites whose own words earn it. A vague site bears out events that are far apart,
// so its figure could otherwise be paid under the date of another event, which is within the cover or has not been paid yet.
func (h hearing) datedByEarners(r Ruling, voices []Voice, quorum int, terms Terms, unheard Sums) Ruling {
	earners := slices.DeleteFunc(slices.Clone(voices), func(v Voice) bool {
		own := endsOf(h, []Voice{v}, nil, anySum, unheard, func(s Statement) Sums { return h.worth(s, terms) })
		return own.least[0] < r.Low
	})
	if len(earners) < quorum {
		r.Low = 0
		return r
	}
	k := min(needed(len(voices), quorum), len(earners))
	r.Answer = h.withWhen(r.Answer, endsOf(h, earners, nil, Anything, Anything, h.when).middle(k))
	return r
}

// lenders returns the sites that are not vague, and whether a majority and a quorum of those vouch for a time.
func (h hearing) lenders(voices []Voice, quorum int, isVague vagueness) (others []Voice, ok bool) {
	others = h.withoutVague(voices, isVague)
	if len(others) == len(voices) || len(others) < quorum {
		return nil, false
	}
	return others, isDate(endsOf(h, others, nil, Anything, Anything, h.when).middle(needed(len(others), quorum)))
}

// rankVague ranks some sites, of which at least one is vague.
func (h hearing) rankVague(voices []Voice, quorum int, terms Terms, unheard Sums) Ruling {
	asSaid := h.rankAsSaid(voices, quorum, terms, unheard)
	if asSaid.High == 0 && !h.closerSitesMayPay(voices, quorum, terms, unheard) {
		return asSaid
	}
	var found []Ruling
	for _, isVague := range degrees {
		others, ok := h.lenders(voices, quorum, isVague)
		if !ok {
			continue
		}
		r := h.rankAsSaid(others, quorum, terms, unheard)
		when := h.when(r.Answer)
		for _, meaningIt := range [][]Voice{voices, h.withoutVague(voices, isUndated)} { // Those that name a period may, though the undated do not.
			r = r.either(h.rankAsSaid(h.lend(meaningIt, isVague, when), quorum, terms, unheard))
		}
		r.Answer = h.withWhen(r.Answer, when)
		found = append(found, r)
	}
	if found == nil {
		return asSaid
	}
	// Vague sites may prove a payment by themselves, as two do that name a month within the cover. Or they may leave one open.
	best := payingMost(found[0], append(found[1:], asSaid))
	if best.High == 0 && asSaid.High != unknown {
		best.High = asSaid.High
	}
	return best
}

// closerSitesMayPay reports whether a majority and a quorum of the sites that date an event more closely each leave a payment possible.
// Vague sites then cannot deny it, however many they are. Otherwise a majority denies it, as any other does.
func (h hearing) closerSitesMayPay(voices []Voice, quorum int, terms Terms, unheard Sums) bool {
	atMost := Terms{Awards: func(s Statement) Sums {
		most := terms.Awards(s).Most
		return Sums{most, most}
	}}
	return slices.ContainsFunc(degrees[:], func(isVague vagueness) bool {
		others := h.withoutVague(voices, isVague)
		return quorum <= len(others) && len(others) < len(voices) && h.rankAsSaid(others, quorum, atMost, unheard).Low > 0
	})
}

func (f Form) withoutVague(voices []Voice, isVague vagueness) []Voice {
	return slices.DeleteFunc(slices.Clone(voices), func(v Voice) bool { return f.reports(v, isVague) })
}

// payingMost returns one ruling, unless another pays more.
func payingMost(best Ruling, others []Ruling) Ruling {
	for _, r := range others {
		if r.Low > best.Low {
			best = r
		}
	}
	return best
}

// either returns what holds whichever of two rulings is the true one. It has the first one's answer, unless the second pays less.
func (r Ruling) either(other Ruling) Ruling {
	high := max(r.High, other.High)
	if other.Low < r.Low {
		r = other
	}
	r.High = high
	return r
}

// mayBeDated reports whether enough sites may yet lend a time to vague ones, counting those that are unheard.
func (h hearing) mayBeDated(isVague vagueness) bool {
	mayLend := func(v Voice) bool { return v.Kind != Unclear && !h.reports(v, isVague) }
	return h.anyReports(h.filled, isVague) && count(h.filled, mayLend) >= h.quorum
}

// yields reports whether an undated report must leave it to a dated one to be the event, since it could join any two incidents.
func (f Form) yields(report Statement, voices []Voice) bool {
	return isUndated(f.when(report)) && slices.ContainsFunc(voices, func(v Voice) bool { return !f.reports(v, isUndated) && f.Backs(report, v) })
}

// undatedBackers counts the sites with no date that bear a report out. Of two reports with as many backers, the one with fewer of these is the event.
func (f Form) undatedBackers(report Statement, voices []Voice) int {
	return count(voices, func(v Voice) bool { return f.reports(v, isUndated) && f.Backs(report, v) })
}

// vaguerThan picks out the vague times that may be an answer's own, and say less than it does.
func (f Form) vaguerThan(answer Statement) vagueness {
	known := f.when(answer)
	return func(when Bounds) bool {
		return isDate(known) && IsVague(when) && when.meets(known) && width(when) > width(known)
	}
}

// ruleVaguer is [Rule] for an appeal in which some sites are vaguer than the answer that stands.
func ruleVaguer(vote []Voice, form Form, terms Terms, old *Ruling, patient bool) Ruling {
	isVaguer := form.vaguerThan(old.Answer)
	best := ruleEitherWay(vote, form, terms, old, patient, isVaguer)
	if old.High == 0 && !old.Refuted && best.Low == 0 && best.High > 0 {
		if again := rule(vote, form, terms, old, patient); again.High == 0 {
			return again // A denial stands on the sites that made it.
		}
	}
	form.lendsNoDate = true // What follows is what vague sites prove by themselves: those that name a period, and then all.
	return payingMost(best, []Ruling{
		ruleEitherWay(vote, form, terms, old, patient, func(when Bounds) bool { return isVaguer(when) && isUndated(when) }),
		rule(vote, form, terms, old, patient),
	})
}

// ruleEitherWay rules on an appeal twice. If the vague sites mean the event that stands, their figures count, with its date.
// If they mean another, they are silent. So they uphold no more than silence does, and can put the answer in doubt but never reverse it.
func ruleEitherWay(vote []Voice, form Form, terms Terms, old *Ruling, patient bool, isVague vagueness) Ruling {
	silenced := slices.Clone(vote)
	for i, v := range vote {
		if form.reports(v, isVague) {
			silenced[i] = Voice{}
		}
	}
	ofAnother := rule(silenced, form, terms, old, patient)
	ofSame := rule(form.lend(vote, isVague, form.when(old.Answer)), form, terms, old, patient)
	switch {
	case ofAnother.Note == Waits || ofSame.Note == Waits:
		return without(Waits)
	case !ofAnother.Answers() || !ofSame.Answers():
		return without(Conflict)
	}
	r := ofAnother.either(ofSame).Paying(terms.TopsUp)
	if r.Note == Exact {
		r.Note = ofSame.Note // Its sources are not gone.
	}
	return r
}
