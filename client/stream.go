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
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	noticesInTurn = 10_000  // that are taken from one node, before another must bear them out
	maxNotices    = 100_000 // that are remembered until then

	recoveredSeqs = 1e14 // The results after a recovery, and no others, are numbered from above this.
)

var (
	errTurnOver = errors.New("it is another node's turn")
	eventID     = regexp.MustCompile(`^([0-9]{1,18})(?:-([0-9]{1,18})-([0-9]{1,9}))?$`)
)

// Stream yields every question that ends on the application's own contracts,
// from the first whose Seq is above after: each once, in order, and proved if the
// client has the network's key. Some may be undetermined. To resume, keep the
// last Seq. Each proof names the owner's result before, so none can be left out.
//
// It moves to another node when one fails, lies or skips, and otherwise after three
// times Patience, so that none can hold it back. It ends when ctx does, when the
// nodes refuse it, or at a [Fork], with that as its one error. They refuse, with 422,
// the Seq of a result that a recovery has undone.
func (c *Client) Stream(ctx context.Context, after uint64) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		last, served := after, witnesses{}
		query := url.Values{"owner": {c.cfg.App}, "types": {resultTypes}}
		check := func(e *Event, previous uint64, node int) error {
			if e.Seq <= last || previous > last || e.Question.Owner != c.cfg.App {
				return fmt.Errorf("%w: event %s is not the next result after %d", ErrBadProof, e.ID, last)
			}
			// Either last was another owner's result, or a recovery has undone it. Then no honest node serves from it.
			if previous < last && e.Seq > recoveredSeqs && served.add("", node) < c.toBelieve() {
				return fmt.Errorf("too few nodes have shown that result %d stands", last)
			}
			clear(served)
			last, e.MissedAfter = e.Seq, "" // No result is ever missed.
			return nil
		}
		if c.cfg.Key == nil {
			yield(Event{}, errors.New("a stream of an application's results needs its key or a token"))
			return
		}
		f := follower{Client: c, after: strconv.FormatUint(after, 10), query: query, check: check}
		f.follow(ctx, nil, yield)
	}
}

// Events yields what happens to the questions that the application pays or asked, from
// the event after the one with this ID; "0" is the start, and "now" the present.
// With types, it yields only those.
//
// Results are proved as in [Client.Stream]. The other events are one node's
// word, and a node could leave any event out, so keep books by Stream. To resume,
// keep the ID of the last result: any other may be false.
func (c *Client) Events(ctx context.Context, after string, types ...EventType) iter.Seq2[Event, error] {
	var names []string
	if len(types) > 0 { // Results are fetched even if they are not wanted, since they move the cursor at once.
		for _, t := range slices.Concat(types, []EventType{EventFinal, EventUndetermined}) {
			names = append(names, string(t))
		}
	}
	return func(yield func(Event, error) bool) {
		start, err := c.startOf(ctx, after)
		if err != nil {
			yield(Event{}, err)
			return
		}
		last := placeOf(start)[0]
		var untold string
		var earlier func(string) string
		if after == "now" {
			earlier = func(refused string) string {
				if !strings.Contains(refused, "-") {
					last = 0
				}
				return strconv.FormatUint(last, 10)
			}
		}
		check := func(e *Event, _ uint64, _ int) error {
			if e.Question.Status.Ended() && e.Seq <= last {
				return fmt.Errorf("%w: result %d does not follow %d", ErrBadProof, e.Seq, last)
			}
			if e.MissedAfter != "" { // Not from where the node says, or a liar could have results repeated or skipped.
				untold = cmp.Or(untold, strconv.FormatUint(last, 10))
			}
			last = max(last, e.Seq)
			return nil
		}
		f := follower{Client: c, after: start, scanned: map[int]string{}, query: url.Values{"types": {strings.Join(names, ",")}}, check: check}
		f.follow(ctx, earlier, func(e Event, err error) bool {
			if err == nil && len(types) > 0 && !slices.Contains(types, e.Type) {
				return true
			}
			e.MissedAfter, untold = untold, ""
			return yield(e, err)
		})
	}
}

// startOf turns "now" into the earliest place that over a third of the nodes give
// for it. So a liar can make events begin early, but cannot put them off.
func (c *Client) startOf(ctx context.Context, after string) (start string, err error) {
	if after != "now" {
		return cmp.Or(after, "0"), nil
	}
	type page struct{ Next string }
	k := get[page]("now", "/v1/events/page?after=now")
	k.check = func(p *page) (bool, error) {
		if !eventID.MatchString(p.Next) {
			return false, fmt.Errorf("%w: %.64q is no event's id", ErrBadProof, p.Next)
		}
		return false, nil
	}
	k.heed = func(_ int, p *page) {
		if start == "" || slices.Compare(placeOf(p.Next), placeOf(start)) < 0 {
			start = p.Next
		}
	}
	k.word, k.patient = answered, true
	_, err = k.anywhere(ctx, c)
	return start, err
}

// placeOf returns the three numbers by which ids are ordered. The first is the last result's seq.
func placeOf(id string) []uint64 {
	place := make([]uint64, 3)
	for i, number := range strings.SplitN(id, "-", len(place)) {
		place[i], _ = strconv.ParseUint(number, 10, 64) // The nodes will refuse what is no id.
	}
	return place
}

// A follower reads events from one node after another.
type follower struct {
	*Client
	after    string                  // where it began, its last result, or its last notice that had enough witnesses
	notices  witnesses               // the events since then, which each node sends again
	firsts   map[int][]string        // each node's first few of those, which no junk from the others can crowd out
	listed   map[int]map[uint64]bool // the seqs in each node's latest page of results
	listedAt time.Time
	query    url.Values
	check    func(e *Event, previous uint64, node int) error

	// scanned is how far past after each node says that it has looked, which may be more than it can
	// in one turn. Only that node is told, so a liar blinds no other. It is nil for a stream, which
	// takes no node's word, and whose results the nodes find by an index.
	scanned map[int]string
}

