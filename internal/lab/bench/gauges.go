package bench

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/report"
)

// A scrape is a validator's metrics that have no labels, without our prefix.
type scrape map[string]float64

// scrape returns nil if the node cannot say.
func (s *shard) scrape(ctx context.Context, url string) scrape {
	ctx, cancel := context.WithTimeout(ctx, report.Step)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	reply, err := s.clients.HTTP.Do(request)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	metrics := scrape{}
	for lines := bufio.NewScanner(reply.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil && !strings.Contains(name, "{") {
			metrics[strings.TrimPrefix(name, "tallyhall_")] = value
		}
	}
	return metrics
}

// since returns each gauge as it is, each counter as a rate, and each histogram as the mean of what is new in it.
func (now scrape) since(before scrape, elapsed time.Duration) map[string]float64 {
	figures := map[string]float64{}
	for name, value := range now {
		rise := value - before[name]
		switch end := strings.LastIndexByte(name, '_') + 1; name[end:] {
		case "count":
		case "sum":
			if n := now[name[:end]+"count"] - before[name[:end]+"count"]; n > 0 {
				figures[name[:end-1]] = rise / n
			}
		case "total":
			figures[name[:end]+"per_s"] = rise / elapsed.Seconds()
		default:
			figures[name] = value
		}
	}
	figures["cores"], figures["rss_bytes"] = figures["process_cpu_seconds_per_s"], now["process_resident_memory_bytes"]
	for mean, events := range map[string]string{"fetch_seconds": "fetches", "model_call_seconds": "model_calls", "vote_seconds": "votes"} {
		if rate := figures[events+"_per_s"]; rate > 0 {
			figures[mean] = figures[mean+"_per_s"] / rate
		}
	}
	figures["blocks_behind"] = max(0, now["log_height"]-now["height"])
	figures["drawn_last"] = min(now["late_validators"]+now["benched_validators"]+now["absent_validators"]+now["troubled_validators"], float64(int(now["validators"])/3))
	return figures
}

// follow reads a validator's metrics at every step, until ctx ends. A step in which it was restarted, or does not answer, has no reading.
func (m *meter) follow(ctx context.Context, node *cluster.Node) {
	const started = "process_start_time_seconds"
	var before scrape
	var then time.Time
	for at := m.now().Truncate(report.Step); sleepUntil(ctx, m.start.Add(at)); at += report.Step {
		now := m.scrape(ctx, node.MetricsURL())
		if len(now) == 0 {
			continue
		}
		if elapsed := time.Since(then); before != nil && now[started] == before[started] && elapsed > report.Step/2 {
			m.add(at, node.Index, now.since(before, elapsed))
		}
		before, then = now, time.Now()
	}
}

func (m *meter) add(at time.Duration, validator int, figures map[string]float64) {
	for name, value := range figures {
		figures[name] = float64(float32(value)) // which packs in half the room
	}
	reading := report.Reading{At: at, Source: report.Source{Machine: m.Shard, Validator: validator}, Figures: figures}
	m.write(func(*logbook) { m.readings = append(m.readings, reading) })
}
