package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/lab/ports"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

const (
	crowdLimit  = 2 * time.Minute // for each step of the change, for the claims to end, and for each check afterward
	crowdPort   = "outer-harbour"
	crowdPayout = 1000
	crowdCover  = 20*crowdPayout + crowdPayout/2 // The busy policy's runs out, in the middle of a payout.
)

// Clients make 15 claims a second while one validator is paused and another is replaced, and then one is cut off. The test
// runs out of time only if the nodes cannot keep up with that rate: under the race detector, with about one core for all.
func TestClientsThatNeverEaseOffAreAnsweredInTime(t *testing.T) {
	known.BugByTiming(t, "V31", "in time")
	n := &network{TB: t, ctx: t.Context(), options: dev.Options{Dir: t.TempDir(), Validators: 4, CheckpointEvery: 5 * time.Second}}
	n.up()
	s := &soak{network: n, like: n.Cluster.Nodes[0].Home, ever: slices.Clone(n.Cluster.Nodes)}
	defer n.Stop()
	defer func() { (&cluster.Cluster{Nodes: s.ever}).Stop() }()
	newcomer := s.newcomer(hall.Member{Operator: "x", Family: "y"})
	wires, settle := s.surround(newcomer)
	s.insureThePort()

	c := &crowd{TB: t, info: s.Info, furthest: map[string]client.Question{}}
	c.http = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}, Timeout: 12 * time.Second}
	c.urls.Store(new(s.Cluster.URLs()))
	following, giveUp := context.WithCancel(t.Context())
	asking, stopAsking := context.WithCancel(following)
	var pressing sync.WaitGroup
	defer pressing.Wait()
	defer giveUp()
	pressing.Go(func() { c.press(asking, following) })

	time.Sleep(5 * time.Second)
	leaver := s.replaceAmidAPause(c, newcomer, settle)
	time.Sleep(3 * time.Second)
	wires.cut(s.Cluster.Nodes[rand.IntN(4)].Index, time.Second)
	s.inTime("the validators did not catch up again", s.Cluster.WaitReady)

	stopAsking()
	defer time.AfterFunc(crowdLimit, giveUp).Stop()
	pressing.Wait()
	if made, ended := c.made.Load(), c.ended.Load(); ended < made {
		t.Fatalf("only %d of %d claims ended", ended, made)
	}
	s.reconnect()
	s.wantRightPayments(s.wantOneHistory(c))
	s.wantAppealsHeard(c.appealed)
	s.wantSoundValidators(leaver)
	t.Logf("%d claims ended, and %d were appealed", c.ended.Load(), len(c.appealed))
}

// surround restarts the validators behind wires, with a short log and with a world of their own. It returns what gives a newcomer the same settings.
// That world's models slip, but none always misreads an incident, so that every long or short closure is a clear claim.
func (s *soak) surround(newcomer cluster.Newcomer) (*wires, func(*home.Settings)) {
	var peers []string
	for _, v := range s.like.First.Validators {
		peers = append(peers, v.Addr)
	}
	wires := s.layWires(append(peers, newcomer.Peer))
	scenario := world.Dev(len(wires.routes)).Scenario()
	scenario.Models.Hard = 0
	news := server.New(world.New(scenario))
	listener, err := ports.Listen()
	s.must(err)
	go news.Serve(s.ctx, listener) // If it fails, no claim ends.
	s.postClosures(news)
	url := "http://" + listener.Addr().String()
	settle := func(settings *home.Settings) {
		v := int(settings.Self)
		settings.Web, settings.Model, settings.Routes = server.WebConfig(url, v), server.ModelConfig(url, v), wires.routes[v]
		settings.KeepLog = config.Duration(15 * time.Second)
	}
	for v := range s.Cluster.Nodes {
		s.restartResettled(v, settle)
	}
	time.Sleep(scenario.Web.StaleUpTo) // Until every validator sees the news, no claim is clear.
	return wires, settle
}

func (s *soak) postClosures(news *server.Server) {
	for i := range crowdIncidents {
		s.must(news.Post(server.Story{Place: crowdPort, Incident: fmt.Sprint("long-", i), Facts: &server.Facts{Hours: float64(70 + i)}}))
		s.must(news.Post(server.Story{Place: crowdPort, Incident: fmt.Sprint("short-", i), Facts: &server.Facts{Hours: float64(5 + i/2)}}))
		s.must(news.Post(server.Story{Place: crowdPort, Incident: fmt.Sprint("unclear-", i), Facts: &server.Facts{Hours: 60}, Other: &server.Facts{Hours: 30}, Status: "ambiguous"}))
	}
	go func() {
		for hours := 20.0; s.ctx.Err() == nil; hours = 100 - hours {
			_ = news.Post(server.Story{Place: crowdPort, Incident: "shifting", Facts: &server.Facts{Hours: hours}}) // It is well formed.
			rests(s.ctx, 15*time.Second)
		}
	}()
}

