package api_test

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestTheStatusSaysThatTheNetworkIsClosed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		for serial, action := range []record.OrderAction{record.Close, record.Reopen} {
			n.mu.Lock()
			for v := range record.Validator(validators) {
				vote := record.OrderBody{Validator: v, Action: action, Target: record.WholeNetwork, Serial: uint64(serial)}
				n.append(&record.Batch{From: v, Records: record.Records{Requests: []record.Request{{Kind: record.Order, Body: vote.Encode()}}}})
			}
			n.mu.Unlock()
			status, err := n.client().StatusAt(t.Context(), 0)
			if check(t, err); status.Closed != (action == record.Close) {
				t.Errorf("after the order to %s, closed is %t", action, status.Closed)
			}
		}
	})
}
