package node_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/founding"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

var (
	changeRounds = flag.Int("changes", 4, "how many rounds TestRandomChangesUnderLoad has")
	changeSeed   = flag.Uint64("changes-seed", 8, "its seed; with an even one the log is pruned")
)

// Validators join, leave and get new keys at random, under load, with a fault at each boundary.
// In every fourth round one sleeps through two changes.
func TestRandomChangesUnderLoad(t *testing.T) {
	known.Long(t)
	s := startSoak(t)
	stop := s.claim()
	for round := range *changeRounds {
		if round%4 == 3 {
			s.sleepThroughTwoChanges()
		} else {
			s.changeAmidAFault(round)
		}
	}
	stop()
	s.agree(s.places()...)
	for i := 0; i < len(s.asked); i += 5 {
		s.exportAndVerify(s.asked[i], s.Cluster.Nodes[i%len(s.Cluster.Nodes)])
	}
	validators, err := s.Client.Validators(s.ctx)
	s.must(err)
	for _, v := range validators {
		if v.FalseShares > 0 {
			t.Errorf("false shares: %+v", v)
		}
	}
	for _, v := range s.ever {
		said, _ := os.ReadFile(v.LogFile())
		if alarm := regexp.MustCompile(`.*(panic|false seal|double sig|banned).*`).Find(said); alarm != nil {
			t.Errorf("validator %d: %s", v.Index, alarm)
		}
	}
	t.Logf("%d claims ended alike on every node", len(s.asked))
}

// A soak is a network whose validators come and go.
type soak struct {
	*network
	random  *rand.Rand
	like    *home.Home // a founder's, whose settings newcomers copy
	ever    []*cluster.Node
	current atomic.Pointer[client.Client] // of the present validators
}

func startSoak(t *testing.T) *soak {
	n := &network{TB: t, ctx: t.Context(), results: map[string]*client.Question{}}
	n.options = dev.Options{Dir: t.TempDir(), Validators: 4, AppealWindow: 2 * time.Second, CheckpointEvery: 2 * time.Second}
	n.up()
	s := &soak{network: n, random: rand.New(rand.NewPCG(*changeSeed, 7)), like: n.Cluster.Nodes[0].Home, ever: slices.Clone(n.Cluster.Nodes)}
	t.Cleanup(func() {
		all := cluster.Cluster{Nodes: s.ever}
		if t.Failed() {
			all.Describe(t.Output())
		}
		all.Stop()
		n.Stop()
	})
	keep := []time.Duration{3 * time.Second, time.Hour}[*changeSeed%2]
	for v := range n.Cluster.Nodes {
		n.restartResettled(v, func(settings *home.Settings) { settings.KeepLog = config.Duration(keep) })
	}
	s.reconnect()
	return s
}

func (s *soak) reconnect() {
	c, err := client.New(client.Config{Nodes: s.Cluster.URLs(), App: s.Info.App, Token: s.Info.Token, Network: s.Info.Network, PublicKey: s.Info.PublicKey})
	s.must(err)
	s.Client = c
	s.current.Store(c)
}

// places are the present validators', in the client's list.
func (s *soak) places() (places []int) {
	for i := range s.Cluster.Nodes {
		places = append(places, i)
	}
	return places
}

// claim asks five questions a second, and appeals one in four, until it is stopped.
func (s *soak) claim() (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var clerks sync.WaitGroup
	var noting sync.Mutex
	appeal := func(id string) {
		ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		if _, err := s.current.Load().Wait(ctx, id, client.UntilAccepted); err == nil {
			s.current.Load().Appeal(ctx, id, "a"+id, "because")
		}
	}
	for clerk := range 2 {
		clerks.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				asking, cancel := context.WithTimeout(ctx, 5*time.Second)
				q, err := s.current.Load().Ask(asking, dev.Contract, fmt.Sprint("l", clerk, "-", i), json.RawMessage("{}"))
				if cancel(); err == nil {
					noting.Lock()
					s.asked = append(s.asked, q.ID)
					noting.Unlock()
				}
				if err == nil && i%4 == 0 {
					clerks.Go(func() { appeal(q.ID) })
				}
				time.Sleep(400 * time.Millisecond)
			}
		})
	}
	stop = func() { cancel(); clerks.Wait() }
	s.Cleanup(stop)
	return stop
}

