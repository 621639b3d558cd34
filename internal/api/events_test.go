package api_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/api/webhook"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (n *network) say(answer string) { n.set(0, func(*node) { n.says = answer }) }

func TestEachStepIsAnEventAndEachSideHasItsWindow(t *testing.T) {
	virtual.Test(t, testEachStepIsAnEventAndEachSideHasItsWindow)
}

func testEachStepIsAnEventAndEachSideHasItsWindow(t *testing.T) {
	n := newNetwork(t)
	c, ctx := n.client(), t.Context()
	public, token := client.NewHolder()
	holder := n.clientWith(token)
	check(t, c.Create(ctx, "port_closure", client.Policy{ID: "held", Params: []byte(kessa), Cover: always, Holder: public}))
	heard := func(q *kernel.Open) bool { return !q.Disputed() }

	n.say("")
	q, err := holder.Ask(ctx, "held", "claim-7", nil, client.WithMetadata([]byte(`{"file":7}`)))
	check(t, err)
	n.run(q.ID, func(q *kernel.Open) bool { return !q.Parked.IsZero() })
	n.expect(1, "GET /v1/questions?parked=true", "", 200, `"parked":{"for":"models"`)
	n.say(answer)
	n.runUntil(q.ID, certificate.Accepted)
	n.expect(1, "GET /v1/questions/"+q.ID, "", 200, `"ranges":{`)
	n.expect(1, "GET /v1/questions?appealable_before=2100-01-01T00:00:00Z", "", 200, q.ID)

	n.say(strings.Replace(answer, "53", "31", 1))
	appealed, err := c.Appeal(ctx, q.ID, "a", "It was 31 hours.")
	check(t, err)
	if w := appealed.Windows; !w.Payer.Until.IsZero() || w.Payer.AppealsLeft != 1 || w.Claimant.AppealsLeft != 2 || !appealed.AppealableUntil.Equal(w.Claimant.Until) {
		t.Errorf("during the payer's appeal, the windows are %+v", w)
	}
	n.run(q.ID, heard)
	_, err = holder.Appeal(ctx, q.ID, "b", "It was not.")
	check(t, err)
	n.runUntil(q.ID, certificate.Final)

	var steps []string
	for e, err := range holder.Events(ctx, "0") {
		check(t, err)
		if e.Question.Key != "claim-7" || string(e.Question.Metadata) != `{"file":7}` || e.Question.Template != "port_closure" {
			t.Errorf("%s lacks what was asked: %+v", e.Type, e.Question)
		}
		if e.Type == client.EventAccepted && e.Question.AppealableUntil.Sub(e.At) != 5*time.Second {
			t.Errorf("accepted at %s, it can be appealed until %s", e.At, e.Question.AppealableUntil)
		}
		steps = append(steps, strings.Join(strings.Fields(fmt.Sprint(e.Type[len("question."):], " ", e.Side, " ", e.Question.Award)), " "))
		if e.Seq > 0 {
			break
		}
	}
	want := "parked 0, accepted 100, appealed payer 100, overturned payer 0, appealed claimant 0, upheld claimant 0, final 0"
	if got := strings.Join(steps, ", "); got != want {
		t.Errorf("the events are %s", got)
	}
}

func TestPagesOfEventsAreTheSameAtEveryNodeAndLeaveNoneOut(t *testing.T) {
	virtual.Test(t, testPagesOfEventsAreTheSameAtEveryNodeAndLeaveNoneOut)
}

func testPagesOfEventsAreTheSameAtEveryNodeAndLeaveNoneOut(t *testing.T) {
	n := newNetwork(t)
	var keys []string
	for i := range 400 { // Their notices and results fill several pages each, and overlap.
		keys = append(keys, fmt.Sprint(i))
	}
	for some := range slices.Chunk(keys, 200) {
		// Not through a client, which sends copies when the machine is slow. Each would add a block in which nobody votes.
		for _, key := range some {
			r := record.Request{Kind: record.Ask, App: "acme", Key: key, Subject: "kessa", Body: []byte("{}")}
			r.Sign(n.config.Network, n.key)
			if _, refusal, err := n.nodes[0].Submit(t.Context(), &r); refusal != nil || err != nil {
				t.Fatalf("claim %s: %+v, %v", key, refusal, err)
			}
		}
		for _, key := range some {
			n.runUntil(client.QuestionID("acme", key), certificate.Accepted)
		}
	}
	for _, key := range keys {
		n.runUntil(client.QuestionID("acme", key), certificate.Final)
	}

	steps := map[string]string{}
	for page, node := (api.EventList{More: true}), 0; page.More; node = 1 - node {
		_, text := n.curl(node, "GET /v1/events/page?after="+page.Next, "")
		page = api.EventList{}
		check(t, json.Unmarshal([]byte(text), &page))
		for _, e := range page.Events {
			steps[e.Question.Key] += string(e.Type[len("question"):])
		}
	}
	for _, key := range keys {
		if steps[key] != ".accepted.final" {
			t.Fatalf("claim %s had the events %q", key, steps[key])
		}
	}
}

