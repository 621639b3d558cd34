package accounts_test

import "testing"

func TestAnIncidentIsRelievedThoughALaterPartWasAwardedMoreUnderOtherTerms(t *testing.T) {
	life{Settle: "deductible", Limit: 800, Steps: []step{
		loss(160, 20), {At: 160, Do: "amend", Limit: 50000}, loss(430, 8), {At: 430, Do: "amend", Limit: 1, Payout: 1000}, loss(490, 8), payerClaims(520, 490),
	}}.play(t, diligently).wantPaid(1600)
}

func TestAWatchSeeksAFirstPartThatWouldFreeASpentLimit(t *testing.T) {
	life{Limit: 2000, Until: 150, Steps: []step{
		{At: 100, Do: "loss", Size: 9, Late: true}, {At: 149, Do: "renew", Until: 2000}, loss(160, 20), loss(340, 4),
	}}.wantToKeep(t, "watch")
	life{Until: 150, Steps: []step{
		{At: 100, Do: "loss", Size: 8, Late: true}, {At: 149, Do: "renew", Until: 2000}, loss(160, 9), {At: 160, Do: "amend", Limit: 1}, loss(250, 6),
	}}.wantToKeep(t, "watch")
}

func TestAWatchSeeksALaterPartOnlyAsFarAsItsTermsReach(t *testing.T) {
	life{Zone: "Asia/Tokyo", Window: 30, Steps: []step{
		{At: 100, Do: "loss", Size: 6, Late: true}, {At: 100, Do: "amend", Limit: 1}, loss(130, 8), loss(190, 20),
	}}.wantToKeep(t, "watch")
}

func TestAFindingWithinTwoIncidentsDoesNotStopAWatchLookingBehindIt(t *testing.T) {
	life{Settle: "half", Until: 330, Steps: []step{
		loss(100, 6), loss(160, 9), {At: 160, Do: "amend", Limit: 1, Payout: 1000}, loss(220, 9), {At: 329, Do: "renew", Until: 2000}, loss(460, 9),
	}}.wantToKeep(t, "watch")
}

func TestAWatchIsPaidALaterPartAfterAnOffer(t *testing.T) {
	life{Until: 150, Steps: []step{loss(100, 6), {At: 100, Do: "move"}, loss(160, 20)}}.wantToKeep(t, "watch")
}

func TestAWatchIsPaidInFullAfterAChainOfLossesAcrossARenewal(t *testing.T) {
	first, renewal := step{At: 100, Do: "loss", Size: 4, Late: true}, step{At: 149, Do: "renew", Until: 2000}
	life{Limit: 800, Until: 150, Steps: []step{first, renewal, loss(160, 8), {At: 160, Do: "amend", Threshold: 1}, loss(190, 20), loss(250, 1)}}.wantToKeep(t, "watch")
	first.Size = 8
	life{Settle: "both", Until: 150, Steps: []step{first, renewal, loss(160, 20), loss(190, 20), {At: 190, Do: "amend", Threshold: 1}, loss(280, 2)}}.wantToKeep(t, "watch")
}

func TestAWatchSeeksALaterPartUnderTheTermsOfItsIncidentsAnchor(t *testing.T) {
	life{Settle: "deductible", Until: 150, Steps: []step{
		{At: 100, Do: "loss", Size: 8, Late: true}, {At: 149, Do: "renew", Until: 2000}, loss(160, 20), {At: 160, Do: "amend", Payout: 10, Threshold: 1}, loss(220, 20), loss(250, 2),
	}}.wantToKeep(t, "watch")
}

// The second loss's day lies across the end of the first's hours, so no claim on it is paid in full.
func TestALossThatIsLeftOpenHidesNoOtherFromAWatch(t *testing.T) {
	for _, zone := range []string{"", "Asia/Tokyo"} {
		for _, sizes := range [][3]int{{20, 8, 6}, {20, 20, 20}} {
			life{Vague: true, Zone: zone, Steps: []step{loss(100, sizes[0]), loss(160, sizes[1]), loss(400, sizes[2])}}.wantToKeep(t, "watch")
		}
	}
	life{Vague: true, Steps: []step{loss(340, 4), {At: 340, Do: "amend", Payout: 1000}, loss(400, 20), loss(430, 4)}}.wantToKeep(t, "watch")
}

func TestAWatchIsPaidWhatRepeatedClaimsOnAChainWouldAdd(t *testing.T) {
	life{Settle: "both", Until: 150, Steps: []step{
		{At: 100, Do: "loss", Size: 6, Late: true}, {At: 149, Do: "renew", Until: 2000}, loss(160, 8), loss(190, 4),
		{At: 190, Do: "move", Earlier: "keep", Payout: 10, Agreed: true}, loss(250, 6),
	}}.wantToKeep(t, "watch")
}

// The second is within 72 hours of the first, and the third is not. Those two are within the tolerance of each other.
func TestALossHidesNoOtherFromAWatchAcrossTheEndOfAnothersHours(t *testing.T) {
	life{Steps: []step{loss(101, 4), loss(172, 4), loss(181, 4)}}.wantToKeep(t, "watch")
}

// The first is dated by a day that may lie before the cover. The second is dated by the next, whose span overlaps it.
func TestALossOnADoubtfulDayHidesNoneOfTheNextDayFromAWatch(t *testing.T) {
	life{Vague: true, Wait: 108, Steps: []step{loss(134, 20), loss(149, 4)}}.wantToKeep(t, "watch")
}

// The first lies in a gap of the cover, and its source keeps it as the greatest for months.
func TestAWatchLooksBehindAnOldFindingForALossMonthsLater(t *testing.T) {
	life{Steps: []step{{At: 100, Do: "cancel"}, loss(197, 6), {At: 887, Do: "renew", Until: 2000}, loss(1037, 6)}}.play(t, manner{watched: true}).wantPaid(600)
}
