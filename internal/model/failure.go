package model

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
)

// Failures that a caller may treat differently from the rest. None comes with a text, so none can pass for a reading.
var (
	ErrBusy     = errors.New("the provider has no capacity")
	ErrNoCredit = errors.New("the account's credit or spending limit is used up")
	ErrCutOff   = errors.New("the reply was cut off")

	// ErrRejected is about one request, such as a page that is too long for the model. The two after it are kinds of it.
	ErrRejected  = errors.New("the provider rejected the request")
	ErrRefused   = fmt.Errorf("%w: the model, or its filter, refused to answer", ErrRejected)
	ErrPromptCut = fmt.Errorf("%w: the server cut the prompt to fit the model's context", ErrRejected)
)

var (
	errNoReply       = errors.New("the response holds no reply")
	errEmpty         = fmt.Errorf("%w: the model's reply is empty", ErrRejected)
	errSchemaSlipped = fmt.Errorf("%w: it could not hold this reply to the schema", ErrRejected)
)

// mayBeTheSchemas reports whether a request that failed so might succeed with no schema.
func mayBeTheSchemas(err error) bool {
	return errors.Is(err, ErrRejected) && !errors.Is(err, ErrRefused)
}

// ending returns nil only if the reason says that the model ended its reply by itself. Some servers give none.
func ending(reason string) error {
	switch strings.ToLower(reason) {
	case "", "stop", "end_turn", "stop_sequence", "eos", "eos_token", "complete":
		return nil
	case "length", "max_tokens", "model_length", "model_context_window_exceeded":
		return ErrCutOff
	case "refusal", "content_filter", "safety", "guardrail_intervened":
		return ErrRefused
	case "schema_enforcement_failed":
		return errSchemaSlipped
	}
	return fmt.Errorf("the server ended the reply with the reason %.40q", reason)
}

const statusOverloaded = 529 // Anthropic's

// Vendors give these under the same statuses as other failures, so only their words tell them apart.
// A miss changes the advice and the pause before the next call, and never makes a reply.
var (
	noCredit   = regexp.MustCompile(`(?i)insufficient_quota|credit.balance|spend_limit|usage_limit_exceeded|API usage limits|billing_(error|hard_limit)`)
	filtered   = regexp.MustCompile(`content_filter|content_policy_violation`)
	overloaded = regexp.MustCompile(`(?i)overloaded|slow.down`)
	tooLarge   = regexp.MustCompile(`(?i)(request|prompt|input)[ _](is )?too[ _](large|long)|context_length_exceeded`)
	overLimit  = regexp.MustCompile(`(?i)limit:? (\d+),.{0,30}requested:? ~?(\d+)`)
)

// neverFits reports whether a provider says that one request alone is over a limit, so that no wait will help.
func neverFits(body string) bool {
	var limit, requested int
	if match := overLimit.FindStringSubmatch(body); match != nil {
		limit, _ = strconv.Atoi(match[1])
		requested, _ = strconv.Atoi(match[2])
	}
	return requested > limit || tooLarge.MatchString(body)
}

// failure names what a response with no reply means.
func failure(status int, body string) error {
	said := fmt.Errorf("HTTP %d: %.200q", status, body)
	if status == http.StatusPaymentRequired || noCredit.MatchString(body) {
		return fmt.Errorf("%w: %w", ErrNoCredit, said)
	}
	switch status {
	case http.StatusTooManyRequests, statusOverloaded:
		if neverFits(body) {
			return fmt.Errorf("%w: %w", ErrRejected, said)
		}
		return fmt.Errorf("%w: %w", ErrBusy, said)
	case http.StatusServiceUnavailable:
		if overloaded.MatchString(body) {
			return fmt.Errorf("%w: %w", ErrBusy, said)
		}
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		if filtered.MatchString(body) {
			return fmt.Errorf("%w: %w", ErrRefused, said)
		}
		return fmt.Errorf("%w: %w", ErrRejected, said)
	}
	return said
}
