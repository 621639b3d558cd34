package contract

// CheckPayable refuses a new template whose payments would depend on the order of its claims. Those that have
// been published go on, so this is no part of [Template.Outdated].
func (t *Template) CheckPayable() *Error {
	switch {
	case !t.Dated():
	case t.Sole():
		return &Error{
			Line: t.paysLine, Field: "pays", Problem: "cannot be once beside incident, since a small loss that is claimed first would use up a greater one's payout",
			Fix: "leave pays out, give incident a within, and write a limit of one payout, as in limit: params.payout",
		}
	case t.RationsByState():
		return t.pay.failure("reads the state beside incident, so what it pays would depend on the order of the claims",
			"write a cap on the total as limit, as in limit: 12 * params.bonus, and an aggregate deductible as deductible")
	}
	return nil
}

// MayFollow is [Template.CheckPayable] for a later version of another template. The policies of a stored template that
// fails that check could move to none that passes it, so its later versions may fail it in the same way.
func (t *Template) MayFollow(earlier *Template) bool {
	own, stored := t.CheckPayable(), earlier.CheckPayable()
	return own == nil || stored != nil && stored.Field == own.Field
}
