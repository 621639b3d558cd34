package replica

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
)

var (
	restartsFrom  = flag.Int("restarts.from", 0, "the first seed of the test of restarts")
	restartsSeeds = flag.Int("restarts.n", 3, "how many logs the test of restarts tries")
	retraceEvery  = flag.Int("restarts.retrace", 137, "after how many blocks that test recovers a copy of the network, as if it had diverged")
)

const restartsTemplate = `
name: %s
about: For tests.
params: {threshold: int, payout: int, cover: int, place: slug}
args: {incident: {type: slug, default: latest}}
sources: '["http://a.example/" + params.place + "/" + args.incident, "http://b.example/" + params.place + "/" + args.incident]'
prompt: When did the closure begin, and how long has it lasted?
answer: {began: time, hours: int%s}
equivalence: {began: {within: 10s}, hours: {within: 2}%s}
award: 'answer.hours > 2 * params.threshold ? 2 * params.payout : answer.hours > params.threshold ? params.payout : 0'
incident: {began: began, within: 60s}
state: {paid_so_far: {type: int, initial: 0}}
settle:
  pay: math.least(award, math.greatest(params.cover - state.paid_so_far, 0))
  state: {paid_so_far: state.paid_so_far + paid}
%s
`

// A fragileNode follows the log on a disk of its own, saves only some checkpoints, and loses power now and then.
type fragileNode struct {
	*Replica
	disk    *vfs.MemFS
	db      *store.Store
	pending *Checkpoint // sealed, and saved some blocks later
}

// memoryArchive serves a hall that has no disk.
type memoryArchive map[record.QuestionID]*certificate.Question

func (a memoryArchive) Ended(id record.QuestionID, request record.Digest) (same, ok bool) {
	if q := a[id]; q != nil {
		return q.Request == request, true
	}
	return false, false
}

// Random logs with long windows, appeals, parked questions, quarantines, watches, sweeps, and policies that expire and are renewed.
// These must agree after every block: a node that never stops; nodes that crash, or take a peer's checkpoint and shelf; and a
// hall whose shelf is in memory. A snapshot must also be the same however late it is encoded.
func TestNodesAgreeHoweverTheyRestart(t *testing.T) {
	for seed := *restartsFrom; seed < *restartsFrom+*restartsSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			followAndRestart(t, uint64(seed))
		})
	}
}

