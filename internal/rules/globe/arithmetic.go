package globe

import "math"

// times rounds a product. Without the conversion, Go may fuse it with an addition, and does so on some processors only.
func times(a, b float64) float64 { return float64(a * b) }

// sinCos takes radians, from -π/4 to π/4, where ten terms of each series leave less than a rounding.
func sinCos(x float64) (sin, cos float64) {
	square := times(x, x)
	sin, cos = 1, 1
	for _, factor := range seriesFactors {
		sin, cos = 1-times(times(square, factor[0]), sin), 1-times(times(square, factor[1]), cos)
	}
	return times(x, sin), cos
}

var seriesFactors = [...][2]float64{
	{1.0 / (18 * 19), 1.0 / (17 * 18)}, {1.0 / (16 * 17), 1.0 / (15 * 16)}, {1.0 / (14 * 15), 1.0 / (13 * 14)},
	{1.0 / (12 * 13), 1.0 / (11 * 12)}, {1.0 / (10 * 11), 1.0 / (9 * 10)}, {1.0 / (8 * 9), 1.0 / (7 * 8)},
	{1.0 / (6 * 7), 1.0 / (5 * 6)}, {1.0 / (4 * 5), 1.0 / (3 * 4)}, {1.0 / (2 * 3), 1.0 / (1 * 2)},
}

func sinCosOfDegrees(degrees float64) (sin, cos float64) {
	quarters := math.Round(degrees / 90)
	sin, cos = sinCos(times(degrees-times(quarters, 90), math.Pi/180))
	for range int(quarters) & 3 {
		sin, cos = cos, -sin
	}
	return sin, cos
}

// angle is atan2, in radians. It halves the angle until a short series will do.
func angle(y, x float64) float64 {
	const halvings, terms = 3, 11
	switch {
	case x < 0:
		return math.Copysign(math.Pi, y) - angle(y, -x)
	case times(x, x)+times(y, y) == 0:
		return 0
	}
	for range halvings {
		x += math.Sqrt(times(x, x) + times(y, y))
	}
	tangent, sum := y/x, 0.0
	for n := 2*terms - 1; n > 0; n -= 2 {
		sum = 1/float64(n) - times(times(tangent, tangent), sum)
	}
	return times(times(tangent, sum), 1<<halvings)
}

func (p Point) dot(q Point) float64 { return times(p.x, q.x) + times(p.y, q.y) + times(p.z, q.z) }

func (p Point) cross(q Point) Point {
	return Point{times(p.y, q.z) - times(p.z, q.y), times(p.z, q.x) - times(p.x, q.z), times(p.x, q.y) - times(p.y, q.x)}
}

func (p Point) length() float64 { return math.Sqrt(p.dot(p)) }
