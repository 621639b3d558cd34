package desk

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/record"
)

type webFunc func(ctx context.Context, url string) (string, error)

func (w webFunc) Fetch(ctx context.Context, url string) (string, error) { return w(ctx, url) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const params = `{"place": "th-12", "cover": 1000,
	"sites": ["http://a.example", "http://b.example", "http://c.example"], "tiers": [{"minutes": 60, "payout": 100}]}`

// leading returns a desk that has been told to lead one question, and what it sends.
func leading(web Web, m Model) (*Desk, chan record.Records) {
	terms := must(must(contract.Parse(examples.Source("flight_delay"))).Bind([]byte(params)))
	sent := make(chan record.Records, 16)
	d := New(judge.Config{Rules: must(hall.RulesNamed(hall.DefaultRules)), Slots: 16}, web, m, func(r record.Records) { sent <- r })
	d.Assign(1, []hall.Duty{{Kind: hall.Lead, Matter: &hall.Matter{Ballot: 7, Case: must(terms.Ask([]byte(`{}`)))}}})
	return d, sent
}

func TestLeaderProposesThroughABusyProvider(t *testing.T) {
	var calls atomic.Int32
	d, sent := leading(
		webFunc(func(_ context.Context, url string) (string, error) { return url + " says it was 90 minutes late.", nil }),
		modelFunc(func(_, _ string) (string, error) {
			switch calls.Add(1) {
			case 1:
				return "", model.ErrBusy
			case 2:
				return whole[:20], nil
			}
			return whole, nil
		}))
	go d.Run(t.Context())

	proposals := (<-sent).Proposals
	if len(proposals) != 1 || string(proposals[0].Answer) != "[90]" || !strings.Contains(proposals[0].Evidence[0].Passage, "90") {
		t.Errorf("got %+v", proposals)
	}
	if counts := d.Counts(); counts.Fetches < 2 || counts.Busy != 1 || counts.Malformed != 1 {
		t.Errorf("got %+v", counts)
	}
}

func TestStoppingReportsNoFailureAndHoldsUpNobody(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	d, sent := leading(webFunc(func(ctx context.Context, _ string) (string, error) {
		stop()
		return "", ctx.Err()
	}), nil)
	d.Run(ctx)
	for range maxEvents + 1 {
		d.Assign(2, nil)
	}
	if len(sent) > 0 {
		t.Errorf("sent %+v", <-sent)
	}
}
