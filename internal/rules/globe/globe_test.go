package globe

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"testing"
)

func at(lat, lon float64) Point {
	p, _ := At(lat, lon)
	return p
}

func haversine(lat1, lon1, lat2, lon2 float64) float64 {
	const radians = math.Pi / 180
	h := math.Pow(math.Sin((lat2-lat1)*radians/2), 2) + math.Cos(lat1*radians)*math.Cos(lat2*radians)*math.Pow(math.Sin((lon2-lon1)*radians/2), 2)
	return 2 * Radius * math.Asin(math.Sqrt(h))
}

func TestDistancesAreRightAndAlwaysTheSameBits(t *testing.T) {
	random, bits := rand.New(rand.NewPCG(1, 2)), sha256.New()
	degrees := func(most int64) float64 { return float64(random.Int64N(2000*most+1)-1000*most) / 1000 }
	for range 20_000 {
		lat1, lon1, lat2, lon2 := degrees(90), degrees(360), degrees(90), degrees(360)
		p, q := at(lat1, lon1), at(lat2, lon2)
		if got, want := p.DistanceTo(q), haversine(lat1, lon1, lat2, lon2); math.Abs(got-want) > 0.00051 {
			t.Fatalf("from %v, %v to %v, %v: got %v, want %v", lat1, lon1, lat2, lon2, got, want)
		}
		fmt.Fprintf(bits, "%x", math.Float64bits(p.angleTo(q)))
	}
	if got := fmt.Sprintf("%.8x", bits.Sum(nil)); got != "977ec93cf8468c1c" {
		t.Errorf("the angles have the digest %s", got)
	}
}

// The reference walks each segment in small steps, with package math.
func TestSegmentsAgreeWithWalkingThem(t *testing.T) {
	const steps = 4000
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		lat, lon, km := 170*random.Float64()-85, 175+10*random.Float64(), 300*random.Float64()
		near := func() Point { return at(lat+6*random.Float64()-3, math.Remainder(lon+6*random.Float64()-3, 360)) }
		a, b := Fix{near(), 150 * random.Float64(), false}, Fix{near(), 150 * random.Float64(), true}
		least, highest, length := math.Inf(1), 0.0, math.Acos(a.dot(b.Point))
		for step := range steps + 1 {
			part := float64(step) / steps
			u, v := math.Sin((1-part)*length), math.Sin(part*length)
			x, y, z := u*a.x+v*b.x, u*a.y+v*b.y, u*a.z+v*b.z
			distance := haversine(lat, lon, math.Atan2(z, math.Hypot(x, y))*180/math.Pi, math.Atan2(y, x)*180/math.Pi)
			least = min(least, distance)
			if distance <= km {
				highest = max(highest, a.Wind+part*(b.Wind-a.Wind))
			}
		}
		distance, wind := at(lat, lon).DistanceToTrack([]Fix{a, b}), at(lat, lon).WindWithin([]Fix{a, b}, km)
		if math.Abs(distance-least) > 0.15 || math.Abs(wind-highest) > 0.05 {
			t.Fatalf("%v, %v, within %v of %v to %v: got %v km and %v, want %v and %v", lat, lon, km, a, b, distance, wind, least, highest)
		}
	}
}

func TestOddTracks(t *testing.T) {
	west, east := Fix{at(0, -1), 100, false}, Fix{at(0, 1), 100, true}
	for name, c := range map[string]struct {
		track          []Fix
		distance, wind float64
	}{
		"overhead":   {[]Fix{west, east}, 0, 100},
		"not joined": {[]Fix{west, {east.Point, 100, false}}, 111.195, 0},
		"stalled":    {[]Fix{west, {west.Point, 100, true}}, 111.195, 0},
		"opposite":   {[]Fix{west, {at(0, 179), 100, true}}, 111.195, 0},
		"empty":      {nil, 20015.114, 0},
	} {
		if distance, wind := at(0, 0).DistanceToTrack(c.track), at(0, 0).WindWithin(c.track, 50); distance != c.distance || wind != c.wind {
			t.Errorf("%s: got %v km and %v", name, distance, wind)
		}
	}
}

func TestNoProcessorGetsAFusedOperation(t *testing.T) {
	fused := regexp.MustCompile(`\tV?FN?M(ADD|SUB).*`)
	for _, arch := range []string{"arm64", "amd64"} {
		build := exec.CommandContext(t.Context(), "go", "build", "-gcflags=-S", ".")
		build.Env = append(os.Environ(), "GOARCH="+arch, "GOAMD64=v3")
		listing, err := build.CombinedOutput()
		if found := fused.Find(listing); err != nil || len(listing) == 0 || found != nil {
			t.Errorf("on %s, in %d bytes of assembly: %s %v", arch, len(listing), found, err)
		}
	}
}

func BenchmarkAFix(b *testing.B) {
	track := []Fix{{at(25, -80), 100, false}, {Wind: 120, Joined: true}}
	for b.Loop() {
		track[1].Point = at(26.3, -81.2)
		track[0].WindWithin(track, 50)
	}
}