func followAndRestart(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 2))
	one := func(choices ...int) int { return choices[r.IntN(len(choices))] }
	s := newStory(t).patient(time.Duration(one(2, 5, 25, 60)) * time.Second)
	s.genesis.CheckpointEvery = time.Duration(one(5, 11, 40)) * time.Second
	s.genesis.Hall.Patience, s.genesis.Hall.MaxAge = time.Duration(one(20, 90))*time.Second, time.Duration(one(0, 0, 10))*time.Second
	s.genesis.Hall.MaxOpen, s.genesis.Hall.Steering.MostLive = one(12, 1000, 1000), one(1, 2, 150)
	s.Replica = s.open(s.disk)

	open := func(disk *vfs.MemFS) *fragileNode {
		db, err := store.Open(disk, "store")
		s.must(err)
		replica, err := Open(s.network, s.genesis, 0, db)
		s.must(err)
		return &fragileNode{Replica: replica, disk: disk, db: db}
	}
	nodes := []*fragileNode{open(vfs.NewCrashableMem()), open(vfs.NewCrashableMem())}
	defer func() {
		for _, n := range nodes {
			n.db.Close()
		}
	}()
	ended := memoryArchive{}
	plain, err := hall.New(s.genesis.Hall, hall.Host{
		Host: accounts.Host{Signed: func(*record.Request, ed25519.PublicKey) bool { return true }}, Archive: ended, Serves: func(v record.Validator) bool { return v == 0 },
	})
	s.must(err)

	now, keys := time.Unix(1_800_000_000, 0).UTC(), 0
	at := func(seconds int) string { return now.Add(time.Duration(seconds) * time.Second).Format(time.RFC3339) }
	var requests []record.Request
	var orders [validators][]record.Request
	send := func(kind record.Kind, subject, format string, args ...any) {
		keys++
		key := fmt.Sprint("k", keys)
		if kind == record.Publish {
			key = ""
		}
		requests = append(requests, s.request(kind, key, subject, fmt.Sprintf(format, args...)))
	}
	templates := []string{"plain", "ordered", "worded"}
	send(record.Publish, "", restartsTemplate, "plain", "", "", "")
	send(record.Publish, "", restartsTemplate, "ordered", "", "", "order: submission\nappeal_window: 30s")
	send(record.Publish, "", restartsTemplate, "worded", ", cause: text", ", cause: {principle: They name the same cause.}", "")

	policies, pages, trouble := 0, map[string]string{}, ""
	policy := func() string { return fmt.Sprint("p", r.IntN(max(policies, 1))) }
	incident := func() string { return []string{"latest", "latest", "i1", "i2", "i3"}[r.IntN(5)] }
	act := func() {
		switch x := r.IntN(100); {
		case x < 6 || policies == 0:
			send(record.Create, templates[r.IntN(3)], `[{"id":"p%d","params":{"threshold":%d,"payout":10,"cover":%d,"place":"x%d"},"cover":{"from":%q,"until":%q}%s}]`,
				policies, one(24, 48), one(25, 1000), r.IntN(2), at(-300), at(one(-5, 20, 100, 5000)), []string{"", `,"watch":{"every":"7s"}`}[r.IntN(2)])
			policies++
		case x < 40:
			send(record.Ask, policy(), `{"incident":%q}`, incident())
		case x < 52:
			var ids []string
			for _, q := range slices.AppendSeq(slices.Collect(plain.InMemory), plain.AllShelved()) {
				if q.Status == certificate.Accepted {
					ids = append(ids, q.ID.String())
				}
			}
			if slices.Sort(ids); len(ids) > 0 {
				send(record.Appeal, ids[r.IntN(len(ids))], "")
			}
		case x < 66:
			pages[incident()] = []string{fmt.Sprintf(`{"began":%q,"hours":%d,"cause":"gale"}`, at(-r.IntN(200)), one(10, 30, 53, 100)), "no-pages"}[one(0, 0, 0, 1)]
		case x < 70:
			send(record.Amend, policy(), `{"params":{"payout":%d},"until":%q}`, one(5, 20), at(one(10, 200)))
		case x < 75:
			send(record.Renew, policy(), `{"until":%q}`, at(one(30, 9000)))
		case x < 77:
			send(record.Cancel, policy(), `{}`)
		case x < 81:
			send(record.Watch, policy(), "%s", []string{"null", `{"every":"5s"}`, `{"every":"20s"}`}[r.IntN(3)])
		case x < 85:
			send(record.AskAll, policy(), `{"incident":%q}`, incident())
		case x < 88:
			action, target := []record.OrderAction{record.Quarantine, record.Release, record.Release}[r.IntN(3)], fmt.Sprint("p", r.IntN(2))
			for v := range record.Validator(validators) {
				body := record.OrderBody{Validator: v, Action: action, Target: target, Serial: plain.Books().Serial(action, target)}
				orders[v] = append(orders[v], record.Request{Kind: record.Order, Body: body.Encode()})
			}
		case x < 92:
			trouble = []string{"", "", "", "no-model", "divided"}[r.IntN(5)]
		case x < 93:
			now = now.Add(time.Duration(one(30, 900)) * time.Second)
		}
	}
	votes := func() (entries [][]byte) {
		for v, secret := range s.secrets {
			records := record.Records{Requests: orders[v], Health: []record.Health{{}}}
			orders[v] = nil
			for _, link := range s.Unsealed() {
				records.Shares = append(records.Shares, secret.Sign(s.network, link.Height, link.Root))
			}
			if trouble == "no-model" {
				records.Health[0].Trouble = record.NoModel
			}
			for _, d := range s.hall.Duties(record.Validator(v)) {
				args := struct{ Incident string }{"latest"}
				_ = json.Unmarshal(d.Asker.Submission.Args, &args)
				page, salt := pages[args.Incident], record.Salt{byte(v)}
				if page == "" || trouble == "divided" && v%2 == 1 {
					page = `{"began":"2027-01-15T07:59:00Z","hours":3,"cause":"fog"}`
				}
				switch {
				case r.IntN(8) == 0:
				case d.Kind == kernel.Reveal:
					records.Reveals = append(records.Reveals, record.Reveal{
						Hearing: d.Hearing, Salt: salt, Tokens: record.Tokens{Input: uint64(r.IntN(9000))},
						Explanation: &record.Explanation{Evidence: []record.Evidence{{Passage: strings.Repeat("x", v)}}},
					})
				case trouble == "no-model":
				case page == "no-pages":
					records.Excuses = append(records.Excuses, record.Excuse{Hearing: d.Hearing, Trouble: record.NoPages})
				case d.Offered != nil:
					records.Commits = append(records.Commits, record.CommitTo(d.Voter(d.To), record.Vote{byte(one(0, 1, 1, 1))}, salt))
				default:
					said, err := d.Case.Template().ParseAnswer([]byte(page))
					s.must(err)
					records.Commits = append(records.Commits, record.CommitTo(d.Voter(d.To), d.Case.Template().PackVote(d.Case.VoteOf(said)), salt))
				}
			}
			entries = append(entries, s.entry(v, records))
		}
		return entries
	}

	var states [][]byte // of the node that never stops, by height
	follow := func(n *fragileNode, late bool) {
		for _, raw := range s.log[n.Now().Height:] {
			block := n.Inspect(raw)
			if late {
				block, err = n.InspectLate(raw)
				s.must(err)
			}
			applied, err := n.Apply(block)
			s.must(err)
			if root, sealed := s.roots[raw.Height]; sealed != (applied.Sign != nil) || sealed && applied.Sign.Root != root {
				t.Fatalf("height %d has another root", raw.Height)
			}
			if !bytes.Equal(snapshotOf(n.hall), states[raw.Height-1]) {
				t.Fatalf("height %d has another state", raw.Height)
			}
			if applied.Checkpoint != nil && r.IntN(3) > 0 {
				n.pending = applied.Checkpoint
			}
			if n.pending != nil && r.IntN(3) == 0 {
				s.must(n.Save(n.pending))
				n.pending = nil
			}
		}
	}
	var frozen iter.Seq[[]byte]
	var frozenAt, restarts, adoptions, paid int
	var most kernel.Census
	asked := map[uint64][]record.QuestionID{} // by height
	for height := 1; height <= 400; height++ {
		for range one(0, 1, 1, 4) * min(height-1, 1) {
			act()
		}
		entries := votes()
		if len(requests) > 0 {
			entries, requests = append(entries, s.carry(requests...)), nil
		}
		now = now.Add(time.Second)
		s.log = append(s.log, order.Block{Height: uint64(height), Time: now, Proposer: height % validators, Entries: entries})
		applied, err := s.Apply(s.Inspect(s.log[height-1]))
		s.must(err)
		if applied.Sign != nil {
			s.roots[applied.Sign.Height] = applied.Sign.Root
		}
		if applied.Checkpoint != nil {
			s.must(s.Save(applied.Checkpoint))
		}
		states = append(states, snapshotOf(s.hall))
		for _, reply := range applied.Effects.Replies {
			if reply.Kind == record.Ask && reply.Refusal == nil {
				asked[uint64(height)] = append(asked[uint64(height)], reply.Question)
			}
		}
		if height%*retraceEvery == 0 {
			s.checkRetracing(asked)
		}

		effects := plain.Apply(applied.Block)
		for _, q := range effects.Ended {
			ended[q.ID] = q
			paid += int(min(q.Paid, 1))
		}
		if want := applied.Effects; !bytes.Equal(record.Encode(effects.Ended), record.Encode(want.Ended)) || !reflect.DeepEqual(effects.Replies, want.Replies) ||
			len(effects.Duties) != len(want.Duties) || len(effects.Notices) != len(want.Notices) || plain.Census() != s.hall.Census() {
			t.Fatalf("at height %d, a hall whose shelf is in memory went another way", height)
		}
		checkSums(t, s.hall)
		c := plain.Census()
		most = kernel.Census{Disputed: max(most.Disputed, c.Disputed), Checks: max(most.Checks, c.Checks), Shelved: max(most.Shelved, c.Shelved), Parked: max(most.Parked, c.Parked)}

		if frozen == nil {
			frozen, frozenAt = s.hall.Freeze(), height
		} else if r.IntN(6) == 0 {
			if !bytes.Equal(bytes.Join(slices.Collect(frozen), nil), states[frozenAt-1]) {
				t.Fatalf("the snapshot of height %d had changed by height %d", frozenAt, height)
			}
			frozen = nil
		}

		for i, n := range nodes {
			follow(n, false)
			if r.IntN(4) == 0 { // Readers leave hints on the shelf that other nodes lack.
				for range n.hall.AllShelved() {
				}
				for range n.hall.Books().Watches("app", "") {
				}
				for range n.hall.ShelvedOn(policy(), kernel.Stub{}) {
				}
			}
			if r.IntN(25) > 0 {
				continue
			}
			if saved, _ := s.store.Shelf.Saved(); r.IntN(3) == 0 && saved > 0 {
				adoptCheckpoint(s, n)
				adoptions++
			} else if r.IntN(2) == 0 {
				s.must(n.db.Flush())
			}
			disk := n.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: one(0, 50, 100), RNG: r})
			n.db.Close()
			nodes[i], restarts = open(disk), restarts+1
			follow(nodes[i], r.IntN(2) == 0)
		}
	}
	want, err := s.History(0, 10000, true)
	s.must(err)
	digest := s.digest()
	for _, n := range nodes {
		if got, _ := n.History(0, 10000, true); !reflect.DeepEqual(got, want) || n.digest() != digest {
			t.Error("in the end, the history or the shelf differs")
		}
	}
	t.Logf("%d restarts, %d from a peer; %d ended, %d paid; %d of %d policies expired; at most %+v",
		restarts, adoptions, len(ended), paid, policies-plain.Books().InMemory(), policies, most)
}

// adoptCheckpoint gives a node the story's own checkpoint and shelf, as a peer would.
func adoptCheckpoint(s *story, n *fragileNode) {
	saved, view, err := s.store.OpenState()
	s.must(err)
	defer saved.Close()
	defer view.Close()
	whole, err := s.store.Checkpoint()
	s.must(err)
	label, err := ReadLabel(saved)
	s.must(err)
	arrival, err := n.db.Shelf.Receive(label.Height, label.Shelf)
	s.must(err)
	for piece, err := view.Next(); piece != nil || err != nil; piece, err = view.Next() {
		s.must(err)
		s.must(arrival.Take(piece))
	}
	s.must(arrival.Close())
	s.must(n.db.AdoptCheckpoint(label.Height, whole))
}
