package contract_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/known"
)

// The week's feed now begins at 20:00 on the day of the claim, and so has lost that morning's main shock.
func TestAnAftershockDoesNotDenyAShockThatHasLeftTheFeed(t *testing.T) {
	known.Bug(t, "PRESS14", "it is awarded 0")
	const params = `{"feed":"http://agency.example/week.json","tiers":[{"magnitude":7,"payout":20000}]}`
	feed := fmt.Sprintf(`{"features":[{"id":"a","geometry":{"coordinates":[22,38,10]},"properties":{"mag":4.8,"time":%d,"status":"reviewed","type":"earthquake","ids":",a,"}}]}`,
		time.Date(2028, 12, 24, 20, 0, 0, 0, time.UTC).UnixMilli())
	if got := outcomeOfArgsOnFeed(examples.Source("earthquake_cover"), params, `{"day":"2028-12-24"}`, feed); got == "0" {
		t.Errorf("it is awarded %s", got)
	}
}
