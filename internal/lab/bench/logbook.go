package bench

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A logbook is what a shard has learned of its own machine. A bare shard syncs
// it to disk at each reading of its meters, so a loss of power costs one reading.
type logbook struct {
	Run   string        // see runName
	Start time.Time     // time zero, which may be before --start
	Saved time.Duration // in the scenario's time

	Seconds Usage // of CPU, in place of cores
	Used    Usage
	World   server.Stats

	Crashes  []crash // of honest validators that stopped by themselves
	Outages  []Outage
	Restarts []Restart
	Notes    []string

	Replacement Replacement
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
	return record.Hash("bench run", fmt.Append(s.Scenario.YAML(), s.Hosts, s.Bare, s.Shard, s.Port, s.Start.UnixMilli())).String()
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
		b.Start, b.Saved = s.start, s.now()
		file, err = json.Marshal(b)
	})
	if err != nil {
		return err
	}
	return replace(s.logbookFile(), file)
}

// replace is [durable.Replace], in a directory that may not exist yet.
func replace(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return durable.Replace(path, content, 0o666)
}
