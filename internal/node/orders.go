package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/control"
	"github.com/tallyhall/tallyhall/internal/record"
)

// voteForOrder puts this validator's vote for an emergency order on the log, in a
// batch that its key signs, unless the vote is there or is no longer needed.
func (n *node) voteForOrder(ctx context.Context, order control.Order) (control.Order, error) {
	if err := (backend{n}).Sync(ctx); err != nil {
		return order, err
	}
	var refusal *accounts.Refusal
	if n.replica.Read(func(h *hall.Hall) { refusal = h.Books().CheckOrder(order.Action, order.Target) }); refusal != nil {
		return order, errors.New(refusal.Detail)
	}
	order, voted := n.countVotes(order)
	if voted {
		return order, nil
	}
	if order.Action != record.Reopen && order.Action != record.Close && n.replica.IsClosed() {
		return order, errors.New("the network is closed, and takes no other order; run tallyhall emergency open network first")
	}
	vote := record.OrderBody{Validator: n.home.Settings.Self, Action: order.Action, Target: order.Target, Serial: *order.Serial}
	request := &record.Request{Kind: record.Order, Body: vote.Encode()}
	request.Sign(n.home.Network, n.home.Keys.Signing)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if order.Action == record.Close { // A vote that comes too late gets no receipt.
		go func() { n.awaitClosed(ctx); cancel() }()
	}
	_, refusal, err := backend{n}.Submit(ctx, request)
	if counted, _ := n.countVotes(order); err != nil && counted.Carried {
		return counted, nil
	} else if err != nil {
		return order, err
	} else if refusal != nil {
		return order, fmt.Errorf("the vote is refused: %s", refusal.Detail)
	}
	n.logger.Warn("voted for an emergency order", "action", order.Action, "target", order.Target)
	order, _ = n.countVotes(order)
	return order, nil
}

func (n *node) awaitClosed(ctx context.Context) {
	for ctx.Err() == nil && !n.replica.IsClosed() {
		sleep(ctx, rescueInterval)
	}
}

// countVotes says how far an order has come, and whether this validator's vote is
// counted or needless. An order that was carried stays so, even if it has been undone since.
func (n *node) countVotes(order control.Order) (_ control.Order, voted bool) {
	n.replica.Read(func(h *hall.Hall) {
		books := h.Books()
		serial := books.Serial(order.Action, order.Target)
		if order.Serial == nil {
			order.Serial = &serial
		}
		order.Carried, order.Missing = serial != *order.Serial || (serial%2 == 1) != order.Action.Undoes(), nil
		voted = order.Carried
		for _, o := range books.Orders() {
			if o.Action == order.Action && o.Target == order.Target && !order.Carried {
				order, voted = n.describe(o), slices.Contains(o.Votes, n.home.Settings.Self)
			}
		}
	})
	return order, voted
}

func (n *node) orders(ctx context.Context, _ struct{}) (orders []control.Order, _ error) {
	if err := (backend{n}).Sync(ctx); err != nil {
		return nil, err
	}
	n.replica.Read(func(h *hall.Hall) {
		for _, o := range h.Books().Orders() {
			orders = append(orders, n.describe(o))
		}
	})
	return orders, nil
}

func (n *node) describe(o accounts.Order) control.Order {
	order := control.Order{Action: o.Action, Target: o.Target, Serial: &o.Serial, Carried: o.InForce, Votes: len(o.Votes), Needed: o.Needed}
	current := n.replica.Epoch()
	for _, v := range current.Members() {
		if !o.InForce && !slices.Contains(o.Votes, v) {
			order.Missing = append(order.Missing, current.Name(v))
		}
	}
	return order
}
