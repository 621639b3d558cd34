package hall_test

import (
	"maps"
	"testing"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestAnAppellantPaysForItsOwnAppeal(t *testing.T) {
	c := newCrowd(t, 40)
	c.alone = false
	payers := map[bool]string{} // by whether it is an appeal
	c.mind = func(d hall.Duty) conduct {
		payers[d.Appeal] = d.Payer
		return reads(31)
	}
	id := c.accept()
	c.mustTake(record.Request{Kind: record.Appeal, App: "claimant", Key: "appeal", Subject: id.String()})
	for c.ended[id] == nil {
		c.block()
	}
	if !maps.Equal(payers, map[bool]string{false: "payer", true: "claimant"}) {
		t.Errorf("got %v", payers)
	}
}
