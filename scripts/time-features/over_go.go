// Command time-features runs one feature through the Go SDK, for run.py.
// It prints how many things the feature handled, and the seconds that it took.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"log"
	"os"
	"time"

	"github.com/tallyhall/tallyhall/client"
)

const (
	template      = "port_closure"
	noSuchFeature = 64
)

func main() {
	config := must(client.DevConfig(""))
	feature := features(context.Background(), must(client.New(config)), must(client.NewVerifier(config.Network, config.PublicKey)))[os.Args[1]]
	if feature == nil {
		os.Exit(noSuchFeature)
	}
	began := time.Now()
	fmt.Println(feature(), time.Since(began).Seconds())
}

func features(ctx context.Context, c *client.Client, verifier *client.Verifier) map[string]func() int {
	const all = -1
	unresolved := func() string { return string(must(os.ReadFile("unresolved"))) }
	renewal := func() *client.Update {
		return must(c.CheckUpdate(ctx, template, load[[]client.Policy]("renewals"), func(int) {}))
	}
	return map[string]func() int{
		"one-off": func() int {
			question := client.OneOff{Question: "Was Kessa closed?", Sources: []string{"http://coast-herald.example/port/kessa/latest"}, Answer: "bool"}
			return int(must(c.DecideOneOff(ctx, "one-off", question)).Award)
		},
		"check": func() int {
			policies := load[[]client.Policy]("policies")
			return len(policies) - len(must(c.CheckPolicies(ctx, template, policies)))
		},
		"import": func() int {
			policies := load[[]client.Policy]("policies")
			return must(len(policies), c.Create(ctx, template, policies...))
		},
		"policies": func() int { return count(c.Contracts(ctx, client.ContractFilter{Prefix: "P/"}), all) },
		"amend": func() int {
			amendment := &client.Amendment{Params: []byte(`{"threshold_hours": 36}`)}
			return len(must(c.ChangeAll(ctx, client.PolicyChange{Filter: client.PolicyFilter{Template: template, Prefix: "P/"}, Amend: amendment}, false)).Changed)
		},
		"renew-dry": func() int { return len(renewal().Renewed) },
		"renew": func() int {
			update := renewal()
			return must(len(update.Renewed), update.Make(ctx, func(int) {}))
		},
		"claim": func() int { return int(min(must(c.Decide(ctx, "P/0", "claim", nil)).Paid, 1)) },
		"batch": func() int {
			questions, refused, err := c.AskAll(ctx, load[[]client.Row]("claims"))
			return must(len(questions)-len(refused), err)
		},
		"stream":    func() int { return count(c.Stream(ctx, 0), len(load[[]client.Row]("claims"))+2) },
		"questions": func() int { return count(c.Questions(ctx, client.Filter{}), all) },
		"totals":    func() int { return must(c.Totals(ctx, client.Filter{})).Count },
		"audit":     func() int { return count(c.Audit(ctx, time.Time{}, time.Time{}), all) - 2 }, // Two lines are the period and the total.
		"verify":    func() int { return must(1, verifier.Result(load[*client.Question]("result"))) },
		"export": func() int {
			return one(c.Export(ctx, load[client.Question]("result").ID, func(*client.Verifier, []byte) error { return nil }))
		},
		"to-retry": func() int { return count(c.Questions(ctx, client.Filter{ToRetry: true}), all) },
		"to-rule":  func() int { return count(c.Questions(ctx, client.Filter{ToRule: true}), all) },
		"retry":    func() int { return one(c.Retry(ctx, unresolved())) },
		"rule": func() int {
			return one(c.Adjust(ctx, unresolved(), []byte(`{"closed": true, "began": "2025-06-01", "hours": 53}`)))
		},
		"timesheet": func() int { return len(must(c.Timesheet(ctx, "")).Validators) },
		"status":    func() int { return len(must(c.Peers(ctx)).Peers) },
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func one[T any](_ T, err error) int { return must(1, err) }

func load[T any](name string) (value T) {
	must(0, json.Unmarshal(must(os.ReadFile(name+".json")), &value))
	return value
}

func count[T any](things iter.Seq2[T, error], most int) (n int) {
	for _, err := range things {
		if n = must(n+1, err); n == most {
			break
		}
	}
	return n
}