func (s *soak) insureThePort() {
	source := strings.Replace(string(examples.Source("port_closure")), "name: port_closure", "name: every_claim", 1)
	params, _ := json.Marshal(map[string]any{"sites": s.Info.Sites, "place": crowdPort, "threshold_hours": 48, "payout": crowdPayout, "cover": crowdCover})
	s.inTime("the policies were not made", func(ctx context.Context) error {
		_, err := s.Client.Publish(ctx, regexp.MustCompile(`(?m)^incident: .*$`).ReplaceAll([]byte(source), []byte("pays: every_time")))
		for _, id := range crowdPolicies {
			if template := map[bool]string{true: "port_closure", false: "every_claim"}[id == byTheIncident]; err == nil {
				err = s.Client.Create(ctx, template, client.Policy{ID: id, Params: params, Cover: client.Cover{From: world.Dawn}})
			}
		}
		return err
	})
}

// replaceAmidAPause also hands in the change with half of its signatures, and afterward a rival change. Neither may be taken.
func (s *soak) replaceAmidAPause(c *crowd, newcomer cluster.Newcomer, settle func(*home.Settings)) (leaver *cluster.Node) {
	rival, _ := s.sign(cluster.Change{Set: map[string]string{"appeal_window": "1s"}})
	folder, fresh := s.sign(cluster.Change{Remove: []int{rand.IntN(4)}, Add: []cluster.Newcomer{newcomer}})
	settle(&fresh[0].Home.Settings)
	s.must(fresh[0].Home.SaveSettings())
	s.startEach(fresh...)
	leaver = s.Cluster.Admit(folder, fresh)[0]
	c.urls.Store(new(append(s.Cluster.URLs(), leaver.URL)))
	handIn := func(what string, document []byte, want int) {
		s.inTime(what+" got no reply", func(ctx context.Context) error {
			body, _ := json.Marshal(map[string][]byte{"document": document})
			if status, reply := c.insist(ctx, "/v1/epochs", "", string(body)); status != want && ctx.Err() == nil {
				s.Fatalf("%s got %d %s", what, status, reply)
			}
			return ctx.Err()
		})
	}
	handIn("the half-signed change", s.halfSigned(folder.Document()), http.StatusUnprocessableEntity)
	paused := s.ever[rand.IntN(len(s.ever))]
	paused.Pause()
	time.Sleep(time.Second)
	time.AfterFunc(200*time.Millisecond, paused.Resume)
	handIn("the change", folder.Document(), http.StatusOK)
	c.urls.Store(new(s.Cluster.URLs()))
	handIn("the rival change", rival.Document(), http.StatusConflict)
	s.inTime("the validators did not catch up", s.Cluster.WaitReady)
	return leaver
}

func (s *soak) halfSigned(document []byte) []byte {
	var d struct {
		Epoch      json.RawMessage   `json:"epoch"`
		Signatures []json.RawMessage `json:"signatures"`
	}
	s.must(json.Unmarshal(document, &d))
	d.Signatures = d.Signatures[:len(d.Signatures)/2]
	document, err := json.Marshal(d)
	s.must(err)
	return document
}

// atRest gives a check its limit. The load is over, so slow nodes are no excuse, and no failure has the bug's symptom.
func (s *soak) atRest(otherwise string, check func(context.Context) error) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, crowdLimit)
	defer cancel()
	if err := check(ctx); err != nil {
		s.Fatalf("%s: %v", otherwise, err)
	}
}

// inTime gives a step its limit. Only a step that reaches the limit fails with the bug's symptom.
func (s *soak) inTime(otherwise string, step func(context.Context) error) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, crowdLimit)
	defer cancel()
	err := step(ctx)
	if err != nil && ctx.Err() != nil {
		s.Fatalf("%s in time: %v", otherwise, err)
	}
	s.must(err)
}

