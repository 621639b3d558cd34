//go:build ignore

// It asks questions, appeals each, and holds the deadlines from each wait against a plain read.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	var config client.Config
	must(0, json.Unmarshal([]byte(os.Args[1]), &config))
	c, verifier := must(client.New(config)), must(client.NewVerifier(config.Network, config.PublicKey))
	ctx, cancel := context.WithTimeout(context.Background(), 150*time.Second)
	defer cancel()
	var all sync.WaitGroup
	for n := range 24 {
		all.Go(func() {
			id := must(c.Ask(ctx, fmt.Sprint("p-", n), fmt.Sprint("claim-", n), nil)).ID
			judge := func(until client.Until) {
				q := must(c.Wait(ctx, id, until))
				truth, verdict := must(c.Get(ctx, id)), "right"
				if max(truth.AppealableUntil.Sub(q.AppealableUntil), truth.Windows.Payer.Until.Sub(q.Windows.Payer.Until)) > time.Minute {
					verdict = "WRONG"
				}
				fmt.Printf("%s: Wait(%s) gave appealable until %s, the payer's window until %s; Get gave %s; its proof: %v\n", verdict, until,
					q.AppealableUntil.Format(time.RFC3339), q.Windows.Payer.Until.Format(time.RFC3339), truth.Windows.Payer.Until.Format(time.RFC3339), verifier.Open(q))
			}
			judge(client.UntilAccepted)
			must(c.Appeal(ctx, id, fmt.Sprint("appeal-", n), ""))
			judge(client.UntilHeard)
		})
	}
	all.Wait()
}
