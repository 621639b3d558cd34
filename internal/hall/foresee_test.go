package hall_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A twin is restored from each block's snapshot, so the stage also shows that looking ahead has changed nothing.
func TestTheSeatsOfAnAppealAreForeseenAsTheyAreThenCalled(t *testing.T) {
	t.Parallel()
	for _, answer := range []string{`{"hours": 12}`, `{"hours": 60}`} {
		c := newCrowd(t, 100)
		c.alone = false
		c.agreeOn(answer)
		id := c.accept()
		for _, key := range []string{"first", "second"} {
			c.run(time.Second)
			appeal := record.Request{Kind: record.Appeal, App: "claimant", Key: key, Subject: id.String()}
			foreseen, _ := c.hall.ForeseeAppeal(&appeal)
			if again, _ := must(hall.Restore(c.hall.Config(), c.host(), snapshotOf(c.hall))).ForeseeAppeal(&appeal); len(again) != len(foreseen) {
				t.Errorf("a hall that has just been restored foresees %d seats, and not %d", len(again), len(foreseen))
			}
			called := slices.DeleteFunc(c.mustTake(appeal).Duties, func(d kernel.Duty) bool { return d.Kind != kernel.Sit })
			isSame := func(a, b kernel.Duty) bool {
				return a.To == b.To && a.Payer == b.Payer && a.Spare == b.Spare && a.Urgent == b.Urgent && a.Stage == b.Stage && a.Opinion() == b.Opinion() &&
					a.Subject == b.Subject && a.Asker.ID == b.Asker.ID && bytes.Equal(a.Report.JSON(), b.Report.JSON())
			}
			if len(called) == 0 || !slices.EqualFunc(foreseen, called, isSame) {
				t.Errorf("in the %s appeal of %s, %d seats were foreseen, and they are not the %d that were called", key, answer, len(foreseen), len(called))
			}
			c.answer(id)
		}
	}
}

func TestOnlyValidatorsFarDownAnAppealsDrawAreSparedForeseeingIt(t *testing.T) {
	t.Parallel()
	const validators = 100
	c := newCrowd(t, validators)
	c.agreeOn(`{"hours": 60}`)
	id := c.accept()
	c.run(time.Second)
	appeal := record.Request{Kind: record.Appeal, App: "claimant", Key: "first", Subject: id.String()}
	foreseen, _ := c.hall.ForeseeAppeal(&appeal)
	spared, snapshot := 0, snapshotOf(c.hall)
	for v := range record.Validator(validators) {
		host := c.host()
		host.Serves = func(served record.Validator) bool { return served == v }
		if must(hall.Restore(c.hall.Config(), host, snapshot)).HasNoSeatIn(&appeal) {
			if spared++; slices.ContainsFunc(foreseen, func(d kernel.Duty) bool { return d.To == v }) {
				t.Errorf("validator %d has a seat, and is spared", v)
			}
		}
	}
	if len(foreseen) == 0 || spared != 20 {
		t.Errorf("%d seats are foreseen, and %d validators spared", len(foreseen), spared)
	}
}
