package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Watcher is the App of the questions that watches ask.
const Watcher = "tallyhall:watch"

// A Watch checks one subject on a schedule, for all of an application's policies that share it.
type Watch struct {
	Subject   string          `json:"subject" doc:"A digest of what is asked, and where."`
	Every     string          `json:"every" doc:"The shortest schedule that its policies ask for."`
	Status    string          `json:"status" enum:"starting,ok,failing" doc:"failing: its latest check gave no answer."`
	Trouble   string          `json:"trouble,omitempty" doc:"Why it is failing."`
	CheckedAt time.Time       `json:"checked_at,omitzero" required:"false" doc:"When a check last gave an answer."`
	NextAt    time.Time       `json:"next_at"`
	Finding   json.RawMessage `json:"finding,omitempty" doc:"The latest report that a sure count settled."`
	FoundAt   time.Time       `json:"found_at,omitzero" required:"false"`

	Policies int      `json:"policies,omitempty" doc:"How many share it. Only the list of watches has this and what follows."`
	Some     []string `json:"some,omitempty" doc:"The first few of them."`
	Claims   uint64   `json:"claims,omitempty" doc:"How many it has opened."`
	Tokens   Tokens   `json:"tokens,omitzero" required:"false" doc:"What its checks have cost so far. Each claim shows its own."`
}

// A WatchList is one page of an application's watches.
type WatchList struct {
	Watches []Watch `json:"watches"`
	Next    string  `json:"next,omitempty" doc:"The cursor of the next page."`
}

// Watch has the network check a policy on a schedule, and open its claim when it would pay. From 30 days after
// the cover, the checks grow ever rarer. It replaces any schedule that the policy had.
func (c *Client) Watch(ctx context.Context, contract string, schedule Schedule) error {
	return c.change(ctx, record.Watch, contract, rand.Text(), "/watch", schedule)
}

// Unwatch stops that.
func (c *Client) Unwatch(ctx context.Context, contract string) error {
	r := record.Request{Kind: record.Watch, Key: rand.Text(), Subject: contract, Body: []byte("null")}
	k, err := post[Acknowledgement](c, &r, contractPath(contract)+"/watch", nil)
	if err != nil {
		return err
	}
	k.method, k.check = http.MethodDelete, func(a *Acknowledgement) (bool, error) { return c.acknowledged(a.Receipt, r) }
	_, err = k.anywhere(ctx, c)
	return err
}

// Watches lists the application's watches, or only those that are failing.
func (c *Client) Watches(ctx context.Context, onlyFailing bool) iter.Seq2[Watch, error] {
	query := url.Values{"failing": {strconv.FormatBool(onlyFailing)}}
	all := walk(ctx, c, "/v1/watches", query, 1000, func(p *WatchList) ([]Watch, string) { return p.Watches, p.Next })
	return eachOnce(all, func(w Watch) string { return w.Subject })
}

// A Sweep asks one question of every policy that an application has on a subject.
type Sweep struct {
	Key      string `json:"key" doc:"Each question's key is this, a slash, and its policy's id."`
	Contract string `json:"contract" doc:"The policy that named the subject."`
	Asked    int    `json:"asked" doc:"Questions so far."`
	Skipped  int    `json:"skipped" doc:"Policies that are quarantined, or whose cover ended over 30 days ago."`
	Done     bool   `json:"done" doc:"Every question has been asked. They may not have ended."`
}

// StartSweep asks, with one request, every policy of the application's that has the
// same template and subject as this one. The questions share hearings, and each
// has its own result. After any error it is safe to call it again with the same key.
func (c *Client) StartSweep(ctx context.Context, contract, key string, args json.RawMessage) error {
	body, err := compact(args, "{}")
	if err != nil {
		return fmt.Errorf("the arguments are not JSON: %w", err)
	}
	r := record.Request{Kind: record.AskAll, Key: key, Subject: contract, Body: body}
	return c.acknowledge(ctx, r, contractPath(contract)+"/sweeps", fmt.Appendf(nil, `{"args":%s}`, body))
}

// Sweep returns how far a sweep has got, as one node reports it. That it is done takes over a third of them.
func (c *Client) Sweep(ctx context.Context, key string) (*Sweep, error) {
	k := get[Sweep]("sweep", "/v1/sweeps/"+url.PathEscape(key))
	k.word = func(s *Sweep) string {
		if !s.Done {
			return ""
		}
		return inFull(s)
	}
	return k.anywhere(ctx, c)
}
