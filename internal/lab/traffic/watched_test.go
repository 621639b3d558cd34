package traffic_test

import (
	"math"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

func TestACatastropheOwesItsShareOfTheWatchedAndNoOthers(t *testing.T) {
	s, err := scenario.Parse([]byte(`
policies: {count: 50000, places: 500, payers: 3, watched: 0.8}
load: {rate: 20, unique: 0.2}
catastrophes: [{at: 60s, places: 40, policies: 20000, correct_after: 10s}, {at: 1h}]`))
	if err == nil {
		s, err = s.With(scenario.Overrides{Validators: 200})
	}
	if err != nil {
		t.Fatal(err)
	}
	w := world.New(s)
	tr := traffic.New(s, w)
	if len(tr.Policies) != 5000 || tr.Watched() != 20000 || tr.Struck() != 10000 {
		t.Fatalf("%d policies are asked on, %d watched and %d struck", len(tr.Policies), tr.Watched(), tr.Struck())
	}
	near := func(what string, got int, want float64) {
		if math.Abs(float64(got)/want-1) > 0.06 {
			t.Errorf("%s: %d, and not about %.0f", what, got, want)
		}
	}
	debts := map[string]map[string]traffic.Debt{}
	for i, payer := range traffic.Payers(s) {
		debts[payer] = tr.Debts(payer)
		near("the debts of "+payer, len(debts[payer]), 8400*6/11/float64(i+1))
	}

	onPlace, corrected := map[string]int{}, 0
	_, lots := tr.Lots(100)
	for _, lot := range lots {
		for _, request := range tr.Requests(lot) {
			policy, known := tr.Policy(request.ID)
			if !known || policy.Owner != lot.Owner || policy.Template != lot.Template || request.Watch.Every != "30s" {
				t.Fatalf("%+v was sent as %+v", policy, request)
			}
			onPlace[policy.Place]++
			at := func(now time.Duration) (world.Value, int64) {
				claim, _ := tr.Oracle().Lookup(request.ID, nil, now)
				if claim.Borderline {
					t.Fatalf("%s is borderline at %v", policy.Params, now)
				}
				if !claim.Payable {
					return claim.Truth(), 0
				}
				return claim.Truth(), claim.Award(claim.Truth())
			}
			_, before := at(time.Minute - 1)
			first, owed := at(time.Minute)
			second, after := at(70 * time.Second)
			if due := debts[lot.Owner][request.ID].Sum; before != 0 || owed != due || after != due {
				t.Fatalf("%s is owed %d, and is worth %d, %d and then %d", policy.Params, due, before, owed, after)
			}
			if first != second {
				corrected++
			}
		}
	}
	struck := w.Regions()[0].Incidents
	near("the policies on the first place", onPlace[struck[0].Place], 10*float64(onPlace[struck[9].Place]))
	if len(onPlace) != 200 || corrected < 5000 {
		t.Errorf("they cover %d places, and %d had a correction", len(onPlace), corrected)
	}
	for _, p := range tr.Policies {
		if onPlace[p.Place] > 0 {
			t.Fatalf("the load asks on %s, which is watched", p.Place)
		}
	}
	page := world.Page{Site: "coast-herald.example", Incident: struck[0]}
	if before, after := w.Published(page, time.Minute-1), w.Published(page, time.Minute); before.Status != world.Unreported || after.Status != world.Reported {
		t.Errorf("a page went from %+v to %+v", before, after)
	}
}
