package mesh

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

const writeTimeout = 5 * time.Second

// ErrFrameSize means that the other end began a frame above the limit.
var ErrFrameSize = errors.New("a frame is too large")

// A Link carries frames, in order, to and from one member. One goroutine may
// read while another writes. After any error the link is of no further use.
type Link struct {
	Member int // its number, or Stranger
	Key    Key
	Run    string // differs between any two meshes that honestly hold the key

	meant    bool // its caller was calling this member's own address
	service  string
	conn     *tls.Conn
	in       *bufio.Reader
	slowness *slowness
	writing  sync.Mutex
	ctx      context.Context
	cancel   context.CancelFunc
}

func newLink(ctx context.Context, conn *tls.Conn, key Key, service string) *Link {
	l := &Link{Member: Stranger, Key: key, service: service, conn: conn, in: bufio.NewReader(conn)}
	l.ctx, l.cancel = context.WithCancel(ctx)
	// Closing the socket itself never waits for a peer that has stopped reading.
	context.AfterFunc(l.ctx, func() { conn.NetConn().Close() })
	return l
}

// Close ends the link. It may be called at any time, and more than once.
func (l *Link) Close() { l.cancel() }

// Done is closed once this end has closed the link.
func (l *Link) Done() <-chan struct{} { return l.ctx.Done() }

// Context ends once this end has closed the link.
func (l *Link) Context() context.Context { return l.ctx }

// Read returns the next frame, of at most limit bytes. It fails if nothing
// arrives for as long as patience, unless patience is 0.
func (l *Link) Read(limit int, patience time.Duration) ([]byte, error) {
	return l.ReadKind(func(byte) int { return limit }, patience)
}

// ReadKind is Read with a limit that depends on the frame's first byte.
func (l *Link) ReadKind(limit func(first byte) int, patience time.Duration) ([]byte, error) {
	var size [4]byte
	if err := l.fill(size[:], patience); err != nil {
		return nil, err
	}
	n := binary.BigEndian.Uint32(size[:])
	if n == 0 {
		return []byte{}, nil
	}
	var first [1]byte
	if err := l.fill(first[:], patience); err != nil {
		return nil, err
	}
	if most := limit(first[0]); int64(n) > int64(most) {
		return nil, fmt.Errorf("%w: it has %d bytes, and one of kind %d may have %d", ErrFrameSize, n, first[0], most)
	}
	frame := make([]byte, n)
	frame[0] = first[0]
	return frame, l.fill(frame[1:], patience)
}

func (l *Link) fill(p []byte, patience time.Duration) error {
	for len(p) > 0 {
		if patience > 0 && l.in.Buffered() == 0 {
			if err := l.conn.SetReadDeadline(time.Now().Add(l.Stretch(patience))); err != nil {
				return err
			}
		}
		n, err := l.in.Read(p)
		if err != nil {
			return err
		}
		p = p[n:]
	}
	return nil
}

// writers and corks are shared, since most of a member's links are idle at any moment.
var (
	writers = sync.Pool{New: func() any { return bufio.NewWriterSize(io.Discard, 16<<10) }} // the most that TLS puts in a record
	corks   = sync.Pool{New: func() any { return bufio.NewWriterSize(io.Discard, 68<<10) }} // about the largest packet
)

// Write sends frames in as few packets as it can.
func (l *Link) Write(frames ...[]byte) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	out, under := writers.Get().(*bufio.Writer), l.conn.NetConn().(*socket)
	defer writers.Put(out)
	out.Reset(l.conn)
	under.cork()
	for _, frame := range frames {
		// A bufio.Writer keeps its first error for Flush.
		out.Write(binary.BigEndian.AppendUint32(out.AvailableBuffer(), uint32(len(frame))))
		out.Write(frame)
	}
	return cmp.Or(out.Flush(), under.uncork())
}

// A socket lies under TLS, which would make a system call and a packet of each record.
type socket struct {
	net.Conn
	mu   sync.Mutex    // TLS may also write while it reads.
	held *bufio.Writer // nil unless corked
}

func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = corks.Get().(*bufio.Writer)
	s.held.Reset(patientWriter{s.Conn})
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	held := s.held
	s.held = nil
	defer corks.Put(held)
	return held.Flush()
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held != nil {
		return s.held.Write(p)
	}
	return patientWriter{s.Conn}.Write(p)
}

// A patientWriter gives each write a deadline of its own.
type patientWriter struct{ conn net.Conn }

func (w patientWriter) Write(p []byte) (int, error) {
	if err := w.conn.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return w.conn.Write(p)
}
