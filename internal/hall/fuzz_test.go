package hall_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// FuzzHall lets every validator say anything, in any order, and then has them
// all turn honest. The stage checks the promises and a restored twin after each
// block, and every question must end. Scripts shrink slowly, so fuzz it with
// -fuzzminimizetime=0.
func FuzzHall(f *testing.F) {
	for seed := range byte(24) {
		script := make([]byte, 1500)
		rand.NewChaCha8([32]byte{seed}).Read(script)
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		t.Parallel()
		c := &chaos{script: script[:min(len(script), 4000)]}
		cfg := configFor(t, pick(c, "ladder", "plain", "no-bench"), pick(c, 4, 7, 13, 40))
		cfg.Committee, cfg.MaxRounds, cfg.MaxAppeals = pick(c, 5, 1, 3), pick(c, 12, 2), pick(c, 2, 0)
		cfg.AppealWindow, cfg.OutageLimit, cfg.MaxOpen = pick(c, 2*time.Second, 0), 5*time.Second, 8
		for v := range cfg.Members {
			cfg.Members[v].Family = fmt.Sprint(v % 2)
		}
		c.crowd = newCrowd(newStage(t, cfg))
		c.create("queue", 1500, map[string]string{"order": "submission", "audit": "all", "floor": "two_thirds"})
		c.mind, c.twinned = c.whim, true
		for len(c.script) > 0 {
			c.act()
		}

		c.mind = func(d hall.Duty) choice { return reads(d, 53) }
		clear(c.stopped)
		c.proposers = len(cfg.Members)
		c.next.Seals = append(c.held, c.next.Seals...)
		c.step()
		c.finish()
	})
}

// chaos takes each of its decisions from the next byte of a script.
type chaos struct {
	*crowd
	script []byte
	held   []hall.Seal
}

func (c *chaos) upTo(n int) int {
	if len(c.script) == 0 {
		return 0
	}
	b := c.script[0]
	c.script = c.script[1:]
	return int(b) % n
}

func pick[T any](c *chaos, options ...T) T { return options[c.upTo(len(options))] }

func (c *chaos) bytes() []byte {
	n := min(c.upTo(40), len(c.script))
	defer func() { c.script = c.script[n:] }()
	return c.script[:n]
}

func (c *chaos) answer() string {
	return pick(c, hours(53), hours(53), hours(12), hours(48.5), `{"inconclusive":"sources_conflict"}`, hours("1e999"), "{")
}

// whim agrees more often than not, or no question would get far.
func (c *chaos) whim(hall.Duty) choice {
	switch c.upTo(16) {
	case 0:
		return choice{unable: record.Trouble(c.upTo(6))}
	case 1:
		return choice{answer: c.answer(), vote: record.Agree, withhold: true}
	case 2, 3:
		return choice{answer: c.answer(), vote: record.Vote(c.upTo(5))}
	}
	return choice{answer: c.answer(), vote: record.Agree}
}

func (c *chaos) act() {
	v := record.Validator(c.upTo(len(c.cfg.Members) + 1)) // one too many
	id := c.hall.LastBallot + 1 - record.BallotID(c.upTo(5))
	key := fmt.Sprint("q", c.upTo(16))
	switch c.upTo(20) {
	case 0, 1:
		c.ask(key, pick(c, "kessa", "queue"), pick(c, "{}", "{}", "{}", `{"page":0}`, "["))
	case 2, 3:
		if n := len(c.questions); n > 0 {
			c.request(appealOf(pick(c, "claimant", "insurer"), key, c.questions[c.upTo(n)].ID))
		}
	case 4:
		c.request(record.Request{Kind: record.Kind(c.upTo(7)), App: "insurer", Key: key, Subject: pick(c, "kessa", ""), Body: c.bytes()})
	case 5:
		evidence := []record.Evidence{{Source: uint8(c.upTo(4)), Passage: string(c.bytes())}}
		c.say(v, record.Records{Proposals: []record.Proposal{{Ballot: id, Answer: []byte(c.answer()), Evidence: evidence}}})
	case 6:
		c.commit(v, id, record.Commitment{byte(c.upTo(2))})
	case 7:
		c.reveal(v, record.Reveal{Ballot: id, Vote: record.Vote(c.upTo(5)), Dissent: &record.Dissent{Answer: c.bytes()}})
	case 8:
		for v := range record.Validator(len(c.cfg.Members)) {
			c.say(v, record.Records{Unables: []record.Unable{{Ballot: id, Trouble: record.NoModel}}})
		}
	case 9:
		c.send(record.Batch{From: v, Height: uint64(c.upTo(256)), Hello: true, Records: record.Records{Nonces: make([]record.Nonce, c.upTo(2))}})
	case 10:
		c.stopped[v] = !c.stopped[v]
	case 11:
		c.now = c.now.Add(pick(c, time.Hour, -time.Hour, 3*time.Second))
		c.proposers = 1 + c.upTo(len(c.cfg.Members))
	case 12: // a proposer holds seals back, or lets them through
		c.held, c.next.Seals = c.next.Seals, c.held
	case 13: // a restarted validator takes up its duties again
		c.work(c.hall.Duties(v))
	case 14: // a proposer drops some batches
		c.next.Batches = c.next.Batches[min(c.upTo(8), len(c.next.Batches)):]
	default:
		c.step()
	}
}
