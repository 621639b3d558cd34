package server

import (
	"math"
	"sync"
	"time"
)

// Stats count what a copy of the world has served.
type Stats struct {
	Fetches       uint64 `json:"fetches"`
	FetchesFailed uint64 `json:"fetches_failed"` // among Fetches
	ModelCalls    uint64 `json:"model_calls"`
	PagesRead     uint64 `json:"pages_read"`
	Tokens        uint64 `json:"tokens"` // input and output, as the replies say; and the input of calls that were cancelled
	Busy          uint64 `json:"busy"`   // calls refused with 429, which are not among ModelCalls

	// How long after its due time the world got round to a reply. If this is
	// not small beside the scenario's latencies, a benchmark measured the world.
	LateMeanMS float64 `json:"late_mean_ms"`
	LateP99MS  float64 `json:"late_p99_ms"` // rounded up by at most a fifth
	LateMaxMS  float64 `json:"late_max_ms"`
}

// Add merges in another copy's stats. Its p99 is that of the worse copy.
func (s *Stats) Add(other Stats) {
	mine, theirs := float64(s.Fetches+s.ModelCalls), float64(other.Fetches+other.ModelCalls)
	s.LateMeanMS = (s.LateMeanMS*mine + other.LateMeanMS*theirs) / max(1, mine+theirs)
	s.LateP99MS, s.LateMaxMS = max(s.LateP99MS, other.LateP99MS), max(s.LateMaxMS, other.LateMaxMS)
	s.Fetches += other.Fetches
	s.FetchesFailed += other.FetchesFailed
	s.ModelCalls += other.ModelCalls
	s.PagesRead += other.PagesRead
	s.Tokens += other.Tokens
	s.Busy += other.Busy
}

// Stats returns the totals since the server was made.
func (s *Server) Stats() Stats { return s.meter.read() }

const bucketsPerDoubling = 4

type meter struct {
	mu       sync.Mutex
	stats    Stats
	replies  uint64
	lateness [32 * bucketsPerDoubling]uint64 // replies, by the logarithm of their microseconds
}

func (m *meter) count(add func(*Stats)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	add(&m.stats)
}

func (m *meter) late(by time.Duration) {
	ms := by.Seconds() * 1000
	bucket := int(math.Ceil(bucketsPerDoubling * math.Log2(max(1, ms*1000))))
	m.mu.Lock()
	defer m.mu.Unlock()
	m.replies++
	m.lateness[min(bucket, len(m.lateness)-1)]++
	m.stats.LateMeanMS += (ms - m.stats.LateMeanMS) / float64(m.replies)
	m.stats.LateMaxMS = max(m.stats.LateMaxMS, ms)
}

func (m *meter) read() Stats {
	m.mu.Lock()
	defer m.mu.Unlock()
	stats, seen := m.stats, uint64(0)
	for bucket, replies := range m.lateness {
		if seen += replies; 100*seen >= 99*m.replies {
			stats.LateP99MS = min(stats.LateMaxMS, math.Exp2(float64(bucket)/bucketsPerDoubling)/1000)
			break
		}
	}
	return stats
}
