package contract

// Figures returns the least and the most that an answer gives for each number and time that validators compare. The end of a vague
// time is left out, since it moves with its page. All of one template's answers have equally many, but those that are inconclusive have none.
func (t *Template) Figures(a Answer) (figures []float64) {
	a, err := t.adopt(a)
	if err != nil || a.Inconclusive() != "" {
		return nil
	}
	for n, f := range a.body.figures {
		if t.isVagueTime(n, f) {
			f.high = f.low
		}
		figures = append(figures, f.low, f.high)
	}
	return figures
}

func (t *Template) isVagueTime(n int, f plainSpan) bool {
	return t.rules[t.ranked[n]].spans() && f.interval().isVague()
}

// CompareDating takes two answers that are alike. The first is better dated if it narrows or shifts a time that the second
// gives only vaguely. It is only vaguer if all that tells them apart is a vague time of its own, which holds the second's.
func (t *Template) CompareDating(a, than Answer) (isBetterDated, isOnlyVaguer bool) {
	a, than, ok := t.conclusive(a, than)
	if !ok {
		return false, false
	}
	widens, differs := false, false
	for n, own := range a.body.figures {
		switch other := than.body.figures[n]; {
		case own == other:
		case own.low <= other.low && other.high <= own.high && t.isVagueTime(n, own):
			widens = true
		default:
			differs, isBetterDated = true, isBetterDated || t.isVagueTime(n, other)
		}
	}
	return isBetterDated, widens && !differs
}
