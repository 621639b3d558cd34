package model

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/config"
)

func serve(t testing.TB, cfg Config, handle http.HandlerFunc) *Client {
	s := httptest.NewServer(handle)
	t.Cleanup(s.Close)
	cfg.BaseURL, cfg.Name = s.URL+"/v1", "small"
	c, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func reply(w http.ResponseWriter, content, finish string) {
	w.Header().Set("Content-Type", "application/json")
	io.WriteString(w, `{"id":"1","object":"chat.completion","created":1,"model":"small","choices":[{"index":0,"message":{"role":"assistant","content":"`+content+`"},"finish_reason":"`+finish+`"}]}`)
}

func TestComplete(t *testing.T) {
	t.Setenv("OPENAI_API_KEY", "for another provider")
	t.Setenv("OUR_KEY", "secret")
	for keyEnv, want := range map[string]string{"OUR_KEY": "secret", "": ""} {
		c := serve(t, Config{KeyEnv: keyEnv}, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			key := strings.TrimSpace(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer"))
			if r.URL.Path != "/v1/chat/completions" || key != want || !strings.Contains(string(body), `"ping"`) {
				t.Errorf("the provider got %s with key %q: %s", r.URL, key, body)
			}
			reply(w, "pong", "stop")
		})
		if got, err := c.Complete(t.Context(), Request{Instructions: "Play.", Material: "ping"}); got.Text != "pong" {
			t.Errorf("got %q, %v", got.Text, err)
		}
	}
}

func TestFailuresAreToldApartAndNotRetried(t *testing.T) {
	for name, c := range map[string]struct {
		handle http.HandlerFunc
		want   error
	}{
		"busy": {func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "<h1>Slow down", http.StatusTooManyRequests)
		}, ErrBusy},
		"cut off": {func(w http.ResponseWriter, _ *http.Request) { reply(w, "po", "length") }, ErrCutOff},
		"crashed": {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(500) }, nil},
		"empty":   {func(http.ResponseWriter, *http.Request) {}, nil},
		"endless": {func(w http.ResponseWriter, _ *http.Request) { reply(w, strings.Repeat("a", maxResponse), "stop") }, nil},
	} {
		var requests atomic.Int32
		client := serve(t, Config{}, func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			c.handle(w, r)
		})
		_, err := client.Complete(t.Context(), Request{})
		if err == nil || c.want != nil && !errors.Is(err, c.want) || c.want == nil && errors.Is(err, ErrBusy) || requests.Load() != 1 {
			t.Errorf("%s: got %v after %d requests", name, err, requests.Load())
		}
	}
}

func TestCallHasATimeLimit(t *testing.T) {
	c := serve(t, Config{Timeout: config.Duration(50 * time.Millisecond)}, func(_ http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	})
	if _, err := c.Complete(t.Context(), Request{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}

// With -cpu 1, this is the CPU time of both ends of a call.
func BenchmarkComplete(b *testing.B) {
	c := serve(b, Config{}, func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		reply(w, strings.Repeat("word ", 30), "stop")
	})
	text := strings.Repeat("The port was closed.\n", 50)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := c.Complete(b.Context(), Request{Instructions: text, Material: text}); err != nil {
			b.Fatal(err)
		}
	}
}
