package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/order"
)

// An address is where this node should listen for peers. The epochs on file
// name it, but they may have come from a backup that is older than a move.
type address struct {
	addr  string
	epoch uint64 // that names it
}

// openLog asks the log for a later address if the node cannot bind the one on file. It asks its own data first.
// Only a restored node may go without an address to ask its peers, since one that has a mark could vote beside its twin.
func (n *node) openLog(cfg order.Config) (*order.Comet, error) {
	g, err := newGuide(n.home)
	if err != nil {
		return nil, err
	}
	cannotBind := func(err error) bool {
		failed, ok := errors.AsType[*net.OpError](err)
		return ok && failed.Op == "listen" && n.home.Settings.Listen == ""
	}
	n.address = address{addr: g.address(), epoch: g.newest().Number}
	log, err := order.Open(cfg)
	if cannotBind(err) && g.readAhead(cfg) {
		n.address = address{addr: g.address(), epoch: g.newest().Number}
		cfg.Listen = n.address.addr
		log, err = order.Open(cfg)
	}
	if !cannotBind(err) {
		return log, err
	}
	if mark, unread := n.home.Mark(); unread != nil {
		return nil, unread
	} else if !mark.IsLost() {
		return nil, fmt.Errorf("%w; if this validator has moved since epoch %d, set listen in its settings", err, n.address.epoch)
	}
	n.logger.Warn("cannot listen at its address; it reads the log to see whether that has moved, and does not vote meanwhile", "error", err)
	n.beganAdrift, cfg.Adrift, cfg.Listen = true, true, "localhost:0"
	return order.Open(cfg)
}

// followAddress listens at each new address that an epoch gives this validator, unless its operator has set one.
// A node that is adrift fails once it has caught up, if it still cannot.
func (n *node) followAddress(ctx context.Context) error {
	if n.home.Settings.Listen != "" {
		return nil
	}
	at, adrift, began := n.address, n.beganAdrift, time.Now()
	for listening, warned := !adrift, false; ctx.Err() == nil; sleep(ctx, time.Second) {
		caughtUp := n.replica.Now().Unix > began.UnixMilli() // First, so that the epoch is no older.
		if e := n.replica.Epoch(); e.Number > at.epoch && n.home.ServesIn(e.Epoch) {
			if addr := e.Validators[n.home.Settings.Self].Addr; addr != at.addr {
				at.addr, listening, warned = addr, false, false
			}
			at.epoch = e.Number
		}
		if listening {
			continue
		}
		switch err := n.log.Move(at.addr); {
		case err == nil:
			listening, adrift = true, false
			n.logger.Info("listening for peers at the address of the epoch", "epoch", at.epoch, "address", at.addr)
		case adrift && caughtUp:
			return err
		case !adrift && !warned:
			warned = true
			n.logger.Warn("this validator has a new address, at which the node cannot listen; start it again there", "address", at.addr, "error", err)
		}
	}
	return ctx.Err()
}

// readAhead adds the epochs that the closed log has taken and the file lacks, and reports whether there were any.
func (g *guide) readAhead(cfg order.Config) bool {
	documents, err := order.Documents(cfg)
	if err != nil || len(documents) < len(g.begun) {
		return false // Damaged data is dealt with when the log is opened.
	}
	taken, err := epoch.Chain{g.begun[0]}.Extend(documents...)
	if err == nil {
		g.begun = taken
	}
	return err == nil
}
