package contract

import "time"

// A Draft is a question that has been worked out before it is known just when it is asked, or whether its policy changes first.
type Draft Case

// Draft returns nil if the args do not fit.
func (c Cover) Draft(args []byte, about time.Time) *Draft {
	asCase, err := c.Ask(args, about)
	if err != nil {
		return nil
	}
	if asCase.template.subjectReadsClock() {
		return (*Draft)(asCase)
	}
	if subject, err := asCase.MarkedSubject(); err == nil {
		asCase.subject = &subject
	}
	return (*Draft)(asCase)
}

// DraftLike is a quicker [Cover.Draft], given nil or a draft that is known to have the same subject.
func (c Cover) DraftLike(like *Draft, args []byte, about time.Time) *Draft {
	if like == nil || like.subject == nil {
		return c.Draft(args, about)
	}
	asCase, err := c.Ask(args, about)
	if err != nil {
		return nil
	}
	asCase.subject = like.subject
	asCase.known.Store(like.known.Load())
	return (*Draft)(asCase)
}

// AskDrafted is [Cover.Ask], given a draft with the same args or nil. It uses the draft up.
func (c Cover) AskDrafted(d *Draft, args []byte, asked time.Time) (*Case, error) {
	current, _ := c.at(asked)
	if d == nil || d.cover[d.current].Terms != c[current].Terms {
		return c.Ask(args, asked)
	}
	d.cover, d.current, d.asked = c, int32(current), asked.UTC()
	return (*Case)(d), nil
}
