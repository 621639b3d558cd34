package model

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
)

var withSchema = Request{Instructions: "Play.", Material: "ping", Schema: json.RawMessage(`{"type":"object"}`)}

func TestARequestCarriesItsSchemaAndTheOperatorsParameters(t *testing.T) {
	for protocol, want := range map[string]string{
		"openai": `{"max_tokens":9,"messages":[{"role":"system","content":"Play."},{"role":"user","content":"ping"}],"model":"small","output_config":{"effort":"low"},` +
			`"response_format":{"json_schema":{"name":"reply","schema":{"type":"object"},"strict":true},"type":"json_schema"},"temperature":0}`,
		"anthropic": `{"max_tokens":9,"messages":[{"role":"user","content":"ping"}],"model":"small",` +
			`"output_config":{"effort":"low","format":{"schema":{"type":"object"},"type":"json_schema"}},"system":"Play.","temperature":0}`,
	} {
		f := newFake(t, protocol, func(_ http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if strings.TrimSpace(string(body)) != want || r.Header.Get("Api-Key") != "secret" || r.Header.Get("Authorization") != "" || r.Header.Get("X-Team") != "claims" {
				t.Errorf("%s got %s with %v", protocol, body, r.Header)
			}
		})
		const settings = `{"max_tokens": 5, "key_header": "api-key", "headers": {"X-Team": "claims"},
			"parameters": {"temperature": 0, "max_completion_tokens": null, "max_tokens": 9, "output_config": {"effort": "low"}}}`
		if err := json.Unmarshal([]byte(settings), &f.Config); err != nil {
			t.Fatal(err)
		}
		f.client(t).Complete(t.Context(), withSchema)
	}
}

func TestASchemaThatIsRefusedIsLeftOutFromThenOn(t *testing.T) {
	var held int
	f := newFake(t, "openai", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if strings.Contains(string(body), "odd") {
			http.Error(w, "unsupported schema", http.StatusBadRequest)
			return
		}
		held += strings.Count(string(body), "response_format")
		reply(w, "pong", "stop")
	})
	client, odd := f.client(t), Request{Schema: json.RawMessage(`{"odd":true}`)}
	for _, r := range []Request{odd, odd, withSchema} {
		if got, err := client.Complete(t.Context(), r); got.Text != "pong" {
			t.Fatal(err)
		}
	}
	if f.requests.Load() != 4 || held != 1 {
		t.Errorf("%d requests, of which %d were held to a schema; want 4 and 1", f.requests.Load(), held)
	}
}

func TestAPageThatIsTooLongIsToldFromAnOutage(t *testing.T) {
	f := newFake(t, "openai", sends(400, `{"error":{"message":"context length exceeded"}}`))
	if _, err := f.client(t).Complete(t.Context(), withSchema); !errors.Is(err, ErrRejected) {
		t.Errorf("got %v", err)
	}
}

func TestTokensAreCounted(t *testing.T) {
	for body, want := range map[string]Tokens{
		`{"choices":[{"message":{"content":"pong"}}],"usage":{"prompt_tokens":70,"completion_tokens":8}}`:       {70, 8},
		`{"choices":[{"finish_reason":"length"}],"usage":{"prompt_tokens":70,"completion_tokens":99}}`:          {70, 99},
		`{"choices":[{"message":{"content":[{"type":"thinking","text":"hm"},{"type":"text","text":"pong"}]}}]}`: {3, 1},
	} {
		client := newFake(t, "openai", func(w http.ResponseWriter, r *http.Request) {
			if r.ContentLength > leastProbe { // The probe, which only the first call pays for.
				sends(200, strings.Replace(body, "70", "5070", 1))(w, r)
			} else {
				sends(200, body)(w, r)
			}
		}).client(t)
		_, _ = client.Complete(t.Context(), withSchema)
		if got, _ := client.Complete(t.Context(), withSchema); got.Tokens != want {
			t.Errorf("%s: got %+v", body, got)
		}
	}
}

func TestAReplyInManyPartsIsJoinedInOnePass(t *testing.T) {
	const parts = 5000
	body := []byte(`{"choices":[{"message":{"content":[` + strings.Repeat(`{"type":"text","text":"a harbour "},{"type":"thinking","text":"hm"},`, parts) + `{"type":"text","text":"."}]}}]}`)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	reply, err := openAI{}.decode(body)
	runtime.ReadMemStats(&after)
	if reply.Text != strings.Repeat("a harbour ", parts)+"." || err != nil {
		t.Errorf("got %.40q, %v", reply.Text, err)
	}
	if used := after.TotalAlloc - before.TotalAlloc; used > 100*uint64(len(body)) { // A copy for each part takes 400 times its size.
		t.Errorf("%d bytes took %d to decode", len(body), used)
	}
}