// follow begins earlier, if it may, when the nodes find after invalid. A liar may have chosen
// that for "now", in a block or at a result that a recovery gave up.
func (f *follower) follow(ctx context.Context, earlier func(refused string) string, yield func(Event, error) bool) {
	c, after := f.Client, f.after
	f.notices, f.firsts, f.listed = witnesses{}, map[int][]string{}, map[int]map[uint64]bool{}
	nodes, refused := tour{doubts: c.doubts, rests: rests{}, first: c.first}, witnesses{}
	var last error
	for hasty := 0; ctx.Err() == nil; hasty++ {
		x := Exchange{Op: "stream", Node: nodes.next(), Sent: time.Now()}
		x.Status, x.Err = f.visit(ctx, x.Node, func(e Event, isNew bool) bool {
			hasty = 0
			return !isNew || yield(e, nil)
		})
		x.Received = time.Now()
		c.note(ctx, x)
		if fork := c.raiseAlarm(ctx, x.Err); fork != nil {
			yield(Event{}, fork)
			return
		}
		refusers := 0
		if x.Status == http.StatusUnprocessableEntity && f.scanned[x.Node] != "" {
			delete(f.scanned, x.Node) // A recovery may have given up that place, and none of the reader's.
		} else if problem, ok := errors.AsType[*Problem](x.Err); ok && isRefusal(problem) {
			refusers = refused.addRefusal(problem, x.Node)
		} else if x.Status == http.StatusOK {
			refused.retract(x.Node) // but no other's refusal, or liars could hide it by serving nothing
		}
		switch {
		case x.Err == nil:
			return
		case refusers >= c.toRefuse(x.Status) && x.Status == http.StatusUnprocessableEntity && f.after == after && after != "0" && earlier != nil:
			after, refused = earlier(after), witnesses{}
			f.after = after
		case refusers >= c.toRefuse(x.Status):
			yield(Event{}, x.Err)
			return
		case errors.Is(x.Err, errTurnOver):
			hasty, last = 0, nil
		case ctx.Err() == nil:
			last = fmt.Errorf("%s: %w", c.cfg.Nodes[x.Node], x.Err)
		}
		nodes.rests.note(x.Node, x.Err)
		sleep(ctx, max(pause(hasty), nodes.wait()))
	}
	yield(Event{}, gaveUp(ctx, last))
}

// visit follows one node. Its error is nil only if take wants no more.
func (f *follower) visit(ctx context.Context, node int, take func(e Event, isNew bool) bool) (status int, err error) {
	// Nothing makes a turn longer, since a node that withholds results can let them out one by one.
	turn, cancel := context.WithTimeoutCause(ctx, 3*f.cfg.Patience, errTurnOver)
	defer cancel()
	response, err := f.open(turn, node)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if status = response.StatusCode; status != http.StatusOK {
		return status, problemIn(response)
	}
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, maxEvent)
	for notices, bare := 0, ""; lines.Scan(); {
		if len(lines.Bytes()) == 0 && f.scanned != nil && eventID.MatchString(bare) {
			f.scanned[node] = bare
		}
		bare = ""
		if id, ok := bytes.CutPrefix(lines.Bytes(), []byte("id: ")); ok {
			bare = string(id) // unless an event's data follows
		}
		data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data:")) // An event is always one line.
		if !ok {
			continue
		}
		event, err := f.believe(ctx, data, node)
		if err != nil {
			return status, err
		}
		if !take(event, f.advance(&event, node)) {
			return status, nil
		}
		if event.Seq == 0 {
			notices++
		}
		if notices == noticesInTurn {
			return status, errTurnOver
		}
	}
	return status, errors.Join(errors.New("the stream broke off"), context.Cause(turn), lines.Err())
}

// advance moves the cursor if an event is proved, or has enough witnesses. A false
// id must not, or it would blind the client at every node. It reports whether the event is new.
func (f *follower) advance(e *Event, node int) (isNew bool) {
	if e.Seq != 0 {
		clear(f.notices)
	} else if len(f.notices) == maxNotices {
		clear(f.notices)
		for sender, names := range f.firsts {
			for _, name := range names {
				f.notices.add(name, sender)
			}
		}
	}
	name := fmt.Sprintf("%.64s %.32s %.32s", e.ID, e.Type, e.Question.ID)
	isNew = f.notices[name] == nil
	if f.notices.add(name, node) >= f.toBelieve() || e.Seq != 0 {
		f.after = e.ID
		delete(f.notices, name)
		clear(f.firsts)
		clear(f.scanned)
	} else if len(f.firsts[node]) < maxNotices/2/len(f.cfg.Nodes) {
		f.firsts[node] = append(f.firsts[node], name)
	}
	return isNew
}

func (f *follower) open(ctx context.Context, node int) (*http.Response, error) {
	f.query.Set("after", cmp.Or(f.scanned[node], f.after))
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

func (f *follower) believe(ctx context.Context, data []byte, node int) (event Event, err error) {
	if err := json.Unmarshal(data, &event); err != nil {
		return event, fmt.Errorf("unreadable event: %w", err)
	}
	previous, err := checkEvent(f.verifier, &event)
	if err == nil && event.Seq != 0 && !f.inScope(f.query, &event.Question) {
		err = fmt.Errorf("%w: result %d is not among those that were asked for", ErrBadProof, event.Seq)
	}
	if err == nil {
		err = f.confirm(ctx, &event)
	}
	if err == nil {
		err = f.check(&event, previous, node)
	}
	return event, err
}
