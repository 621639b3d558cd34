package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// There are more than are read at once. Some have positions, some are parked without, and one is in memory.
func TestListsOfManyShelvedQuestionsAreTheSameAtAnyPageSize(t *testing.T) {
	virtual.Test(t, testListsOfManyShelvedQuestionsAreTheSameAtAnyPageSize)
}

func testListsOfManyShelvedQuestionsAreTheSameAtAnyPageSize(t *testing.T) {
	n := newNetwork(t)
	c, ctx := n.client(), t.Context()
	_, err := c.Publish(ctx, []byte(strings.Replace(string(template), "name: port_closure", "name: patient\nappeal_window: 2h", 1)))
	check(t, err)
	for _, id := range []string{"slow", "slower"} {
		check(t, c.Create(ctx, "patient", client.Policy{ID: id, Params: []byte(kessa), Cover: always}))
	}
	asked := map[string][]string{}
	for batch := range 3 {
		var rows []client.Row
		for i := range 150 {
			rows = append(rows, client.Row{Contract: []string{"slow", "slow", "slower"}[i%3], Key: fmt.Sprint(batch, "-", i)})
		}
		taken, _, err := c.AskAll(ctx, rows)
		check(t, err)
		if batch == 2 {
			n.say("")
		}
		for i, q := range taken {
			n.run(q.ID, func(q *kernel.Open) bool { return q.Status == certificate.Accepted || !q.Parked.IsZero() })
			asked[""], asked[rows[i].Contract] = append(asked[""], q.ID), append(asked[rows[i].Contract], q.ID)
		}
	}
	asked[""] = append(asked[""], n.ask("in-memory"))
	if census := n.nodes[0].hall.Census(); census.Shelved <= 300 || census.Parked == 0 {
		t.Fatalf("%+v", census)
	}

	for contract, want := range asked {
		slices.Sort(want)
		lists := map[string]func(size int) []string{"newest first": func(size int) []string {
			return ids(t, c.Questions(ctx, client.Filter{Contract: contract, PageSize: size}))
		}}
		if contract != "" {
			lists["by position"] = func(size int) []string { return ids(t, c.Claims(ctx, contract, client.Filter{PageSize: size})) }
		}
		for name, list := range lists {
			whole := list(1000)
			if !slices.Equal(slices.Sorted(slices.Values(whole)), want) || !slices.Equal(list(37), whole) {
				t.Errorf("%q, %s: %d of %d are listed, or pages differ", contract, name, len(whole), len(want))
			}
		}
	}
}
