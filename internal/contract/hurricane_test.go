package contract_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
)

// slowStorm is a hurricane that creeps north through the region, with a fix every six hours. Only its last fixes are over the insured place.
func slowStorm(fixes int) string {
	var file strings.Builder
	file.WriteString("SID,ISO_TIME,TRACK_TYPE,IFLAG,USA_LAT,USA_LON,USA_WIND\n")
	for i := range fixes {
		at, left := time.Date(2025, 9, 1, 6*i, 0, 0, 0, time.UTC), float64(fixes-1-i)
		fmt.Fprintf(&file, "2025244N12292,%s,main,O_,%.1f,%.1f,%d\n", at.Format(time.DateTime), 26.6-left/10, -82.4+float64(i%3)/10, 115+i%4*5)
	}
	return file.String()
}

// Long storms keep a hurricane's winds for one to three weeks, which is 28 to 84 fixes.
func TestTheHurricaneExampleHasRoomForAMonthOfFixes(t *testing.T) {
	const params = `{"feed":"http://agency.example/active.csv","region_lat":22,"region_lon":-82,"region_km":1500,"lat":26.6,"lon":-82.4,
		"tiers":[{"km":100,"knots":64,"payout":1000},{"km":50,"knots":96,"payout":5000},{"km":35,"knots":100,"payout":9000},{"km":25,"knots":113,"payout":20000}]}`
	for _, fixes := range []int{3, 34, 120} {
		if got := outcomeOfArgsOnFeed(examples.Source("hurricane_cover"), params, `{"storm":"2025244N12292"}`, slowStorm(fixes)); got != "20000" {
			t.Errorf("with %d fixes: %s", fixes, got)
		}
	}
}

// A storm goes north by a degree every six hours, and its tenth fix is over the insured place. "-" is no fix, and "?" one with no wind.
func TestTheHurricaneExampleDeniesNothingThatItCannotSee(t *testing.T) {
	const params = `{"feed":"http://agency.example/active.csv","region_lat":27,"region_lon":-82,"region_km":800,"lat":26.6,"lon":-82.4,"tiers":[{"km":25,"knots":113,"payout":20000}]}`
	for winds, want := range map[string]string{
		"50 60 70 80 90 100 110 120 125 125 120 90 60":              "20000",
		"50 60 70 80 90 100 110 120 125 - 120 90 60":                silent,
		"50 60 70 80 90 100 110 120 125 ? 120 90 60":                silent,
		"125 125 - - - - - - - - - - - - - - 125 125":               silent,
		"50 60 ? 80 90 100 110 120 125 125 120 90 60":               "20000",
		"50 - 70 80 90 100 110 120 125 125 120 90 80 70 70 70 ? 40": "20000",
		"50 60 70 80 90 100 110 120 125 125 120 60 - 40":            "20000",
		"30 30 30 30 40 40 40 50 50 - 50 40 30":                     "0",
	} {
		file := "SID,ISO_TIME,TRACK_TYPE,IFLAG,USA_LAT,USA_LON,USA_WIND\n"
		for i, wind := range strings.Fields(winds) {
			if at := time.Date(2025, 9, 1, 6*i, 0, 0, 0, time.UTC); wind != "-" {
				file += fmt.Sprintf("2025244N12292,%s,main,O_,%.1f,-82.4,%s\n", at.Format(time.DateTime), 17.6+float64(i), strings.Replace(wind, "?", " ", 1))
			}
		}
		if got := outcomeOfArgsOnFeed(examples.Source("hurricane_cover"), params, `{"storm":"2025244N12292"}`, file); got != want {
			t.Errorf("with the winds %s: %s, want %s", winds, got, want)
		}
	}
}
