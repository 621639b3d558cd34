package desk

import (
	"context"
	"crypto/ed25519"
	"errors"
	"regexp"
	"testing"
	"testing/synctest"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/record"
)

type emptyArchive struct{}

func (emptyArchive) Ended(record.QuestionID) (record.Digest, uint64, bool) {
	return record.Digest{}, 0, false
}

// proposed returns a ballot whose leader says that the flight was 90 minutes
// late. It goes through a hall, since nothing else can make a proposal.
func proposed(t *testing.T) *hall.Matter {
	cfg := hall.DefaultConfig(make([]hall.Member, 4), must(hall.RulesNamed("plain")))
	cfg.Applications = []record.Application{{Name: "insurer"}}
	h := must(hall.New(record.Network{}, cfg, hall.Host{
		Archive: emptyArchive{},
		Serves:  func(record.Validator) bool { return true },
		Signed:  func(*record.Request, ed25519.PublicKey) bool { return true },
	}))
	apply := func(from record.Validator, records record.Records) hall.Duty {
		batch := record.Verified{Batch: &record.Batch{From: from, Records: records}}
		effects := h.Apply(hall.Block{Height: h.Now().Height + 1, Batches: []record.Verified{batch}})
		if len(effects.Duties) == 0 {
			t.Fatalf("no duty came of it: %+v", effects.Replies)
		}
		return effects.Duties[0]
	}
	lead := apply(0, record.Records{Requests: []record.Request{
		{Kind: record.Publish, App: "insurer", Body: examples.Source("flight_delay")},
		{Kind: record.Create, App: "insurer", Subject: "flight_delay", Body: []byte(`[{"id": "policy", "params": ` + params + `}]`)},
		{Kind: record.Ask, App: "insurer", Key: "claim", Subject: "policy", Body: []byte(`{}`)},
	}})
	proposal := record.Proposal{Ballot: lead.Ballot, Answer: []byte(late)}
	for source := range uint8(3) {
		proposal.Evidence = append(proposal.Evidence, record.Evidence{Source: source, Passage: "90 minutes late"})
	}
	return apply(lead.To, record.Records{Proposals: []record.Proposal{proposal}}).Matter
}

// reporting is a web of three sites that each report a delay, or are down if it is "".
func reporting(minutes [3]string) Web {
	return webFunc(func(_ context.Context, url string) (string, error) {
		if m := minutes[url[len("http://")]-'a']; m != "" {
			return "It was " + m + " minutes late.", nil
		}
		return "", errors.New("the site is down")
	})
}

var delay = regexp.MustCompile(`It was (\d+) minutes late`)

func believe(_, material string) (string, error) {
	found := delay.FindStringSubmatch(material)
	return `{"answer": {"minutes": ` + found[1] + `}, "quotes": ["` + found[0] + `"]}`, nil
}

func TestSeatCommitsAndRevealsWhatItRead(t *testing.T) {
	for name, c := range map[string]struct {
		minutes [3]string
		want    record.Vote
		dissent string
	}{
		"within the tolerance": {[3]string{"90", "95", "85"}, record.Agree, ""},
		"one site lies":        {[3]string{"5", "90", "90"}, record.Agree, ""},
		"one site is down":     {[3]string{"", "90", "90"}, record.Agree, ""},
		"the leader lies":      {[3]string{"5", "5", "90"}, record.Differs, `{"minutes":5}`},
	} {
		matter := proposed(t)
		synctest.Test(t, func(t *testing.T) {
			const self = 2
			sent := make(chan record.Records, 16)
			cfg := judge.Config{Self: self, Rules: must(hall.RulesNamed(hall.DefaultRules)), Slots: 16}
			d := New(cfg, reporting(c.minutes), modelFunc(believe), func(r record.Records) { sent <- r })
			ctx, stop := context.WithCancel(t.Context())
			defer func() { stop(); <-d.stopped }()
			go d.Run(ctx)

			d.Assign(matter.Began+1, []hall.Duty{{Kind: hall.Sit, Matter: matter}})
			first := <-sent
			if len(first.Commits) != 1 || len(first.Reveals) != 0 {
				t.Fatalf("%s: it first sent %+v", name, first)
			}
			commitment := first.Commits[0].Commitment
			d.Assign(matter.Began+2, []hall.Duty{{Kind: hall.Reveal, Matter: matter, Commitment: commitment}})
			reveal, dissent := (<-sent).Reveals[0], ""
			if reveal.Dissent != nil {
				dissent = must(matter.Case.Template().ParseAbridged(reveal.Dissent.Answer)).String()
			}
			opens := record.CommitmentFor(matter.Ballot, matter.Proposal.Digest(), self, reveal.Vote, reveal.Salt) == commitment
			if !opens || reveal.Vote != c.want || dissent != c.dissent {
				t.Errorf("%s: it revealed %+v, with dissent %q", name, reveal, dissent)
			}
		})
	}
}
