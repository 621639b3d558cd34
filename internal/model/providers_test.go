package model

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// A fake is a provider that counts its requests.
type fake struct {
	Config
	requests atomic.Int32
}

func newFake(t *testing.T, protocol string, handle http.HandlerFunc) *fake {
	f := new(fake)
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.requests.Add(1)
		handle(w, r)
	}))
	t.Cleanup(s.Close)
	f.Config = Config{Protocol: protocol, BaseURL: s.URL + "/v1", Name: "small", Key: "secret"}
	return f
}

func (f *fake) client(t *testing.T) *Client {
	c, err := New(f.Config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func sends(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(status)
		io.WriteString(w, body)
	}
}

func anthropicReply(stop string) http.HandlerFunc {
	return sends(200, `{"id":"msg_1","type":"message","role":"assistant","model":"small","stop_reason":"`+stop+`",
		"content":[{"type":"thinking","thinking":"ping?","signature":""},{"type":"text","text":"po"},{"type":"text","text":"ng"}]}`)
}

func TestAnthropic(t *testing.T) {
	for _, name := range []string{"ANTHROPIC_API_KEY", "ANTHROPIC_AUTH_TOKEN", "ANTHROPIC_BASE_URL"} {
		t.Setenv(name, "for another provider")
	}
	t.Setenv("OUR_KEY", "secret\n")
	f := newFake(t, "anthropic", func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			Model     string
			MaxTokens int `json:"max_tokens"`
			System    string
			Messages  [1]struct {
				Role    string
				Content string
			}
		}
		json.NewDecoder(r.Body).Decode(&request)
		if r.URL.Path != "/v1/messages" || r.Header.Get("Authorization") != "Bearer secret" || r.Header.Get("X-Api-Key") != "" || r.Header.Get("Anthropic-Version") == "" ||
			request.Model != "small" || request.MaxTokens == 0 || request.System != "Play." || request.Messages[0].Role != "user" || request.Messages[0].Content != "ping" {
			t.Errorf("the provider got %s %v %+v", r.URL, r.Header, request)
		}
		anthropicReply("end_turn")(w, r)
	})
	f.Key, f.KeyEnv = "", "OUR_KEY"
	if got, err := f.client(t).Complete(t.Context(), Request{Instructions: "Play.", Material: "ping"}); got.Text != "pong" {
		t.Errorf("got %q, %v", got.Text, err)
	}
}

func TestAnthropicFailures(t *testing.T) {
	for name, c := range map[string]struct {
		handle http.HandlerFunc
		want   error
	}{
		"limited":    {sends(429, `{"type":"error","error":{"type":"rate_limit_error"}}`), ErrBusy},
		"overloaded": {sends(529, `{"type":"error","error":{"type":"overloaded_error"}}`), ErrBusy},
		"cut off":    {anthropicReply("max_tokens"), ErrCutOff},
		"declined":   {anthropicReply("refusal"), ErrRefused},
		"null":       {sends(200, `null`), errNoReply},
		"wrong key":  {sends(401, `the key secret is not valid`), nil},
		"redirect":   {http.RedirectHandler("/elsewhere", http.StatusTemporaryRedirect).ServeHTTP, nil},
	} {
		f := newFake(t, "anthropic", c.handle)
		_, err := f.client(t).Complete(t.Context(), Request{Instructions: "a", Material: "b"})
		if err == nil || c.want != nil && !errors.Is(err, c.want) || strings.Contains(err.Error(), f.Key) || f.requests.Load() != 1 {
			t.Errorf("%s: got %v after %d requests", name, err, f.requests.Load())
		}
	}
}

