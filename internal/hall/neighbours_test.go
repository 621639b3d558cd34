package hall_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// With no zone, two days running may be over 72 hours apart.
func TestALossThatMayBePartOfAnotherGetsWhatItAdds(t *testing.T) {
	for _, days := range []time.Duration{-1, 1, 2, 4} {
		t.Run(fmt.Sprint(int(days)), func(t *testing.T) {
			r := newScaled(t, "")
			for range 2 {
				r.try(1, strikeOn(200, 60))
				r.try(1, strikeOn(200+24*days, 300))
				r.wantInAll(5000)
			}
			r.try(1, strikeWorth(200+24*days+15, 5)) // Only on the fourth day is that hour surely apart.
			r.wantInAll(5000 + 1000*int64(days/4))
		})
	}
}

// Storms are 200 hours apart, and each lasts under 72. Their parts are claimed in any order, by the day or by the hour.
func TestVagueDatesNeverPayMoreThanTrueOnes(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, dice := newScaled(t, ""), rand.New(rand.NewPCG(seed, 1))
			var worst [2]int
			for range 10 {
				storm, size := dice.IntN(2), 1+dice.IntN(9)
				hour := time.Duration(100 + 200*storm + dice.IntN(72))
				r.try(1, []string{strikeOn(hour, 60*size), strikeWorth(hour, size)}[dice.IntN(3)/2])
				worst[storm] = max(worst[storm], size)
				if paid := int(r.paidOn("p") / 1000); paid > worst[0]+worst[1] || paid < max(worst[0], worst[1]) {
					t.Fatalf("storms of %v were paid %d", worst, paid)
				}
			}
		})
	}
}

// midnightBefore returns the hour at which another's day begins, in UTC.
func midnightBefore(hour time.Duration) time.Duration {
	return hour - time.Duration(founded.Add(hour*time.Hour).Hour())
}

// A strike of 5,000 begins at hour 0. One of 10,000 is known by a day that spans hours 46 to 96.
func TestALossThatMayBePartOfAnotherIsPaidOnceWhenMoreIsKnown(t *testing.T) {
	first := midnightBefore(300) - 60
	for name, c := range map[string]struct {
		reports []string
		total   int64
	}{
		"dated apart":              {[]string{strikeWorth(first+90, 10), strikeWorth(first, 10)}, 20000},
		"a later part dated apart": {[]string{strikeWorth(first+100, 10), strikeWorth(first, 10), strikeWorth(first-40, 11)}, 21000},
		"dated within":             {[]string{strikeWorth(first+62, 10), strikeWorth(first+110, 5)}, 10000},
		"an earlier loss as great": {[]string{strikeWorth(first-40, 10)}, 20000},
		"a trifle on that day":     {[]string{strikeWorth(first+90, 1), strikeWorth(first+62, 10), strikeWorth(first+90, 1)}, 10000},
	} {
		t.Run(name, func(t *testing.T) {
			r := newScaled(t, "")
			for range 2 {
				r.tryEach(strikeWorth(first, 5), strikeOn(first+60, 600))
				r.tryEach(c.reports...)
				r.wantInAll(c.total)
			}
		})
	}
}