func TestListsReachTheQuestionsThatWaitOnDisk(t *testing.T) {
	virtual.Test(t, testListsReachTheQuestionsThatWaitOnDisk)
}

func testListsReachTheQuestionsThatWaitOnDisk(t *testing.T) {
	n := newNetwork(t)
	c, ctx := n.client(), t.Context()
	patient := strings.Replace(string(template), "name: port_closure", "name: patient\nappeal_window: 2h", 1)
	published, err := c.Publish(ctx, []byte(patient))
	check(t, err)
	if published.Reach.FalsePayout <= published.Risk || !strings.Contains(fmt.Sprint(published.Warnings), "7 validators is too small") {
		t.Errorf("published as %+v", published)
	}
	check(t, c.Create(ctx, "patient", client.Policy{ID: "slow", Params: []byte(kessa), Cover: always}))
	var want []string
	for i := range 5 {
		q, err := c.Ask(ctx, "slow", fmt.Sprint(i), nil)
		check(t, err)
		n.runUntil(q.ID, certificate.Status(min(4-i, 1))) // The last stays pending.
		want = append(want, q.ID)
	}
	if got := ids(t, c.Claims(ctx, "slow", client.Filter{PageSize: 2})); !slices.Equal(got, want) || n.nodes[0].hall.Census().Shelved != 4 {
		t.Errorf("listed %v", got)
	}
	n.expect(1, "GET /v1/search?q="+want[1][:8], "", 200, `"waits_behind":{"id":"`+want[0])
}

// Validator 0 was restored without the block in which the second claim was accepted, and over two thirds lack it too.
func TestAGapHoldsNoResultBackAndIsTold(t *testing.T) {
	n := newNetwork(t)
	n.runUntil(n.ask("first"), certificate.Final)
	second := n.ask("second")
	n.runUntil(second, certificate.Accepted)
	var gap uint64
	n.set(0, func(v *node) { gap = v.hall.Now().Height; v.lacking, v.forgone = gap, gap })
	n.runUntil(second, certificate.Final)
	n.runUntil(n.ask("third"), certificate.Final)
	const want = "first accepted, first final, (missed after 1) second final, third accepted, third final"
	story := func(events []client.Event) string {
		var steps []string
		for _, e := range events {
			step := e.Question.Key + " " + string(e.Type[len("question."):])
			if e.MissedAfter != "" {
				step = "(missed after " + e.MissedAfter + ") " + step
			}
			steps = append(steps, step)
		}
		return strings.Join(steps, ", ")
	}

	var paged []client.Event
	for page := (api.EventList{More: true}); page.More; paged = append(paged, page.Events...) {
		_, text := n.curl(0, "GET /v1/events/page?after="+page.Next, "")
		page = api.EventList{}
		check(t, json.Unmarshal([]byte(text), &page))
	}
	if got := story(paged); got != want {
		t.Errorf("the pages have: %s", got)
	}
	n.expect(0, "GET /v1/events/page?after=1&contract=another", "", 200, `"missed_after":"1"`)

	n.set(1, func(v *node) { v.lacking, v.forgone = gap, gap })
	streamed := func(last string, types ...client.EventType) (events []client.Event) {
		for e, err := range n.client().Events(t.Context(), "0", types...) {
			check(t, err)
			if events = append(events, e); strings.HasSuffix(story(events), last) {
				break
			}
		}
		return events
	}
	if got := story(streamed("third final")); got != want {
		t.Errorf("the stream has: %s", got)
	}
	if got := story(streamed("third accepted", client.EventAccepted)); got != "first accepted, (missed after 1) third accepted" {
		t.Errorf("the stream of acceptances has: %s", got)
	}

	if said := n.written(&os.Stdout, "events", "--node", n.urls[0], "--after", "0", "--limit", "3"); !strings.Contains(said, "--after 1 ") {
		t.Errorf("the command passes the gap in silence:\n%s", said)
	}

	// A webhook that has been sent nothing since the gap gets what was missing, once that has come.
	feed := api.Feed(n.nodes[0])
	_, place, err := feed.Next(t.Context(), "acme", nil, true, webhook.Place{ID: "1"})
	check(t, err)
	if want := (webhook.Place{ID: "3", Missed: "1"}); place != want {
		t.Errorf("a webhook has come to %+v", place)
	}
	n.set(0, func(v *node) { v.lacking = 0 })
	events, place, err := feed.Next(t.Context(), "acme", nil, true, place)
	check(t, err)
	if got := story(events); !strings.HasPrefix(got, "second accepted, second final") || place.Missed != "" {
		t.Errorf("it has gone on to %+v, with: %s", place, got)
	}
}

