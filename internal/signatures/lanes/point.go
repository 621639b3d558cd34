package lanes

// A point is eight points of the curve in extended coordinates: (x/z, y/z), with t = x·y/z.
type point struct{ x, y, z, t element }

var identity = point{y: one, z: one}

// An addend is a point in the form in which it is added to another.
type addend struct{ yPlusX, yMinusX, twiceZ, twiceDT element }

// A scratch holds what a formula works out on its way. It is not on the stack, where it would straddle cache lines.
type scratch struct {
	a, b, c, d element
	spare      [3]element
}

func (s *scratch) prepare(to *addend, p *point) {
	addAndSubtract(&to.yPlusX, &to.yMinusX, &p.y, &p.x)
	addAndSubtract(&to.twiceZ, &s.a, &p.z, &p.z)
	multiply(&to.twiceDT, &p.t, &twiceD)
}

func (s *scratch) negate(to, q *addend) {
	to.yPlusX, to.yMinusX, to.twiceZ = q.yMinusX, q.yPlusX, q.twiceZ
	addAndSubtract(&s.a, &to.twiceDT, &zero, &q.twiceDT)
}

// add adds q to p by the formula of Hisil, Wong, Carter and Dawson (2008). On this curve it holds for any two points, so it doubles too.
func (s *scratch) add(p *point, q *addend) {
	addAndSubtract(&s.b, &s.a, &p.y, &p.x)
	multiply(&s.c, &p.t, &q.twiceDT)
	multiply(&s.d, &p.z, &q.twiceZ)
	multiply(&s.a, &s.a, &q.yMinusX)
	multiply(&s.b, &s.b, &q.yPlusX)
	e, f, g, h := &s.a, &s.c, &s.d, &s.b
	addAndSubtract(g, f, &s.d, &s.c)
	addAndSubtract(h, e, &s.b, &s.a)
	multiply(&p.z, f, g)
	multiply(&p.x, e, f)
	multiply(&p.y, g, h)
	multiply(&p.t, e, h)
}

// isOpposite reports whether a lane that has been solved holds the negative of its term's point.
func (p *point) isOpposite(lane int, term *Term) bool {
	return p.x.get(lane)[0]&1 != uint64(term.Point[31]>>7)
}

// solve gives p the y of up to eight terms' points, each with either of the two x that fit. It reports whether every one has such.
func (s *scratch) solve(p *point, group []Term) bool {
	p.y = one // A lane without a term holds the identity.
	for lane := range group {
		p.y.set(lane, limbsOf(&group[lane].Point))
	}
	u, v, x := &s.a, &s.b, &p.x // x² = u/v
	square(&s.c, &p.y, 1)
	multiply(&s.d, &s.c, &curveD)
	addAndSubtract(&s.c, u, &s.c, &one)
	addAndSubtract(v, &s.d, &s.d, &one)

	// If u/v has a root, then u·(u·v)^((p-5)/8) is one, or is one when it is multiplied by a root of -1.
	multiply(&s.c, u, v)
	raise(x, &s.c, &s.spare)
	multiply(x, x, u)
	square(&s.c, x, 1)
	multiply(&s.c, &s.c, v)
	sum, difference, turned := &s.c, &s.d, &s.spare[0]
	addAndSubtract(sum, difference, &s.c, u)
	multiply(turned, x, &rootOfMinusOne)
	for lane := range width {
		switch {
		case difference.isZero(lane):
		case sum.isZero(lane):
			x.set(lane, turned.get(lane))
		default:
			return false
		}
	}
	p.z = one
	multiply(&p.t, x, &p.y)
	return true
}
