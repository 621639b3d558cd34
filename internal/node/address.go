package node

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/tallyhall/tallyhall/internal/order"
)

// An address is where this node should listen for peers. The epochs on file
// name it, but they may have come from a backup that is older than a move.
type address struct {
	addr  string
	epoch uint64 // that names it
}

// openLog goes without an address if a restored node cannot bind the one on file, since only the log can tell it the next.
func (n *node) openLog(cfg order.Config) (*order.Comet, error) {
	g, err := newGuide(n.home)
	if err != nil {
		return nil, err
	}
	n.address = address{addr: g.address(), epoch: g.newest().Number}
	log, err := order.Open(cfg)
	if failed, ok := errors.AsType[*net.OpError](err); !ok || failed.Op != "listen" || n.home.Settings.Listen != "" || !order.IsLost(cfg.Mark) {
		return log, err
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
