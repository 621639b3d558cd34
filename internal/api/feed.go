package api

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/api/webhook"
	"github.com/tallyhall/tallyhall/internal/fairqueue"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// About so many events are read at a time: of everyone's, and of one application's.
const eventPage, ownEventPage = 128, 384

// othersNotices is how many notices that are passed over cost as much as one that is shown.
const othersNotices = 16

// A selection is the events that a reader could want.
type selection struct {
	notices bool
	app     string // if it is set, only those on its contracts and of what it asked, and the few others that move the cursor
}

func (s selection) page() int {
	if s.app == "" {
		return eventPage
	}
	return ownEventPage
}

func (s selection) results(backend Backend, after uint64) ([]Ended, error) {
	if s.app == "" {
		return resultsAfter(backend, after, s.page(), false)
	}
	archived, err := backend.HistoryOf(s.app, after, s.page())
	if err != nil {
		return nil, err
	}
	return following(backend, after, archived)
}

func (s selection) has(n *record.Notice) bool {
	state := &n.Standing.State
	return s.app == "" || s.app == state.Owner || s.app == state.Asked.App
}

// An eventPlace orders events, the same at every node, and as text is an event's
// id. A result has only its seq. A notice has that of the last result before its
// block, and then the block's height and its own place in the block.
//
// A recovery uses heights again, so the millions of the last number name the block's history.
type eventPlace struct{ seq, height, index, history uint64 }

const perHistory, histories = 1_000_000, 999

// historyAt names the history of a height by the last recovery before it, or is 0 if there was none.
// To count them would not do, since one recovery can give up another.
func historyAt(backend Backend, height uint64) uint64 {
	if at := backend.RecoveryBefore(height); !at.IsZero() {
		return 1 + uint64(at.Unix())%histories
	}
	return 0
}

// givenUp reports whether a place is in a block that a recovery has given up.
func (p eventPlace) givenUp(backend Backend) bool {
	history := historyAt(backend, p.height)
	return history != 0 && history != p.history
}

// undone means that a reader's last result was given up by a recovery. It is the seq of the last
// that the reader's history is known to share with this one, or 0.
type undone uint64

func (u undone) Error() string {
	if u == 0 {
		return "no result has this seq. If you had one, a recovery has undone it, and any of yours that does not come again, and their questions may end again; some may also come that you never had. Read again from 0"
	}
	return fmt.Sprintf("no result has this seq. If you had one, a recovery has undone it, and all yours above %d that are older, and their questions may end again; see to those, and read again from %[1]d", uint64(u))
}

// resultsAfter is [Backend.History], but gives [undone] once the results have passed over this seq.
func resultsAfter(backend Backend, seq uint64, limit int, records bool) ([]Ended, error) {
	archived, err := backend.History(seq, limit, records)
	if err != nil {
		return nil, err
	}
	return following(backend, seq, archived)
}

func following(backend Backend, seq uint64, archived []Ended) ([]Ended, error) {
	if len(archived) == 0 || archived[0].Seq == seq+1 {
		return archived, nil
	}
	var kept, spent uint64
	err := backend.Before("", seq+1, func(found uint64, r *record.Result) bool {
		kept, spent = found, record.SpentSeqs(time.UnixMilli(r.EndedAt))
		return false
	})
	switch {
	case err != nil || kept == seq:
		return archived, err
	case seq > spent: // It may be numbered from a later recovery, which was given up, and could have gone on from anywhere.
		return nil, undone(0)
	}
	return nil, undone(kept)
}

// unreadable is the reply to an error of [resultsAfter]. The field is where the reader gave its seq.
func unreadable(field string, err error) error {
	if lost, ok := errors.AsType[undone](err); ok {
		return refuse(http.StatusUnprocessableEntity, field, "%s", lost)
	}
	return unsure(err)
}

func (p eventPlace) compare(q eventPlace) int {
	return cmp.Or(cmp.Compare(p.seq, q.seq), cmp.Compare(p.height, q.height), cmp.Compare(p.index, q.index))
}

func (p eventPlace) String() string {
	if p.height == 0 {
		return strconv.FormatUint(p.seq, 10)
	}
	return fmt.Sprintf("%d-%d-%d", p.seq, p.height, p.history*perHistory+p.index)
}