func (s *soak) newcomer(member hall.Member) cluster.Newcomer {
	places, err := cluster.Loopback(1, 0)
	s.must(err)
	return cluster.Newcomer{Member: member, Place: places[0]}
}

// sign holds a change's ceremony.
func (s *soak) sign(change cluster.Change) (*founding.Folder, []*cluster.Node) {
	change.Settings = func(_ int, settings *home.Settings) {
		settings.Web, settings.Model, settings.KeepLog = s.like.Settings.Web, s.like.Settings.Model, s.like.Settings.KeepLog
	}
	folder, fresh, err := s.Cluster.Change(s.ctx, change)
	s.must(err)
	s.ever = append(s.ever, fresh...)
	return folder, fresh
}

func (s *soak) startEach(nodes ...*cluster.Node) {
	for _, v := range nodes {
		s.must(v.Start())
	}
}

func (s *soak) awaitReady() {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, 100*time.Second)
	defer cancel()
	s.must(s.Cluster.WaitReady(ctx))
}

func (s *soak) pick(nodes []*cluster.Node) *cluster.Node { return nodes[s.random.IntN(len(nodes))] }

func (s *soak) pause(most time.Duration) {
	time.Sleep(time.Duration(s.random.IntN(int(most.Milliseconds()))) * time.Millisecond)
}

func (s *soak) randomChange(round int) (change cluster.Change) {
	nodes := s.Cluster.Nodes
	newcomer := s.newcomer(hall.Member{Operator: fmt.Sprint("op", round), Family: s.like.Genesis.Hall.Members[round%4].Family})
	switch picked, kind := s.pick(nodes).Index, s.random.IntN(4); {
	case kind == 0 && len(nodes) < 6:
		change.Add = []cluster.Newcomer{newcomer}
	case kind <= 1 && len(nodes) > 4:
		change.Remove = []int{picked}
	case kind == 2:
		change.Replace = map[int]cluster.Newcomer{picked: newcomer}
	default:
		change.Add, change.Remove = []cluster.Newcomer{newcomer}, []int{picked}
	}
	return change
}

func (s *soak) changeAmidAFault(round int) {
	nodes, change := s.Cluster.Nodes, s.randomChange(round)
	folder, fresh := s.sign(change)
	if early := s.random.IntN(2) == 0; early {
		s.startEach(fresh...)
	}
	const outage = "all are killed, and one stays away"
	fault := []string{"kill", "wipe", "all are killed", outage, outage, outage, "restart"}[s.random.IntN(7)]
	victim := s.pick(nodes)
	s.Logf("round %d: of %d, add %d, remove %v, replace %d; %s: %d", round, len(nodes), len(change.Add), change.Remove, len(change.Replace), fault, victim.Index)
	handed := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(s.ctx, 150*time.Second)
		defer cancel()
		_, err := s.current.Load().HandIn(ctx, folder.Document())
		handed <- err
	}()
	time.Sleep(100 * time.Millisecond)
	s.pause(450 * time.Millisecond)
	switch fault {
	case "kill":
		victim.Kill()
	case "wipe":
		s.must(victim.Wipe())
	case "restart":
		victim.Kill()
		s.startEach(victim)
	default:
		for _, stop := range []func(*cluster.Node){(*cluster.Node).Pause, (*cluster.Node).Kill} { // so that all die at one instant
			for _, v := range slices.Concat(nodes, fresh) {
				stop(v)
			}
		}
		s.startEach(slices.DeleteFunc(slices.Clone(nodes), func(v *cluster.Node) bool { return fault == outage && v == victim })...)
	}
	s.pause(3 * time.Second)
	s.startEach(fresh...)
	s.must(<-handed) // The victim stays away until the epoch has begun.
	left := s.Cluster.Admit(folder, fresh)
	s.reconnect()
	s.pause(2 * time.Second)
	s.startEach(victim)
	s.awaitReady()
	for _, v := range left {
		select {
		case <-v.Exited():
			if v.ExitCode() != 6 {
				s.Errorf("leaver %d ended with code %d", v.Index, v.ExitCode())
			}
		case <-time.After(30 * time.Second):
			s.Fatalf("leaver %d still runs", v.Index)
		}
	}
}

