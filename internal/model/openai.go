package model

import (
	"context"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
)

// chatRequest is all that we put in a request. The SDK's own type encodes each level
// apart and scans it again at the next, so a page would be copied five times.
type chatRequest struct {
	Model     string     `json:"model"`
	Messages  [2]message `json:"messages"`
	MaxTokens int        `json:"max_completion_tokens,omitempty"`
}

type message struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

// completion is the little that we need of a response. The SDK's own type keeps
// the raw text of every field, which adds a fifth to a call's allocations.
type completion struct {
	Choices []struct {
		Message      struct{ Content string }
		FinishReason string `json:"finish_reason"`
	}
}

func speakOpenAI(cfg Config, via option.HTTPClient) protocol {
	// openai.NewClient would add settings from the environment.
	sdk := openai.Client{Options: []option.RequestOption{
		option.WithBaseURL(cfg.BaseURL), option.WithAPIKey(cfg.Key), option.WithMaxRetries(0), option.WithHTTPClient(via),
	}}
	return func(ctx context.Context, instructions, material string) (string, error) {
		request := chatRequest{cfg.Name, [2]message{{"system", instructions}, {"user", material}}, cfg.MaxTokens}
		var reply completion
		switch err := sdk.Post(ctx, "chat/completions", &request, &reply); {
		case err != nil:
			return "", err
		case len(reply.Choices) == 0:
			return "", errNoReply
		case reply.Choices[0].FinishReason == "length":
			return "", ErrCutOff
		}
		return reply.Choices[0].Message.Content, nil
	}
}
