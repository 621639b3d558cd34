package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// recoveries says what was down, what was lost with it, and how it came back.
func recoveries(parts []*Part) (notes []string) {
	var outages, laggards []string
	var restarts []Restart
	results := 0
	for _, p := range parts {
		for _, l := range p.Findings.Ledgers {
			results = max(results, l.Count)
		}
	}
	for _, p := range parts {
		for _, o := range p.Outages {
			outages = append(outages, fmt.Sprintf("shard %d from %.1f to %.1f s", p.Shard, o.LastSeen.Seconds(), o.Back.Seconds()))
		}
		for _, l := range p.Laggards {
			laggards = append(laggards, fmt.Sprintf("validator %d had %d, at height %d", l.Validator, l.Ended, l.Height))
		}
		restarts = append(restarts, p.Restarts...)
	}
	if bare := parts[0].Bare; len(bare) > 0 {
		notes = append(notes, fmt.Sprintf("shards %v carried no clients, and the others sent every question; %d outages were seen", bare, len(outages)))
	}
	if len(outages) > 0 {
		notes = append(notes, fmt.Sprintf("machines were down: %s; each lost what it had counted of CPU, memory, fetches and model calls since the first of those times, which is a reading that it takes every %v",
			strings.Join(outages, ", "), meterEvery))
	}
	if len(restarts) > 0 {
		notes = append(notes, catchingUp(restarts))
	}
	if len(laggards) > 0 {
		notes = append(notes, fmt.Sprintf("%d VALIDATORS WERE STILL BEHIND when the wait for them ended, and were compared at most as far as they had come; of %d results, %s",
			len(laggards), results, strings.Join(laggards, "; ")))
	}
	return notes
}

func catchingUp(restarts []Restart) string {
	slices.SortFunc(restarts, func(a, b Restart) int { return cmp.Or(a.Validator-b.Validator, cmp.Compare(a.At, b.At)) })
	var took []time.Duration
	var each []string
	for _, r := range restarts {
		if r.Took == 0 {
			each = append(each, fmt.Sprintf("%d at %.0f s had not", r.Validator, r.At.Seconds()))
			continue
		}
		took, each = append(took, r.Took), append(each, fmt.Sprintf("%d at %.0f s took %.1f s", r.Validator, r.At.Seconds(), r.Took.Seconds()))
	}
	note := fmt.Sprintf("validators were restarted %d times, and caught up %d times", len(restarts), len(took))
	if slices.Sort(took); len(took) > 0 {
		note += fmt.Sprintf(", in %.1f to %.1f s, with a median of %.1f s", took[0].Seconds(), took[len(took)-1].Seconds(), took[len(took)/2].Seconds())
	}
	return note + ": validator " + strings.Join(each, ", ")
}
