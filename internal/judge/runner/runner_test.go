package runner

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

type webFunc func(url string) source.Page

func (w webFunc) Read(_ context.Context, r source.Request) source.Page { return w(r.URL) }

// sitting returns a runner that has been called to one hearing, and what it sends.
func sitting(t *testing.T, web Web, m Model) (*Runner, chan record.Records) {
	return assigned(t.TempDir(), web, m, kernel.Duty{Kind: kernel.Sit})
}

func assigned(dir string, web Web, m Model, duty kernel.Duty) (*Runner, chan record.Records) {
	sent := make(chan record.Records, 16)
	d := New(judge.Config{Slots: 16}, web, m, notebookIn(dir), func(r record.Records) {
		if r.Len() > 1 || !slices.Equal(r.Health, []record.Health{{Slots: 16}}) { // which every judge begins with
			sent <- r
		}
	})
	duty.Matter = &kernel.Matter{Hearing: 7, Case: must(must(delays.Bind(nil)).Ask(nil)), Asker: new(certificate.Question), Thrifty: true}
	d.Assign(1, []kernel.Duty{duty})
	return d, sent
}

func TestASeatCommitsThroughABusyAndCarelessProvider(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		var calls atomic.Int32
		var probes atomic.Uint64
		d, sent := sitting(t,
			webFunc(func(url string) source.Page { return source.Page{URL: url, Outcome: source.Read, Text: page} }),
			modelFunc(func(r model.Request) (string, error) {
				if strings.Contains(r.Instructions+r.Material, "It is a greeting.") { // If a failure is the last that it heard, the judge probes its model.
					probes.Add(1)
					return "true", nil
				}
				switch calls.Add(1) {
				case 1:
					return "", model.ErrBusy
				case 2:
					return whole[:20], nil
				}
				return whole, nil
			}))
		ctx, stop := context.WithCancel(t.Context())
		defer func() { stop(); <-d.stopped }()
		go d.Run(ctx)

		said := <-sent
		for len(said.Commits) == 0 && len(said.Health) == said.Len() { // The refusal changes the slots that it reports.
			said = <-sent
		}
		vote := Opened(said.Commits[0], record.Voter{Hearing: 7})
		if answer := must(must(must(delays.Bind(nil)).Ask([]byte("{}"))).RuleVote(must(delays.UnpackVote(vote)), nil, true)).Shown; !strings.Contains(answer.String(), `"minutes":90`) {
			t.Errorf("it committed to %s", answer)
		}
		synctest.Wait()
		if c := d.Counts(); c.Votes != 1 || c.VoteTime <= 0 {
			t.Errorf("it counted %d votes, which took %v", c.Votes, c.VoteTime)
		}
		if c := d.Counts(); c.Fetches != 3 || c.Busy != 1 || c.Malformed != 1 || probes.Load() > 1 || c.PagesRead != c.Calls-1-probes.Load() || c.InputTokens != 100*c.Calls {
			t.Errorf("got %+v", c)
		}
	})
}

// hanging answers two calls, and holds every other until it is cancelled.
type hanging struct{ calls atomic.Int32 }

func (m *hanging) Complete(ctx context.Context, _ model.Request) (model.Reply, error) {
	if m.calls.Add(1) > 2 {
		<-ctx.Done()
		return model.Reply{}, ctx.Err()
	}
	time.Sleep(time.Second)
	return model.Reply{Text: whole, Tokens: model.Tokens{Input: 1}}, nil
}

func TestACancelledCallIsBilledForItsPromptAndIsNoError(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		web := webFunc(func(url string) source.Page { return source.Page{URL: url, Outcome: source.Read, Text: page} })
		d := New(judge.Config{Slots: 3}, web, new(hanging), notebookIn(t.TempDir()), func(record.Records) {})
		ctx, stop := context.WithCancel(t.Context())
		defer func() { stop(); <-d.stopped }()
		go d.Run(ctx)

		for stage := 1; stage <= 2; stage++ { // The first appeal leaves a call running, whose slot the second needs.
			matter := &kernel.Matter{Hearing: record.HearingID(stage), Case: must(must(delays.Bind(nil)).Ask(nil)), Asker: new(certificate.Question), Appeal: true, Stage: stage}
			d.Assign(1, []kernel.Duty{{Kind: kernel.Sit, Matter: matter}})
			time.Sleep(2 * time.Second)
		}
		c := d.Counts()
		if c.Votes != 1 || c.Calls != 3 || c.Cancelled != 1 || c.CallErrors != 0 || c.PagesRead != 3 || c.InputTokens < uint64(len(page)/4) {
			t.Errorf("got %+v", c)
		}
	})
}

func TestStoppingReportsNoFailureAndHoldsUpNobody(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	d, sent := sitting(t, webFunc(func(url string) source.Page {
		stop()
		return source.Failed(url, source.BotWall, "")
	}), nil)
	d.Run(ctx)
	for range maxEvents + 1 {
		d.Assign(2, nil)
	}
	if len(sent) > 0 {
		t.Errorf("sent %+v", <-sent)
	}
}

// Opened returns the vote of a runner whose secret is all zeros.
func Opened(c record.Commit, voter record.Voter) record.Vote {
	salt, _ := c.FindSalt([32]byte{}, voter)
	vote, _ := c.Open(voter, salt)
	return vote
}

// Find is for the tests of a whole seat, which are outside the package.
func (n *Notebook) Find(hearing record.HearingID, c record.Commitment) *judge.Grounds {
	return n.find(hearing, c)
}
