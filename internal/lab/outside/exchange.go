// Package outside checks the promises as a stranger would: it records what
// plain HTTP clients send and get back while validators fail, and then holds
// the record against the documents.
//
// It was written from the documents alone, and shares no code with the SDK,
// the benchmark or their checker, so that a mistake there is not repeated
// here. It borrows only the founding and changing of a network, the simulated
// world, and the pairing check of a proof.
package outside

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

// A Kind is what an exchange was for.
type Kind string

const (
	Setup     Kind = "setup"
	Ask       Kind = "ask"     // the subject is a contract
	Read      Kind = "read"    // a question
	Appeal    Kind = "appeal"  // a question
	Votes     Kind = "votes"   // a question
	State     Kind = "state"   // a contract
	List      Kind = "list"    // a contract, for its open questions
	Events    Kind = "events"  // a few seconds of the stream
	History   Kind = "history" // one page of a node's, after the faults
	Batch     Kind = "batch"   // asks, which are checked row by row
	Misask    Kind = "misask"  // an ask that must be refused
	Status    Kind = "status"
	Standings Kind = "standings"
	Epoch     Kind = "epoch"   // its number
	HandIn    Kind = "hand-in" // the number of the epoch that it would begin
)

// An Exchange is one request and its reply. All are timed by one clock, so
// one that was got before another was sent did come before it.
type Exchange struct {
	Kind    Kind          `json:"kind"`
	Node    int           `json:"node"`
	Subject string        `json:"subject,omitempty"`
	Path    string        `json:"path"`
	Key     string        `json:"key,omitempty"`
	Body    string        `json:"body,omitempty"`
	Sent    time.Duration `json:"sent"`
	Got     time.Duration `json:"got"`
	Status  int           `json:"status"` // 0 if no whole reply came
	Type    string        `json:"type,omitempty"`
	Reply   string        `json:"reply"` // or what went wrong
}

func (e *Exchange) ok() bool { return e.Status/100 == 2 }

func (e *Exchange) String() string {
	return fmt.Sprintf("[%.3f, %.3f] node %d: %s %s %s %.200s -> %d %.400s",
		e.Sent.Seconds(), e.Got.Seconds(), e.Node, e.Kind, e.Path, e.Key, e.Body, e.Status, e.Reply)
}

// A Transcript is all that the checks know.
type Transcript struct {
	App       string        `json:"app"`
	Network   string        `json:"network"` // from the founders, as is the key
	PublicKey string        `json:"public_key"`
	Founders  [][]byte      `json:"founders"` // their keys
	Nodes     []int         `json:"nodes"`    // those that are left at the end; one with new keys is a new node
	Window    time.Duration `json:"window"`   // for appeals, at the founding
	MaxRounds int           `json:"max_rounds"`
	Cover     int64         `json:"cover"` // of each contract

	Cuts      []Cut       `json:"cuts"`
	Stops     []Stop      `json:"stops"`
	Exchanges []*Exchange `json:"-"`
}

// A Cut is a time when some nodes, too few to decide a block, could not be heard by the others.
type Cut struct {
	Nodes  []int         `json:"nodes"`
	OneWay bool          `json:"one_way"`
	From   time.Duration `json:"from"`
	Until  time.Duration `json:"until"`
}

// A Stop is what an operator found once its node was removed, or the load had ended.
type Stop struct {
	Dir     string `json:"dir"`
	Removed bool   `json:"removed"`
	Code    int    `json:"code"` // -1 while it runs
	Shares  int    `json:"shares"`
	Panics  int    `json:"panics"`
}

// Save writes the transcript as lines of JSON, compressed with Zstandard.
func (t *Transcript) Save(name string) error {
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	packed, _ := zstd.NewWriter(file) // only options can be wrong
	lines := json.NewEncoder(packed)
	err = lines.Encode(t)
	for _, e := range t.Exchanges {
		err = cmp.Or(err, lines.Encode(e))
	}
	return errors.Join(err, packed.Close(), file.Close())
}

