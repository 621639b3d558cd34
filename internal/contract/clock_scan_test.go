package contract

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
)

func TestSearchingAroundDigitsFindsEveryClockTime(t *testing.T) {
	pieces := strings.Split("1|18|30|2027|:|.| | |h|t|z|時|p.m|am|o’clock|o😀clock|hours|uhr|é|x|the quay| and then, ", "|")
	random := rand.New(rand.NewPCG(1, 2))
	for range 30_000 {
		var page strings.Builder
		for range random.IntN(20) {
			page.WriteString(pieces[random.IntN(len(pieces))])
		}
		var got [][]string
		for _, text := range stretchesOfDigits(page.String()) {
			got = append(got, clockTime.FindAllStringSubmatch(text, -1)...)
		}
		if hour := random.IntN(24); hasClock(page.String(), hour, 0) && !mayHaveHour(page.String(), hour) {
			t.Fatalf("%q is not searched for the hour %d", page.String(), hour)
		}
		if want := clockTime.FindAllStringSubmatch(page.String(), -1); !reflect.DeepEqual(got, want) {
			t.Fatalf("in %q, got %q, and not %q", page.String(), got, want)
		}
	}
}