// wantOneHistory expects every node to prove the results that the crowd saw, each once, and all in one order. It returns them in that order.
func (s *soak) wantOneHistory(c *crowd) (first []client.Question) {
	verifier, err := client.NewVerifier(s.Info.Network, s.Info.PublicKey)
	s.must(err)
	for node := range s.Cluster.Nodes {
		var history []client.Question
		s.atRest("a node did not give every result", func(ctx context.Context) error {
			for after := uint64(0); len(history) < len(c.furthest); {
				page, err := s.Client.HistoryAt(ctx, node, after, 500, client.Proofs)
				if !rests(ctx, 100*time.Millisecond) {
					return fmt.Errorf("it gave %d of %d, and then %v", len(history), len(c.furthest), err)
				} else if err == nil {
					for _, entry := range page.Ended {
						s.must(verifier.Entry(&entry))
						history, after = append(history, entry.Question), entry.Seq
					}
				}
			}
			return nil
		})
		if node == 0 {
			first = history
		}
		ids := map[string]bool{}
		for i, q := range history {
			if ids[q.ID] || gist(q) != gist(c.furthest[q.ID]) || q.ID != first[i].ID {
				s.Fatalf("result %d of node %d is %s, %s, which repeats or differs from what was seen before", i, node, q.ID, gist(q))
			}
			ids[q.ID] = true
		}
	}
	return first
}

// wantRightPayments settles the results again, in the order in which they ended.
func (s *soak) wantRightPayments(history []client.Question) {
	paid, paidFor, lastFinal := map[string]int64{}, map[time.Time]int64{}, map[string]uint64{}
	for _, q := range history {
		var args struct{ Incident string }
		s.must(json.Unmarshal(q.Args, &args))
		kind, _, _ := strings.Cut(args.Incident, "-")
		if award, isClear := map[string]int64{"long": crowdPayout, "short": 0}[kind]; isClear && (q.Status != client.Final || q.Award != award) {
			s.Errorf("a claim on a %s closure is %s: %s", kind, gist(q), q.Reason)
		}
		if q.Position > 0 && q.Position <= lastFinal[q.Contract] {
			s.Errorf("on %s, position %d ended after %d was final", q.Contract, q.Position, lastFinal[q.Contract])
		}
		if q.Status != client.Final {
			continue
		}
		due := min(q.Award, crowdCover-paid[q.Contract])
		if q.Contract == byTheIncident && due > 0 { // The closures begin days apart.
			var answer struct{ Began time.Time }
			s.must(json.Unmarshal(q.Answer, &answer))
			due = min(due, q.Award-paidFor[answer.Began])
			paidFor[answer.Began] += due
		}
		if q.Paid != due {
			s.Errorf("on %s, %d is due for the claim that is %s", q.Contract, due, gist(q))
		}
		paid[q.Contract], lastFinal[q.Contract] = paid[q.Contract]+q.Paid, q.Position
	}
}

func (s *soak) wantAppealsHeard(appealed []string) {
	s.atRest("the records were not served", func(ctx context.Context) error {
		for _, id := range appealed {
			votes, err := s.Client.Record(ctx, id)
			if err != nil {
				return err
			}
			if len(votes.Appeals) == 0 || votes.Status == client.Final && votes.Appeals[0].Result == "open" {
				s.Errorf("an appeal on %s was acknowledged, and it is %s with the appeals %+v", id, votes.Status, votes.Appeals)
			}
		}
		return nil
	})
}

// wantSoundValidators expects that only the leaver has stopped, and that no validator has panicked or been blamed.
func (s *soak) wantSoundValidators(leaver *cluster.Node) {
	s.atRest("the leaver did not stop", func(ctx context.Context) error {
		select {
		case <-leaver.Exited():
		case <-ctx.Done():
		}
		return ctx.Err()
	})
	if code := leaver.ExitCode(); code != 6 {
		s.Errorf("the leaver ended with code %d", code)
	}
	s.atRest("a validator was not ready", s.Cluster.WaitReady)
	s.atRest("the validators were not listed", func(ctx context.Context) error {
		validators, err := s.Client.Validators(ctx)
		if slices.ContainsFunc(validators, func(v client.Validator) bool { return v.FalseShares > 0 }) {
			s.Errorf("a validator is said to have sent false shares: %+v", validators)
		}
		return err
	})
	for _, v := range s.ever {
		if said, _ := os.ReadFile(v.LogFile()); strings.Contains(string(said), "panic") {
			s.Errorf("validator %d panicked: %s", v.Index, v.LastWords())
		}
	}
}
