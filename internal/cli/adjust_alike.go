package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// One outage leaves a claim unresolved on every policy that shares a subject, and the same facts answer them all.

// alikeWithin keeps apart two incidents that were each asked about in the same words, such as "the latest".
const alikeWithin = time.Hour

// A ruled is a row of what `adjust --alike` prints.
type ruled struct {
	ID       string `json:"id,omitempty"`
	RulingOf string `json:"ruling_of"`
	Contract string `json:"contract"`
	Error    string `json:"error,omitempty"`
}

func (s session) adjustAlike(ctx context.Context, id string, answer json.RawMessage, reason string, dryRun bool) error {
	claims, err := s.alike(ctx, id)
	if err != nil {
		return err
	}
	all, rows := make([]ruled, len(claims)), make([]client.Row, len(claims))
	err = s.eachTogether(ctx, len(claims), func(ctx context.Context, i int) (err error) {
		rows[i], err = s.RulingRow(ctx, claims[i], answer)
		all[i], rows[i].Statement = ruled{RulingOf: claims[i].ID, Contract: claims[i].Contract}, reason
		return err
	})
	if err != nil {
		return err
	} else if dryRun {
		rows = nil
	}
	asked, refusals, err := s.AskAll(ctx, rows)
	if err != nil {
		return fmt.Errorf("%w\nsome may have been ruled on; running this again rules on none of those twice", err)
	}
	for i, q := range asked {
		if q != nil {
			all[i].ID = q.ID
		}
	}
	refused := []ruled{}
	for _, refusal := range refusals {
		all[refusal.Row-1].Error = refusal.Err.Error()
		refused = append(refused, all[refusal.Row-1])
	}
	return s.reportRulings(slices.DeleteFunc(all, func(r ruled) bool { return r.Error != "" }), refused, dryRun)
}

func (s session) reportRulings(done, refused []ruled, dryRun bool) error {
	err := s.print(map[string]any{"dry_run": dryRun, "ruled": done, "refused": refused}, func() {
		policies := make([]string, len(done))
		for i, r := range done {
			policies[i] = r.Contract
		}
		explain.Printf(s.out, "%d %s ruled on%s", len(done), map[bool]string{true: "would be", false: "were"}[dryRun], someIDs(policies))
		for _, r := range refused[:min(len(refused), idsShown)] {
			explain.Printf(s.out, "  refused: %s on %s: %s", r.RulingOf, r.Contract, r.Error)
		}
	})
	if err != nil || len(refused) == 0 {
		return err
	}
	return exitError{exitRefused, fmt.Errorf("%d of %d were refused", len(refused), len(done)+len(refused))}
}

// alike returns a claim, and then those on other policies that await a ruling and that its facts would answer too.
func (s session) alike(ctx context.Context, id string) ([]*client.Question, error) {
	policies := &subjects{client: s.Client}
	first, subject, err := policies.subjectOf(ctx, id)
	if err != nil {
		return nil, err
	}
	var ids []string
	near := client.Filter{ToRule: true, Owner: first.Owner, Template: first.Template, AskedAfter: first.AskedAt.Add(-alikeWithin), AskedBefore: first.AskedAt.Add(alikeWithin)}
	for q, err := range s.Questions(ctx, near) {
		if err != nil {
			return nil, err
		} else if q.ID != first.ID {
			ids = append(ids, q.ID)
		}
	}
	others := make([]*client.Question, len(ids))
	err = s.eachTogether(ctx, len(ids), func(ctx context.Context, i int) error { // A list is one node's word, and a liar must not choose what is signed.
		q, own, err := policies.subjectOf(ctx, ids[i])
		if err == nil && own == subject && q.Contract != first.Contract && q.RulingOf() == "" && q.AskedAt.Sub(first.AskedAt).Abs() <= alikeWithin {
			others[i] = q
		}
		return err
	})
	return append([]*client.Question{first}, slices.DeleteFunc(others, func(q *client.Question) bool { return q == nil })...), err
}

// subjects tells what claims asked. It is safe for concurrent use.
type subjects struct {
	client    *client.Client
	templates sync.Map // by name: a function that reads and parses it, once
}

// A readTemplate is a template with its text.
type readTemplate struct {
	*contract.Template
	source []byte
}

func (p *subjects) template(ctx context.Context, name string) (readTemplate, error) {
	read, _ := p.templates.LoadOrStore(name, sync.OnceValues(func() (t readTemplate, err error) {
		if t.source, err = p.client.WitnessedSource(ctx, name); err == nil {
			t.Template, err = contract.Parse(t.source)
		}
		return t, err
	}))
	return read.(func() (readTemplate, error))()
}

// subjectOf reads a claim, and returns a text that two claims share if one payer had the same asked of the same sources.
// The policy comes from one node, so it must have the params that the claim's proof names.
func (p *subjects) subjectOf(ctx context.Context, id string) (*client.Question, string, error) {
	q, err := p.client.Get(ctx, id)
	if err != nil {
		return nil, "", fmt.Errorf("reading %s: %w", id, err)
	}
	template, err := p.template(ctx, q.Template)
	if err != nil {
		return nil, "", err
	}
	history, err := p.client.PolicyHistory(ctx, q.Contract)
	if err != nil {
		return nil, "", err
	}
	for _, revision := range history {
		for _, params := range []json.RawMessage{revision.Params, revision.Original} {
			if terms, err := template.Rebind(params); err == nil && client.TermsDigest(template.source, params) == q.Terms {
				var args any
				_ = json.Unmarshal(q.Args, &args) // They were taken.
				return q, fmt.Sprintf("%s %x %#v %q", q.Owner, terms.Topic(), args, q.Links), nil
			}
		}
	}
	return q, q.ID, nil // It is like no other that can be shown.
}
