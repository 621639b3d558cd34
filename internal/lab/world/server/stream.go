package server

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	maxStreams  = 4096
	window      = 1 << 30
	headerTable = 4096 // bytes, as HTTP/2 begins with
)

// A callConn serves one validator's model calls over HTTP/2, and nothing else.
//
// A busy validator has hundreds of calls in flight. net/http gives each a goroutine, and searches them all
// for every frame that it writes, which was a third of the world's cost. Here a call that waits is only a timer.
// Replies are far smaller than the windows that a validator opens, so those are not counted.
type callConn struct {
	*Server
	unacknowledged uint32 // bytes of requests; only for the reader

	mu      sync.Mutex // also for writing frames
	framer  *http2.Framer
	streams map[uint32]*stream
	head    bytes.Buffer
	encoder *hpack.Encoder
}

type stream struct {
	authorization string
	body          *bytes.Buffer // nil once it is whole
	call          call
	timer         *time.Timer
}

// serveCalls takes over a connection that has begun with the preface of HTTP/2.
func (s *Server) serveCalls(w http.ResponseWriter, r *http.Request) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(r.Context(), func() { conn.Close() })()
	c := &callConn{Server: s, streams: map[uint32]*stream{}, framer: http2.NewFramer(conn, bufio.NewReaderSize(buffered, 256<<10))}
	c.encoder, c.framer.ReadMetaHeaders = hpack.NewEncoder(&c.head), hpack.NewDecoder(headerTable, nil)
	c.framer.SetReuseFrames()
	_, err = buffered.Discard(len("SM\r\n\r\n")) // net/http took the rest of the preface for a request.
	err = errors.Join(err,
		c.framer.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxRequest + 1}),
		c.framer.WriteWindowUpdate(0, window))
	for err == nil {
		err = c.readFrame()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for id := range c.streams {
		c.abandon(id)
	}
}

func (c *callConn) readFrame() error {
	frame, err := c.framer.ReadFrame()
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		st := &stream{body: newBuffer()}
		for _, field := range f.Fields {
			if field.Name == "authorization" {
				st.authorization = field.Value
			}
		}
		c.streams[f.StreamID] = st
		c.receive(f.StreamID, nil, f.StreamEnded())
	case *http2.DataFrame:
		c.receive(f.StreamID, f.Data(), f.StreamEnded())
		c.unacknowledged += f.Length
		if c.unacknowledged > window/2 {
			err, c.unacknowledged = c.framer.WriteWindowUpdate(0, c.unacknowledged), 0
		}
	case *http2.RSTStreamFrame:
		c.abandon(f.StreamID)
	case *http2.SettingsFrame:
		if !f.IsAck() {
			err = c.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			err = c.framer.WritePing(true, f.Data)
		}
	}
	return err
}

func (c *callConn) receive(id uint32, data []byte, last bool) {
	st := c.streams[id]
	if st == nil || st.body == nil {
		return
	}
	st.body.Write(data)
	if last || st.body.Len() > maxRequest {
		st.call = c.beginCall(st.authorization, st.body.Bytes())
		buffers.Put(st.body)
		st.body, st.timer = nil, time.AfterFunc(time.Until(st.call.due), func() { c.reply(id) })
	}
}

func (c *callConn) abandon(id uint32) {
	if st := c.streams[id]; st != nil && st.timer != nil {
		st.timer.Stop()
		st.call.end(false)
	}
	delete(c.streams, id)
}

// reply leaves a failure to write for the reader to find.
func (c *callConn) reply(id uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	st := c.streams[id]
	if st == nil {
		return
	}
	delete(c.streams, id)
	st.call.end(true)
	c.head.Reset()
	c.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(st.call.status)})
	c.encoder.WriteField(hpack.HeaderField{Name: "content-type", Value: "application/json"})
	c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: c.head.Bytes(), EndHeaders: true})
	const maxFrame = 16 << 10
	for rest := st.call.body; len(rest) > 0; rest = rest[min(len(rest), maxFrame):] {
		c.framer.WriteData(id, len(rest) <= maxFrame, rest[:min(len(rest), maxFrame)])
	}
}
