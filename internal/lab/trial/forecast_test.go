package trial

import (
	"math"
	"testing"
	"time"
)

func TestAForecastScalesASeatToANetwork(t *testing.T) {
	trial, cases := example("port_closure")
	trial.Plan = Plan{Validators: 400, Every: time.Minute}
	for i := range trial.Panel {
		trial.Panel[i].Price = Price{Input: 1e6}
	}
	r := trial.Run(t.Context(), cases[0])
	f, seat := r.Forecast, float64(r.Cost.InputTokens)/float64(len(trial.Panel))
	near := func(a, b float64) bool { return math.Abs(a-b) <= b/1000 }
	if !near(f.Denial.Money, 5*seat) || f.Payout.Seats < 20 || f.Payout.Seats > 40 || !near(f.Everyone.InputTokens, 400*seat) {
		t.Errorf("a seat takes %.0f, and the forecast is %+v", seat, f)
	}
	// Every validator is drawn on every day, and reads two sites once. The five in seven that do not round 60.5 hours to 61 need the third.
	if !near(f.Watch.Calls, 30*400*(2+5.0/7)) {
		t.Errorf("a watch takes %+v", f.Watch)
	}
}

func TestADenialThatRestsOnArticlesIsForecastToClimb(t *testing.T) {
	trial, _ := example("port_reports")
	if f := (Plan{Validators: 400, Every: time.Minute}).forecast(trial.Template, []*seat{{}, {}}); f.Denial.Seats < 20 {
		t.Errorf("it is forecast to take %v seats", f.Denial.Seats)
	}
}

func TestAWatchOnPagesThatAlwaysChangePaysForEveryCheck(t *testing.T) {
	if seats := (Plan{Validators: 400, Every: time.Hour, Changes: 1000}).freshSeats(5); math.Round(seats) != 30*24*5 {
		t.Errorf("got %v", seats)
	}
}

func TestMoney(t *testing.T) {
	for amount, want := range map[float64]string{0: "0.00", 0.008391: "0.00839", 0.5: "0.500", 1234.567: "1234.57"} {
		if got := Money(amount); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