// The missing events come while a reader does no more than follow its cursor.
func TestAReaderWaitsAtAGapAndGetsItsEventsWhenTheyCome(t *testing.T) {
	virtual.Test(t, testAReaderWaitsAtAGapAndGetsItsEventsWhenTheyCome)
}

func testAReaderWaitsAtAGapAndGetsItsEventsWhenTheyCome(t *testing.T) {
	n := newNetwork(t)
	n.runUntil(n.ask("first"), certificate.Final)
	second := n.ask("second")
	n.runUntil(second, certificate.Accepted)
	n.set(0, func(v *node) { v.lacking = v.hall.Now().Height })
	n.runUntil(second, certificate.Final)

	var page api.EventList
	var events []client.Event
	read := func() {
		for page.More = true; page.More; events = append(events, page.Events...) {
			response, text := n.curl(0, "GET /v1/events/page?after="+page.Next, "")
			if response.StatusCode == 503 {
				return
			}
			page = api.EventList{}
			check(t, json.Unmarshal([]byte(text), &page))
		}
	}
	read()
	n.expect(0, "GET /v1/events/page?after=1", "", 503, "yet to get the next events")
	n.expect(0, "GET /v1/events?after=1", "", 503, "yet to get the next events")
	n.expect(0, "GET /v1/events/page?after=1&types=question.final", "", 200, `"key":"second"`)
	for _, withNotices := range []bool{true, false} {
		posted, _, err := api.Feed(n.nodes[0]).Next(t.Context(), "acme", nil, withNotices, webhook.Place{ID: "1"})
		if waits := err != nil && len(posted) == 0; waits != withNotices {
			t.Errorf("a webhook with notices %v gets %d events (%v)", withNotices, len(posted), err)
		}
	}
	for e, err := range n.client().From(0).Events(t.Context(), "1") {
		if err != nil || e.Type != client.EventAccepted {
			t.Errorf("the SDK does not get the missing event from another node, but %v (%v)", e.Type, err)
		}
		break
	}
	n.set(0, func(v *node) { v.lacking = 0 })
	read()
	if len(events) != 4 {
		t.Errorf("it has had %d events of two acceptances and two results", len(events))
	}
}

// A reader was served an event, whose block a recovery then gave up. Another block has that height now.
func TestAnEventsIDFromABlockThatWasGivenUpIsToldAndNotUsedAgain(t *testing.T) {
	virtual.Test(t, testAnEventsIDFromABlockThatWasGivenUpIsToldAndNotUsedAgain)
}

func testAnEventsIDFromABlockThatWasGivenUpIsToldAndNotUsedAgain(t *testing.T) {
	n := newNetwork(t)
	n.runUntil(n.ask("first"), certificate.Final)
	var kept uint64
	n.set(0, func(v *node) { kept = v.hall.Now().Height })
	n.runUntil(n.ask("second"), certificate.Final)
	read := func(after string) (page api.EventList) {
		_, text := n.curl(0, "GET /v1/events/page?after="+after, "")
		check(t, json.Unmarshal([]byte(text), &page))
		return page
	}
	before := read("0").Events
	n.recovered.Store(kept)
	after, lost := read("0").Events, before[2].ID
	if len(after) != 4 || after[0].ID != before[0].ID || after[2].ID == lost || after[3].ID != "2" {
		t.Fatalf("the events %+v have become %+v", before, after)
	}

	n.expect(0, "GET /v1/events/page?after="+lost, "", 422, "a recovery has given up")
	n.expect(0, "GET /v1/events?after="+lost, "", 422, "a recovery has given up")
	for i, e := range after {
		if rest := read(e.ID).Events; len(rest) != len(after)-1-i {
			t.Errorf("%d events follow %s", len(rest), e.ID)
		}
	}
	n.expect(0, "GET /v1/events/page?after="+read("now").Next, "", 200, `"events":[]`)
	_, place, err := api.Feed(n.nodes[0]).Next(t.Context(), "acme", nil, true, webhook.Place{ID: lost})
	if check(t, err); place.ID != "1" {
		t.Errorf("a webhook goes on from %s, and not from its last result", place.ID)
	}
}

