package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"

	"github.com/tallyhall/tallyhall/internal/record"
)

// rowsInALot is few enough that a node seldom has a lot halved. That is slow, and slow lots go one at a time.
const rowsInALot = 500

// An Update brings policies that exist to what some rows say, as [PolicyChange.Rows] describes. It takes any number of rows.
type Update struct {
	// ChangeCheck says what the update does. Its lists are in no particular order.
	ChangeCheck

	client   *Client
	template string
	lots     []*lot // of the rows that change a policy
}

// CheckUpdate changes nothing. Over a third of the nodes must agree on what each row would do.
// It tells progress, unless that is nil, how many more rows it has checked, and may do so concurrently.
func (c *Client) CheckUpdate(ctx context.Context, template string, rows []Policy, progress func(more int)) (*Update, error) {
	u := &Update{client: c, template: template}
	lots, err := packWithin(rows, record.MaxPolicies-len(u.body(new(lot))), rowsInALot)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	_, err = eachPart(lots, func(l *lot) error {
		k := dryRun[ChangeCheck]("/v1/changes/checks", u.body(l))
		k.word = inFull
		found, err := k.anywhere(ctx, c)
		if err != nil {
			return err
		}
		tell(progress, len(l.items))
		mu.Lock()
		defer mu.Unlock()
		u.add(found, l, rows[l.first:])
		return nil
	})
	if err != nil {
		return nil, err
	}
	return u, nil
}

func (u *Update) add(found *ChangeCheck, l *lot, rows []Policy) {
	u.Changed, u.Renewed = append(u.Changed, found.Changed...), append(u.Renewed, found.Renewed...)
	u.Missing, u.Refused = append(u.Missing, found.Missing...), append(u.Refused, found.Refused...)
	u.Unchanged += found.Unchanged
	changing, ids := new(lot), slices.Sorted(slices.Values(slices.Concat(found.Changed, found.Renewed)))
	for i, item := range l.items {
		if _, changes := slices.BinarySearch(ids, rows[i].ID); changes {
			changing.items = append(changing.items, item)
		}
	}
	if len(changing.items) > 0 {
		u.lots = append(u.lots, changing)
	}
}

func (u *Update) body(l *lot) []byte {
	return fmt.Appendf(nil, `{"filter":%s,"rows":[%s]}`, marshal(PolicyFilter{Template: u.template}), bytes.Join(l.items, []byte(",")))
}

// Make makes the amendments and renewals that the check found, and passes over the missing and refused rows.
// After an error some may have been made. Check and make the same rows again, and the rest are made.
func (u *Update) Make(ctx context.Context, progress func(more int)) error {
	_, err := eachPart(u.lots, func(l *lot) error {
		body := u.body(l)
		err := u.client.acknowledge(ctx, record.Request{Kind: record.ChangeAll, Key: rand.Text(), Body: body}, "/v1/changes", body)
		if err == nil {
			tell(progress, len(l.items))
		}
		return err
	})
	return err
}
