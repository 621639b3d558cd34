package ballot

// A Reach is what a network of some size can promise against a third of liars. It
// is for people, and decides nothing.
type Reach struct {
	// FalsePayout is the chance that an award which is not owed gets a sure count.
	FalsePayout float64
	// WrongNo is the chance that a clear claim gets a wrong "no", which its claimant can
	// appeal. It survives the last appeal with a chance of at most FalsePayout.
	WrongNo float64
	// Undetermined is the chance that a clear claim gets no answer.
	Undetermined float64
}

// ReachOf returns the worst that liars can do, with nobody or a third drawn last.
func ReachOf(validators, committee int, s Strictness) (r Reach) {
	for _, last := range []int{0, Liars(validators)} {
		l := LaddersFor(Population{validators, last, committee}, s)
		against := falseAmong(validators, Liars(validators), clearErrorRate)
		short := sum(against[validators-l.Sure.Top().Bar+1:])
		r.FalsePayout, r.WrongNo = max(r.FalsePayout, l.SureRisk), max(r.WrongNo, l.PlainRisk)
		r.Undetermined = max(r.Undetermined, short+splitRisk*float64(len(l.Split)))
	}
	return r
}
