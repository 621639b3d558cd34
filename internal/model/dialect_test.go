package model

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
)

// fieldsOf has a handler see the top fields of each request.
func fieldsOf(handle func(w http.ResponseWriter, fields map[string]any)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var fields map[string]any
		_ = json.NewDecoder(r.Body).Decode(&fields)
		handle(w, fields)
	}
}

func expectPongs(t *testing.T, f *fake, calls int, requests int32) {
	t.Helper()
	client := f.client(t)
	for range calls {
		if got, err := client.Complete(t.Context(), withSchema); got.Text != "pong" {
			t.Errorf("got %q, %v", got.Text, err)
		}
	}
	if f.requests.Load() != requests {
		t.Errorf("%d calls took %d requests, and not %d", calls, f.requests.Load(), requests)
	}
}

func TestAServerThatRefusesTheLimitsNewNameIsGivenTheOld(t *testing.T) {
	for _, refusal := range []string{`{"detail":[{"type":"extra_forbidden","loc":["body","max_completion_tokens"]}]}`, `Unrecognized request argument supplied: max_completion_tokens`} {
		f := newFake(t, "openai", fieldsOf(func(w http.ResponseWriter, fields map[string]any) {
			if fields[newLimit] != nil || fields[oldLimit] != 500.0 {
				http.Error(w, refusal, http.StatusUnprocessableEntity)
			} else {
				reply(w, "pong", "stop")
			}
		}))
		f.MaxTokens = 500
		expectPongs(t, f, 3, 4)
	}
}

func TestACacheThatIsChargedForIsSwitchedOff(t *testing.T) {
	for _, knowsOptions := range []bool{true, false} {
		writes := 0
		f := newFake(t, "openai", fieldsOf(func(w http.ResponseWriter, fields map[string]any) {
			switch isOff := fmt.Sprint(fields[cacheOptions]) == "map[mode:explicit]"; {
			case isOff && !knowsOptions:
				http.Error(w, "what is prompt_cache_options?", http.StatusBadRequest)
			case isOff:
				reply(w, "pong", "stop")
			default:
				writes++
				io.WriteString(w, `{"choices":[{"message":{"content":"pong"}}],"usage":{"prompt_tokens_details":{"cache_write_tokens":2000}}}`)
			}
		}))
		expectPongs(t, f, 5, map[bool]int32{true: 5, false: 6}[knowsOptions])
		if knowsOptions && writes != 1 {
			t.Errorf("%d prompts were written to the cache", writes)
		}
	}
}

func TestOneFailureUnderASchemaDoesNotDropIt(t *testing.T) {
	for failure, at := range map[string]int{`{"error":{"code":"json_validate_failed"}}`: 1, `{"error":"that went wrong"}`: 2} {
		held := 0
		expectPongs(t, newFake(t, "openai", fieldsOf(func(w http.ResponseWriter, fields map[string]any) {
			if fields["response_format"] != nil {
				if held++; held == at {
					http.Error(w, failure, http.StatusBadRequest)
					return
				}
			}
			reply(w, "pong", "stop")
		})), 5, 6)
		if held != 5 {
			t.Errorf("after %s, %d of 5 calls had the schema", failure, held)
		}
	}
}

func TestTheQueryOfABaseStaysLast(t *testing.T) {
	for protocol, want := range map[string]string{"openai": "/v1/chat/completions?api-version=1", "anthropic": "/v1/messages?api-version=1"} {
		var got string
		f := newFake(t, protocol, func(_ http.ResponseWriter, r *http.Request) { got = r.RequestURI })
		f.BaseURL += "/?api-version=1"
		if f.client(t).Complete(t.Context(), Request{}); got != want {
			t.Errorf("it asked for %s", got)
		}
	}
}

func TestThinkingIsCountedOnce(t *testing.T) {
	for _, completion := range []int{50, 2050} {
		got, _ := openAI{}.decode(fmt.Appendf(nil, `{"choices":[{"message":{"content":"pong"}}],"usage":{"prompt_tokens":70,"completion_tokens":%d,"total_tokens":2120}}`, completion))
		if got.Tokens != (Tokens{70, 2050}) {
			t.Errorf("got %+v", got.Tokens)
		}
	}
}

