package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

var errQuiet = errors.New("nothing has happened for a while")

// Stream yields every question that ends on the application's own contracts,
// from the first whose Seq is above after: each once, in order, and proved if the
// client has the network's key. Some may be undetermined. To resume, keep the
// last Seq. Each proof names the owner's result before, so none can be left out.
//
// It moves to another node when one fails, lies, skips or goes quiet. It ends
// when ctx does, when the nodes refuse it, or at a [Fork], with that as its one error.
func (c *Client) Stream(ctx context.Context, after uint64) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		last := after
		query := url.Values{"owner": {c.cfg.App}, "types": {string(EventFinal) + "," + string(EventUndetermined)}}
		check := func(e *Event, previous uint64) error {
			if e.Seq <= last || previous > last || e.Question.Owner != c.cfg.App {
				return fmt.Errorf("%w: event %s is not the next result after %d", ErrBadProof, e.ID, last)
			}
			last = e.Seq
			return nil
		}
		if c.cfg.Key == nil {
			yield(Event{}, errors.New("a stream of an application's results needs its key or a token"))
			return
		}
		c.follow(ctx, strconv.FormatUint(after, 10), query, check, yield)
	}
}

// Events yields what happens to every question that the client may read, from
// the event after the one with this ID; "0" is the start, and "now" the present.
// With types, it yields only those.
//
// Results are proved as in [Client.Stream]. The other events are one node's
// word, and a node could leave any event out, so keep books by Stream.
func (c *Client) Events(ctx context.Context, after string, types ...EventType) iter.Seq2[Event, error] {
	names := make([]string, len(types))
	for i, t := range types {
		names[i] = string(t)
	}
	return func(yield func(Event, error) bool) {
		c.follow(ctx, cmp.Or(after, "0"), url.Values{"types": {strings.Join(names, ",")}}, nil, yield)
	}
}

// A follower reads events from one node after another.
type follower struct {
	*Client
	after string
	query url.Values
	check func(e *Event, previous uint64) error // may be nil
}

func (c *Client) follow(ctx context.Context, after string, query url.Values, check func(*Event, uint64) error, yield func(Event, error) bool) {
	f := follower{c, after, query, check}
	nodes, refused := tour{doubts: c.doubts, first: c.first}, refusals{}
	var last error
	for hasty := 0; ctx.Err() == nil; hasty++ {
		x := Exchange{Op: "stream", Node: nodes.next(), Sent: time.Now()}
		x.Status, x.Err = f.visit(ctx, x.Node, func(e Event) bool {
			hasty = 0
			return yield(e, nil)
		})
		x.Received = time.Now()
		c.note(ctx, x)
		if fork := c.raiseAlarm(ctx, x.Err); fork != nil {
			yield(Event{}, fork)
			return
		}
		if x.Status == http.StatusOK {
			clear(refused)
		} else if isRefusal(x.Status) && x.Status != http.StatusTooManyRequests {
			refused.add(x.Status, x.Node)
		}
		switch {
		case x.Err == nil:
			return
		case len(refused[x.Status]) >= new(call[Event]).needed(c, x.Status):
			yield(Event{}, x.Err)
			return
		case errors.Is(x.Err, errQuiet):
			hasty, last = 0, nil
		case ctx.Err() == nil:
			last = fmt.Errorf("%s: %w", c.cfg.Nodes[x.Node], x.Err)
		}
		sleep(ctx, pause(hasty))
	}
	yield(Event{}, gaveUp(ctx, last))
}

// visit follows one node. Its error is nil only if take wants no more.
func (f *follower) visit(ctx context.Context, node int, take func(Event) bool) (status int, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Heartbeats do not count, since a node that withholds results can send them.
	patience := 3 * f.cfg.Patience
	quiet := time.AfterFunc(patience, func() { cancel(errQuiet) })
	defer quiet.Stop()

	response, err := f.open(ctx, node)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if status = response.StatusCode; status != http.StatusOK {
		return status, problemIn(response)
	}
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, maxEvent)
	for lines.Scan() {
		if id, ok := bytes.CutPrefix(lines.Bytes(), []byte("id: ")); ok && f.after == "now" {
			f.after = string(id) // The next node must begin where this one did.
		}
		data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data:")) // An event is always one line.
		if !ok {
			continue
		}
		event, err := f.believe(data)
		if err != nil {
			return status, err
		}
		f.after = event.ID
		quiet.Stop()
		if !take(event) {
			return status, nil
		}
		quiet.Reset(patience)
	}
	return status, errors.Join(errors.New("the stream broke off"), context.Cause(ctx), lines.Err())
}

func (f *follower) open(ctx context.Context, node int) (*http.Response, error) {
	f.query.Set("after", f.after)
	target := "/v1/events?" + f.query.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, f.cfg.Nodes[node]+target, nil)
	if err == nil {
		err = f.signCall(request, target, nil)
	}
	if err != nil {
		return nil, err
	}
	return f.cfg.HTTP.Do(request)
}

func (f *follower) believe(data []byte) (event Event, err error) {
	if err := json.Unmarshal(data, &event); err != nil {
		return event, fmt.Errorf("unreadable event: %w", err)
	}
	previous, err := checkEvent(f.verifier, &event)
	if err == nil && f.check != nil {
		err = f.check(&event, previous)
	}
	return event, err
}
