//go:build linux

package sim

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/liar"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/scenarios"
)

// These are off since they need logs that another commit has recorded. Give them when the hall is rewritten; see journal/oracle.md.
var (
	oracleDir    = flag.String("oracle", "", "the directory of logs that another commit's hall has judged")
	oracleRecord = flag.Bool("record-oracle", false, "record those logs, with this commit as the oracle")
	oracleShow   = flag.Uint64("show-block", 0, "print what the hall makes of this block")
)

// oracleRuns are the scenarios of the oracle's logs. Those whose names begin with "full" take minutes.
func oracleRuns() map[string]*scenario.Scenario {
	sized := func(name string, validators int, rate float64, duration time.Duration) *scenario.Scenario {
		return must(parse(string(scenarios.Source(name))).With(scenario.Overrides{Validators: validators, Rate: rate, Duration: duration}))
	}
	const s = time.Second
	return map[string]*scenario.Scenario{
		"peak": sized("peak", 400, 120, 45*s), "third": sized("third", 100, 100, 40*s), "appeals": sized("appeals", 100, 100, 40*s),
		"outage": sized("outage", 40, 8, 0), "faults": sized("faults", 40, 20, 0), "overload": sized("overload", 20, 0, 70*s),
		"book": sized("book", 40, 60, 90*s), "wronged": sized("wronged", 40, 30, 40*s), "thrifty": sized("thrifty", 40, 40, 40*s),
		"watches": parse(everything), "epochs": parse(everything),
		"full-peak": sized("peak", 400, 0, 45*s),
	}
}

// A judgedLog is a log in the form that it has on the wire, with what the oracle made of each block.
type judgedLog struct {
	Config hall.Config
	Blocks []judgedBlock
}

type judgedBlock struct {
	Height   uint64
	Time     time.Time
	Proposer record.Validator
	Entries  [][]byte
	Seals    []hall.Seal
	Change   *hall.Change
	Digests  [len(aspects)]record.Digest
}

// aspects are all that callers see of a block. None depends on how the hall holds or saves its state.
var aspects = [...]string{"replies", "duties", "the order of duties", "notices", "results", "vote records", "watches' checks", "clock and census", "standings"}

// A hall that is restored from its own snapshots along the way does as one that never was. With -oracle, that other hall is another commit's.
func TestTheHallDoesAsItsOracle(t *testing.T) {
	if *oracleDir == "" {
		judgeLog(t, "watches", parse(recorded)).compare(t)
		return
	}
	for name, s := range oracleRuns() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := filepath.Join(*oracleDir, name+".log")
			if *oracleRecord {
				saveGob(file, judgeLog(t, name, s))
				return
			}
			loadGob[judgedLog](file).compare(t)
		})
	}
}

func judgeLog(t *testing.T, name string, s *scenario.Scenario) *judgedLog {
	o := options()
	st := newStage(s, o)
	log := &judgedLog{Config: st.config()}
	o.tap = func(block hall.Block) hall.Block {
		if name == "watches" && block.Height%8 == 0 && block.Height < 200 {
			p := &st.traffic.Policies[int(block.Height/8)%len(st.traffic.Policies)]
			batch := &record.Batch{Height: block.Height - 1}
			batch.Requests = []record.Request{{Kind: record.Watch, App: p.Owner, Key: fmt.Sprint("watch-", block.Height), Subject: p.ID, Body: []byte(`{"every": "5s"}`)}}
			block.Batches = append(block.Batches, record.Verified{Batch: batch})
		}
		if name == "epochs" && block.Height%60 == 0 {
			block.Change = &hall.Change{Config: log.Config, NewKeys: []record.Validator{record.Validator(block.Height / 60)}}
		}
		log.Blocks = append(log.Blocks, onTheWire(block))
		return log.Blocks[len(log.Blocks)-1].open()
	}
	must(Run(t.Context(), s, o))
	log.replay(len(log.Blocks), func(b *judgedBlock, digests [len(aspects)]record.Digest) { b.Digests = digests })
	return log
}

func onTheWire(block hall.Block) judgedBlock {
	b := judgedBlock{Height: block.Height, Time: block.Time, Proposer: block.Proposer, Seals: block.Seals, Change: block.Change}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for _, batch := range rebatch(block.Batches) {
		batch.Requests = slices.Clone(batch.Requests)
		for i := range batch.Requests {
			if r := &batch.Requests[i]; len(r.Signature) == 0 {
				r.Signature = make([]byte, ed25519.SignatureSize)
			}
		}
		b.Entries = append(b.Entries, batch.Sign(record.Network{}, key))
	}
	return b
}

func (b *judgedBlock) open() hall.Block {
	block := hall.Block{Height: b.Height, Time: b.Time, Proposer: b.Proposer, Seals: b.Seals, Change: b.Change}
	for _, entry := range b.Entries {
		if batch, err := record.Peek(entry); err == nil { // or else it is a liar's
			block.Batches = append(block.Batches, record.Verified{Batch: batch})
		}
	}
	return block
}

