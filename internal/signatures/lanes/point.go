package lanes

// A point is eight points of the curve in extended coordinates: (x/z, y/z), with t = x·y/z.
type point struct{ x, y, z, t element }

var (
	identity = point{y: one, z: one}
	nothing  = Point{plus: half.raw(0), minus: half.raw(0)} // the identity
)

func (p *point) copyLane(lane int, from *point, its int) {
	for i := range p.x {
		p.x[i][lane], p.y[i][lane], p.z[i][lane], p.t[i][lane] = from.x[i][its], from.y[i][its], from.z[i][its], from.t[i][its]
	}
}

// An addend is a point's y+x, y-x and 2·d·t. With its 2·z, they may all be scaled alike.
type addend struct{ plus, minus, twiceDT element }

// set gives a lane a [Point], or its negative, scaled so that 2·z is 1.
func (a *addend) set(lane int, p *Point, negated bool) {
	plus, minus, dxy := &p.plus, &p.minus, &p.dxy
	if negated {
		plus, minus, dxy = minus, plus, &p.minusDXY
	}
	lane %= width
	for i := range plus {
		a.plus[i][lane], a.minus[i][lane], a.twiceDT[i][lane] = plus[i], minus[i], dxy[i]
	}
}

// A scratch holds what a formula works out on its way. It is not on the stack, where it would straddle cache lines.
type scratch struct {
	a, b, c, d element
	spare      [3]element
}

// add adds q to p, which may be the same. It overwrites room.
func (s *scratch) add(p, q *point, room *addend) {
	zz := &s.spare[0]
	addAndSubtract(&room.plus, &room.minus, &q.y, &q.x)
	multiply(&room.twiceDT, &q.t, &twiceD)
	multiply(zz, &p.z, &q.z)
	addAndSubtract(zz, &s.a, zz, zz)
	s.finishAdding(p, room, zz)
}

// finishAdding adds q to p, given p's z times q's 2·z. The formula is that of Hisil, Wong, Carter and Dawson (2008). On this curve it holds for any two points.
func (s *scratch) finishAdding(p *point, q *addend, zz *element) {
	addAndSubtract(&s.b, &s.a, &p.y, &p.x)
	multiply(&s.c, &p.t, &q.twiceDT)
	multiply(&s.a, &s.a, &q.minus)
	multiply(&s.b, &s.b, &q.plus)
	e, f, g, h := &s.a, &s.c, &s.d, &s.b
	addAndSubtract(g, f, zz, &s.c)
	addAndSubtract(h, e, &s.b, &s.a)
	multiply(&p.z, f, g)
	multiply(&p.x, e, f)
	multiply(&p.y, g, h)
	multiply(&p.t, e, h)
}

// makeAffine divides a point's coordinates by its z.
func (s *scratch) makeAffine(p *point) {
	inverse := &s.a // z^(p-2), which is (z^((p-5)/8))^8 · z³
	raise(inverse, &p.z, &s.spare)
	square(inverse, inverse, 3)
	for range 3 {
		multiply(inverse, inverse, &p.z)
	}
	for _, coordinate := range [...]*element{&p.x, &p.y, &p.z, &p.t} {
		multiply(coordinate, coordinate, inverse)
	}
}

// decompress fills p with up to eight points, and reports whether all are on the curve. An encoding is y, and then whether x is odd.
func (s *scratch) decompress(p *point, encoded [][32]byte) bool {
	p.y = one // A lane without one holds the identity.
	for lane := range encoded {
		p.y.set(lane, limbsOf(&encoded[lane]))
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
	sum, difference, other := &s.c, &s.d, &s.spare[0]
	addAndSubtract(sum, difference, &s.c, u)
	multiply(other, x, &rootOfMinusOne)
	for lane := range encoded {
		switch {
		case difference.isZero(lane):
		case sum.isZero(lane):
			x.set(lane, other.raw(lane))
		default:
			return false
		}
	}
	addAndSubtract(sum, other, &zero, x)
	for lane := range encoded {
		if x.get(lane)[0]&1 != uint64(encoded[lane][31]>>7) {
			x.set(lane, other.raw(lane))
		}
	}
	p.z = one
	multiply(&p.t, x, &p.y)
	return true
}
