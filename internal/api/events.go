package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/tallyhall/tallyhall/client"
)

const (
	maxStreams = 1024
	heartbeat  = 5 * time.Second
	readerLate = 30 * time.Second // to take one page; then it is cut off
)

// An EventFilter picks events, among those that the reader may see.
type EventFilter struct {
	After    string   `query:"after" pattern:"^(now|[0-9]{1,18}(-[0-9]{1,18}-[0-9]{1,9})?)$" patternDescription:"the id of your last event, 0 or now" doc:"The id of the last event that you have, 0 by default; or now."`
	Types    []string `query:"types" enum:"question.accepted,question.appealed,question.upheld,question.overturned,question.parked,question.final,question.undetermined" doc:"Only these, joined by commas."`
	Contract string   `query:"contract" maxLength:"128" doc:"Only this contract's."`
	Owner    string   `query:"owner" maxLength:"128" doc:"Only those on this application's contracts, or * for all that you may read. Without it or a contract, you get those on your own contracts and those that you asked."`
}

func (f *EventFilter) wantsNotices() bool {
	isNotice := func(t string) bool { return !client.EventType(t).IsResult() }
	return len(f.Types) == 0 || slices.ContainsFunc(f.Types, isNotice)
}

func (f *EventFilter) passes(e *client.Event) bool {
	return (len(f.Types) == 0 || slices.Contains(f.Types, string(e.Type))) && matches(f.Contract, e.Question.Contract) && matches(f.Owner, e.Question.Owner)
}

type eventsInput struct {
	EventFilter
	LastID string `header:"Last-Event-ID" pattern:"^(now|[0-9]{1,18}(-[0-9]{1,18}-[0-9]{1,9})?)$" doc:"The same as after, and it wins. A browser sends it when it reconnects."`
}

func (s *server) routeEvents(api huma.API) {
	event := api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[client.Event](), true, "")
	huma.Register(api, huma.Operation{
		OperationID: "stream-events", Method: http.MethodGet, Path: "/v1/events", Summary: "Follow what happens to questions",
		Responses: map[string]*huma.Response{"200": {
			Description: "Server-sent events. Each has its type as its name, and this as its data.",
			Content:     map[string]*huma.MediaType{"text/event-stream": {Schema: event}},
		}},
	}, s.events)
	get(api, "list-events", "/v1/events/page", "Read the same events, a page at a time", s.eventPage)
}

// An EventList is one page of events.
type EventList struct {
	Events []client.Event `json:"events" nullable:"false"`
	Next   string         `json:"next" doc:"Pass it as after to read on, even after an empty page."`
	More   bool           `json:"more" doc:"False once you have caught up."`

	MissedAfter string `json:"missed_after,omitempty" doc:"As in an event, and set even if the page has none."`
}

func (s *server) eventPage(ctx context.Context, in *EventFilter) (*EventList, error) {
	who, after, err := s.beginEvents(ctx, in)
	if err != nil {
		return nil, err
	}
	next, err := s.nextEvents(ctx, who, in, stretch{through: after, more: true}, false)
	if err != nil {
		return nil, err
	}
	page := &EventList{Next: next.through.String(), More: next.more, MissedAfter: next.missed}
	next.tell()
	page.Events = append([]client.Event{}, next.events...)
	return page, nil
}

func (s *server) beginEvents(ctx context.Context, filter *EventFilter) (who *reader, after eventPlace, err error) {
	if err := s.whole(); err != nil {
		return nil, after, err
	}
	if who, err = s.reader(ctx); err != nil {
		return nil, after, err
	}
	if who.key.Limit != nil && filter.Owner == who.app { // Whoever asks so expects each result to name the last that it was sent.
		return nil, after, beyondLimit("query.owner", who.identity)
	}
	filter.Owner = who.focus(filter.Owner, filter.Contract)
	after, err = s.eventPlace("query.after", filter.After)
	if err == nil {
		err = heedLostRights(ctx)
	}
	visitOf(ctx).follows = true
	return who, after, err
}

func (s *server) events(ctx context.Context, in *eventsInput) (*huma.StreamResponse, error) {
	in.After = cmp.Or(in.LastID, in.After)
	who, after, err := s.beginEvents(ctx, &in.EventFilter)
	if err != nil {
		return nil, err
	}
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		r, w := humago.Unwrap(ctx)
		release, ok := s.streams.take(visitOf(r.Context()), 1)
		if !ok {
			unsure(errors.New("it is serving too many streams")).write(w)
			return
		}
		defer release()
		leave, refusal := visitOf(r.Context()).linger()
		if refusal != nil {
			refusal.write(w)
			return
		}
		defer leave()
		s.stream(r.Context(), w, who, &in.EventFilter, after)
	}}, nil
}