func TestAFilterIsToldFromAnOutage(t *testing.T) {
	refusals := []error{failure(403, `{"error":{"message":"This model requires moderation, and the input was flagged."}}`)}
	for reason := range strings.FieldsSeq("RECITATION PROHIBITED_CONTENT SPII BLOCKLIST SAFETY content_filter:OTHER content_filtered guardrail_intervened") {
		refusals = append(refusals, ending(reason))
	}
	for i, err := range refusals {
		if !errors.Is(err, ErrRefused) {
			t.Errorf("%d: got %v", i, err)
		}
	}
	for _, err := range []error{failure(403, "This key may not use this model."), failure(400, `{"reason":"API_KEY_INVALID"}`), failure(400, "Incorrect API key provided")} {
		if errors.Is(err, ErrRejected) {
			t.Errorf("a bad key is taken for a bad page: %v", err)
		}
	}
}

func TestAProviderThatRejectsEveryCallRests(t *testing.T) {
	for body, requests := range map[string]int32{"API key not valid.": failuresToRest, "Your region is not served.": 2 * failuresToRest, "context length exceeded": 2 * 10} {
		f := newFake(t, "openai", sends(400, body))
		f.Fallback = &newFake(t, "anthropic", anthropicReply("end_turn")).Config
		expectPongs(t, f, 10, requests)
	}
}

func TestALearnedFieldIsDroppedThoughItsRejectionNamesNone(t *testing.T) {
	for field, usage := range map[string]string{cacheOptions: `"prompt_tokens_details":{"cache_write_tokens":2000}`, oldLimit: `"completion_tokens":900`} {
		f := newFake(t, "openai", fieldsOf(func(w http.ResponseWriter, fields map[string]any) {
			if fields[field] != nil {
				http.Error(w, "Invalid request", http.StatusBadRequest)
				return
			}
			io.WriteString(w, `{"choices":[{"message":{"content":"pong"}}],"usage":{`+usage+`}}`)
		}))
		f.MaxTokens = 500
		expectPongs(t, f, 5, map[string]int32{cacheOptions: 6, oldLimit: 9}[field]) // Each reply that is over the limit is a reason to try again.
	}
}

func TestCachedTokensAreCountedOnce(t *testing.T) {
	for _, usage := range []string{
		`"prompt_tokens":2000,"prompt_tokens_details":{"cached_tokens":1500,"cache_write_tokens":1500}`,
		`"prompt_tokens":3,"prompt_tokens_details":{"cached_tokens":997,"cache_write_tokens":1000}`,
		`"prompt_tokens":3,"prompt_tokens_details":{"cached_tokens":1997},"cache_read_input_tokens":1997`,
		`"prompt_tokens":3,"cache_creation_input_tokens":1997`,
	} {
		got, _ := openAI{}.decode([]byte(`{"choices":[{"message":{"content":"pong"}}],"usage":{` + usage + `,"completion_tokens":50,"total_tokens":2050}}`))
		if got.Tokens != (Tokens{2000, 50}) {
			t.Errorf("%s: got %+v", usage, got.Tokens)
		}
	}
}

func TestAnErrorInsideA200GoesByItsOwnStatus(t *testing.T) {
	for body, want := range map[string]error{
		`{"error":{"code":429,"message":"Too many"}}`:                                  ErrBusy,
		`{"choices":[{"message":{"content":""},"error":{"code":"429"}}]}`:              ErrBusy,
		`{"error":{"code":"rate_limit_exceeded"}}`:                                     ErrBusy,
		`{"type":"error","error":{"type":"overloaded_error"}}`:                         ErrBusy,
		`{"error":{"code":403,"message":"The input was flagged."}}`:                    ErrRefused,
		`{"error":{"status":400,"message":"This is over the model's context length"}}`: errTooLarge,
	} {
		if _, err := serve(t, Config{}, sends(200, body)).Complete(t.Context(), Request{}); !errors.Is(err, want) {
			t.Errorf("%s: got %v", body, err)
		}
	}
}