// admit adds a validator, by a change that may also say more.
func (s *soak) admit(change cluster.Change) *founding.Folder {
	change.Add = []cluster.Newcomer{s.newcomer(hall.Member{Operator: "x", Family: "y"})}
	folder, fresh := s.sign(change)
	s.startEach(fresh...)
	ctx, cancel := context.WithTimeout(s.ctx, 100*time.Second)
	defer cancel()
	_, err := s.Client.HandIn(ctx, folder.Document())
	s.must(err)
	s.Cluster.Admit(folder, fresh)
	s.reconnect()
	for _, v := range s.Cluster.Nodes {
		for !slices.Contains(change.Absent, v.Index) && !hasBegun(v, folder) {
			s.must(ctx.Err())
			time.Sleep(20 * time.Millisecond)
		}
	}
	return folder
}

func hasBegun(v *cluster.Node, folder *founding.Folder) bool {
	chain, _, _ := v.Home.Epochs()
	return uint64(len(chain)) > folder.Change.Epoch
}

// The sleeper is paused, killed or wiped. It takes its shares from the folders, before or after it wakes.
func (s *soak) sleepThroughTwoChanges() {
	for len(s.Cluster.Nodes) < 5 {
		s.admit(cluster.Change{})
		s.awaitReady()
	}
	sleeper := s.pick(s.Cluster.Nodes)
	how := []string{"paused", "killed", "wiped"}[s.random.IntN(3)]
	s.Logf("validator %d is %s for two changes", sleeper.Index, how)
	if how == "paused" {
		sleeper.Pause()
	} else {
		sleeper.Kill()
	}
	var folders []*founding.Folder
	for range 2 {
		others := slices.DeleteFunc(slices.Clone(s.Cluster.Nodes), func(v *cluster.Node) bool { return v == sleeper })
		folders = append(folders, s.admit(cluster.Change{Absent: []int{sleeper.Index}, Remove: []int{s.pick(others).Index}}))
	}
	if how == "wiped" {
		s.must(sleeper.Wipe())
	}
	steps := []func(){func() {
		sleeper.Resume()
		s.startEach(sleeper)
		s.within(time.Minute, "the sleeper to reach the epoch", func() bool { return sleeper.Status(s.ctx).Epoch == folders[1].Change.Epoch })
		s.awaitReady()
	}, func() {
		for _, folder := range folders {
			_, err := founding.Step(sleeper.Home.Dir, folder)
			s.must(err)
		}
	}}
	if sharesFirst := s.random.IntN(2) == 0; sharesFirst {
		slices.Reverse(steps)
	}
	for _, step := range steps {
		step()
	}
	s.within(time.Minute, "it to hold the newest share alone", func() bool {
		shares, _ := os.ReadDir(filepath.Join(sleeper.Home.Dir, "shares"))
		return len(shares) == 1
	})
}

func (s *soak) within(limit time.Duration, what string, done func() bool) {
	s.Helper()
	for deadline := time.Now().Add(limit); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (s *soak) exportAndVerify(id string, from *cluster.Node) {
	file := filepath.Join(s.TempDir(), "export.json")
	for _, args := range [][]string{{"export", id, file, "--node", from.URL}, {"verify", file}} {
		command := exec.CommandContext(s.ctx, os.Args[0], append(args, "--network", s.Info.Network, "--public-key", s.Info.PublicKey)...)
		command.Env = append(os.Environ(), "TALLYHALL_TOKEN="+s.Info.Token)
		if said, err := command.CombinedOutput(); err != nil {
			s.Errorf("%v: %v: %s", args, err, said)
		}
	}
}
