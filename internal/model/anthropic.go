package model

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strings"
)

// anthropic is the protocol of Anthropic's Messages API.
type anthropic struct{}

// The protocol needs a limit. Thinking counts toward it, and many models think unasked. Only what is used is billed.
const anthropicMaxTokens = 16384

// path forgives a base that ends in the version, as OpenAI's do.
func (anthropic) path(base string) string { return strings.TrimSuffix(base, "/v1") + "/v1/messages" }

func (anthropic) headers() http.Header { return http.Header{"Anthropic-Version": {"2026-10-21"}} }

func (anthropic) encode(cfg *Config, r Request) map[string]any {
	body := map[string]any{
		"model": cfg.Name, "max_tokens": cmp.Or(cfg.MaxTokens, anthropicMaxTokens),
		"system": r.Instructions, "messages": []message{{"user", r.Material}},
	}
	if r.Schema != nil {
		body["output_config"] = map[string]any{"format": map[string]any{"type": "json_schema", "schema": r.Schema}}
	}
	return body
}

func (anthropic) decode(body []byte) (Reply, error) {
	var response struct {
		Content    content
		StopReason string `json:"stop_reason"`
		Usage      struct {
			Input  count `json:"input_tokens"`
			Output count `json:"output_tokens"`
			// These are input too, and are left out of the first.
			Cached   count `json:"cache_creation_input_tokens"`
			Recalled count `json:"cache_read_input_tokens"`
		}
	}
	if json.Unmarshal(body, &response) != nil || response.StopReason == "" {
		return Reply{}, errNoReply
	}
	usage := response.Usage
	reply := Reply{Tokens: Tokens{int(usage.Input + usage.Cached + usage.Recalled), int(usage.Output)}}
	reply.Text = string(response.Content)
	return reply, ending(response.StopReason)
}
