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

func TestEachFaultIsNamedAndGoesToTheFallback(t *testing.T) {
	const calls = 6
	for name, c := range map[string]struct {
		protocol string
		handle   http.HandlerFunc
		want     error
		requests int32 // of the calls that have a fallback
	}{
		"spend limit":   {"anthropic", sends(400, `{"error":{"message":"You have reached your specified API usage limits."}}`), ErrNoCredit, failuresToRest},
		"low balance":   {"anthropic", sends(400, `{"error":{"message":"Your credit balance is too low"}}`), ErrNoCredit, failuresToRest},
		"tier's cap":    {"anthropic", sends(429, `{"error":{"details":{"error_code":"enforced_spend_limit_reached"}}}`), ErrNoCredit, failuresToRest},
		"no quota":      {"openai", sends(429, `{"error":{"code":"insufficient_quota"}}`), ErrNoCredit, failuresToRest},
		"402":           {"openai", sends(402, ``), ErrNoCredit, failuresToRest},
		"error as 200":  {"openai", sends(200, `{"error":{"code":"credit_balance_exhausted"}}`), ErrNoCredit, failuresToRest},
		"overloaded":    {"openai", sends(503, `{"error":{"message":"The engine is currently overloaded"}}`), ErrBusy, calls},
		"refusal":       {"openai", sends(200, `{"choices":[{"message":{"content":null,"refusal":"No."},"finish_reason":"stop"}]}`), ErrRefused, calls},
		"filtered":      {"openai", sends(200, `{"choices":[{"message":{"content":"null"},"finish_reason":"content_filter"}]}`), ErrRefused, calls},
		"filtered page": {"openai", sends(400, `{"error":{"code":"content_filter"}}`), ErrRefused, calls},
		"declined":      {"anthropic", anthropicReply("refusal"), ErrRefused, calls},
		"empty":         {"openai", sends(200, `{"choices":[{"message":{"content":" "},"finish_reason":"stop"}]}`), errEmpty, 2 * calls},
		"failed midway": {"openai", sends(200, `{"choices":[{"message":{"content":"null"},"error":{"code":502}}]}`), errNoReply, failuresToRest},
		"failed beside": {"openai", sends(200, `{"choices":[{"message":{"content":"null"}}],"error":{"code":502}}`), errNoReply, failuresToRest},
		"aborted":       {"openai", sends(200, `{"choices":[{"message":{"content":"null"},"finish_reason":"abort"}]}`), nil, failuresToRest},
	} {
		f := newFake(t, c.protocol, c.handle)
		got, err := f.client(t).Complete(t.Context(), withSchema)
		if err == nil || got.Text != "" {
			t.Errorf("%s: it passes for the reply %q", name, got.Text)
		}
		if c.want != nil && !errors.Is(err, c.want) {
			t.Errorf("%s: got %v", name, err)
		}
		f.requests.Store(0)
		f.Fallback = &newFake(t, "anthropic", anthropicReply("end_turn")).Config
		client := f.client(t)
		for range calls {
			if got, err := client.Complete(t.Context(), withSchema); got.Text != "pong" {
				t.Errorf("%s: the fallback gave %q, %v", name, got.Text, err)
			}
		}
		if f.requests.Load() != c.requests {
			t.Errorf("%s: it had %d requests, and not %d", name, f.requests.Load(), c.requests)
		}
	}
}

func TestAServerThatFailsUnderASchemaIsAskedWithout(t *testing.T) {
	for under, requests := range map[string]int32{
		`{"choices":[{"message":{"content":null,"reasoning_content":"draft"},"finish_reason":"stop"}]}`: 3, // which is remembered
		`{"choices":[{"message":{"content":"dra"},"finish_reason":"schema_enforcement_failed"}]}`:       4,
	} {
		f := newFake(t, "openai", func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "response_format") {
				sends(200, under)(w, r)
			} else {
				reply(w, "pong", "stop")
			}
		})
		client := f.client(t)
		for range 2 {
			if got, err := client.Complete(t.Context(), withSchema); got.Text != "pong" || !got.Unheld {
				t.Errorf("%s: got %+v, %v", under, got, err)
			}
		}
		if f.requests.Load() != requests {
			t.Errorf("%s: it had %d requests", under, f.requests.Load())
		}
	}
}