var eventID = regexp.MustCompile(`^([0-9]{1,18})(?:-([0-9]{1,18})-([0-9]{1,9}))?$`)

func parseEventPlace(id string) (p eventPlace, ok bool) {
	numbers := eventID.FindStringSubmatch(id)
	if numbers == nil {
		return p, false
	}
	for i, n := range []*uint64{&p.seq, &p.height, &p.index} {
		*n, _ = strconv.ParseUint(numbers[i+1], 10, 64) // A result's has only the first.
	}
	p.history, p.index = p.index/perHistory, p.index%perHistory
	return p, true
}

// eventPlace reads where a reader wants to start. The field is where it said so.
func (s *server) eventPlace(field, after string) (eventPlace, error) {
	if after == "now" {
		now := eventPlace{seq: s.backend.Health().Ended}
		s.backend.Read(func(h *hall.Hall) { now.height, now.index = h.Now().Height, perHistory-1 })
		now.history = historyAt(s.backend, now.height)
		return now, nil
	}
	place, ok := parseEventPlace(cmp.Or(after, "0"))
	if !ok {
		return place, refuse(http.StatusUnprocessableEntity, field, "it is not an event's id; pass that of your last event, 0 or now")
	}
	if place.givenUp(s.backend) {
		return place, refuse(http.StatusUnprocessableEntity, field, "a recovery has given up this event's block, and undone its events; read again from your last result")
	}
	if _, err := resultsAfter(s.backend, place.seq, 1, false); err != nil {
		return place, unreadable(field, err)
	}
	return place, nil
}

// A stretch is some of the events that follow a place, whoever may see them.
type stretch struct {
	events  []client.Event
	through eventPlace
	more    bool // it is likely that others are ready
	// missed is the id after which notices may have been left out, until the reader is told. No cursor
	// that outlasts this one may pass it till then. They are only those that over two thirds lack.
	missed string
}

// tell has the first event say what was missed.
func (s *stretch) tell() {
	if len(s.events) > 0 {
		s.events[0].MissedAfter, s.missed = s.missed, ""
	}
}

type placed struct {
	eventPlace
	client.Event
	block uint64
}

var errGap = errors.New("it has been restored, and has yet to get the next events from the others; results alone can be read meanwhile")

// eventsAfter merges results and notices. It reads the results first, so every
// notice that comes before the last of them is in the store by then.
//
// A reader who has had no event since it missed some goes back for them, once they have come.
func eventsAfter(backend Backend, last stretch, wanted selection) (stretch, error) {
	after, missed := last.through, last.missed
	if gap, ok := parseEventPlace(missed); ok {
		if lacking, err := backend.Lacking(gap.seq, gap.height); err == nil && lacking == 0 {
			after, missed = gap, ""
		}
	}
	archived, err := wanted.results(backend, after.seq)
	if err != nil {
		return stretch{}, err
	}
	var all []placed
	lastSeq, room := after.seq, wanted.page()*othersNotices // Notices that follow a result wait for its seal.
	for _, ended := range archived {
		lastSeq = ended.Seq
		seen, err := unarchive(&ended, false)
		if err != nil {
			return stretch{}, err
		}
		all = append(all, placed{eventPlace{seq: ended.Seq}, client.ResultEvent(ended.Seq, seen.question), ended.Proof.Height})
	}
	var lacking uint64
	if wanted.notices {
		if lacking, err = backend.Lacking(after.seq, after.height); err != nil { // First, since they may come meanwhile.
			return stretch{}, err
		}
		err = backend.Notices(after.seq, after.height, func(ended, height uint64, list []record.Notice) bool {
			history := historyAt(backend, height)
			for i := 0; i < len(list) && ended <= lastSeq && room > 0; i++ {
				place := eventPlace{ended, height, uint64(i), history}
				switch {
				case place.compare(after) <= 0:
				case wanted.has(&list[i]) || i == len(list)-1 || room == 1:
					all, room = append(all, placed{place, view.Event(place.String(), &list[i]), height}), room-othersNotices
				default:
					room--
				}
			}
			return ended <= lastSeq && room > 0
		})
	}
	if room <= 0 {
		lastSeq = all[len(all)-1].seq // Later results may have notices before them that were not read.
	}
	slices.SortFunc(all, func(a, b placed) int { return a.compare(b.eventPlace) })
	found := stretch{through: after, more: len(all) >= eventPage || room <= 0, missed: missed}
	size, known := 0, applied(backend)
	for _, e := range all {
		if e.seq > lastSeq || e.block > known || size > maxPageBytes {
			found.more = e.block <= known && (found.more || size > maxPageBytes)
			break
		}
		if lacking > 0 && e.block >= lacking && found.missed == "" {
			if len(found.events) > 0 {
				found.more = true // The next stretch begins at the gap.
				break
			}
			if lacking > backend.Health().Forgone {
				return stretch{}, errGap
			}
			found.missed = after.String()
		}
		found.events, found.through, size = append(found.events, e.Event), e.eventPlace, size+sizeOf(&e.Question)
	}
	return found, err
}

