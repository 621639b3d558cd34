package model

import "strconv"

const (
	// hiddenPrompt allows for the instructions that a provider adds to ours, in tokens.
	hiddenPrompt = 32 << 10
	// longestReply is the most tokens that a model writes and thinks, unless it is allowed more.
	longestReply = 128 << 10
)

// A count is a provider's number of tokens. What is no such number is none, since the reply beside it may well be sound.
type count int

func (c *count) UnmarshalJSON(raw []byte) error {
	const most = 1 << 28 // so that no sum overflows
	if n, err := strconv.ParseFloat(string(raw), 64); err == nil && 0 <= n && n <= most {
		*c = count(n)
	}
	return nil
}

// believable drops a count that no call with this request could have had. No token is shorter than a byte.
func (t Tokens) believable(r Request, maxTokens int) Tokens {
	if t.Input > r.bytes()+hiddenPrompt {
		t.Input = 0
	}
	if t.Output > max(maxTokens, longestReply) {
		t.Output = 0
	}
	return t
}
