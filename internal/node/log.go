package node

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/outbox"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
)

// LogConfig describes a validator's log, with nobody yet to listen to it.
func LogConfig(h *home.Home) (order.Config, error) {
	g, err := newGuide(h)
	if err != nil {
		return order.Config{}, err
	}
	return order.Config{
		Dir: h.LogDir(), SignStateFile: h.MarkFile(), Network: h.Network.String(), Genesis: h.Genesis.Time, Pace: h.Genesis.Pace, Rules: epoch.Fingerprint(),
		Members: g.members(g.begun[0]), Follow: g.follow, Contacts: g.contacts(),
		Self: int(h.Settings.Self), Key: h.Keys.Signing, Peers: h.Settings.Peers, Listen: cmp.Or(h.Settings.Listen, g.address()),
	}, nil
}

func (n *node) logConfig() (order.Config, error) {
	cfg, err := LogConfig(n.home)
	if err != nil {
		return cfg, err
	}
	cfg.Logger, cfg.Watch, cfg.SignedTwice = n.logger, n.metrics, n.keepEvidence
	cfg.Check, cfg.Serve, cfg.Gather = n.replica.Check, n.answerCall, n.gather
	cfg.ServeLeaver, cfg.Replaying, cfg.Lifetime = n.answerLeaver, n.isReplaying, outbox.Lifetime
	cfg.Made, cfg.Proposed, cfg.LastCall = n.onBlockMade, n.onProposed, n.onLastCall
	cfg.Demanded, cfg.Flush = n.onFlooded, func() { n.outbox.Flush() }
	cfg.CheckSeal, cfg.Lasts = n.checkSeal, n.replica.Lasts
	if n.hooks.Log != nil {
		n.hooks.Log(&cfg)
	}
	return cfg, nil
}

// A guide reads epochs' documents for the log.
//
// The keys of a past epoch can forge what came after it, for a node that knows
// no better. So the guide holds the log to the epochs in the validator's own
// files, which its operator was given or which outlasted its data.
type guide struct {
	*home.Home
	begun epoch.Chain
}

func newGuide(h *home.Home) (guide, error) {
	begun, _, err := h.Epochs()
	// The last of the admission may yet lose to a rival, but the others have begun.
	if given := len(h.Admission) - 1; err == nil && given >= len(begun) {
		begun, err = begun[:1].Extend(h.Admission[:given]...)
	}
	return guide{h, begun}, err
}

// follow implements [order.Config.Follow]. A node votes against an epoch whose
// rules it does not know, so none begins before two thirds have upgraded.
func (g guide) follow(earlier [][]byte, document []byte) (_ []order.Member, err error) {
	last := g.begun[0]
	if len(earlier) > 0 {
		if last, err = epoch.Read(earlier[len(earlier)-1]); err != nil {
			return nil, err
		}
	}
	next, err := last.Next(document)
	switch {
	case err != nil:
		return nil, err
	case !bytes.Equal(document, epoch.Trim(document)):
		return nil, errors.New("the document is padded, and every checkpoint of its epoch would carry that")
	case next.Number < uint64(len(g.begun)) && next.Digest != g.begun[next.Number].Digest:
		return nil, fmt.Errorf("epoch %d is not the one in %s; keys of an earlier epoch may have forged it", next.Number, g.Dir)
	case next.Number == g.First.Number && !g.ServesIn(next):
		return nil, fmt.Errorf("another change became epoch %d, without this validator; propose it again", next.Number)
	}
	return g.members(next), nil
}

func (g guide) members(e *epoch.Epoch) (members []order.Member) {
	for i, v := range e.Validators {
		members = append(members, order.Member{Key: v.Key, Addr: cmp.Or(g.Settings.Routes[record.Validator(i)], v.Addr)})
	}
	return members
}

// newest returns the latest epoch on file in which this validator serves.
func (g guide) newest() *epoch.Epoch {
	if last := g.begun.Last(); g.ServesIn(last) {
		return last
	}
	return g.First
}

func (g guide) address() string { return g.newest().Validators[g.Settings.Self].Addr }

// contacts are for a log that has lost its data, or never had any, and so knows
// only the founders.
func (g guide) contacts() []string {
	addrs := slices.Clone(g.Settings.Contacts)
	for i, m := range g.members(g.newest()) {
		if len(m.Key) > 0 && i != int(g.Settings.Self) {
			addrs = append(addrs, m.Addr)
		}
	}
	return addrs
}

// keepEvidence saves a double signature where the operator can hand it on.
func (n *node) keepEvidence(evidence order.DoubleSignature) {
	n.metrics.doubleSignatures.Inc()
	path := filepath.Join(n.home.EvidenceDir(), fmt.Sprintf("validator-%d-%x.json", evidence.Member, evidence.Key[:4]))
	file, err := json.MarshalIndent(evidence, "", "  ")
	if err = cmp.Or(err, os.MkdirAll(n.home.EvidenceDir(), 0o755)); err == nil {
		err = durable.Replace(path, file, 0o644)
	}
	n.logger.Warn("evidence of a double signature; check it with tallyhall evidence", "file", path, "error", err)
}