// stream has no queue. Each reader is a cursor into the archive, which is the
// same at every node, so a slow one holds up nobody and loses nothing.
func (s *server) stream(ctx context.Context, w http.ResponseWriter, who *reader, filter *EventFilter, after eventPlace) {
	grown, stop := s.backend.WatchHistory()
	defer stop()
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("X-Accel-Buffering", "no") // for nginx
	control := http.NewResponseController(w)

	for last, begun := (stretch{through: after, more: true}), false; ctx.Err() == nil; begun = true {
		next, err := s.nextEvents(ctx, who, filter, last, true)
		if p, ok := errors.AsType[*problem](err); ok && !begun {
			p.write(w)
		}
		if err != nil {
			return
		}
		next.tell()
		last = stretch{through: next.through, more: next.more, missed: next.missed}
		text, err := next.serverSent()
		if err != nil {
			return
		}
		_ = control.SetWriteDeadline(time.Now().Add(readerLate)) // Without it, the server's own applies.
		if _, err := w.Write(text); err != nil || control.Flush() != nil {
			return
		}
		if next.more {
			continue
		}
		select {
		case <-grown:
		case <-ctx.Done():
		case <-time.After(heartbeat):
			if !s.backend.Health().CaughtUp {
				return // Silence must not pass for "nothing has happened".
			}
		}
	}
}

// serverSent writes a stretch as a stream has it.
func (s stretch) serverSent() ([]byte, error) {
	if len(s.events) == 0 {
		return fmt.Appendf(nil, "id: %s\n\n", cmp.Or(s.missed, s.through.String())), nil // It moves the reader's cursor, and is no event.
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	for _, event := range s.events {
		fmt.Fprintf(&text, "event: %s\nid: %s\ndata: ", event.Type, event.ID)
		if err := encoder.Encode(event); err != nil {
			return nil, err
		}
		text.WriteByte('\n')
	}
	return text.Bytes(), nil
}

// nextEvents makes a reader that is catching up take turns with other heavy
// work, since any stranger can ask for the whole of history. Live streams take turns among themselves.
func (s *server) nextEvents(ctx context.Context, who *reader, filter *EventFilter, last stretch, isStream bool) (stretch, error) {
	turn := s.costly
	if !last.more {
		turn = func(ctx context.Context) (func(), error) { return s.streamTurns.Await(ctx, visitOf(ctx).client()) }
	}
	done, err := turn(ctx)
	if err != nil {
		return stretch{}, err
	}
	defer done()
	wanted := selection{notices: filter.wantsNotices()}
	isOwn := filter.Owner == who.app || who.narrow
	isScanned := wanted.notices && !isStream // A page of notices is a stretch of everyone's.
	if isOwn && !isScanned {
		wanted.app = who.app
	}
	next, err := eventsAfter(s.backend, last, wanted)
	if err != nil {
		return next, unreadable("query.after", err)
	}
	next.events = slices.DeleteFunc(next.events, func(e client.Event) bool { return !filter.passes(&e) || !who.sees(&e.Question) })
	// An SDK resumes only from a proved result, so the next must come within one turn, however
	// many of others' lie between. Nobody else may jump so, since that would show where the reader's are.
	if next.more && wanted.notices && isOwn && who.app != "" {
		next.through, err = s.pastOthers(who.app, next)
	}
	if err != nil {
		return next, unsure(err)
	}
	return next, nil
}

// pastOthers returns how far a reader of an application's events can jump from the end of a stretch.
// The index does not know whose the missing notices are, so a reader comes to those page by page, and notes the gap.
func (s *server) pastOthers(app string, last stretch) (eventPlace, error) {
	from := last.through
	before, errBefore := s.backend.Lacking(from.seq, from.height)
	seq, err := s.backend.UneventfulUntil(app, from.seq)
	after, errAfter := s.backend.Lacking(from.seq, from.height) // A gap may be filled meanwhile, or come.
	if err = errors.Join(errBefore, err, errAfter); err != nil || seq == from.seq || before+after > 0 && last.missed == "" {
		return from, err
	}
	return eventPlace{seq: seq}, nil
}
