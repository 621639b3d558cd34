package hall_test

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// TestStories plays the transcripts in testdata. Each line of a story is one of:
//
//	network N [window=D] [patience=D] [max_age=D]
//	WHO answer HOURS [cause=TEXT] [began=D] [mixed]   WHO is all, or numbers such as 0-12 or 3,5
//	WHO are down | silent | withhold | no-model | no-pages | swamped | nothing
//	WHO leave
//	ask NAME CONTRACT [INCIDENT]
//	appeal NAME payer | claimant
//	watch CONTRACT                            over-48 and over-60 pay every time, and once-48 and once-60 once
//	WHO quarantine | release CONTRACT
//	replay                                    from now on, proposers put in every old report of trouble again
//	run D [quietly]
//	show NAME | bench | watches
//
// Rewrite them with `go test ./internal/hall -rewrite`, and read what changed.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Parallel()
		n := &narrator{t: t, seats: map[record.HearingID]map[record.Validator]bool{}}
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			n.told.Reset()
			for line := range strings.Lines(d.Input) {
				n.play(strings.Fields(line))
			}
			return n.told.String()
		})
	})
}

type narrator struct {
	*stage
	t       testing.TB
	told    strings.Builder
	seats   map[record.HearingID]map[record.Validator]bool
	appeals int
}

func option(words []string, name string) string {
	for _, word := range words {
		if value, found := strings.CutPrefix(word, name+"="); found {
			return value
		}
	}
	return ""
}

func (n *narrator) play(words []string) {
	switch words[0] {
	case "network":
		cfg := hall.DefaultConfig(make([]hall.Member, must(strconv.Atoi(words[1]))))
		for name, setting := range map[string]*time.Duration{"window": &cfg.AppealWindow, "patience": &cfg.Patience, "max_age": &cfg.MaxAge} {
			*setting = must(time.ParseDuration(cmp.Or(option(words, name), setting.String())))
		}
		n.stage = newStage(n.t, cfg)
	case "ask":
		args := fmt.Appendf(nil, `{"incident": %q}`, append(words, words[1])[3])
		n.request(record.Request{Kind: record.Ask, App: "payer", Key: words[1], Subject: words[2], Body: args})
	case "appeal":
		n.appeals++
		n.request(record.Request{Kind: record.Appeal, App: words[2], Key: fmt.Sprint(n.appeals), Subject: record.QuestionFor("payer", words[1]).String()})
	case "watch":
		n.request(record.Request{Kind: record.Watch, App: "payer", Key: words[1], Subject: words[1], Body: []byte(`{"every": "10s"}`)})
	case "run":
		for range must(time.ParseDuration(words[1])) / blockTime {
			n.tell(n.block(), len(words) > 2)
		}
	case "replay":
		n.replays = true
	case "show":
		n.show(words[1])
	default:
		n.direct(words)
	}
}

func (n *narrator) direct(words []string) {
	next := n.hall.Config()
	next.Members = slices.Clone(next.Members)
	for _, span := range strings.Split(strings.Replace(words[0], "all", fmt.Sprint("0-", len(n.down)-1), 1), ",") {
		first, last, _ := strings.Cut(span, "-")
		for v := must(strconv.Atoi(first)); v <= must(strconv.Atoi(cmp.Or(last, first))); v++ {
			switch words[1] {
			case "leave":
				next.Members[v].Gone, n.change = true, &hall.Change{Config: next}
			case "quarantine", "release":
				order := record.OrderBody{Validator: record.Validator(v), Action: record.OrderAction(words[1]), Target: words[2]}
				order.Serial = n.hall.Books().Serial(order.Action, order.Target)
				n.say(0, order.Validator, record.Records{Requests: []record.Request{{Kind: record.Order, Body: order.Encode()}}})
			case "are":
				n.behave(record.Validator(v), conduct{answer: words[2]})
			default:
				began := founded.Add(must(time.ParseDuration(cmp.Or(option(words, "began"), "0s")))).Format(time.RFC3339)
				answer := fmt.Sprintf(`{"hours": %s, "cause": %q, "began": %q}`, words[2], cmp.Or(option(words, "cause"), "gale"), began)
				n.behave(record.Validator(v), conduct{answer: answer, mixed: slices.Contains(words, "mixed")})
			}
		}
	}
}

