package hall

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Snapshot encodes all that the hall knows. Every node gets the same bytes at
// the same height, whether or not it has been restored along the way.
func (h *Hall) Snapshot() []byte { return record.Encode(&h.state) }

// Restore returns the hall that made a snapshot. The caller must know the
// snapshot to be genuine, for example by its sealed digest.
func Restore(network record.Network, cfg Config, host Host, snapshot []byte) (*Hall, error) {
	h, err := New(network, cfg, host)
	if err != nil {
		return nil, err
	}
	h.state = state{}
	if err := record.Decode(snapshot, &h.state); err != nil {
		return nil, fmt.Errorf("decoding the hall's snapshot: %w", err)
	}
	if len(h.Members) != len(cfg.Members) {
		return nil, fmt.Errorf("the snapshot has %d validators, and the network %d", len(h.Members), len(cfg.Members))
	}
	for _, t := range h.Templates {
		if t.parsed, err = contract.Parse(t.Source); err != nil {
			return nil, fmt.Errorf("restoring template %s: %w", t.Name, err)
		}
	}
	for _, c := range h.Contracts {
		if err := c.bind(h.Templates[c.Template]); err != nil {
			return nil, fmt.Errorf("restoring contract %s: %w", c.ID, err)
		}
	}
	for _, q := range h.Questions {
		if err := h.relink(q); err != nil {
			return nil, fmt.Errorf("restoring question %s: %w", q.ID, err)
		}
	}
	slices.SortFunc(h.live, func(a, b *Ballot) int { return cmp.Compare(a.ID, b.ID) })
	return h, nil
}

// relink rebuilds what a snapshot leaves out of a question.
func (h *Hall) relink(q *Question) (err error) {
	q.docket = h.Contracts[q.Contract]
	if q.terms, err = q.docket.terms.Ask(q.Args); err != nil {
		return err
	}
	for _, r := range q.Rounds {
		if p := r.Proposal; p != nil {
			if p.parsed, err = q.terms.Template().ParseAnswer(p.Answer); err != nil {
				return err
			}
			p.digest = record.ProposalDigest(q.ID, p.Answer)
		}
		for _, b := range r.Ballots {
			b.question, b.round = q, r
			if b.Verdict == ballot.Open {
				b.alarm = h.alarmFor(b)
				h.live = append(h.live, b)
				h.ballots[b.ID] = b
			}
		}
	}
	return nil
}