// withContext is a server that counts a token for so many bytes, and cuts or rejects what is over its context.
func withContext(t *testing.T, context int, bytesEach float64, rejects bool) *fake {
	return newFake(t, "openai", func(w http.ResponseWriter, r *http.Request) {
		var request struct{ Messages [2]message }
		_ = json.NewDecoder(r.Body).Decode(&request)
		tokens := int(float64(len(request.Messages[0].Content)+len(request.Messages[1].Content)) / bytesEach)
		if rejects && tokens > context {
			http.Error(w, "too long", http.StatusBadRequest)
			return
		}
		fmt.Fprintf(w, `{"choices":[{"message":{"content":"pong"}}],"usage":{"prompt_tokens":%d}}`, min(tokens, context))
	})
}

func TestAPromptThatWasCutGivesNoReply(t *testing.T) {
	const context = 4096
	for _, bytesEach := range []float64{2, 4, 5.5} {
		page := func(tokens int) Request {
			return Request{Material: strings.Repeat("harbour ", tokens)[:int(float64(tokens)*bytesEach)]}
		}
		for _, rejects := range []bool{false, true} {
			client := withContext(t, context, bytesEach, rejects).client(t)
			for _, tokens := range []int{4100, 500, 3000, 4050, 4100, 4500, 9000, 4000} {
				got, err := client.Complete(t.Context(), page(tokens))
				if fits := tokens <= context; fits != (got.Text == "pong") {
					t.Errorf("at %v bytes a token, a page of %d tokens gave %q, %v", bytesEach, tokens, got.Text, err)
				} else if !fits && !rejects && !errors.Is(err, ErrPromptCut) {
					t.Errorf("at %v bytes a token, a page of %d tokens gave %v", bytesEach, tokens, err)
				}
			}
		}
	}
}

func TestAServerWithRoomIsSeldomProbed(t *testing.T) {
	const pages, mostProbes = 200, 12
	f := withContext(t, 1e6, 4, false)
	client := f.client(t)
	for i := range pages {
		if _, err := client.Complete(t.Context(), Request{Material: strings.Repeat("harbour ", 25*i)}); err != nil {
			t.Fatal(err)
		}
	}
	if probes := f.requests.Load() - pages; probes > mostProbes {
		t.Errorf("ever longer pages took %d probes", probes)
	}
}

func TestNoPromptThatWasCutIsBelievedWhateverItsDensity(t *testing.T) {
	for _, context := range []int{64, 512, 1999, 2048} {
		for _, bytesEach := range []float64{1, 2, 3.9} {
			client := withContext(t, context, bytesEach, false).client(t)
			for _, tokens := range []int{context + 2, context / 2, context + 2, context * 2} {
				_, err := client.Complete(t.Context(), Request{Material: strings.Repeat("x", int(float64(tokens)*bytesEach))})
				if errors.Is(err, ErrPromptCut) != (tokens > context) {
					t.Errorf("%d tokens of %v bytes in a context of %d: got %v", tokens, bytesEach, context, err)
				}
			}
		}
	}
}

func TestRetryAfterMsIsHeeded(t *testing.T) {
	f := newFake(t, "openai", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("retry-after-ms", "50000")
		w.WriteHeader(http.StatusTooManyRequests)
	})
	client := f.client(t)
	for range 3 {
		_, _ = client.Complete(t.Context(), Request{})
	}
	if f.requests.Load() != 1 {
		t.Errorf("it had %d requests", f.requests.Load())
	}
}

func TestAPromptThatASmallContextCutGivesNoReply(t *testing.T) {
	page := Request{Material: strings.Repeat("harbour ", 900)}
	if _, err := withContext(t, 1024, 4, false).client(t).Complete(t.Context(), page); !errors.Is(err, ErrPromptCut) {
		t.Errorf("got %v", err)
	}
}

