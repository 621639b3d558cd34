package model

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Failures that a caller may treat differently from the rest. None comes with a text, so none can pass for a reading.
var (
	ErrBusy     = errors.New("the provider has no capacity")
	ErrSlow     = errors.New("the provider took the call, but gave no reply")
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
	errTooLarge      = fmt.Errorf("%w: it is too large", ErrRejected)
	errSchemaSlipped = fmt.Errorf("%w: it could not hold this reply to the schema", ErrRejected)
)

// mayBeTheSchemas reports whether a request that failed so might succeed with no schema.
func mayBeTheSchemas(err error) bool {
	return errors.Is(err, ErrRejected) && !errors.Is(err, ErrRefused)
}

// isSignOfLife reports whether a call that ended so has reached a model. A rejection that names no cause may be of every call.
func isSignOfLife(err error) bool {
	return err == nil || slices.ContainsFunc([]error{ErrCutOff, ErrRefused, ErrPromptCut, errEmpty, errTooLarge, errSchemaSlipped}, func(known error) bool { return errors.Is(err, known) })
}

// ending returns nil only if the reason says that the model ended its reply by itself. Some servers give none.
func ending(reason string) error {
	switch strings.ToLower(reason) {
	case "", "stop", "end_turn", "stop_sequence", "eos", "eos_token", "complete":
		return nil
	case "length", "max_tokens", "model_length", "model_context_window_exceeded":
		return ErrCutOff
	case "schema_enforcement_failed":
		return errSchemaSlipped
	}
	if filterReason.MatchString(reason) {
		return ErrRefused
	}
	return fmt.Errorf("the server ended the reply with the reason %.40q", reason)
}

const statusOverloaded = 529 // Anthropic's

// Vendors give these under the same statuses as other failures, so only their words tell them apart.
// A miss changes the advice and the pause before the next call, and never makes a reply.
var (
	noCredit     = regexp.MustCompile(`(?i)insufficient_quota|credit.balance|spend_limit|usage_limit_exceeded|API usage limits|billing_(error|hard_limit)`)
	filtered     = regexp.MustCompile(`(?i)content_filter|content.policy|(was|been) flagged|moderation|prohibited_content|data_inspection_failed|guardrail`)
	filterReason = regexp.MustCompile(`(?i)refusal|content.filter|safety|guardrail|recitation|prohibited|blocklist|spii|sensitive|moderation`)
	badKey       = regexp.MustCompile(`(?i)api.key.(is.)?(not.valid|invalid|expired)|(invalid|incorrect|valid).api.key`)
	slipped      = regexp.MustCompile(`json_validate_failed`)
	overloaded   = regexp.MustCompile(`(?i)overloaded|slow.down`)
	tooLarge     = regexp.MustCompile(`(?i)(request|prompt|input)[ _](is )?too[ _](large|long)|context.(length|size|window)`)
	overLimit    = regexp.MustCompile(`(?i)limit:? (\d+),.{0,30}requested:? ~?(\d+)`)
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

// A statusError is a response that holds no reply.
type statusError struct {
	status int
	body   string
}

func (e *statusError) Error() string { return fmt.Sprintf("HTTP %d: %.200q", e.status, e.body) }

// namedStatuses has the names that OpenAI and Anthropic give to the errors of a provider with no room.
var namedStatuses = map[string]int{"rate_limit_exceeded": http.StatusTooManyRequests, "rate_limit_error": http.StatusTooManyRequests, "overloaded_error": statusOverloaded}

// statusWithin returns the status that an error gives itself in a response of status 200, or else 200.
func statusWithin(body []byte) int {
	type failed struct {
		Error struct{ Code, Status, Type any }
	}
	var response struct {
		failed
		Choices [1]failed
	}
	_ = json.Unmarshal(body, &response) // What has another form names none.
	for _, f := range []failed{response.failed, response.Choices[0]} {
		for _, said := range []any{f.Error.Code, f.Error.Status, f.Error.Type} {
			number, _ := strconv.Atoi(fmt.Sprint(said))
			if status := cmp.Or(namedStatuses[fmt.Sprint(said)], number); http.StatusBadRequest <= status && status < 600 {
				return status
			}
		}
	}
	return http.StatusOK
}

// failure names what a response with no reply means.
func failure(status int, body string) error {
	said := &statusError{status, body}
	if kind := kindOfFailure(status, body); kind != nil {
		return fmt.Errorf("%w: %w", kind, said)
	}
	return said
}

// kindOfFailure returns nil for a provider that is down, or that will not serve this account.
func kindOfFailure(status int, body string) error {
	if status == http.StatusPaymentRequired || noCredit.MatchString(body) {
		return ErrNoCredit
	}
	switch status {
	case http.StatusTooManyRequests, statusOverloaded:
		if neverFits(body) {
			return errTooLarge
		}
		return ErrBusy
	case http.StatusServiceUnavailable:
		if overloaded.MatchString(body) {
			return ErrBusy
		}
	case http.StatusForbidden, http.StatusUnavailableForLegalReasons:
		if filtered.MatchString(body) {
			return ErrRefused
		}
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		switch {
		case slipped.MatchString(body): // first, since it quotes the model, and so perhaps the page
			return errSchemaSlipped
		case filtered.MatchString(body):
			return ErrRefused
		case badKey.MatchString(body):
			return nil
		case status == http.StatusRequestEntityTooLarge || tooLarge.MatchString(body):
			return errTooLarge
		}
		return ErrRejected
	}
	return nil
}
