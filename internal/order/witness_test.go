package order

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reboot stops nodes, and empties their machines' memory.
func (c *cluster) reboot(nodes ...int) {
	c.stop(nodes...)
	for _, i := range nodes {
		_ = os.Remove(witnessOf(c.configs[i].Mark).file) // It may have none.
	}
}

// standStill expects nodes to wait for their operators, and to sign nothing meanwhile.
func (c *cluster) standStill(nodes ...int) {
	c.t.Helper()
	marks := func() (last []slot) {
		for _, i := range nodes {
			m, _ := readMark(c.configs[i])
			last = append(last, m.Last)
		}
		return last
	}
	before := marks()
	for _, i := range nodes {
		c.await("a node to say why it waits", func() bool { return c.nodes[i].Unconfirmed() || c.nodes[i].Barred() != nil })
	}
	time.Sleep(2 * time.Second) // for the roll call
	if !slices.Equal(marks(), before) {
		c.t.Fatalf("they have signed\n%s", c)
	}
}

func TestAfterARebootALogRestartsWithEveryMemberOrOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).run()
	c.order(c.all()...)
	c.reboot(c.all()...)
	c.run().order(c.all()...)

	c.stop(c.all()...) // A killed process needs neither.
	c.start(0, 1, 2)
	c.order(0, 1, 2)

	c.reboot(c.all()...)
	c.start(0, 1, 2)
	c.standStill(0, 1, 2)
	for _, node := range c.nodes[:3] {
		if err := node.Vouch(); err != nil {
			t.Fatal(err)
		}
	}
	c.order(0, 1, 2)
}

// Nodes 0 and 1 come back on old images of their whole disks. Node 3 has been off since then, and node 2 is out of reach.
func TestOldImagesOfWholeDisksDoNotRestartAnOldLog(t *testing.T) {
	t.Parallel()
	for name, rebooted := range map[string]bool{"on rebooted machines": true, "on the same machines": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4).run()
			c.order(c.all()...)
			c.stop(c.all()...)
			images, marks := []vfs.FS{c.image(0), c.image(1)}, []string{c.copyMark(0), c.copyMark(1)}
			c.start(0, 1, 2)
			c.order(0, 1, 2)
			c.flow(2, 3)
			history := c.agree(2)
			c.stop(0, 1, 2)
			for i := range images {
				c.restore(i, images[i])
				if err := os.Rename(marks[i], c.configs[i].Mark); err != nil {
					t.Fatal(err)
				}
				if rebooted {
					c.reboot(i)
				}
			}
			c.start(0, 1, 3)
			c.standStill(0, 1)
			if !rebooted && c.nodes[0].Vouch() == nil {
				t.Error("an operator's word overruled a witness that knows better")
			}
			c.stop(0, 1)
			c.start(2)
			c.keeps(3, history)
		})
	}
}

// As above, but node 2 is there, with old data. Its mark shows that the log went further, so not every member is at that height.
func TestANodeThatKnowsOfLaterBlocksDoesNotCompleteARollCall(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).run()
	c.order(c.all()...)
	c.stop(c.all()...)
	images, marks := []vfs.FS{c.image(0), c.image(1), c.image(2)}, []string{c.copyMark(0), c.copyMark(1)}
	c.start(0, 1, 2)
	c.flow(2, 4)
	c.reboot(0, 1, 2)
	for i, image := range images {
		c.restore(i, image)
	}
	c.configs[0].Mark, c.configs[1].Mark = marks[0], marks[1]
	c.start(c.all()...)
	c.standStill(0, 1)
}
