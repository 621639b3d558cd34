package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A logbook is what a shard has learned of its own machine. A bare shard syncs
// it to disk at each reading of its meters, so a loss of power costs one reading.
type logbook struct {
	Run   string        // see runName
	Saved time.Duration // in the scenario's time

	Seconds Usage // of CPU, in place of cores
	Used    Usage
	World   server.Stats

	Crashes  []crash // of honest validators that stopped by themselves
	Outages  []Outage
	Restarts []Restart
	Notes    []string
}

type crash struct {
	Validator int
	LastWords string
}

// An Outage is a time during which a shard was not running, in the scenario's time.
type Outage struct {
	LastSeen time.Duration // its last reading; it stopped within [meterEvery] of this
	Back     time.Duration
}

// A Restart is one of a validator's, by the scenario or after an outage.
type Restart struct {
	Validator int
	At        time.Duration
	Took      time.Duration // to catch up; 0 if it had not when it stopped again, or when the run ended
}

func (s *shard) write(change func(*logbook)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.book)
}

// runName is the same for two commands only if they run the same shard of the same run.
func (s *shard) runName() string {
	return record.Hash("bench run", fmt.Append(s.Scenario.YAML(), s.Rules, s.Hosts, s.Bare, s.Shard, s.Port, s.Start.UnixMilli())).String()
}

func (s *shard) logbookFile() string {
	return filepath.Join(s.Out, fmt.Sprintf("shard-%d.logbook", s.Shard))
}

func (s *shard) saveLogbook() (err error) {
	if !s.bare() {
		return nil
	}
	var file []byte
	s.write(func(b *logbook) {
		b.Saved = s.now()
		file, err = json.Marshal(b)
	})
	if err != nil {
		return err
	}
	return replace(s.logbookFile(), file)
}

// replace writes a file so that a reader sees all of it or none, even after a loss of power.
func replace(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	draft, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	_, err = draft.Write(content)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// resume takes up a bare shard in mid-run. The validators start on their disks as
// they were left; only their settings change, since the world has a new address.
func (s *shard) resume(ctx context.Context) error {
	file, err := os.ReadFile(s.logbookFile())
	if err == nil {
		err = json.Unmarshal(file, &s.book)
	}
	if err != nil {
		return fmt.Errorf("--start has passed, and there is no run to resume: %w", err)
	}
	if s.book.Run != s.runName() {
		return fmt.Errorf("%s is of another run; resume with the command that began it", s.logbookFile())
	}
	plan, err := s.plan()
	if err != nil {
		return err
	}
	stopped, err := cluster.Open(s.Dir)
	if err != nil {
		return err
	}
	for _, n := range stopped.Nodes {
		if pid := n.Home.Holder(); pid != 0 {
			return fmt.Errorf("validator %d is still running, as process %d", n.Index, pid)
		}
	}
	if err := s.surround(&plan); err != nil {
		return err
	}
	s.cluster = stopped
	for _, n := range s.cluster.Nodes {
		plan.Settings(n.Index, &n.Home.Settings)
		if err := n.Home.SaveSettings(); err != nil {
			return err
		}
	}
	s.start = time.Now().Add(time.Until(s.Start))
	if err := errors.Join(s.connect(plan), s.announceStart(ctx)); err != nil {
		return err
	}

	outage := Outage{LastSeen: s.book.Saved, Back: s.now()}
	s.book.Outages = append(s.book.Outages, outage)
	for _, n := range s.cluster.Nodes {
		if err := s.restart(n); err != nil {
			return err
		}
	}
	s.tell("resumed; this machine was last seen at %v", outage.LastSeen.Round(100*time.Millisecond))
	s.readScenario()
	for _, c := range s.book.Crashes {
		s.checker.Crashed(c.Validator, c.LastWords)
	}
	return s.saveLogbook()
}

// restart starts a validator that is down, and times it until it has caught up.
func (s *shard) restart(n *cluster.Node) error {
	if n.PID() != 0 {
		return nil
	}
	at := s.now()
	if err := n.Start(); err != nil {
		return err
	}
	var entry int
	s.write(func(b *logbook) {
		entry, b.Restarts = len(b.Restarts), append(b.Restarts, Restart{Validator: n.Index, At: at})
	})
	s.timing.Go(func() {
		if n.WaitReady(context.Background()) == nil { // it ends with the process
			took := s.now() - at
			s.write(func(b *logbook) { b.Restarts[entry].Took = took })
			s.tell("validator %d caught up, %v after its restart", n.Index, took.Round(100*time.Millisecond))
		}
	})
	return nil
}
