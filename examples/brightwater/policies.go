package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/examples"
)

const (
	template = "port_closure"
	stride   = 1000 // rows between two steps of a progress bar
)

// importPolicies keeps nothing in the books. Creating a policy twice is
// harmless, so after a crash the remedy is to run it again.
func (o *office) importPolicies(ctx context.Context, file string) error {
	bad := badRows{}
	rows, err := readSheet(file, bad, "policy", "port", "threshold_hours", "payout", "cover", "sites", "from", "until", "watch")
	if err != nil {
		return err
	}
	if err := o.publish(ctx); err != nil {
		return err
	}
	bar, inForce := progress(len(rows), "policies"), 0
	for some := range slices.Chunk(rows, stride) {
		var policies []client.Policy
		var numbers []int
		for _, r := range some {
			if policy, err := policyIn(r.cells); err != nil {
				bad[r.number] = err
			} else {
				policies, numbers = append(policies, policy), append(numbers, r.number)
			}
		}
		refused, err := o.network.CreateEach(ctx, template, policies)
		if err != nil {
			return err
		}
		for _, r := range refused {
			bad[numbers[r.Row-1]] = r.Err
		}
		inForce += len(policies) - len(refused)
		bar.Add(len(some))
	}
	fmt.Printf("%d policies are in force\n", inForce)
	return bad.err(file)
}

// publish goes on with the office's own template, if an earlier release published it in other words. A template never changes,
// and the policies that were made from it could not be imported again under another.
func (o *office) publish(ctx context.Context) error {
	_, err := o.network.Publish(ctx, examples.Source(template))
	problem, refused := errors.AsType[*client.Problem](err)
	ofVersion := func(f client.Fault) bool { return strings.HasSuffix(f.Location, "version") } // Another's would clash in its name.
	if !refused || problem.Code != client.CodeConflict || !slices.ContainsFunc(problem.Errors, ofVersion) {
		return err
	}
	fmt.Printf("Using %s as this office first published it. For later terms, publish them as a new version, and move the policies.\n", template)
	return nil
}

func policyIn(cells []string) (client.Policy, error) {
	hours, hoursErr := strconv.ParseFloat(cells[2], 64)
	payout, payoutErr := strconv.ParseInt(cells[3], 10, 64)
	cover, coverErr := strconv.ParseInt(cells[4], 10, 64)
	if errors.Join(hoursErr, payoutErr, coverErr) != nil {
		return client.Policy{}, errors.New("threshold_hours must be a number, and payout and cover whole numbers")
	}
	params, err := json.Marshal(map[string]any{
		"place": cells[1], "threshold_hours": hours, "payout": payout, "cover": cover, "sites": strings.Fields(cells[5]),
	})
	policy := client.Policy{ID: cells[0], Params: params}
	from, fromErr := dateIn(cells[6])
	until, untilErr := dateIn(cells[7])
	if errors.Join(fromErr, untilErr) != nil {
		return policy, errors.New("from and until must be dates like 2027-01-31, or empty")
	}
	policy.Cover = client.Cover{From: from, Until: until}
	if every := cells[8]; every != "" {
		policy.Watch = &client.Schedule{Every: every}
	}
	return policy, err
}

func dateIn(cell string) (time.Time, error) {
	if cell == "" {
		return time.Time{}, nil
	}
	return time.Parse(time.DateOnly, cell)
}
