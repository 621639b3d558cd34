package order

import (
	"testing"
)

func TestEveryNodeReadsTheSameLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7).run()
	for range 5 {
		c.order(c.all()...)
	}
	c.agree(c.all()...)
}

func TestALogOfOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1).run()
	c.order(0)
	c.cutPower(0)
	c.run().order(0)
}

func TestAll(t *testing.T) {
	c := newCluster(t, 4).run()
	c.order(c.all()...)
	c.cutPower(c.all()...)
	c.run().order(c.all()...)
	c.wipe(2)
	c.order(0, 1, 3)
	c.start(2)
	c.order(2)
	c.agree(c.all()...)
}