func TestAPromptThatATinyContextCutGivesNoReply(t *testing.T) {
	for _, context := range []int{256, 512, 900, 1500} {
		client := withContext(t, context, 4, false).client(t)
		for _, tokens := range []int{context / 2, context * 11 / 10, context * 3 / 2} {
			_, err := client.Complete(t.Context(), Request{Material: strings.Repeat("harbour ", tokens/2)})
			if errors.Is(err, ErrPromptCut) != (tokens > context) {
				t.Errorf("%d tokens in a context of %d: got %v", tokens, context, err)
			}
		}
	}
}

func TestADensePromptThatATinyContextCutGivesNoReply(t *testing.T) {
	page := Request{Material: strings.Repeat("harbour ", 200)}
	if _, err := withContext(t, 512, 2, false).client(t).Complete(t.Context(), page); !errors.Is(err, ErrPromptCut) {
		t.Errorf("the cut went unnoticed: %v", err)
	}
}

// cuttingInBlocks returns the client of a server that keeps under two blocks of a prompt that fills its context.
func cuttingInBlocks(t *testing.T, context, block int) *Client {
	return newFake(t, "openai", func(w http.ResponseWriter, r *http.Request) {
		var request struct{ Messages [2]message }
		_ = json.NewDecoder(r.Body).Decode(&request)
		tokens := strings.Count(request.Messages[1].Content, " ") + strings.Count(request.Messages[1].Content, "7") + 1 // A 7 is a token by itself.
		if tokens >= context {
			tokens = block + tokens%block
		}
		fmt.Fprintf(w, `{"choices":[{"message":{"content":"pong"}}],"usage":{"prompt_tokens":%d}}`, tokens)
	}).client(t)
}

func TestAServerThatKeepsUnderHalfItsContextGivesNoReply(t *testing.T) {
	const context = 16384
	for _, block := range []int{1024, 2048, 4096, 6000} {
		client := cuttingInBlocks(t, context, block)
		for _, tokens := range []int{6000, 16400, 500, 20000, 12000, 16400, 30000} {
			for _, token := range []string{"7", " 1", " pier"} {
				_, err := client.Complete(t.Context(), Request{Material: strings.Repeat(token, tokens)})
				if errors.Is(err, ErrPromptCut) != (tokens > context) || tokens < context && err != nil {
					t.Errorf("%d of %q, in blocks of %d: got %v", tokens, token, block, err)
				}
			}
		}
	}
}

func TestAPromptThatWasCutInBlocksGivesNoReply(t *testing.T) {
	const context = 16384
	client := cuttingInBlocks(t, context, 8192)
	for _, tokens := range []int{18100, 500, 6000, 15000, 18100, 9000, 16400, 33000} {
		_, err := client.Complete(t.Context(), Request{Material: strings.Repeat(" 1", tokens)})
		if errors.Is(err, ErrPromptCut) != (tokens > context) || tokens < context && err != nil {
			t.Errorf("%d tokens: got %v", tokens, err)
		}
	}
}

func TestARequestThatCanNeverPassIsNotWaitedFor(t *testing.T) {
	for body, want := range map[string]error{
		"Request too large for m": ErrRejected, "Limit 6000, Used 0, Requested 7900": ErrRejected, "Limit 6000, Used 5900, Requested 900": ErrBusy,
	} {
		if err := failure(http.StatusTooManyRequests, body); !errors.Is(err, want) || !strings.Contains(err.Error(), body) {
			t.Errorf("%s: got %v", body, err)
		}
	}
}

func TestAServerThatIgnoresTheLimitIsGivenItsOldName(t *testing.T) {
	f := newFake(t, "openai", func(w http.ResponseWriter, r *http.Request) {
		request := struct {
			Limit int `json:"max_tokens"`
		}{5000}
		_ = json.NewDecoder(r.Body).Decode(&request)
		fmt.Fprintf(w, `{"choices":[{"message":{"content":"pong"}}],"usage":{"completion_tokens":%d}}`, request.Limit)
	})
	f.MaxTokens = 200
	client := f.client(t)
	for _, want := range []int{5000, 200, 200} {
		if got, err := client.Complete(t.Context(), Request{}); got.Output != want {
			t.Errorf("got %d tokens, %v; want %d", got.Output, err, want)
		}
	}
}
