package check

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/certificate"
)

const (
	pageSize    = 1000
	pagesAtOnce = 3 // so that the node makes one while another is decoded
	retryAfter  = 200 * time.Millisecond
)

// ReadNode gives the checker a running node's [Ledger], and returns the questions in it.
// It keeps trying until ctx ends.
func (c *Checker) ReadNode(ctx context.Context, nodes *client.Client, node int, detail client.Detail) (ids []string) {
	return c.ReadNodeInSteps(ctx, nodes, node, detail, func() (*client.NodeStatus, error) { return CaughtUp(ctx, nodes, node) })
}

// CaughtUp returns a node's status once it has applied all that came before the call.
func CaughtUp(ctx context.Context, nodes *client.Client, node int) (status *client.NodeStatus, err error) {
	err = Retry(ctx, retryAfter, func() (err error) {
		// Only then may it deny a question.
		if _, err := nodes.GetAt(ctx, node, strings.Repeat("0", 32), client.Now, 0); client.StatusCode(err) != http.StatusNotFound {
			return fmt.Errorf("it has not caught up: %w", err)
		}
		status, err = nodes.StatusAt(ctx, node)
		return err
	})
	return status, err
}

// ReadNodeInSteps is [Checker.ReadNode] for a long history, most of which can be read
// before the run is over. After each step it reads as far as that status counts.
func (c *Checker) ReadNodeInSteps(ctx context.Context, nodes *client.Client, node int, detail client.Detail, steps ...func() (*client.NodeStatus, error)) (ids []string) {
	ledger := &Ledger{Node: node}
	c.digest(ledger, func(yield func(*client.Question, error) bool) {
		after := uint64(0)
		for _, step := range steps {
			status, err := step()
			for err == nil && after < status.Ended {
				var pages []*client.Page
				pages, err = pagesAfter(ctx, nodes, node, after, status.Ended, detail)
				for _, page := range pages {
					for i := range page.Ended {
						ids = append(ids, page.Ended[i].Question.ID)
						if !yield(&page.Ended[i].Question, nil) {
							return
						}
					}
					after = page.Next
				}
			}
			if err != nil {
				yield(nil, err)
				return
			}
			ledger.Open = status.Open
		}
	})
	return ids
}

// pagesAfter returns a few pages that follow on each other. It guesses where each begins, and drops those after a wrong guess.
func pagesAfter(ctx context.Context, nodes *client.Client, node int, after, last uint64, detail client.Detail) ([]*client.Page, error) {
	pages := make([]*client.Page, min(pagesAtOnce, (last-after+pageSize-1)/pageSize))
	var guessing sync.WaitGroup
	for i := 1; i < len(pages); i++ {
		guessing.Go(func() { pages[i], _ = nodes.HistoryAt(ctx, node, after+uint64(i)*pageSize, pageSize, detail) }) // It is read again in its turn.
	}
	first, err := pageAfter(ctx, nodes, node, after, detail)
	guessing.Wait()
	if err != nil {
		return nil, err
	}
	pages[0] = first
	for i := 1; i < len(pages); i++ {
		if pages[i] == nil || pages[i-1].Next != after+uint64(i)*pageSize {
			return pages[:i], nil
		}
	}
	return pages, nil
}

func pageAfter(ctx context.Context, nodes *client.Client, node int, after uint64, detail client.Detail) (page *client.Page, err error) {
	err = Retry(ctx, retryAfter, func() (err error) {
		if page, err = nodes.HistoryAt(ctx, node, after, pageSize, detail); err == nil && page.Next <= after {
			err = errors.New("it lists fewer results than it counts")
		}
		return err
	})
	return page, err
}

// Retry repeats try until it works, and returns its last failure if ctx ends first.
func Retry(ctx context.Context, pause time.Duration, try func() error) error {
	var last error
	for {
		err := try()
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return last
		}
	}
}

// Audit compares the ledgers of some running nodes, and then checks the record of every question
// that they or the history know of. The records come last, so that they cover every result in any ledger.
func (c *Checker) Audit(ctx context.Context, nodes *client.Client, honest []int, detail client.Detail, w Witness) error {
	var ids []string
	for _, node := range honest {
		ids = append(ids, c.ReadNode(ctx, nodes, node, detail)...)
		slices.Sort(ids)
		ids = slices.Compact(ids)
	}
	ids = slices.Compact(slices.Sorted(slices.Values(append(ids, c.Unrecorded()...))))
	return c.ReadRecords(ctx, w, ids, func(int, *dossier.Dossier, *certificate.Question) error { return nil })
}
