package e2e

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
)

func TestClaims(t *testing.T) {
	sideBySide(t)
	together(t, start(t), map[string]func(lab){
		"paid":            aClaimIsPaid,
		"denied":          aClaimIsDenied,
		"worded apart":    differentWordsAgree,
		"wrong leader":    aWrongLeaderCostsNoRound,
		"overturned":      anAppealOverturnsAndLaterClaimsKeepTheirVotes,
		"undetermined":    noAgreementEndsUndetermined,
		"failed contract": aFailingContractHoldsUpNoOtherQuestion,
		"bad input":       badInputChangesNothing,
		"monitored":       alertsAndDashboardsNameRealMetrics,
	})
}

func aClaimIsPaid(l lab) {
	l.insurePort("port_closure", "paid")
	l.report(closure("paid", "storm", 70))
	id := l.ask("paid", "storm")
	final, record := l.expectFinal(id, 100, 100)
	l.expectState("paid", `{"claims_paid":1,"cover_left":50,"paid_so_far":100}`)

	if !record.Rounds[record.Standing-1].Sure {
		l.Error("it was paid without a sure count")
	}
	for node := range l.Info.Nodes {
		again, err := l.Client.From(node).Ask(l.ctx, "paid", "paid/storm", []byte(`{"incident": "storm"}`))
		l.check(err)
		if again.Receipt = nil; !reflect.DeepEqual(again, final) {
			l.Errorf("sent again to node %d, it is %+v", node, again)
		}
	}
}

func aClaimIsDenied(l lab) {
	l.insurePort("port_closure", "denied")
	l.report(closure("denied", "squall", 20))
	l.expectFinal(l.ask("denied", "squall"), 0, 0)
	l.expectState("denied", `{"claims_paid":0,"cover_left":150,"paid_so_far":0}`)
}

// A level is matched by its synonyms, and a cause by a model.
func differentWordsAgree(l lab) {
	l.check(l.Client.Create(l.ctx, "wildfire_order", l.policy("ridge", "ridge", `"pays_from":"order"`)))
	l.check(l.Client.Create(l.ctx, "outage_cause", l.policy("cloud", "cloud", `"covered":["network"]`)))
	l.report(
		server.Story{Section: "wildfire", Place: "ridge", Facts: &server.Facts{Level: "order"}},
		server.Story{Section: "outage", Place: "cloud", Facts: &server.Facts{Cause: "a severed fibre cable"}},
	)
	for place, id := range map[string]string{"ridge": l.ask("ridge", "latest"), "cloud": l.ask("cloud", "latest")} {
		_, record := l.expectFinal(id, 100, 100)
		round := record.Rounds[record.Standing-1]
		wordings := map[string]bool{}
		for _, reply := range l.World.Replies(place) {
			var parsed struct{ Answer struct{ Level, Cause string } }
			agreed := slices.ContainsFunc(round.Seats, func(s client.Seat) bool { return s.Validator == reply.Reader && s.Agrees })
			if agreed && json.Unmarshal([]byte(reply.Text), &parsed) == nil {
				wordings[parsed.Answer.Level+parsed.Answer.Cause] = true
			}
		}
		if len(wordings) < 2 {
			l.Errorf("on %s, all who agreed used the same words: %v", place, wordings)
		}
	}
}

// Leaders are drawn at random, so the test asks until a wrong one has led. Each
// validator misreads a port of its own, since one that misread them all would
// be benched before its turn came.
func aWrongLeaderCostsNoRound(l lab) {
	port := func(reader int) string { return fmt.Sprint("misread-", reader) }
	for reader := range l.Info.Nodes {
		l.insurePort("port_closure", port(reader))
		l.check(l.World.AddQuirk(server.Quirk{Readers: []int{reader}, Place: port(reader), Says: &server.Facts{Hours: 90}}))
	}
	for batch, rotated := 0, false; !rotated; batch++ {
		if batch == 8 {
			l.Fatal("the lead never passed on from a wrong leader, in 168 claims")
		}
		var stories []server.Story
		for i := range 21 {
			stories = append(stories, closure(port(i%len(l.Info.Nodes)), fmt.Sprintf("fog-%d-%d", batch, i), 12))
		}
		l.report(stories...)
		var ids []string
		for _, story := range stories {
			ids = append(ids, l.ask(story.Place, story.Incident))
		}
		for i, id := range ids {
			_, record := l.expectFinal(id, 0, 0)
			round := record.Rounds[0]
			first := round.Seats[0]
			rotated = rotated || first.Validator == i%len(l.Info.Nodes) && first.Award == 100 && round.Leader != first.Validator && round.Verdict == "passed"
		}
	}
}