// feedTurns is how many webhooks read events at a time, and one application has one of those turns at most.
const feedTurns = 2

// Feed returns a node's events as webhooks follow them.
func Feed(backend Backend) webhook.Feed { return feed{backend, newTurns(feedTurns)} }

type feed struct {
	backend Backend
	turns   *fairqueue.Queue
}

func (f feed) Live(ctx context.Context, app string, key ed25519.PublicKey) (live bool, _ error) {
	if err := hearOfRevocations(ctx, f.backend, time.Time{}); err != nil {
		return false, err
	}
	var now record.Key // One that expired may have been added again, with other scopes.
	f.backend.Read(func(h *hall.Hall) { now, live = liveKey(h, app, key) })
	return live && now.Scopes.Has(webhookScopes), nil
}

func (f feed) Unbroken(id string) error {
	place, _ := parseEventPlace(id) // It was checked when the webhook was set.
	if spent := record.SpentSeqs(f.backend.LastRecovery()); spent == 0 || place.seq > spent {
		return nil
	}
	_, err := resultsAfter(f.backend, place.seq, 1, false)
	if lost, isLost := errors.AsType[undone](err); isLost {
		return webhook.Undone(lost)
	}
	return cmp.Or[error](err, webhook.PerhapsUndone(min(place.seq, f.backend.Health().Ended)))
}

func (f feed) Next(ctx context.Context, app string, payers []string, withNotices bool, after webhook.Place) ([]client.Event, webhook.Place, error) {
	grown, stop := f.backend.WatchHistory()
	defer stop()
	last := stretch{missed: after.Missed}
	last.through, _ = parseEventPlace(after.ID) // It was checked when the webhook was set.
	for {
		next, err := f.read(ctx, app, payers, withNotices, last)
		switch lost, isLost := errors.AsType[undone](err); {
		case isLost:
			return nil, after, webhook.Undone(lost)
		case err != nil:
			return nil, after, err
		case last.through.givenUp(f.backend): // Asked after the read, since the node may only just have heard.
			return nil, webhook.Place{ID: eventPlace{seq: last.through.seq}.String()}, nil
		case next.through != last.through || next.missed != last.missed:
			return next.events, webhook.Place{ID: next.through.String(), Missed: next.missed}, nil
		}
		select {
		case <-grown:
		case <-time.After(heartbeat): // The hall may have caught up with the archive.
		case <-ctx.Done():
			return nil, after, ctx.Err()
		}
	}
}

// read takes a turn, since an application can replay the whole of history to each of its webhooks, over and over.
func (f feed) read(ctx context.Context, app string, payers []string, withNotices bool, last stretch) (stretch, error) {
	done, err := f.turns.Await(ctx, app)
	if err != nil {
		return stretch{}, err
	}
	defer done()
	wanted := selection{notices: withNotices}
	if len(payers) == 0 {
		wanted.app = app
	}
	next, err := eventsAfter(f.backend, last, wanted)
	next.events = slices.DeleteFunc(next.events, func(event client.Event) bool {
		q := &event.Question
		concerned := q.Owner == app || q.App == app
		if !concerned && slices.Contains(payers, q.Owner) && q.IsOneOff() {
			concerned = oneOffOf(q).IsParty(app)
		} else if !concerned && slices.Contains(payers, q.Owner) {
			f.backend.Read(func(h *hall.Hall) {
				c := h.Books().Contract(q.Contract)
				concerned = c != nil && c.IsParty(app)
			})
		}
		return !concerned
	})
	return next, err
}
