package outside

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/node"
)

// A forgery is a true transcript, and the means to plant a lie in it.
type forgery struct {
	*Transcript
	t *testing.T
}

// first returns the first exchange of a kind whose reply has all these texts.
func (f forgery) first(kind Kind, texts ...string) *Exchange {
	for _, e := range f.Exchanges {
		if e.Kind == kind && !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(e.Reply, text) }) {
			return e
		}
	}
	f.t.Fatalf("no %s has %q", kind, texts)
	return nil
}

// later repeats an exchange after all others.
func (f forgery) later(e *Exchange) *Exchange {
	again := *e
	again.Sent = f.Exchanges[len(f.Exchanges)-1].Got + 1
	again.Got = again.Sent + 1
	f.Exchanges = append(f.Exchanges, &again)
	return &again
}

func (f forgery) drop(unwanted func(*Exchange) bool) {
	f.Exchanges = slices.DeleteFunc(f.Exchanges, unwanted)
}

func edit(e *Exchange, pattern, with string) {
	e.Reply = regexp.MustCompile(pattern).ReplaceAllString(e.Reply, with)
}

const (
	isPending  = `"status":"pending"`
	isAccepted = `"status":"accepted"`
	isFinal    = `"status":"final"`
	isPaid     = `"paid":1000`
)

var lies = []struct {
	name   string
	breaks Promise
	plant  func(forgery)
}{
	{"404 after the end", NeverLost, func(f forgery) { f.later(f.first(Read, isFinal)).Status = 404 }},
	{"acknowledged and never heard of again", NeverLost, func(f forgery) { edit(f.later(f.first(Ask, isPending)), `"id":"..`, `"id":"zz`) }},
	{"a thirteenth round", NeverLost, func(f forgery) { edit(f.first(Read, isAccepted), `"rounds":\d+`, `"rounds":13`) }},
	{"another answer", NeverChanges, func(f forgery) { edit(f.later(f.first(Read, isFinal)), `"hours":`, `"hours":1`) }},
	{"a node without history", SameHistory, func(f forgery) { f.drop(func(e *Exchange) bool { return e.Kind == History && e.Node == 2 }) }},
	{"a result twice", SameHistory, func(f forgery) { f.later(f.first(History, isFinal)) }},
	{"an event twice", Streamed, func(f forgery) { f.later(f.first(Events, isFinal)) }},
	{"an appeal refused once it was taken", AppealsHeard, func(f forgery) { f.later(f.first(Appeal, "receipt")).Status = 409 }},
	{"a stale list", NeverBackward, func(f forgery) { f.later(f.first(List, `"status":`)) }},
	{"accepted after final", NeverBackward, func(f forgery) { f.later(f.first(Read, isAccepted)) }},
	{"pending just after accepted", NeverBackward, func(f forgery) {
		accepted := f.first(Read, isAccepted)
		pending := f.later(accepted)
		pending.Sent, pending.Got = accepted.Got+1, accepted.Got+2
		edit(pending, isAccepted, isPending)
	}},
	{"a position that moves", InOrder, func(f forgery) { edit(f.first(Read, isAccepted), `"position":`, `"position":9`) }},
	{"final before those ahead of it", InOrder, func(f forgery) {
		early := f.later(f.first(Votes, `"contract":"busy"`, `"position":20,`))
		*early = *f.first(Read, early.Subject, isFinal)
		early.Sent, early.Got = 0, 1
	}},
	{"a stale contract", InOrder, func(f forgery) { f.later(f.first(State, `"claims_paid":0`)) }},
	{"cover that vanishes", PaidOnce, func(f forgery) { edit(f.first(State, "cover_left"), `500\}`, `499}`) }},
	{"paid beyond the cover", PaidOnce, func(f forgery) { f.Cover = payout }},
	{"two bodies under one key", OneQuestion, func(f forgery) { f.later(f.first(Ask, "receipt")).Body = `{"args":{}}` }},
	{"a resend refused", OneQuestion, func(f forgery) { f.later(f.first(Ask, "receipt")).Status = 409 }},
	{"a receipt for something else", Proved, func(f forgery) { f.first(Ask, "receipt").Subject = "other" }},
	{"a proof from another height", Proved, func(f forgery) { edit(f.first(Read, isFinal), `"height":`, `"height":1`) }},
	{"a payment that is not proved", Proved, func(f forgery) { edit(f.first(Read, isPaid), isPaid, `"paid":999`) }},
	{"a pass without votes", Voted, func(f forgery) { edit(f.first(Votes, isFinal), `"agree"`, `"differs"`) }},
	{"a reveal before the close", Voted, func(f forgery) { edit(f.first(Votes, isFinal), `"revealed":\d+`, `"revealed":1`) }},
	{"no audit", Voted, func(f forgery) { edit(f.first(Votes, isPaid), `"audit"`, `"committee"`) }},
	{"a short closure paid", NoFalsePayout, func(f forgery) { edit(f.first(Votes, isPaid, `"long-`), `"long-`, `"short-`) }},
	{"an appeal forgotten", AppealsHeard, func(f forgery) { edit(f.first(Votes, `"appeals"`), `"appeals"`, `"x"`) }},
	{"an error that is not a problem document", AsDocumented, func(f forgery) { f.later(f.first(Read, isFinal)).Status = 503 }},
}

func TestTheChecksPassATrueTranscriptAndCatchEachLie(t *testing.T) {
	truth := recordBriefly(t)
	verdict, err := Check(truth)
	must(t, err)
	if !verdict.Clean() {
		verdict.Print(t.Output())
		t.Fatal("a run without faults is not clean")
	}
	for _, lie := range lies {
		t.Run(lie.name, func(t *testing.T) {
			t.Parallel()
			forged := *truth
			forged.Exchanges = nil
			for _, e := range truth.Exchanges {
				forged.Exchanges = append(forged.Exchanges, new(*e))
			}
			lie.plant(forgery{&forged, t})
			verdict, err := Check(&forged)
			must(t, err)
			if verdict.Broken[lie.breaks] == 0 {
				t.Errorf("it was not found to break %q, only %v", lie.breaks, verdict.Broken)
			}
		})
	}
}

// recordBriefly runs four validators in this process, and returns the
// transcript by way of a file.
func recordBriefly(t *testing.T) *Transcript {
	listener, err := cluster.Listen()
	must(t, err)
	n := Network{World: fmt.Sprint("http://", listener.Addr())}
	n.Places, err = cluster.Loopback(4, 0)
	must(t, err)
	c, err := n.Found(t.TempDir())
	must(t, err)

	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for _, validator := range c.Nodes {
		running.Go(func() {
			if err := node.Run(ctx, validator.Home, node.Hooks{}); err != nil {
				t.Error(err)
			}
		})
	}
	transcript, err := n.Record(ctx, listener, Run{Rate: 15, Progress: io.Discard, During: func(ctx context.Context) error {
		rest(ctx, 12*time.Second)
		return nil
	}})
	must(t, err)
	file := filepath.Join(t.TempDir(), "transcript")
	must(t, transcript.Save(file))
	transcript, err = Load(file)
	must(t, err)
	return transcript
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
