package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"time"
)

var errQuiet = errors.New("nothing has ended for a while")

// Stream yields every question that ends, on any contract, from the one whose
// Seq is after+1: each once, in order, and proved if the client has the
// network's key. Some may be undetermined. To resume, keep the last Seq.
//
// It moves to another node when one fails, lies, skips or goes quiet, and ends
// only when ctx does, or at a [Fork], with that as its one error.
func (c *Client) Stream(ctx context.Context, after uint64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		cursor, nodes := after, tour{doubts: c.doubts, first: c.first}
		var last error
		for hasty := 0; ctx.Err() == nil; hasty++ {
			x := Exchange{Op: "stream", Node: nodes.next(), Sent: time.Now()}
			x.Status, x.Err = c.streamAt(ctx, x.Node, cursor, func(e Entry) bool {
				cursor, hasty = e.Seq, 0
				return yield(e, nil)
			})
			x.Received = time.Now()
			c.note(ctx, x)
			if fork := c.raiseAlarm(ctx, x.Err); fork != nil {
				yield(Entry{}, fork)
				return
			}
			switch {
			case x.Err == nil:
				return
			case errors.Is(x.Err, errQuiet):
				hasty, last = 0, nil
			case ctx.Err() == nil:
				last = fmt.Errorf("%s: %w", c.cfg.Nodes[x.Node], x.Err)
			}
			sleep(ctx, pause(hasty))
		}
		yield(Entry{}, gaveUp(ctx, last))
	}
}

// streamAt follows one node. Its error is nil only if take wants no more.
func (c *Client) streamAt(ctx context.Context, node int, after uint64, take func(Entry) bool) (status int, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Heartbeats do not count, since a node that withholds results can send them.
	patience := 3 * c.cfg.Patience
	quiet := time.AfterFunc(patience, func() { cancel(errQuiet) })
	defer quiet.Stop()

	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/v1/events?after=%d", c.cfg.Nodes[node], after), nil)
	if err != nil {
		return 0, err
	}
	response, err := c.cfg.HTTP.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if status = response.StatusCode; status != http.StatusOK {
		return status, &Problem{Status: status, Title: http.StatusText(status)}
	}

	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, maxEvent)
	for lines.Scan() {
		data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data:")) // An entry is always one line.
		if !ok {
			continue
		}
		var entry Entry
		if err := json.Unmarshal(data, &entry); err != nil {
			return status, fmt.Errorf("unreadable event: %w", err)
		}
		if after++; entry.Seq != after || !entry.Question.Status.Ended() {
			return status, fmt.Errorf("%w: event %d is not the next result, %d", ErrBadProof, entry.Seq, after)
		}
		if c.verifier != nil {
			if err := c.verifier.Entry(&entry); err != nil {
				return status, err
			}
		}
		quiet.Stop()
		if !take(entry) {
			return status, nil
		}
		quiet.Reset(patience)
	}
	return status, errors.Join(errors.New("the stream broke off"), context.Cause(ctx), lines.Err())
}
