package ballot

// A Stance is where one seat stands.
type Stance uint8

const (
	Awaited   Stance = iota // called, and still expected to commit
	Hidden                  // committed, and still expected to reveal
	Silent                  // running and able, as far as anyone knows, but overdue
	Away                    // off the log, or unable to work
	Agreed                  // revealed
	Dissented               // revealed
)

// A Tally holds the stance of each seat called so far, in the order drawn.
type Tally []Stance

// A Count is a tally added up, by stance.
type Count [Dissented + 1]int

// Count adds up the tally.
func (t Tally) Count() (c Count) {
	// Steering counts wide ballots over and over, so the six sums share a register.
	const bits, most = 10, 1<<10 - 1
	for ; len(t) > 0; t = t[min(len(t), most):] {
		var sums uint64
		for _, stance := range t[:min(len(t), most)] {
			sums += 1 << (bits * stance & 63)
		}
		for stance := range c {
			c[stance] += int(sums >> (bits * stance) & most)
		}
	}
	return c
}

// Expected counts the seats whose votes should still come.
func (c Count) Expected() int { return c[Awaited] + c[Hidden] }

// first adds up the first n seats. Those not yet called count as awaited.
func (t Tally) first(n int) Count {
	c := t[:min(n, len(t))].Count()
	c[Awaited] += max(n-len(t), 0)
	return c
}

// A Verdict is how a ballot ended.
type Verdict uint8

const (
	Open   Verdict = iota
	Passed         // enough seats agreed
	Fell           // enough dissented
	Split          // neither side can reach its bar
	Lapsed         // too many could not vote, for too long
	Moot           // its round ended some other way
)

func (v Verdict) String() string {
	return [...]string{"open", "passed", "fell", "split", "lapsed", "moot"}[v]
}

func reaches(count, bar int) bool { return bar > 0 && count >= bar }

// Decide returns the verdict of the first rung that has one, and that rung's index.
func (l Ladder) Decide(t Tally) (Verdict, int) {
	for i, r := range l {
		if r.Seats > len(t) {
			break
		}
		switch c := t.first(r.Seats); {
		case reaches(c[Agreed], r.Pass):
			return Passed, i
		case reaches(c[Dissented], r.Fall):
			return Fell, i
		case reaches(min(c[Agreed], c[Dissented]), r.Rare):
			return Split, i
		}
	}
	return Open, 0
}

// Survives reports whether so many of these seats have agreed that the rest, were they
// all to dissent, would be too small a share to fell the proposal on the last rung.
func (l Ladder) Survives(t Tally) bool {
	top := l.Top()
	return (len(t)-t.Count()[Agreed])*top.Seats < top.Fall*len(t)
}

// Deadlocked reports whether an undecided ballot that has called everyone is
// split, rather than short of votes that may yet come.
func (l Ladder) Deadlocked(t Tally, liars int) bool {
	top, c := l.Top(), t.Count()
	within := func(more int) bool {
		return reaches(c[Agreed]+more, top.Pass) || reaches(c[Dissented]+more, top.Fall)
	}
	if min(c[Agreed], c[Dissented]) > liars {
		// Honest validators are on both sides: a few by a slip, perhaps, so a few who
		// are away could settle it. If it would take more, the division is real.
		const few = 3
		return !within(c.Expected() + min(c[Away], few))
	}
	// Liars alone may be the minority, so wait for those who are away. The
	// silent have made their choice, unless they are too many to all be liars.
	return c.Expected() == 0 && !within(c[Away]) && c[Silent] <= liars
}
