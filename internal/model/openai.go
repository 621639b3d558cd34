package model

import (
	"encoding/json"
	"net/http"
	"strings"
)

// openAI is the protocol of chat completions, which most servers also speak.
type openAI struct{}

func (openAI) path(base string) string { return base + "/chat/completions" }

func (openAI) headers() http.Header { return http.Header{} }

type message struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

func (openAI) encode(cfg *Config, r Request) map[string]any {
	body := map[string]any{"model": cfg.Name, "messages": []message{{"system", r.Instructions}, {"user", r.Material}}}
	if cfg.MaxTokens > 0 {
		body[newLimit] = cfg.MaxTokens
	}
	if r.Schema != nil {
		body["response_format"] = map[string]any{
			"type":        "json_schema",
			"json_schema": map[string]any{"name": "reply", "strict": true, "schema": r.Schema},
		}
	}
	return body
}

func (openAI) decode(body []byte) (Reply, error) {
	var response struct {
		Model   string
		Error   any // Gateways send one beside what had come when their provider failed.
		Choices []struct {
			Message struct {
				Content content
				Refusal string
			}
			FinishReason string `json:"finish_reason"`
			Error        any
		}
		Usage struct {
			Input  count `json:"prompt_tokens"`
			Output count `json:"completion_tokens"`
			Total  count `json:"total_tokens"` // xAI has the thinking only here.
			Cache  struct {
				Written count `json:"cache_write_tokens"`
				Read    count `json:"cached_tokens"`
			} `json:"prompt_tokens_details"`
			// Gateways also pass on Anthropic's names for those.
			Written count `json:"cache_creation_input_tokens"`
			Read    count `json:"cache_read_input_tokens"`
		}
	}
	if json.Unmarshal(body, &response) != nil || len(response.Choices) == 0 || response.Error != nil || response.Choices[0].Error != nil {
		return Reply{}, errNoReply
	}
	choice, usage := response.Choices[0], response.Usage
	written, read := max(usage.Cache.Written, usage.Written), max(usage.Cache.Read, usage.Read)
	if usage.Input > 0 && max(written, read) > usage.Input { // They cannot be a part of it, so the gateway counts them apart.
		usage.Input += written + read
	}
	reply := Reply{Model: response.Model, Tokens: Tokens{int(usage.Input), int(usage.Output)}, limited: int(usage.Output), wroteCache: usage.Cache.Written > 0}
	if usage.Input > 0 {
		reply.Output = max(reply.Output, int(usage.Total-usage.Input))
	}
	if choice.Message.Refusal != "" {
		return reply, ErrRefused
	}
	reply.Text = string(choice.Message.Content)
	return reply, ending(choice.FinishReason)
}

// content is the text of a message, which comes as a string or as a list of parts.
type content string

func (c *content) UnmarshalJSON(raw []byte) error {
	if raw[0] != '[' {
		return json.Unmarshal(raw, (*string)(c))
	}
	var parts []struct{ Type, Text string }
	err := json.Unmarshal(raw, &parts)
	var whole strings.Builder
	for _, part := range parts {
		if part.Type == "text" { // and not its thinking, which may hold drafts of an answer
			whole.WriteString(part.Text)
		}
	}
	*c = content(whole.String())
	return err
}
