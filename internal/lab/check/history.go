package check

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"time"
)

// An Op is what a client asked of a node.
type Op string

// A read may be a plain look or a wait.
const (
	Submit  Op = "submit"
	Read    Op = "read"
	Appeal  Op = "appeal"
	Receive Op = "receive" // the proved result of a watch's claim, from its payer's stream
)

// AnyNode is the node of a reply that every honest one would give: a [Witness]'s, or a proved result from a stream.
const AnyNode = -1

// The statuses that a reply may carry.
const (
	Pending      = "pending"
	Accepted     = "accepted"
	Final        = "final"
	Undetermined = "undetermined"
)

// An Event is one request to one node, and its reply. All the events of one
// question must be timed by one clock.
type Event struct {
	Op       Op            `json:"op"`
	Question string        `json:"question"`           // its id
	Key      string        `json:"key,omitempty"`      // the idempotency key of a submission or an appeal
	Contract string        `json:"contract,omitempty"` // that a submission named
	Node     int           `json:"node"`
	Sent     time.Duration `json:"sent_ns"` // since the start of the run
	Got      time.Duration `json:"got_ns"`
	Code     int           `json:"code"` // the HTTP status; 0 if no reply came
	Error    string        `json:"error,omitempty"`
	Rejected bool          `json:"rejected,omitempty"` // the client did not believe the reply

	Status   string          `json:"status,omitempty"`
	Position uint64          `json:"position,omitempty"`
	Answer   json.RawMessage `json:"answer,omitempty"`
	Award    int64           `json:"award,omitempty"`
	Paid     int64           `json:"paid,omitempty"`
	Rounds   int             `json:"rounds,omitempty"`
	Reason   string          `json:"reason,omitempty"`  // why it is undetermined
	Request  string          `json:"request,omitempty"` // the digest of an appeal that was acknowledged
}

// A History writes events, one JSON object a line. It is safe for concurrent
// use, and a nil History discards them.
type History struct {
	mu  sync.Mutex
	out *bufio.Writer
	err error
}

// NewHistory returns a History that writes to w. Flush it when done.
func NewHistory(w io.Writer) *History {
	return &History{out: bufio.NewWriterSize(w, 1<<20)}
}

// Add appends an event. Flush reports the first failure.
func (h *History) Add(e Event) {
	if h == nil {
		return
	}
	line, err := json.Marshal(e)
	h.mu.Lock()
	defer h.mu.Unlock()
	if err == nil {
		_, err = h.out.Write(append(line, '\n'))
	}
	if h.err == nil {
		h.err = err
	}
}

// Flush writes what is buffered.
func (h *History) Flush() error {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err != nil {
		return h.err
	}
	return h.out.Flush()
}

// EachLine decodes a file of JSON values, such as a history, one at a time.
func EachLine[T any](r io.Reader, use func(*T)) error {
	decoder := json.NewDecoder(r)
	for line := 1; ; line++ {
		value := new(T)
		if err := decoder.Decode(value); err == io.EOF {
			return nil
		} else if err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
		use(value)
	}
}
