package contract

// A Ruling is what an answer means for one question. Answers with different rulings
// are never equivalent, however close: 47 hours and 49 are within any sensible
// tolerance, and only one of them may pay.
type Ruling struct {
	Award int64
	Terms int    // which version of the policy's terms applied, from 0
	Note  string // "", or a short code for why nothing is due
}

// Rule returns the ruling on an answer, once it is resolved.
func (c *Case) Rule(a Answer) (Ruling, error) {
	award, err := c.Award(c.Resolve(a))
	return Ruling{Award: award}, err
}

// Resolve says what it means for this question that nothing is reported. It
// returns any other answer as it is.
func (c *Case) Resolve(a Answer) Answer {
	if a == NothingReported {
		return TooEarly
	}
	return a
}

// Reports says whether an answer rests on reports of this question's incident.
// Only such an answer can overturn another that does.
func (c *Case) Reports(a Answer) bool { return !a.IsZero() && a.Inconclusive() == "" }
