package spending

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

func TestNoReportRaisesACreditAboveAnHonestRate(t *testing.T) {
	const leastRate, mostRate = 3000, 5000
	for range 500 {
		size := 4 + rand.IntN(30)
		sheet := Timesheet{Liars: (size - 1) / 3}
		for v := range record.Validator(size) {
			w := sheet.Of(v)
			w.Votes = 1 + rand.Uint64N(1000)
			w.Reported.Input = w.Votes * (leastRate + rand.Uint64N(mostRate-leastRate))
		}
		for liar := range sheet.Liars {
			before := sheet.Credits()[liar]
			sheet.Work[liar].Reported.Input *= rand.Uint64N(3) * 1000
			if after := sheet.Credits()[liar]; after != before {
				t.Fatalf("by its own report, validator %d went from %v to %v: %+v", liar, before, after, sheet)
			}
		}
		for v, credit := range sheet.Credits() {
			if votes := sheet.Work[v].Votes; credit.Input < votes*leastRate || credit.Input > votes*mostRate {
				t.Fatalf("validator %d is credited %v: %+v", v, credit, sheet)
			}
		}
	}
}

func TestLiarsWhoAloneHaveVotedCannotCreditEachOther(t *testing.T) {
	sheet := Timesheet{Liars: 3}
	for v := range record.Validator(3) {
		*sheet.Of(v) = Work{Votes: 1, Reported: record.Tokens{Input: 1e9}}
	}
	*sheet.Of(9) = Work{Votes: 1, Reported: record.Tokens{Input: 4000}}
	for v, credit := range sheet.Credits() {
		if credit.Input > 4000 {
			t.Errorf("validator %d is credited %v", v, credit)
		}
	}
}

func TestTheLatestDissentsAreKeptNewestFirst(t *testing.T) {
	var w Work
	for count := range int64(3 * DissentsKept) {
		latest := w.LatestDissents()
		for age, d := range latest {
			if d.Unix != count-int64(age) {
				t.Fatalf("of %d, it has %v", count, latest)
			}
		}
		if int64(len(latest)) != min(count, DissentsKept) {
			t.Fatalf("of %d, it has %d", count, len(latest))
		}
		w.Dissent(Dissent{Unix: count + 1})
	}
}
