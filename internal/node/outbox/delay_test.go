package outbox

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

func policies(number int) record.Request {
	load := claim("big", number)
	load.Kind, load.Body = record.Create, make([]byte, record.MaxPolicies*3/4)
	return load
}

// A pattern is the way in which claims reach the outbox: in groups, one every so often. The sender may wake while
// a group is being carried, so early says how many of the group it then finds. The rig decides that, and not the scheduler.
type pattern struct {
	every time.Duration
	early int
}

// steady carries claims at a rate for a minute, over a log whose trips take a time whatever they hold.
// It returns the longest wait for the window. A claim that is dropped waits until the end.
func (d *rig) steady(perSecond int, how pattern, trip time.Duration) (longest time.Duration) {
	tick := time.Second / time.Duration(perSecond)
	var carried int
	waiting, due := map[int64]time.Time{}, map[time.Duration][]Arrival{}
	for now := time.Duration(0); now < time.Minute; now += tick {
		release := d.Hold()
		if back := due[now]; back != nil {
			d.block(back...)
		}
		for i := 0; now%how.every == 0 && i < int(how.every/tick); i++ {
			if i == how.early {
				release()
				synctest.Wait()
			}
			call, cancel := context.WithTimeout(d.Context(), 15*time.Second)
			d.Cleanup(cancel)
			d.Carry(call, claim("big", carried))
			waiting[int64(carried)] = time.Now()
			carried++
			if i >= how.early {
				synctest.Wait()
			}
		}
		release()
		due[now+trip] = d.taken()
		for _, since := range waiting {
			longest = max(longest, time.Since(since))
		}
		for _, a := range due[now+trip] {
			for _, r := range a.Batch.Requests {
				delete(waiting, r.Until)
			}
		}
		time.Sleep(tick)
	}
	return longest
}

func TestDistanceIsNotTakenForCongestion(t *testing.T) {
	const perSecond = 40
	for _, trip := range []time.Duration{2 * time.Second, 3 * time.Second, 5 * time.Second} {
		for name, how := range map[string]pattern{
			"evenly":                     {time.Second / perSecond, 1},
			"in groups":                  {trip, math.MaxInt},
			"in groups, the first alone": {trip, 1},
		} {
			t.Run(trip.String()+" "+name, func(t *testing.T) {
				run(t, func(d *rig) {
					d.block(d.sent(10*time.Millisecond, 1)...)
					d.Carry(d.Context(), claim("small", 0))
					d.block(d.sent(trip, 1)...)
					if waited := d.steady(perSecond, how, trip); waited > 2*trip {
						d.Fatalf("a claim waited for %v", waited)
					}
				})
			})
		}
	}
}

func TestAnotherNodesLoadIsNotTakenForDistance(t *testing.T) {
	run(t, func(d *rig) {
		d.block(d.sent(10*time.Millisecond, 1)...)
		d.Carry(d.Context(), claim("small", 0))
		others := [][]byte{make([]byte, record.MaxEntry)}
		slowed := d.sent(4*time.Second, 1)
		d.Weigh(others)
		d.Applied(d.height, slowed, true)
		d.fill("big")
		d.block()
		slowed = d.sent(4*time.Second, 1)
		d.Weigh(others)
		d.block(slowed...)
		if next := d.sent(0, 1)[0]; len(next.Entry) > firstWindow {
			d.Fatalf("it adds %d bytes to slow blocks", len(next.Entry))
		}
	})
}

func TestOneStallSpacesNothingOut(t *testing.T) {
	run(t, func(d *rig) {
		for i := range 10 {
			d.Carry(d.Context(), policies(i))
		}
		d.block(d.sent(10*time.Millisecond, 1)...)
		d.block(d.sent(6*time.Second, 1)...)
		for range 3 {
			d.block(d.sent(100*time.Millisecond, 1)...)
		}
	})
}

func TestOneStallCostsNoRequestItsPlace(t *testing.T) {
	run(t, func(d *rig) {
		call, cancel := context.WithTimeout(d.Context(), 15*time.Second)
		defer cancel()
		for i := range 300 {
			d.Carry(call, claim("big", i))
		}
		d.block(d.sent(10*time.Millisecond, 1)...)
		for trip, left := 12*time.Second, 0; left < 300; trip = 50 * time.Millisecond {
			next := d.sent(trip, 1)
			left += len(next[0].Batch.Requests)
			d.block(next...)
		}
	})
}

func TestAShortRequestDoesNotWaitForTheSpacingOfLongOnes(t *testing.T) {
	run(t, func(d *rig) {
		for i := range 10 {
			d.Carry(d.Context(), policies(i))
		}
		d.block(d.sent(10*time.Millisecond, 1)...)
		for range 2 {
			d.block(d.sent(6*time.Second, 1)...)
		}
		d.sent(0, 0)
		single := claim("big", 0)
		single.Kind = record.Create
		d.Carry(d.Context(), single)
		if next := d.sent(0, 1); !has(next, single) || next[0].Batch.Len() > 1 {
			d.Fatal("it was to leave alone")
		}
	})
}

func TestATripOfSeveralSlowBlocksIsNoStall(t *testing.T) {
	run(t, func(d *rig) {
		for i := range 10 {
			d.Carry(d.Context(), policies(i))
		}
		d.block(d.sent(10*time.Millisecond, 1)...)
		away := d.sent(5*time.Second, 1)
		d.block()
		d.sent(5*time.Second, 0)
		d.block(away...)
		d.sent(0, 0)
	})
}
