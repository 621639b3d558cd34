package model

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// An engine is a server in virtual time. It counts a token for every four characters, and cuts what is over its context.
type engine struct {
	context  atomic.Int64
	latency  time.Duration
	states   map[string]string // by path
	longest  int               // tokens; a longer prompt meets the fault
	fault    http.HandlerFunc
	sparsity float64 // of a page, if it is not 4

	calls, tokens, faults atomic.Int64
}

func (e *engine) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		io.WriteString(w, e.states[r.URL.Path])
		return
	}
	var request struct{ Messages [2]message }
	_ = json.NewDecoder(r.Body).Decode(&request)
	text := request.Messages[0].Content + request.Messages[1].Content
	pads := strings.Count(text, " pad")
	tokens := 1 + pads + int(float64(utf8.RuneCountInString(text)-4*pads)/max(e.sparsity, 4))
	if e.longest > 0 && tokens > e.longest {
		e.faults.Add(1)
		e.fault(w, r)
		return
	}
	e.calls.Add(1)
	e.tokens.Add(int64(tokens))
	time.Sleep(e.latency)
	fmt.Fprintf(w, `{"choices":[{"message":{"content":"pong"}}],"usage":{"prompt_tokens":%d}}`, min(int64(tokens), e.context.Load()))
}

func withRoomFor(tokens int64) *engine {
	e := new(engine)
	e.context.Store(tokens)
	return e
}

// inMemory returns a client of a server on the test's virtual network.
func inMemory(t *testing.T, cfg Config, server http.Handler) *Client {
	cfg.BaseURL, cfg.Name = virtual.Server(t, server).URL+"/v1", "small"
	c, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	c.providers[0].transport.DialContext = virtual.Dialer(t)
	t.Cleanup(c.Close)
	return c
}

func pageOf(tokens int) Request { return Request{Material: strings.Repeat("pier", tokens)} }

func hang(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

func TestAProbeThatFailsNeitherVouchesForAPromptNorLosesItsReply(t *testing.T) {
	const calls, mostFailures = 30, 5
	overQuota := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "60")
		w.WriteHeader(http.StatusTooManyRequests)
	}
	for name, fault := range map[string]http.HandlerFunc{"timeout": hang, "rejection": sends(400, ""), "no reply": sends(200, "{}"), "quota": overQuota} {
		for _, kept := range []int{4096, 16384, 1e6} {
			virtual.Run(t, fmt.Sprint(name, kept), func(t *testing.T) {
				e := withRoomFor(int64(kept))
				e.longest, e.fault = 25_000, fault
				client := inMemory(t, Config{}, e)
				for i := range calls {
					tokens := []int{19500, 7400, 4100, 3000, 16390}[i%5]
					if _, err := client.Complete(t.Context(), pageOf(tokens)); errors.Is(err, ErrPromptCut) != (tokens > kept) || tokens < kept && err != nil {
						t.Errorf("%d tokens: got %v", tokens, err)
					}
				}
				if e.faults.Load() > mostFailures {
					t.Errorf("%d probes failed", e.faults.Load())
				}
			})
		}
	}
}

func TestAServerThatTakesNoProbeOfAnyLengthIsStillHeard(t *testing.T) {
	page := pageOf(900)
	client := serve(t, Config{}, func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), page.Material+`"`) {
			io.WriteString(w, `{"choices":[{"message":{"content":"pong"}}],"usage":{"prompt_tokens":900}}`)
		} else {
			w.WriteHeader(http.StatusBadRequest)
		}
	})
	if _, err := client.Complete(t.Context(), page); err != nil {
		t.Error(err)
	}
}

func TestOnlyTheFirstReplyWaitsForAProbe(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		e := withRoomFor(1e6)
		e.latency = 40 * time.Second
		client := inMemory(t, Config{}, e)
		for i, tokens := range []int{100, 2000, 4000, 8000, 8000} {
			began := time.Now()
			if _, err := client.Complete(t.Context(), pageOf(tokens)); err != nil || i > 0 && time.Since(began) > e.latency+time.Second {
				t.Errorf("%d tokens took %v: %v", tokens, time.Since(began), err)
			}
		}
	})
}

func TestAServerThatStatesItsContextIsNotProbed(t *testing.T) {
	for path, state := range map[string]string{
		"/props":     `{"default_generation_settings":{"n_ctx":16384}}`,
		"/api/ps":    `{"models":[{"name":"large:latest","context_length":131072},{"name":"small:latest","context_length":16384}]}`,
		"/v1/models": `{"data":[{"id":"large","max_model_len":131072},{"id":"small","max_model_len":16384}]}`,
	} {
		virtual.Run(t, path, func(t *testing.T) {
			e := withRoomFor(16384)
			e.states = map[string]string{path: state}
			client := inMemory(t, Config{}, e)
			for _, tokens := range []int{100, 2000, 4000} {
				if _, err := client.Complete(t.Context(), pageOf(tokens)); err != nil {
					t.Error(err)
				}
			}
			if e.calls.Load() != 3 {
				t.Errorf("three pages took %d calls", e.calls.Load())
			}
			if _, err := client.Complete(t.Context(), pageOf(16400)); !errors.Is(err, ErrPromptCut) {
				t.Errorf("a longer page gave %v", err)
			}
		})
	}
}