// Load reads what [Transcript.Save] wrote.
func Load(name string) (*Transcript, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, _ := zstd.NewReader(file) // only options can be wrong
	defer packed.Close()
	lines, t := json.NewDecoder(packed), new(Transcript)
	for err = lines.Decode(t); err == nil; {
		e := new(Exchange)
		if err = lines.Decode(e); err == nil {
			t.Exchanges = append(t.Exchanges, e)
		}
	}
	if err != io.EOF {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return t, nil
}

// patience is longer than any wait that the clients ask for, and than a node
// takes to give up with 503.
const patience = 12 * time.Second

// A recorder sends requests, and forgets none. It is safe for concurrent use.
type recorder struct {
	token string
	began time.Time
	http  *http.Client

	mu        sync.Mutex
	urls      []string // by node
	listed    []int    // the nodes that clients turn to
	exchanges []*Exchange
}

func newRecorder(urls []string, token string) *recorder {
	transport := &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: 20 * time.Second}
	r := &recorder{token: token, began: time.Now(), http: &http.Client{Transport: transport, Timeout: patience}}
	for _, url := range urls {
		r.learn(url)
	}
	return r
}

func (r *recorder) now() time.Duration { return time.Since(r.began) }

// learn gives a node the next number. Clients try it at once, ready or not.
func (r *recorder) learn(url string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.listed, r.urls = append(r.listed, len(r.urls)), append(r.urls, url)
}

func (r *recorder) forget(node int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.listed = slices.DeleteFunc(r.listed, func(n int) bool { return n == node })
}

// demand repeats a request until that node grants it.
func (r *recorder) demand(ctx context.Context, node int, e Exchange) *Exchange {
	for e.Node = node; ; {
		if reply := r.send(ctx, e); reply.ok() || !rest(ctx, time.Second) {
			return reply
		}
	}
}

// anywhere sends a request to a node drawn at random, dead or alive.
func (r *recorder) anywhere(ctx context.Context, e Exchange) *Exchange {
	r.mu.Lock()
	e.Node = r.listed[rand.IntN(len(r.listed))]
	r.mu.Unlock()
	return r.send(ctx, e)
}

// insist repeats a request until some node gives a definite reply.
func (r *recorder) insist(ctx context.Context, e Exchange) *Exchange {
	for {
		reply := r.anywhere(ctx, e)
		if s := reply.Status; s != 0 && s != http.StatusTooManyRequests && s < 500 || !rest(ctx, 500*time.Millisecond) {
			return reply
		}
	}
}

func (r *recorder) send(ctx context.Context, e Exchange) *Exchange {
	e.Sent = r.now()
	if err := r.exchange(ctx, &e); err != nil {
		e.Reply = err.Error()
	}
	e.Got = r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.exchanges = append(r.exchanges, &e)
	return &e
}

func (r *recorder) exchange(ctx context.Context, e *Exchange) error {
	method := http.MethodGet
	if e.Body != "" {
		method = http.MethodPost
	}
	r.mu.Lock()
	url := r.urls[e.Node]
	r.mu.Unlock()
	request, err := http.NewRequestWithContext(ctx, method, url+e.Path, bytes.NewReader([]byte(e.Body)))
	if err != nil {
		return err
	}
	if e.Body != "" {
		request.Header.Set("Content-Type", "application/json")
	}
	if e.Kind != HandIn {
		request.Header.Set("Authorization", "Bearer "+r.token)
	}
	if e.Key != "" {
		request.Header.Set("Idempotency-Key", e.Key)
	}
	response, err := r.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err != nil && e.Kind != Events { // A stream is always cut short.
		return err
	}
	e.Status, e.Type, e.Reply = response.StatusCode, response.Header.Get("Content-Type"), string(reply)
	return nil
}

// rest sleeps, and reports whether there is time left.
func rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
