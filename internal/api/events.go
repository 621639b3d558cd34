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
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/tallyhall/tallyhall/client"
)

const (
	maxStreams = 1024
	eventPage  = 128 // what a reader that has stalled can make a node hold
	heartbeat  = 5 * time.Second
	readerLate = 30 * time.Second // to take one page; then it is cut off
)

type eventsInput struct {
	After    string `query:"after" doc:"The seq of the last event that you have, 0 by default; or now."`
	LastID   string `header:"Last-Event-ID" doc:"The same, and it wins. A browser sends it when it reconnects."`
	Contract string `query:"contract" maxLength:"128" doc:"Only this contract's."`
}

func (s *server) routeEvents(api huma.API) {
	entry := api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[client.Entry](), true, "")
	huma.Register(api, huma.Operation{
		OperationID: "stream-events", Method: http.MethodGet, Path: "/v1/events", Summary: "Follow questions as they end",
		Responses: map[string]*huma.Response{"200": {
			Description: `Server-sent events named "ended". Each has its seq as its id, and this as its data.`,
			Content:     map[string]*huma.MediaType{"text/event-stream": {Schema: entry}},
		}},
	}, s.events)
}

func (s *server) events(_ context.Context, in *eventsInput) (*huma.StreamResponse, error) {
	after := s.backend.Health().Ended
	if from := cmp.Or(in.LastID, in.After, "0"); from != "now" {
		var err error
		if after, err = strconv.ParseUint(from, 10, 64); err != nil {
			return nil, refuse(http.StatusUnprocessableEntity, "query.after", "it is not a seq; pass the id of your last event, 0 or now")
		}
	}
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		r, w := humago.Unwrap(ctx)
		release, ok := s.streams.take(r.RemoteAddr)
		if !ok {
			unsure(errors.New("it is serving too many streams")).write(w)
			return
		}
		defer release()
		s.stream(r.Context(), w, after, in.Contract)
	}}, nil
}

// stream has no queue. Each reader is a cursor into the archive, which is the
// same at every node, so a slow one holds up nobody and loses nothing.
func (s *server) stream(ctx context.Context, w http.ResponseWriter, after uint64, contract string) {
	sealed, stop := s.backend.WatchHistory()
	defer stop()
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("X-Accel-Buffering", "no") // for nginx
	control := http.NewResponseController(w)
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)

	for behind := true; ctx.Err() == nil; {
		page, err := s.nextEvents(ctx, after, behind)
		if err != nil {
			return
		}
		behind = len(page) == eventPage
		text.Reset()
		for _, entry := range page {
			if after = entry.Seq; contract == "" || entry.Question.Contract == contract {
				fmt.Fprintf(&text, "event: ended\nid: %d\ndata: ", entry.Seq)
				if encoder.Encode(entry) != nil {
					return
				}
				text.WriteByte('\n')
			}
		}
		if text.Len() == 0 {
			fmt.Fprintf(&text, "id: %d\n\n", after) // It moves the reader's cursor, and is no event.
		}
		_ = control.SetWriteDeadline(time.Now().Add(readerLate)) // Without it, the server's own applies.
		if _, err := w.Write(text.Bytes()); err != nil || control.Flush() != nil {
			return
		}
		if len(page) > 0 {
			continue
		}
		select {
		case <-sealed:
		case <-ctx.Done():
		case <-time.After(heartbeat):
			if !s.backend.Health().CaughtUp {
				return // Silence must not pass for "nothing has ended".
			}
		}
	}
}

// nextEvents makes a reader that is catching up take turns with other heavy
// work, since any stranger can ask for the whole of history.
func (s *server) nextEvents(ctx context.Context, after uint64, behind bool) ([]client.Entry, error) {
	if behind {
		done, err := s.costly(ctx)
		if err != nil {
			return nil, err
		}
		defer done()
	}
	return entries(s.backend, after)
}
