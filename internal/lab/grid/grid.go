// Package grid holds the protocol to its scenarios' limits in worlds that differ
// from theirs in one way or two: the shape of a story, the number of sources, the
// speed of the models. It shows what has been fitted to the scenarios as given.
//
// Where package swarm draws wild worlds and asks only for the promises, these
// are worlds that a user may well meet, and every limit counts.
package grid

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/sim"
	"github.com/tallyhall/tallyhall/scenarios"
)

// Parse returns a grid's scenarios in its order, named like "story/sudden".
func Parse(source []byte) ([]*scenario.Scenario, error) {
	var document yaml.Node
	if err := yaml.Unmarshal(source, &document); err != nil {
		return nil, err
	}
	if len(document.Content) == 0 || document.Content[0].Kind != yaml.MappingNode {
		return nil, errors.New("a grid maps the names of scenarios to their variations")
	}
	var all []*scenario.Scenario
	for group := range slices.Chunk(document.Content[0].Content, 2) {
		base := group[0].Value
		if scenarios.Source(base) == nil || group[1].Kind != yaml.MappingNode {
			return nil, fmt.Errorf("line %d: give a map of variations on one of %v", group[0].Line, scenarios.Names())
		}
		for variation := range slices.Chunk(group[1].Content, 2) {
			name := base + "/" + variation[0].Value
			s, err := vary(scenarios.Source(base), variation[1])
			if err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			s.Name, all = name, append(all, s)
		}
	}
	return all, nil
}

func vary(source []byte, changes *yaml.Node) (*scenario.Scenario, error) {
	var base, over any
	if err := yaml.Unmarshal(source, &base); err != nil {
		return nil, err
	}
	if err := changes.Decode(&over); err != nil {
		return nil, err
	}
	source, err := yaml.Marshal(merge(base, over))
	if err != nil {
		return nil, err
	}
	return scenario.Parse(source)
}

// merge lays one value over another: maps key by key, and lists entry by entry.
func merge(base, over any) any {
	switch over := over.(type) {
	case map[string]any:
		if base, ok := base.(map[string]any); ok {
			for key, value := range over {
				base[key] = merge(base[key], value)
			}
			return base
		}
	case []any:
		if base, ok := base.([]any); ok {
			for i := range min(len(base), len(over)) {
				base[i] = merge(base[i], over[i])
			}
			return append(base, over[min(len(base), len(over)):]...)
		}
	}
	return over
}

// Run plays the scenarios, one on each core, and hands over their reports in order.
func Run(ctx context.Context, all []*scenario.Scenario, options sim.Options, each func(*report.Report)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0) + 1)
	options.Cores = 1
	reports := make([]chan *report.Report, len(all))
	for i := range reports {
		reports[i] = make(chan *report.Report, 1)
	}
	group.Go(func() error {
		for _, next := range reports {
			select {
			case r := <-next:
				each(r)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	for i, s := range all {
		group.Go(func() error {
			r, err := sim.Run(ctx, s, options)
			if err != nil {
				return fmt.Errorf("%s: %w", s.Name, err)
			}
			reports[i] <- r
			return nil
		})
	}
	return group.Wait()
}
