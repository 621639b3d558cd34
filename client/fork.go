package client

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/seal"
)

// A Fork is two proofs that both hold and contradict each other: two seals for one
// height, or two results for one question. The network has broken its promises.
//
// Once a [Verifier] has seen one, it and its [Client] give a *Fork for every proof.
// Stop acting on results, keep the evidence, and tell the operators.
type Fork = seal.Fork

const reportLimit = 3 * time.Second

// raiseAlarm returns the fork in err, if there is one. The first time, it logs it
// and shows it to every node, each of which halts.
func (c *Client) raiseAlarm(ctx context.Context, err error) *Fork {
	fork, forked := errors.AsType[*Fork](err)
	if !forked {
		return nil
	}
	c.alarm.Do(func() {
		slog.Error("tallyhall: "+fork.Error(), "evidence", string(marshal(fork)))
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportLimit)
		defer cancel()
		report := &call[Fork]{method: http.MethodPost, path: "/v1/forks", body: marshal(fork)}
		var reports sync.WaitGroup
		for node := range c.cfg.Nodes {
			reports.Go(func() { _, _ = report.send(ctx, c, node, new(Fork)) }) // One that hears tells the rest.
		}
		reports.Wait()
	})
	return fork
}
