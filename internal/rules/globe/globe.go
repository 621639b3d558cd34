// Package globe measures on a spherical Earth, and gives the same bits on every processor.
//
// It uses only what IEEE 754 defines exactly: the four operations, each rounded by itself, and the square root.
// The sines and arctangents of package math will not do, since they have assembly or fused operations on some processors.
package globe

import "math"

// Radius is the Earth's mean one, in kilometres.
const Radius = 6371.0088

// A Point is a place, as a vector of length 1 from the Earth's centre.
type Point struct{ x, y, z float64 }

// At returns the place at a latitude and a longitude, in degrees. Longitudes may run to 360 either way.
func At(lat, lon float64) (_ Point, ok bool) {
	if ok := math.Abs(lat) <= 90 && math.Abs(lon) <= 360; !ok {
		return Point{}, false
	}
	sinLat, cosLat := sinCosOfDegrees(lat)
	sinLon, cosLon := sinCosOfDegrees(lon)
	return Point{times(cosLat, cosLon), times(cosLat, sinLon), sinLat}, true
}

func (p Point) angleTo(q Point) float64 { return angle(p.cross(q).length(), p.dot(q)) }

// thousandths rounds a result, so that what lies on a policy's line does not miss it by a last bit.
func thousandths(x float64) float64 { return math.Round(times(x, 1000)) / 1000 }

func kilometres(radians float64) float64 { return thousandths(times(radians, Radius)) }

// DistanceTo returns the kilometres to another place, to the metre.
func (p Point) DistanceTo(q Point) float64 { return kilometres(p.angleTo(q)) }

// A passage is how the great circle from a to b goes by a place. All three are angles.
type passage struct {
	length  float64 // from a to b
	closest float64 // from a to where the circle is nearest; it may lie before a or beyond b
	miss    float64 // from there to the place
}

// passage has no length if a and b are the same place or opposite ones, since no one circle joins those.
func (p Point) passage(a, b Point) passage {
	const least = 1e-9 // under a centimetre
	pole := a.cross(b)
	sine := pole.length()
	if sine < least {
		return passage{}
	}
	toward, along, off := p.dot(a), p.dot(pole.cross(a))/sine, p.dot(pole)/sine
	return passage{angle(sine, a.dot(b)), angle(along, toward), angle(math.Abs(off), Point{toward, along, 0}.length())}
}

// A Fix is one place on a track, with the wind there.
type Fix struct {
	Point
	Wind   float64
	Joined bool // to the fix before it, by the shortest way
}

// DistanceToTrack returns the kilometres to the nearest of a track's fixes and segments. An empty track is half the world away.
func (p Point) DistanceToTrack(track []Fix) float64 {
	least := math.Pi
	for i, fix := range track {
		least = min(least, p.angleTo(fix.Point))
		if !fix.Joined {
			continue
		}
		if pass := p.passage(track[i-1].Point, fix.Point); 0 < pass.closest && pass.closest < pass.length {
			least = min(least, pass.miss)
		}
	}
	return kilometres(least)
}

// WindWithin returns the highest wind of a track while it is within so many kilometres, or 0. The wind changes evenly along a segment.
func (p Point) WindWithin(track []Fix, km float64) (highest float64) {
	radius := min(km/Radius, math.Pi)
	for i, fix := range track {
		if p.DistanceTo(fix.Point) <= km {
			highest = max(highest, fix.Wind)
		}
		if !fix.Joined {
			continue
		}
		before := track[i-1]
		pass := p.passage(before.Point, fix.Point)
		for _, crossing := range pass.crossings(radius) {
			if 0 < crossing && crossing < pass.length {
				highest = max(highest, thousandths(before.Wind+times(fix.Wind-before.Wind, crossing/pass.length)))
			}
		}
	}
	return highest
}

// crossings returns how far from its start a great circle enters and leaves a radius around the place, or zeros.
func (pass passage) crossings(radius float64) [2]float64 {
	if reaches := pass.miss <= radius && radius <= math.Pi-pass.miss; !reaches {
		return [2]float64{}
	}
	sinRadius, cosRadius := sinCosOfDegrees(times(radius, 180/math.Pi))
	sinMiss, _ := sinCosOfDegrees(times(pass.miss, 180/math.Pi))
	half := angle(math.Sqrt(max(times(sinRadius-sinMiss, sinRadius+sinMiss), 0)), cosRadius)
	enters := pass.closest - half
	if enters < -math.Pi {
		enters += 2 * math.Pi
	}
	return [2]float64{enters, pass.closest + half}
}