func (l *judgedLog) compare(t *testing.T) {
	const restores = 4
	seen := l.replay(len(l.Blocks)/(2*restores), func(b *judgedBlock, digests [len(aspects)]record.Digest) {
		var differing []string
		for i, aspect := range aspects {
			if digests[i] != b.Digests[i] {
				differing = append(differing, aspect)
			}
		}
		if differing != nil {
			t.Fatalf("block %d of %d is the first that differs, in %q; the hall is restored after every %d", b.Height, len(l.Blocks), differing, len(l.Blocks)/(2*restores))
		}
	})
	t.Logf("%d blocks are the same: %+v", len(l.Blocks), seen)
}

type effectCounts struct{ duties, notices, results, checks int }

// replay gives the log to a hall, which it restores from a snapshot after every so many blocks.
func (l *judgedLog) replay(restoreEvery int, judged func(*judgedBlock, [len(aspects)]record.Digest)) (seen effectCounts) {
	ended := endings{}
	host := hall.Host{
		Archive: ended, Serves: func(record.Validator) bool { return true },
		Host: accounts.Host{Signed: func(r *record.Request, _ ed25519.PublicKey) bool { return !liar.Forged(r) }},
	}
	h := must(hall.New(l.Config, host))
	for i := range l.Blocks {
		b := &l.Blocks[i]
		effects := h.Apply(b.open())
		for _, q := range effects.Ended {
			ended[q.ID] = q.Request
		}
		seen = effectCounts{seen.duties + len(effects.Duties), seen.notices + len(effects.Notices), seen.results + len(effects.Ended), seen.checks + len(effects.Checked)}
		var digests [len(aspects)]record.Digest
		for aspect, text := range describe(h, effects) {
			digests[aspect] = sha256.Sum256(text)
			if b.Height == *oracleShow {
				fmt.Fprintf(os.Stdout, "== %s\n%s", aspects[aspect], text)
			}
		}
		judged(b, digests)
		if (i+1)%restoreEvery == 0 {
			var snapshot []byte
			for piece := range h.Freeze() {
				snapshot = append(snapshot, piece...)
			}
			h = must(hall.Restore(h.Config(), host, snapshot))
		}
	}
	return seen
}

// describe returns a text for each of the aspects.
func describe(h *hall.Hall, e hall.Effects) [len(aspects)][]byte {
	var replies, order, notices, results, records, checks, standings []byte
	for _, r := range e.Replies {
		replies = fmt.Appendf(replies, "%v %v %v %v %v %v %v\n", r.Request, r.Kind, r.Question, r.Bound, r.Until, r.Accepted, r.Refusal)
	}
	for _, d := range e.Duties {
		order = fmt.Appendln(order, d.Hearing, uint8(d.Kind), uint16(d.To))
	}
	for _, n := range view.AppendNotices(nil, h, e) {
		notices = fmt.Appendf(notices, "%q\n", record.Encode(n))
	}
	for _, q := range e.Ended {
		results = fmt.Appendf(results, "%v %q\n", q.ID, record.Encode(view.Result(q, record.Digest{})))
		records = fmt.Appendf(records, "%v %x\n", q.ID, record.Encode(q))
	}
	for _, q := range e.Checked {
		checks = fmt.Appendf(checks, "%v %x\n", q.ID, record.Encode(q))
	}
	for v, s := range h.Validators() {
		if s.Away || s.Benched {
			standings = fmt.Appendln(standings, v, "away", s.Away, "benched", s.Benched)
		}
	}
	c := h.Census()
	census := fmt.Appendln(nil, e.Now.Height, e.Now.Clock, e.Now.Unix, e.NeedsSeal, h.Shut(), c.Pending, c.Accepted, c.Disputed, c.Checks, c.Shelved, c.Parked)
	return [...][]byte{replies, describeDuties(e.Duties), order, notices, results, records, checks, census, standings}
}

func describeDuties(duties []kernel.Duty) (text []byte) {
	var last record.HearingID
	for _, d := range slices.SortedStableFunc(slices.Values(duties), func(a, b kernel.Duty) int {
		return cmp.Or(cmp.Compare(a.Hearing, b.Hearing), cmp.Compare(a.To, b.To))
	}) {
		if d.Kind == kernel.Sit && d.Hearing != last {
			last = d.Hearing
			text = fmt.Appendf(text, "hearing %d on %x for %v, drawn by %x: %v\n", d.Hearing, d.Subject.Key, d.Asker.ID, record.Encode(d.Draw), []any{
				d.Called, d.Appeal, d.Stage, d.Offered, d.Thrifty, d.Early, d.LinksDue, d.Relied, d.Read, d.Contested, d.Rumoured, d.Recalled, d.Quiet, d.TooEarly, d.Repeat, d.Report.IsZero(), d.OldText.IsZero(),
			})
		}
		text = fmt.Appendf(text, "%d %d to %d: %q %q %t %t %x %x\n", d.Hearing, d.Kind, d.To, d.Payer, d.Guests, d.Spare, d.Explain, d.Commitment[:], d.Hidden)
	}
	return text
}
