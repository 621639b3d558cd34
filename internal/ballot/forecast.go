package ballot

// Certain is the scale of chances in a forecast.
const Certain = 10_000

// UsualMiss is assumed of a network, unless its ballots show worse.
const UsualMiss = Certain / 50

// Degrees of caution. A bold forecast is wrong about one time in three, and a
// careful one about one time in fifteen.
const (
	Bold    = 5
	Careful = 15
)

// A Forecast guesses how seats will vote, to call neither too few nor too many.
// A bad guess costs time or seats. It cannot change a verdict, which only the
// ladder's bars give.
type Forecast struct {
	// Miss is how often, out of Certain, a seat has lately failed to endorse
	// a proposal, and Dissent how often it has voted against one.
	Miss, Dissent int
	// Caution is the margin wanted, in tenths of a standard deviation.
	Caution int
}

// trust is how many votes the belief that a proposal is right is worth.
const trust = 6

// outlook is a forecast for one ballot, having seen some of its votes.
type outlook struct {
	agree, dissent int // chances, for each seat yet to vote
	seen           int // votes behind those chances; 0 if they are taken as exact
	caution        int
}

func (f Forecast) given(t Tally) outlook {
	c := t.Count()
	f.Miss = min(f.Miss, Certain/3) // more than liars could cause is no matter for more seats
	o := outlook{agree: Certain - f.Miss, caution: f.Caution}
	if c[Dissented] > 0 {
		o.seen = c[Agreed] + c[Dissented] + trust
		o.dissent = Certain * c[Dissented] / o.seen
		// The usual misses may be these very dissents; do not count them twice.
		o.agree = min(o.agree, Certain-o.dissent-f.Miss/2)
	}
	return o
}

// expects reports whether have votes, and more seats that each add one with
// that chance, should reach the bar with the margin wanted.
func (o outlook) expects(have, more, chance, bar int) bool {
	if !reaches(have+more, bar) {
		return false
	}
	chance = max(chance, 0)
	lead := int64(have-bar)*Certain + int64(more*chance) + Certain/2
	variance := int64(more) * int64(chance) * int64(Certain-chance)
	if o.seen > 0 {
		variance += variance * int64(more) / int64(o.seen) // the chance is itself a guess
	}
	return lead >= 0 && 100*lead*lead >= int64(o.caution*o.caution)*variance
}

// decides reports whether a rung should be decided once more of its seats vote.
func (o outlook) decides(r Rung, c Count, more int) bool {
	return o.expects(c[Agreed], more, o.agree, r.Pass) || o.expects(c[Dissented], more, o.dissent, r.Fall)
}

// splits reports whether a rung should show that both sides are honest.
func (o outlook) splits(r Rung, c Count, more int) bool {
	o.caution = 0
	return o.expects(c[Agreed], more, o.agree, r.Rare) && o.expects(c[Dissented], more, o.dissent, r.Rare)
}

// Covered reports whether the votes already committed should decide a rung,
// so that nobody else need be waited for. It wants no margin: if they fall short,
// later commitments are closed as soon as they would have been anyway.
func (f Forecast) Covered(l Ladder, t Tally) bool {
	f.Miss, f.Caution = 0, 0
	return f.anyRung(l, t, func(c Count) int { return c[Hidden] })
}

// Enough reports whether the seats already called are more likely than not to
// decide a rung.
func (f Forecast) Enough(l Ladder, t Tally) bool {
	f.Caution = 0
	return f.anyRung(l, t, Count.Expected)
}

func (f Forecast) anyRung(l Ladder, t Tally, more func(Count) int) bool {
	o := f.given(t)
	for _, r := range l {
		if r.Seats > len(t) {
			break
		}
		if c := t.first(r.Seats); o.decides(r, c, more(c)) || o.splits(r, c, more(c)) {
			return true
		}
	}
	return false
}

// Divided reports whether both sides have more votes than the network's usual
// dissent explains. A small rung would then be decided by luck, and a question
// on which validators really split would get an answer.
func (f Forecast) Divided(t Tally) bool {
	c := t.Count()
	minority := min(c[Agreed], c[Dissented])
	return minority >= 4 && minority*Certain > (c[Agreed]+c[Dissented])*(Certain/4+f.Dissent*3/2)
}

// Next returns how many seats to have called: the lowest higher rung that
// should end the ballot. Each climb costs a model's latency and two trips
// through the log, so if votes are close it goes straight to a rung that can
// show a split. Silence alone earns only a modest step: it may come from load,
// and then a wide call would cause more of it.
func (f Forecast) Next(l Ladder, t Tally) int {
	o, higher := f.given(t), l.Above(len(t))
	stride := 4 * max(len(t), l.Passable()[0].Seats)
	for i, r := range higher[:len(higher)-1] {
		c := t.first(r.Seats)
		if o.decides(r, c, c.Expected()) || o.seen > 0 && r.showsSplits() || o.seen == 0 && higher[i+1].Seats > stride+3 {
			return r.Seats
		}
	}
	return l.Top().Seats
}
