package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/cluster"
)

// hasBegun reports whether time zero has passed, or been fixed.
func (s *shard) hasBegun() bool {
	_, err := os.Stat(s.logbookFile())
	return err == nil || time.Until(s.Start) <= 0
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
	s.start = time.Now().Add(time.Until(s.book.Start))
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
