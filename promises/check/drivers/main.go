// Drivers makes the outside check's calls through the Go SDK. ../sdks.py says what it reads and writes.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
)

type setup struct {
	Nodes          []string
	Network, Token string
	PublicKey      string `json:"public_key"`
	Timeout        time.Duration
}

type order struct {
	N, Count              int
	Call, ID, Key, Reason string
	Fresh                 bool
	Until                 client.Until
	After                 uint64
	Rows                  []client.Row
}

type outcome map[string]any

var saying sync.Mutex

func say(o order, what outcome) {
	saying.Lock()
	defer saying.Unlock()
	what["n"] = o.N
	if err := json.NewEncoder(os.Stdout).Encode(what); err != nil {
		log.Fatal(err)
	}
}

func main() {
	var s setup
	in := json.NewDecoder(os.Stdin)
	if err := in.Decode(&s); err != nil {
		log.Fatal(err)
	}
	connect := func() *client.Client {
		c, err := client.New(client.Config{Nodes: s.Nodes, Network: s.Network, PublicKey: s.PublicKey, Token: s.Token})
		if err != nil {
			log.Fatal(err)
		}
		return c
	}
	for lasting := connect(); ; {
		var o order
		if in.Decode(&o) != nil {
			return
		}
		c := lasting
		if o.Fresh {
			c = connect()
		}
		go func() { say(o, carryOut(c, o, s.Timeout*time.Second)) }()
	}
}

func carryOut(c *client.Client, o order, timeout time.Duration) outcome {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	switch o.Call {
	case "ask":
		r := o.Rows[0]
		return shown(c.Ask(ctx, r.Contract, r.Key, r.Args, client.WithMetadata(r.Metadata), client.WithStatement(r.Statement)))
	case "ask_all":
		questions, refused, err := c.AskAll(ctx, o.Rows)
		if err != nil {
			return failed(err)
		}
		rows := make([]outcome, len(questions))
		for i, q := range questions {
			rows[i] = outcome{"got": q}
		}
		for _, r := range refused {
			rows[r.Row-1] = failed(r.Err)
		}
		return outcome{"rows": rows}
	case "appeal":
		return shown(c.Appeal(ctx, o.ID, o.Key, o.Reason))
	case "get":
		return shown(c.Get(ctx, o.ID))
	case "wait":
		return shown(c.Wait(ctx, o.ID, o.Until))
	case "statements":
		found, err := c.Statements(ctx, o.ID)
		if err != nil {
			return failed(err)
		}
		return outcome{"found": found}
	case "stream":
		for e, err := range c.Stream(context.Background(), o.After) {
			if err != nil {
				return failed(err)
			}
			say(o, outcome{"got": e.Question, "seq": e.Seq})
			o.Count--
			if o.Count == 0 {
				break
			}
		}
		return outcome{}
	}
	return failed(fmt.Errorf("no call %q", o.Call))
}

func shown(q *client.Question, err error) outcome {
	if err != nil && !errors.Is(err, client.ErrUndetermined) {
		return failed(err)
	}
	return outcome{"got": q}
}

func failed(err error) outcome {
	switch {
	case client.StatusCode(err) != 0:
		return outcome{"refused": client.StatusCode(err)}
	case errors.Is(err, context.DeadlineExceeded):
		return outcome{"doubt": err.Error()}
	}
	return outcome{"error": err.Error()}
}