// An appeal reads the sources as they are when it is filed, so a correction counts.
func anAppealOverturnsAndLaterClaimsKeepTheirVotes(l lab) {
	l.publishVariant("time_to_correct", "risk: 1e-9", "risk: 1e-9\n"+fairWindow) // for two claims, a correction and the appeal
	l.insurePort("time_to_correct", "corrected")
	l.report(closure("corrected", "first", 70), closure("corrected", "second", 80), closure("corrected", "third", 90))

	first := l.ask("corrected", "first")
	l.wait(first, client.UntilAccepted)
	var later []*client.Record
	ids := []string{l.ask("corrected", "second"), l.ask("corrected", "third")}
	l.report(closure("corrected", "first", 20))
	appealed, err := l.Client.Appeal(l.ctx, first, "corrected", "The papers have corrected the hours.")
	l.check(err)
	if appealed.Status != client.Accepted || appealed.Position != 1 {
		l.Errorf("under appeal it is %+v", appealed)
	}
	for _, id := range ids {
		_, accepted := l.wait(id, client.UntilAccepted)
		later = append(later, accepted)
	}
	slices.SortFunc(later, func(a, b *client.Record) int { return cmp.Compare(a.Position, b.Position) })

	if heard, _ := l.wait(first, client.UntilHeard); heard.Award != 0 {
		l.Errorf("once heard it is %+v", heard)
	}
	q, record := l.expectFinal(first, 0, 0)
	if won := record.Appeals[0]; won.Result != "won" || won.Side != "payer" || q.Position != 1 {
		l.Errorf("the appeal: %+v; its position: %d", won, q.Position)
	}

	// The cover that the first claim gave up goes to the others, in their order.
	ahead := record.Ended.Height
	for i, accepted := range later {
		q, ended := l.expectFinal(accepted.ID, 100, []int64{100, 50}[i])
		votes := func(r *client.Record) []client.Seat { return r.Rounds[len(r.Rounds)-1].Seats }
		if q.Position != uint64(i+2) || ended.Ended.Height < ahead || q.Rounds != len(accepted.Rounds) || !reflect.DeepEqual(votes(ended), votes(accepted)) {
			l.Errorf("the claim at position %d lost its place or its votes", accepted.Position)
		}
		ahead = ended.Ended.Height
	}
	l.expectState("corrected", `{"claims_paid":2,"cover_left":0,"paid_so_far":150}`)
}

func noAgreementEndsUndetermined(l lab) {
	l.insurePort("port_closure", "babel")
	for v := range l.Info.Nodes {
		l.check(l.World.AddQuirk(server.Quirk{Readers: []int{v}, Place: "babel", Says: &server.Facts{Hours: float64(20 + 15*v)}}))
	}
	id := l.ask("babel", "latest")
	q, _ := l.wait(id, client.UntilFinal)
	status, err := l.Client.StatusAt(l.ctx, 0)
	l.check(err)
	if q.Status != client.Undetermined || q.Cause != "disagreement" || q.Answer != nil || q.Rounds > status.MaxRounds {
		l.Errorf("it ended as %+v", q)
	}
	if _, err := l.Client.Wait(l.ctx, id, client.UntilFinal); !errors.Is(err, client.ErrUndetermined) {
		l.Errorf("the client's error is %v", err)
	}
	l.expectState("babel", `{"claims_paid":0,"cover_left":150,"paid_so_far":0}`)
}

func aFailingContractHoldsUpNoOtherQuestion(l lab) {
	l.publishVariant("brittle", "? params.payout : 0", "? params.payout / (params.cover - 150) : 0")
	l.insurePort("brittle", "brittle")
	l.report(closure("brittle", "long", 70), closure("brittle", "short", 10))
	failing, sound := l.ask("brittle", "long"), l.ask("brittle", "short")
	l.expectFinal(sound, 0, 0)
	if q, _ := l.wait(failing, client.UntilFinal); q.Status != client.Undetermined || !strings.Contains(q.Reason, "the contract failed") {
		l.Errorf("it ended as %+v", q)
	}
}

func badInputChangesNothing(l lab) {
	l.insurePort("port_closure", "strict")
	refused := func(status int, mentions string, err error) {
		l.Helper()
		if client.StatusCode(err) != status || !strings.Contains(err.Error(), mentions) {
			l.Errorf("got %v; want %d about %s", err, status, mentions)
		}
	}
	_, err := l.Client.Ask(l.ctx, "strict", "bad", []byte(`{"colour":"red"}`))
	refused(422, "colour", err)
	_, err = l.Client.Ask(l.ctx, "nowhere", "bad", nil)
	refused(404, "nowhere", err)
	stranger, err := client.New(client.Config{Nodes: l.Cluster.URLs(), Token: "th_" + strings.Repeat("00", 32) + "_" + l.Info.App})
	l.check(err)
	_, err = stranger.Ask(l.ctx, "strict", "bad", nil)
	refused(503, "token", err) // Its key may yet be added.
	_, err = l.Client.Publish(l.ctx, []byte("name: broken\naward: [1"))
	refused(422, "line", err)
	refused(422, "threshold_hours", l.Client.Create(l.ctx, "port_closure",
		l.policy("sound", "sound", `"threshold_hours":1`), l.policy("unsound", "unsound", `"threshold_hours":"many"`)))

	_, err = l.Client.Get(l.ctx, client.QuestionID(l.Info.App, "bad"))
	refused(404, "acknowledged", err)
	_, err = l.Client.Contract(l.ctx, "sound")
	refused(404, "sound", err)
}
