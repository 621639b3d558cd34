package order

import (
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestPeersRefuseEachOthersRules(t *testing.T) {
	virtual.Test(t, testPeersRefuseEachOthersRules)
}

func testPeersRefuseEachOthersRules(t *testing.T) {
	c := newCluster(t, 4)
	for i, rules := range []string{"ours", "ours", "ours", "theirs"} {
		c.configs[i].Rules = rules
	}
	c.start(c.all()...)
	c.awaitVoting(0, 1, 2)
	c.order(0, 1, 2)
	c.await("the odd node to learn why it is alone", func() bool { return slices.Equal(c.nodes[3].OnOtherRules(), []int{0, 1, 2}) })
	if head := c.nodes[3].Head(); head != 0 {
		t.Errorf("a node with other rules has taken %d blocks", head)
	}

	c.stop(3)
	c.configs[3].Rules = "ours"
	c.start(3)
	c.awaitVoting(3)
}
