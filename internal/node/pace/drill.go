package pace

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A drill's hearings have about as many seats as those of a large network.
const (
	validators, committee = 40, 16
	questions, rounds     = 64, 5
	blockTime, mostBlocks = 500 * time.Millisecond, 100 * rounds
	app                   = "drill"
)

const template = `
name: drill
params: {threshold: number}
args: {incident: slug}
sources: '["http://a.example/" + args.incident, "http://b.example/" + args.incident, "http://c.example/" + args.incident]'
prompt: How long was it closed?
answer: {hours: number}
equivalence: {hours: {within: 2}}
award: 'answer.hours > params.threshold ? 100 : 0'
pays: every_time
`

// A drill plays the log and the validators for a hall of its own.
type drill struct {
	hall  *hall.Hall
	next  hall.Block
	said  [validators]record.Records // for the next block
	vote  record.Vote
	seats int
	took  time.Duration // in the hall
}

func newDrill() *drill {
	members := make([]hall.Member, validators)
	for v := range members {
		members[v] = hall.Member{Operator: fmt.Sprint(v), Family: fmt.Sprint(v)}
	}
	d, cfg := &drill{next: hall.Block{Height: 1, Time: time.Now()}}, hall.DefaultConfig(members)
	cfg.Committee, cfg.AppealWindow, cfg.Applications = committee, blockTime, []record.Application{{Name: app}}
	d.hall = must(hall.New(cfg, hall.Host{
		Archive: d, Serves: func(record.Validator) bool { return true },
		Host: accounts.Host{Signed: func(*record.Request, ed25519.PublicKey) bool { return true }},
	}))
	d.request(record.Publish, "", "", template)
	for i := range questions {
		d.request(record.Create, "", "drill", fmt.Sprintf(`[{"id": "p%d", "params": {"threshold": 48}}]`, i))
	}
	d.block()
	return d
}

// run returns the seats a second of its best round. The first warms the hall, and each is too short to be interrupted often.
func (d *drill) run() (best float64) {
	for range rounds {
		seats, took := d.round()
		best = max(best, float64(seats)/took.Seconds())
	}
	return best
}

// round takes some questions from their asking to their end.
func (d *drill) round() (seats int, took time.Duration) {
	for i := range questions {
		key := fmt.Sprintf("i%d-%d", d.next.Height, i)
		d.request(record.Ask, key, fmt.Sprint("p", i), fmt.Sprintf(`{"incident": %q}`, key))
	}
	d.seats, d.took = 0, 0
	d.block()
	for d.hall.Open() > 0 && d.next.Height < mostBlocks {
		d.block()
	}
	return d.seats, d.took
}

// Ended implements [hall.Archive]. No question is asked twice.
func (*drill) Ended(record.QuestionID, record.Digest) (same, ok bool) { return false, false }

func (d *drill) request(kind record.Kind, key, subject, body string) {
	d.said[0].Requests = append(d.said[0].Requests, record.Request{Kind: kind, App: app, Key: key, Subject: subject, Body: []byte(body)})
}

func (d *drill) block() {
	block := d.next
	for v, records := range d.said {
		batch := &record.Batch{From: record.Validator(v), Height: block.Height - 1, Records: records}
		block.Batches = append(block.Batches, record.Verified{Batch: batch})
	}
	began := time.Now()
	effects := d.hall.Apply(block)
	d.took += time.Since(began)

	clear(d.said[:])
	d.next = hall.Block{Height: block.Height + 1, Time: block.Time.Add(blockTime), Proposer: record.Validator(block.Height % validators)}
	if effects.NeedsSeal {
		d.next.Seals = []hall.Seal{{Height: block.Height, Seed: record.Hash("drill", record.Number(block.Height))}}
	}
	for _, duty := range effects.Duties {
		d.do(duty)
	}
}

func (d *drill) do(duty kernel.Duty) {
	said, salt := &d.said[duty.To], record.Salt{byte(duty.To)}
	switch duty.Kind {
	case kernel.Sit:
		if t := duty.Case.Template(); d.vote == nil {
			d.vote = t.PackVote(duty.Case.VoteOf(must(t.ParseAnswer([]byte(`{"hours": 12}`)))))
		}
		said.Commits = append(said.Commits, record.CommitTo(duty.Voter(duty.To), d.vote, salt))
	case kernel.Reveal:
		reveal := record.Reveal{Hearing: duty.Hearing, Salt: salt}
		if duty.Explain {
			reveal.Explanation = &record.Explanation{Evidence: []record.Evidence{{Passage: "It was closed for 12 hours."}}}
		}
		said.Reveals = append(said.Reveals, reveal)
		d.seats++
	}
}

// must is for what only this file's constants decide.
func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("pace: the drill must be sound: %v", err))
	}
	return v
}