func (n *narrator) line(format string, args ...any) {
	fmt.Fprintf(&n.told, "%6.1fs  %s\n", n.hall.Now().Clock.Seconds(), fmt.Sprintf(format, args...))
}

func (n *narrator) tell(effects hall.Effects, quietly bool) {
	for _, reply := range effects.Replies {
		if reply.Refusal != nil {
			n.line("refused: %s", reply.Refusal.Detail)
		}
	}
	if quietly {
		return
	}
	var grown []*kernel.Matter
	for _, duty := range effects.Duties {
		if n.seats[duty.Hearing] == nil {
			n.seats[duty.Hearing] = map[record.Validator]bool{}
		}
		if !n.seats[duty.Hearing][duty.To] && !slices.Contains(grown, duty.Matter) {
			grown = append(grown, duty.Matter)
		}
		n.seats[duty.Hearing][duty.To] = true
	}
	for _, notice := range effects.Notices {
		q := notice.Question
		switch name := q.Submission.Key; notice.Kind {
		case kernel.Accepted:
			n.line("%s accepted at position %d: %s", name, q.Position, found(q.Outcome()))
		case kernel.Appealed:
			n.line("%s appealed by the %s", name, q.Appeals[notice.Appeal-1].Side)
		case kernel.Parked:
			n.line("%s parked: %s", name, notice.Trouble)
		default:
			appeal := q.Appeals[notice.Appeal-1]
			n.line("%s %s, the %s's appeal %s: %s", name, notice.Kind, appeal.Side, appeal.Result, found(&q.Rounds[len(q.Rounds)-1]))
		}
	}
	for _, m := range grown {
		kind := ""
		if m.Offered != nil {
			kind = fmt.Sprintf(", on %d of the texts", len(m.Offered))
		} else if m.Repeat {
			kind = ", reading again"
		}
		n.line("hearing %d has %d seats%s", m.Hearing, len(n.seats[m.Hearing]), kind)
	}
	for _, q := range effects.Ended {
		if q.Status == certificate.Final {
			n.line("%s final: %s, paid %d", q.Submission.Key, q.Outcome().Answer, q.Paid)
		} else {
			n.line("%s undetermined (%s): %s", q.Submission.Key, q.Cause, q.Reason)
		}
	}
}

func found(r *certificate.Round) string {
	if r.Count.Verdict != certificate.Passed {
		return r.Count.Verdict.String()
	}
	sure := map[bool]string{true: ", sure"}[r.Count.Sure]
	return fmt.Sprintf("%s led by seat %d, at %d of %d%s", r.Answer, r.Author(), r.Count.Bar, r.Count.Seats, sure)
}

func (n *narrator) show(name string) {
	if name == "bench" {
		var benched []int
		for v, validator := range n.hall.Validators() {
			if validator.Benched {
				benched = append(benched, v)
			}
		}
		n.line("benched: %v", benched)
		return
	}
	if name == "watches" {
		for w := range n.hall.Books().Watches("payer", "") {
			n.line("the watch has found %s, and opened %d; %d questions are open", cmp.Or(string(w.Finding), "nothing"), w.Claims.Opened, n.hall.Open())
			if w.Trouble != "" {
				n.line("it is failing: %s", w.Trouble)
			}
		}
		return
	}
	id := record.QuestionFor("payer", name)
	q, waits := n.hall.Question(id), ""
	switch {
	case q == nil:
		n.line("%s is %s, with the ranges %s", name, n.ended[id].Status, n.ended[id].Outcome().Ranges)
		return
	case q.Behind != record.QuestionID{}:
		waits = ", behind " + n.hall.Question(q.Behind).Submission.Key
	case !q.Parked.IsZero():
		waits = ", waiting since " + q.Trouble.String()
	}
	n.line("%s is %s%s; %d on disk", name, q.Status, waits, n.hall.Census().Shelved)
}
