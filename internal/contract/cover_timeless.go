package contract

import "time"

// IsTimeless reports whether a question would have the same subject and terms, and its answers the same awards, on any later date.
// Its date then says only which incidents began too late for it.
func (c *Case) IsTimeless() bool {
	t := c.template
	return int(c.current) == len(c.cover)-1 && !t.subjectReadsClock() && !t.rulingReadsClock()
}

// AsksAboutToday reports whether its sources or its prompt depend on the day of asking.
func (t *Template) AsksAboutToday() bool { return t.briefReadsToday || t.seatReadsToday }

// AwardReadsClock reports whether one answer may be worth another sum at another time.
func (t *Template) AwardReadsClock() bool { return t.award.readsClock }

func (t *Template) subjectReadsClock() bool {
	return t.AsksAboutToday() || t.NamesMoments()
}

// NamesMoments reports whether it has a not_before or a deadline.
func (t *Template) NamesMoments() bool { return t.earliest != nil || t.deadline != nil }

// HasDeadline reports whether silence comes to be an answer.
func (t *Template) HasDeadline() bool { return t.deadline != nil }

// Date puts off the moment at which a timeless question was asked. Nobody else may be reading the case.
func (c *Case) Date(asked time.Time) { c.asked = asked.UTC() }

// Copy returns a case that [Case.Date] leaves alone.
func (c *Case) Copy() *Case { return c.copy() }
