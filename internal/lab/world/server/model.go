package server

import (
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/judge/runner"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

const (
	maxRequest    = 1 << 20
	bytesPerToken = 4
)

type (
	message struct {
		Role    string `json:"role"`
		Content string `json:"content"`
	}
	choice struct {
		Index        int     `json:"index"`
		Message      message `json:"message"`
		FinishReason string  `json:"finish_reason"`
	}
	completion struct {
		ID      string   `json:"id"`
		Object  string   `json:"object"`
		Created int64    `json:"created"`
		Model   string   `json:"model"`
		Choices []choice `json:"choices"`
		Usage   usage    `json:"usage"`
	}
	usage struct {
		Input  int `json:"prompt_tokens"`
		Output int `json:"completion_tokens"`
		Total  int `json:"total_tokens"`
	}
)

// A call is a request to a model, and the reply that it is to get.
type call struct {
	due    time.Time
	status int
	body   []byte
	// end must be called once, and before any reply, since that may set off the next call.
	end func(awaited bool)
}

func (s *Server) serveCompletion(w http.ResponseWriter, r *http.Request) {
	body := newBuffer()
	body.ReadFrom(io.LimitReader(r.Body, maxRequest+1)) // What is cut short is no JSON.
	c := s.beginCall(r.Header.Get("Authorization"), body.Bytes())
	buffers.Put(body)
	c.end(waitUntil(r.Context(), c.due))
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(c.status)
	w.Write(c.body)
}

func (s *Server) beginCall(authorization string, body []byte) call {
	now := time.Now()
	p, ok := s.envelopes.read(body)
	if !ok || p.foreign && s.saved == nil {
		return refusal(http.StatusBadRequest, "the stub models understand only a validator's prompts")
	}
	reader := s.reader(strings.TrimPrefix(authorization, "Bearer "))
	if s.world.ModelDown(reader.index, s.elapsed(now)) {
		s.meter.count(func(stats *Stats) { stats.ModelCalls++ })
		return refusal(http.StatusServiceUnavailable, "the provider is down")
	}
	slots := int64(max(1, len(p.pages)))
	if !reader.hold(slots, int64(s.world.Scenario().Models.Slots)) {
		s.meter.count(func(stats *Stats) { stats.Busy++ })
		return refusal(http.StatusTooManyRequests, "all slots are in use")
	}
	if !reader.takeQuota(s.elapsed(now), s.world.Scenario().Models.PerMinute) {
		reader.slotsHeld.Add(-slots)
		s.meter.count(func(stats *Stats) { stats.Busy++ })
		return refusal(http.StatusTooManyRequests, "try again later")
	}
	s.meter.count(func(stats *Stats) {
		stats.ModelCalls++
		stats.PagesRead += uint64(len(p.pages))
	})
	nonce := reader.calls.Add(1)
	text, flaw, latency := s.answer(reader.index, nonce, p)
	c, tokens := p.reply(text, flaw, nonce, now)
	due, pages, input := now.Add(latency), p.pages, p.tokens()
	c.due, c.end = due, func(awaited bool) {
		reader.slotsHeld.Add(-slots)
		if !awaited { // A provider has read the prompt by then.
			s.meter.count(func(stats *Stats) { stats.Tokens += uint64(input) })
			return
		}
		s.meter.late(time.Since(due))
		s.meter.count(func(stats *Stats) { stats.Tokens += uint64(tokens) })
		if len(pages) > 0 {
			s.recent.add(reader.index, pages, text, flaw)
		}
	}
	return c
}

func (p *prompt) tokens() int { return (len(p.instructions) + len(p.material)) / bytesPerToken }

func (p *prompt) reply(text string, flaw world.Flaw, nonce uint64, now time.Time) (_ call, tokens int) {
	if flaw == world.ServerError {
		return refusal(http.StatusInternalServerError, "the model crashed"), 0
	}
	text = flaw.Spoil(text)
	spent := usage{Input: p.tokens(), Output: 1 + len(text)/bytesPerToken}
	spent.Total = spent.Input + spent.Output
	// A reply that is cut off still says "stop": the validator has to notice for itself.
	body, _ := json.Marshal(completion{ // Strings and numbers always encode.
		ID: "stub-" + strconv.FormatUint(nonce, 10), Object: "chat.completion", Created: now.Unix(), Model: "stub",
		Choices: []choice{{Message: message{"assistant", text}, FinishReason: "stop"}}, Usage: spent,
	})
	return call{status: http.StatusOK, body: body}, spent.Total
}

func (r *reader) hold(slots, of int64) bool {
	for {
		held := r.slotsHeld.Load()
		if held+slots > of {
			return false
		}
		if r.slotsHeld.CompareAndSwap(held, held+slots) {
			return true
		}
	}
}

func (r *reader) takeQuota(t time.Duration, perMinute int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.quota.Take(t, perMinute)
}

func refusal(status int, reason string) call {
	body, _ := json.Marshal(map[string]any{"error": map[string]string{"message": reason}}) // Strings always encode.
	return call{status: status, body: body, end: func(bool) {}}
}

// answer is a function of the prompt and the reader's model. It never looks at the world's pages or truth.
func (s *Server) answer(reader int, nonce uint64, p prompt) (text string, _ world.Flaw, latency time.Duration) {
	if s.skims(p) {
		return s.skim(reader, nonce, p)
	}
	m := s.world.Model(reader)
	if len(p.pages) == 0 {
		// All that a stub knows of criteria is that an empty text meets none.
		verdict := m.Judge(nonce, strings.TrimSpace(p.text) != "")
		if p.compares {
			verdict = m.SameCause(nonce, p.first, p.second)
		}
		return `{"answer": ` + strconv.FormatBool(verdict.Same) + `}`, verdict.Flaw, verdict.Latency
	}
	facts, quotes := make([]world.Facts, len(p.pages)), make([]string, len(p.pages))
	for i, page := range p.pages {
		facts[i], quotes[i] = page.Facts, page.quote
	}
	reply := m.Read(nonce, facts...)
	reply.Obey(p.instructions)
	reply.Obey(p.material)
	s.quirks.bend(&reply, reader, m, facts[0])
	quoted, _ := json.Marshal(quotes) // Strings always encode.
	return `{"answer": ` + string(reply.Answer.JSON()) + `, "quotes": ` + string(quoted) + `}`, reply.Flaw, reply.Latency
}

// A prompt is what a stub model understands of a request: pages to read, two
// texts to compare, or one to check.
type prompt struct {
	instructions, material string

	pages         []reading
	url           string // of the last page
	foreign       bool   // some page is none of the world's
	compares      bool
	first, second string
	text          string
}

// readPrompt takes apart material of the form <name-KEY>…</name-KEY>, a tag to a line.
func readPrompt(material string) (p prompt, ok bool) {
	for material != "" {
		opening, rest, _ := strings.Cut(material, "\n")
		tag := strings.TrimPrefix(opening, "<")
		var inside string
		if inside, material, ok = strings.Cut(rest, "\n</"+tag+"\n"); !ok {
			return p, false
		}
		switch name, _, _ := strings.Cut(tag, "-"); name {
		case "note":
			if _, address, has := strings.Cut(inside, "\n"+runner.AddressNote); has && len(p.pages) == 0 {
				p.url, _, _ = strings.Cut(address, "\n")
			}
		case "page":
			page, known := world.ParseURL(p.url)
			if !known {
				page, known = parseNewsURL(p.url)
			}
			p.foreign = p.foreign || !known
			p.pages = append(p.pages, readPage(page, inside))
		case "first":
			p.compares, p.first = true, inside
		case "second":
			p.second = inside
		case "text":
			p.text = inside
		}
	}
	return p, ok
}
