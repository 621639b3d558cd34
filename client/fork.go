package client

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/internal/seal"
)

// A Fork is two proofs that both hold and contradict each other: two seals for one
// height, or two results for one question. The network has broken its promises.
//
// Once a [Verifier] has seen one, it and its [Client] give a *Fork for every proof.
// Stop acting on results, keep the evidence, and tell the operators.
//
// A Client goes on if over a third of its nodes say that their operators have dealt with it, as they do after a recovery.
type Fork = seal.Fork

const (
	reportLimit = 3 * time.Second
	reportEvery = time.Minute // Too few nodes may have been up to excuse it.
)

// An alarm is what a client has done about forks.
type alarm struct {
	mu     sync.Mutex
	raised time.Time // when it was last reported in vain
}

// raiseAlarm returns the fork in err, if there is one that the nodes do not excuse. Once in a while, it logs it
// and shows it to every node, each of which halts.
func (c *Client) raiseAlarm(ctx context.Context, err error) *Fork {
	fork, forked := errors.AsType[*Fork](err)
	if !forked {
		return nil
	}
	c.alarm.mu.Lock()
	defer c.alarm.mu.Unlock()
	switch {
	case time.Since(c.alarm.raised) < reportEvery:
		return fork
	case c.verifier.seals.Fork() != fork: // Another call has had it excused.
		return nil
	case c.report(ctx, fork) >= c.toRefuse(http.StatusUnprocessableEntity):
		slog.Warn("tallyhall: a node has shown a proof from a history that the network gave up", "evidence", string(marshal(fork)))
		c.verifier.seals.Forget()
		return nil
	}
	slog.Error("tallyhall: "+fork.Error(), "evidence", string(marshal(fork)))
	c.alarm.raised = time.Now()
	return fork
}

// report shows a fork to every node, and returns how many say that it has been dealt with.
func (c *Client) report(ctx context.Context, fork *Fork) int {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportLimit)
	defer cancel()
	report := &call[Fork]{method: http.MethodPost, path: "/v1/forks", body: marshal(fork)}
	var reports sync.WaitGroup
	var excusers atomic.Int32
	for node := range c.cfg.Nodes {
		reports.Go(func() {
			if status, _ := report.send(ctx, c, node, new(Fork)); status == http.StatusUnprocessableEntity {
				excusers.Add(1)
			}
		})
	}
	reports.Wait()
	return int(excusers.Load())
}

// pastFork returns err, unless that has a fork, which must have been excused. Either proof may be the lost one, so it blames nobody.
func pastFork(err error) error {
	if _, forked := errors.AsType[*Fork](err); forked {
		return errors.New("its proof, or an earlier one, is from a history that the network gave up")
	}
	return err
}