// renumbered is a node whose results have these seqs, as recoveries leave them.
type renumbered struct {
	*node
	seqs []uint64
}

func (r renumbered) Health() api.Health {
	health := r.node.Health()
	health.Ended = r.seqs[len(r.seqs)-1]
	return health
}

func (r renumbered) History(after uint64, limit int, records bool) ([]api.Ended, error) {
	passed, _ := slices.BinarySearch(r.seqs, after+1)
	page, err := r.node.History(uint64(passed), limit, records)
	for i := range page {
		page[i].Seq = r.seqs[passed+i]
	}
	return page, err
}

func (r renumbered) HistoryOf(_ string, after uint64, limit int) ([]api.Ended, error) {
	return r.History(after, limit, false)
}

func (r renumbered) Before(owner string, seq uint64, visit func(uint64, *record.Result) bool) error {
	below, _ := slices.BinarySearch(r.seqs, seq)
	return r.node.Before(owner, uint64(below+1), func(nth uint64, result *record.Result) bool { return visit(r.seqs[nth-1], result) })
}

// twiceRecovered has results 1 and 2, then one from the first of these numbers, and one from the last.
// Between them is the first number of a recovery that was itself given up.
func twiceRecovered(t *testing.T) (n *network, backend renumbered, firsts [3]uint64) {
	n = newNetwork(t)
	next := func(later time.Duration) (seq uint64) {
		n.set(0, func(v *node) { seq = record.SpentSeqs(time.UnixMilli(v.hall.Now().Unix).Add(later)) + 1 })
		return seq
	}
	n.runUntil(n.ask("first"), certificate.Final)
	n.runUntil(n.ask("second"), certificate.Final)
	firsts[0] = next(0)
	n.runUntil(n.ask("third"), certificate.Final)
	firsts[1], firsts[2] = next(time.Millisecond), next(time.Second)
	n.runUntil(n.ask("fourth"), certificate.Final)
	return n, renumbered{n.nodes[0], []uint64{1, 2, firsts[0], firsts[2]}}, firsts
}

// A recovery that was given up may have gone on from result 1. Its readers then never had the two that come next here.
func TestAReaderOfALostHistoryIsSentBackToAPlaceThatItShares(t *testing.T) {
	virtual.Test(t, testAReaderOfALostHistoryIsSentBackToAPlaceThatItShares)
}

func testAReaderOfALostHistoryIsSentBackToAPlaceThatItShares(t *testing.T) {
	n, backend, firsts := twiceRecovered(t)
	at := n.serve(api.New(backend.config, backend))
	for last, from := range map[uint64]uint64{4: 2, firsts[0] + 2: firsts[0], firsts[1]: 0} {
		for _, path := range []string{"/v1/history", "/v1/events/page"} {
			n.expect(at, fmt.Sprint("GET ", path, "?after=", last), "", 422, fmt.Sprint("again from ", from, `"`))
		}
		if _, _, err := api.Feed(backend).Next(t.Context(), "acme", nil, true, webhook.Place{ID: fmt.Sprint(last)}); !errors.Is(err, webhook.Undone(from)) {
			t.Errorf("a webhook at %d is told: %v", last, err)
		}
	}
}

func TestTheOverviewHasResultsFromBeforeARecovery(t *testing.T) {
	virtual.Test(t, testTheOverviewHasResultsFromBeforeARecovery)
}

func testTheOverviewHasResultsFromBeforeARecovery(t *testing.T) {
	n, backend, _ := twiceRecovered(t)
	var o client.Overview
	_, text := n.curl(n.serve(api.New(backend.config, backend)), "GET /v1/overview", "")
	if check(t, json.Unmarshal([]byte(text), &o)); len(o.Latest) != 4 {
		t.Errorf("it has %d of the four results", len(o.Latest))
	}
}
