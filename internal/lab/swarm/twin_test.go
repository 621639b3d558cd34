package swarm

import (
	"errors"
	"flag"
	"fmt"
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/sim"
)

var (
	twinsFrom = flag.Int64("twins-from", 301, "the first number that TestTrialsLeaveARestoredHallAlike draws")
	twins     = flag.Int64("twins", 2, "how many it draws")
)

// It judges only the twin, so that it can be run on new numbers, where a trial may miss some other limit.
func TestTrialsLeaveARestoredHallAlike(t *testing.T) {
	known.Long(t)
	for number := *twinsFrom; number < *twinsFrom+*twins; number++ {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			t.Parallel()
			trial := Draw(number)
			trial.RestartOneIn = restartOneIn / 4
			if result := trial.Play(t.Context()); errors.Is(result.Failure, sim.ErrSplit) || result.Report == nil {
				t.Error(result.Failure)
			}
		})
	}
}
