package liar

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	spamPrefix    = "spam-"
	spamAllowance = 10 // lost appeals an hour, as an ordinary application might have
)

// Applications returns those that a scenario's network must enrol for its spammers.
func Applications(s *scenario.Scenario) (apps []record.Application) {
	for _, name := range Appellants(s) {
		apps = append(apps, record.Application{Name: name, Key: spamKey(name).Public().(ed25519.PublicKey), Allowance: spamAllowance})
	}
	return apps
}

// Appellants names the spammers' applications, which every contract must allow to appeal.
func Appellants(s *scenario.Scenario) (names []string) {
	for v, role := range s.Cast() {
		if role.Liar == scenario.Spam {
			names = append(names, fmt.Sprint(spamPrefix, v))
		}
	}
	return names
}

func isSpam(app string) bool { return strings.HasPrefix(app, spamPrefix) }

func spamKey(app string) ed25519.PrivateKey {
	seed := record.Hash("spammer's key", []byte(app))
	return ed25519.NewKeyFromSeed(seed[:])
}

var forgery = bytes.Repeat([]byte{7}, ed25519.SignatureSize)

// Forged lets a simulation tell a spammer's forgeries without checking signatures.
func Forged(r *record.Request) bool { return bytes.Equal(r.Signature, forgery) }

// spam appeals every outcome, whether or not it has allowance left. Spammers
// share the outcomes out, since joining another's appeal would add no ballot.
// With each block it also sends junk and forgeries, and it pads the blocks that
// it proposes with replays.
func spam(l *Liar) conduct {
	app := fmt.Sprint(spamPrefix, l.self)
	key, spammers := spamKey(app), len(l.members[scenario.Spam])
	var heard []Entry
	return conduct{
		watch: func(news *News) {
			for i := l.rank; i < len(news.windows); i += spammers {
				id := news.windows[i].String()
				appeal := record.Request{Kind: record.Appeal, App: app, Key: fmt.Sprint(id, "-", news.height), Subject: id}
				appeal.Sign(l.network, key)
				l.lies.Requests = append(l.lies.Requests, appeal)
			}
			l.lies.Add(l.junk(news))
		},
		order: func(entries []Entry) []Entry {
			const replays = 64
			old := heard
			heard = slices.Clone(entries[:min(replays, len(entries))])
			return slices.Concat(entries, old, l.forgeries(entries))
		},
	}
}

// openedWindows returns the outcomes that a block made appealable. A high
// position means a busy contract, where an appeal holds up the most.
func openedWindows(effects hall.Effects) (ids []record.QuestionID) {
	opened := slices.DeleteFunc(slices.Clone(effects.Changed), func(q *hall.Question) bool { return !q.Appealable() || q.Disputed() })
	slices.SortStableFunc(opened, func(a, b *hall.Question) int { return cmp.Compare(b.Position, a.Position) })
	for _, q := range opened {
		ids = append(ids, q.ID)
	}
	return slices.Compact(ids)
}

// junk returns records that are well formed and that the hall must ignore: one
// of each kind that others just sent, and clients' requests both replayed and altered.
func (l *Liar) junk(news *News) (junk record.Records) {
	for _, batch := range news.batches {
		if l.role(batch.From) != scenario.Honest {
			continue
		}
		if len(junk.Requests) == 0 && len(batch.Requests) > 0 && batch.Requests[0].Kind == record.Ask {
			replay, forged := batch.Requests[0], batch.Requests[0]
			forged.Key, forged.Signature = forged.Key+"-forged", forgery
			junk.Requests = []record.Request{replay, forged}
		}
		if len(junk.Proposals) == 0 && len(batch.Proposals) > 0 {
			junk.Proposals = []record.Proposal{{Ballot: batch.Proposals[0].Ballot, Answer: []byte(`{"junk"`)}}
		}
	}
	// Votes go to a ballot that does not exist, as bad ones in its own would get it benched.
	nowhere := record.BallotID(1<<40 + news.height)
	junk.Commits = []record.Commit{{Ballot: nowhere}}
	junk.Reveals = []record.Reveal{{Ballot: nowhere, Vote: 9}}
	junk.Unables = []record.Unable{{Ballot: nowhere, Trouble: 9}}
	return junk
}

// forgeries returns entries that no node should open: noise, and a batch in another validator's name.
func (l *Liar) forgeries(entries []Entry) []Entry {
	roll := dice.New(l.scenario.Seed).For("forgeries").Nth(int(l.self)).Nth(len(entries))
	stolen := record.Batch{From: record.Validator(roll.Below(len(l.cast))), Hello: true}
	stolen.Nonces = []record.Nonce{record.Nonce([]byte(roll.Slug()))}
	return []Entry{
		{Raw: bytes.Repeat([]byte(roll.Slug()), 100)},
		{Raw: stolen.Sign(l.network, spamKey("nobody"))},
	}
}
