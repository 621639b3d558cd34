package hall_test

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

func TestAnAllClearForTheNextDayVoidsNoClosure(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.reportThen(stayedOpen)
	c.coverForAskers()
	c.answersOnly(`"closed": false`, "01-10")
	c.expectFinal(c.askAs("payer", 10), 0)
	c.expectFinal(c.askAs("claimant", 9), 1000)
}

func TestAnAllClearThatIsOnlyRestampedVoidsNoClosure(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	later := c.reportThen(stayedOpen)
	c.coverForAskers()
	c.answersOnly(`"closed": false`, "lately")
	c.expectFinal(c.claimOn("open", "{}"), 0)
	for _, address := range later {
		page := c.web[address]
		page.Stated = page.Stated.Changed(source.Stamp{At: c.now.Add(time.Minute), HasOffset: true})
		c.web[address] = page
	}
	c.run(2 * time.Minute)
	c.expectFinal(c.askAs("claimant", 9), 1000)
}