func TestTheOperatorsContextIsCheckedOnce(t *testing.T) {
	for _, truth := range []int64{4096, 65536} {
		virtual.Test(t, func(t *testing.T) {
			e := withRoomFor(truth)
			client := inMemory(t, Config{ContextTokens: 65536}, e)
			for _, tokens := range []int{4500, 100, 2000, 9000} {
				if _, err := client.Complete(t.Context(), pageOf(tokens)); errors.Is(err, ErrPromptCut) != (int64(tokens) > truth) {
					t.Errorf("%d tokens in a context of %d: got %v", tokens, truth, err)
				}
			}
			if truth == 65536 && e.calls.Load() != 4+1 {
				t.Errorf("four pages took %d calls", e.calls.Load())
			}
		})
	}
}

func TestPagesWithLongTokensAreNotCheckedEachTime(t *testing.T) {
	const pages = 40
	for text, sparsity := range map[string]float64{"шторм": 4, "storm": 6} {
		virtual.Test(t, func(t *testing.T) {
			e := withRoomFor(1e6)
			e.latency, e.sparsity = time.Second, sparsity
			client := inMemory(t, Config{}, e)
			var calls sync.WaitGroup
			for range pages {
				calls.Go(func() {
					if _, err := client.Complete(t.Context(), Request{Material: strings.Repeat(text, 2400)}); err != nil {
						t.Error(err)
					}
				})
			}
			calls.Wait()
			if readings := pages * 12000 / sparsity; float64(e.tokens.Load()) > 1.5*readings {
				t.Errorf("%s: %d tokens for readings of %.0f", text, e.tokens.Load(), readings)
			}
		})
	}
}

func TestAContextThatShrinksIsNoticed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		e := withRoomFor(1e6)
		client := inMemory(t, Config{}, e)
		if _, err := client.Complete(t.Context(), pageOf(8000)); err != nil {
			t.Fatal(err)
		}
		e.context.Store(4096)
		for _, tokens := range []int{8000, 4200} {
			if _, err := client.Complete(t.Context(), pageOf(tokens)); !errors.Is(err, ErrPromptCut) {
				t.Errorf("%d tokens gave %v", tokens, err)
			}
		}
	})
}

func TestTheTimeoutFitsTheProvider(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var latency atomic.Int64
		client := inMemory(t, Config{}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			if sleep(r.Context(), time.Duration(latency.Load())) == nil {
				reply(w, "pong", "stop")
			}
		}))
		timeouts := func(calls int, each time.Duration) (n int) {
			latency.Store(int64(each))
			for range calls {
				if _, err := client.Complete(t.Context(), Request{}); errors.Is(err, ErrSlow) && errors.Is(err, context.DeadlineExceeded) {
					n++
				}
			}
			return n
		}
		if slow, slower := timeouts(5, 100*time.Second), timeouts(5, 9*time.Minute); slow != 0 || slower != 1 {
			t.Errorf("%d calls of 100 s timed out, and %d of 9 min", slow, slower)
		}
		timeouts(300, time.Second)
		if began := time.Now(); timeouts(1, time.Hour) != 1 || time.Since(began) > leastTimeout+time.Second {
			t.Errorf("a quick provider that hangs was waited for for %v", time.Since(began))
		}
	})
}

// The prompt loses too little for its count to look short.
func TestAContextThatShrinksALittleIsNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		shrunk       int
		states, dies bool
	}{"it says so": {shrunk: 4500, states: true}, "it was down meanwhile": {shrunk: 4500, dies: true}, "its size is round": {shrunk: 4096}} {
		virtual.Run(t, name, func(t *testing.T) {
			e := withRoomFor(32768)
			client := inMemory(t, Config{}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if c.states && r.URL.Path == "/props" {
					fmt.Fprintf(w, `{"default_generation_settings":{"n_ctx":%d}}`, e.context.Load())
					return
				}
				e.ServeHTTP(w, r)
			}))
			if _, err := client.Complete(t.Context(), pageOf(4900)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second) // Its probes end.
			if transport := client.providers[0].transport; c.dies {
				transport.CloseIdleConnections()
				dial := transport.DialContext
				transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
				if _, err := client.Complete(t.Context(), pageOf(100)); err == nil {
					t.Fatal("a server that is down has replied")
				}
				transport.DialContext = dial
			}
			e.context.Store(int64(c.shrunk))
			for _, tokens := range []int{4900, 3000, 4600} {
				if _, err := client.Complete(t.Context(), pageOf(tokens)); errors.Is(err, ErrPromptCut) != (tokens > c.shrunk) || tokens < c.shrunk && err != nil {
					t.Errorf("%d tokens gave %v", tokens, err)
				}
			}
		})
	}
}
