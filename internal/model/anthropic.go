package model

import (
	"cmp"
	"context"
	"strings"

	"github.com/anthropics/anthropic-sdk-go/v2"
	"github.com/anthropics/anthropic-sdk-go/v2/option"
)

// The protocol needs a limit. This is several times an answer with its quotes.
const anthropicMaxTokens = 4096

func speakAnthropic(cfg Config, via option.HTTPClient) protocol {
	// anthropic.NewClient would add settings from the environment.
	messages := anthropic.NewMessageService(
		// The client adds the version to the path, and OpenAI's does not; forgive the habit.
		option.WithBaseURL(strings.TrimSuffix(strings.TrimSuffix(cfg.BaseURL, "/"), "/v1")),
		option.WithAPIKey(cfg.Key), option.WithMaxRetries(0), option.WithHTTPClient(via),
		option.WithRequestTimeout(cfg.Timeout.Or(defaultTimeout)),
	)
	return func(ctx context.Context, instructions, material string) (string, error) {
		reply, err := messages.New(ctx, anthropic.MessageNewParams{
			Model:     anthropic.Model(cfg.Name),
			MaxTokens: int64(cmp.Or(cfg.MaxTokens, anthropicMaxTokens)),
			System:    []anthropic.TextBlockParam{{Text: instructions}},
			Messages:  []anthropic.MessageParam{anthropic.NewUserMessage(anthropic.NewTextBlock(material))},
		})
		switch {
		case err != nil:
			return "", err
		case reply == nil || len(reply.Content) == 0:
			return "", errNoReply
		case reply.StopReason != anthropic.StopReasonEndTurn: // out of tokens, or it declined to go on
			return "", ErrCutOff
		}
		var text strings.Builder
		for _, block := range reply.Content {
			if block.Type == "text" { // and not its thinking, which may hold drafts of an answer
				text.WriteString(block.Text)
			}
		}
		return text.String(), nil
	}
}