func TestFallback(t *testing.T) {
	const calls = 8
	pong := func(w http.ResponseWriter, _ *http.Request) { reply(w, "pong", "stop") }
	for name, c := range map[string]struct {
		first        http.HandlerFunc
		perMinute    int
		asked, spill int32
	}{
		"is not used while all is well":    {pong, 0, calls, 0},
		"lets a broken provider rest":      {sends(500, ""), 0, failuresToRest, calls},
		"keeps asking a busy provider":     {sends(429, ""), 0, calls, calls},
		"takes what is over the own limit": {pong, 1, 1, calls - 1},
		"heeds Retry-After": {func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", "60")
			w.WriteHeader(http.StatusTooManyRequests)
		}, 0, 1, calls},
	} {
		first, second := newFake(t, "openai", c.first), newFake(t, "anthropic", anthropicReply("end_turn"))
		first.RequestsPerMinute, first.Fallback = c.perMinute, &second.Config
		client := first.client(t)
		for range calls {
			if got, err := client.Complete(t.Context(), Request{Instructions: "a", Material: "b"}); got.Text != "pong" {
				t.Errorf("%s: got %q, %v", name, got.Text, err)
			}
		}
		if first.requests.Load() != c.asked || second.requests.Load() != c.spill {
			t.Errorf("%s: they had %d and %d requests, want %d and %d", name, first.requests.Load(), second.requests.Load(), c.asked, c.spill)
		}
	}
}

func TestARestingProviderIsTriedByOneCall(t *testing.T) {
	var h health
	now := time.Unix(0, 0)
	for range failuresToRest {
		h.note(now, false)
	}
	later := now.Add(restFor)
	if !h.resting(now) || h.resting(later) || !h.resting(later) {
		t.Error("want rest, then one call, then rest")
	}
	if h.note(later, true); h.resting(later) {
		t.Error("it answered, and still rests")
	}
}

// Calls are offered ten times a second for ten minutes, and most are refused.
func TestLimitsHoldAndRefusalsCostNothing(t *testing.T) {
	for want, cfg := range map[int]Config{600 + 10: {RequestsPerMinute: 60}, 200: {RequestsPerMinute: 60, TokensPerMinute: 20_000}, 6000: {}} {
		var l limits
		l.set(cfg)
		admitted := 0
		for i := range 6000 {
			if _, ok := l.reserve(time.UnixMilli(int64(100*i)), 1000, 0); ok {
				admitted++
			}
		}
		if admitted > want || admitted < want*97/100 {
			t.Errorf("%+v admitted %d, want %d", cfg, admitted, want)
		}
	}
}

func TestTheDocumentedSettingsAreSound(t *testing.T) {
	t.Setenv("ANTHROPIC_API_KEY", "secret")
	document, _ := os.ReadFile("../../docs/MODELS.md")
	_, settings, _ := strings.Cut(string(document), "```json")
	decoder := json.NewDecoder(strings.NewReader(settings))
	decoder.DisallowUnknownFields()
	var cfg Config
	unread := decoder.Decode(&cfg)
	if _, err := New(cfg); unread != nil || err != nil || len(cfg.Providers()) != 2 {
		t.Error(unread, err)
	}
}

func TestBadSettingsAreNamed(t *testing.T) {
	for want, settings := range map[string]string{
		"model: protocol":  `{"base_url": "http://a", "name": "n", "protocol": "other"}`,
		"fallback: the en": `{"base_url": "http://a", "name": "n", "timeout": "9s", "fallback": {"base_url": "http://b", "name": "n", "key_env": "NO_SUCH_KEY"}}`,
	} {
		var cfg Config
		err := json.Unmarshal([]byte(settings), &cfg)
		if err == nil {
			_, err = New(cfg)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAnthropicsCachedInputIsInputToo(t *testing.T) {
	reply, err := anthropic{}.decode([]byte(`{"stop_reason":"end_turn","content":[],
		"usage":{"input_tokens":10,"cache_creation_input_tokens":200,"cache_read_input_tokens":3000,"output_tokens":7}}`))
	if err != nil || reply.Tokens != (Tokens{3210, 7}) {
		t.Errorf("got %+v, %v", reply, err)
	}
}
