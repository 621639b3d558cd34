package client

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
)

// A Problem is a node's refusal, as an RFC 9457 document.
type Problem struct {
	Type   string  `json:"type,omitempty"`
	Title  string  `json:"title"`
	Status int     `json:"status"`
	Code   Code    `json:"code" doc:"Stable: programs should act on this, and not on the detail. More may be added."`
	Detail string  `json:"detail,omitempty"`
	Errors []Fault `json:"errors,omitempty"`

	RetryAfterS int    `json:"retry_after_s,omitempty" doc:"As in Retry-After: the seconds to wait before sending it to this node again. With cap_reached, until the cap lifts by itself."`
	Salt        string `json:"salt,omitempty" doc:"With idempotency_key_reused, if only the salt of a statement or a reason differs, as it does under another of your keys: the first one. Sign again with it."`

	Proof     *Proof     `json:"proof,omitempty" doc:"Of the status and the code, if a signed write asked for that with Tallyhall-Prove, and the log has refused it for good."`
	OpenProof *OpenProof `json:"open_proof,omitempty" doc:"That a question has never been asked, if an application's read of it had a challenge."`
	DateProof *Proof     `json:"date_proof,omitempty" doc:"Of the log's date, if a signed write asked for a proof with Tallyhall-Prove, and has expired by that date. Sign it again, to expire later."`

	outlast int64 // the date in DateProof, once that is checked
	proved  bool  // one of those has been checked
}

// A Code says what kind of refusal it is. Codes never change their meaning.
type Code string

const (
	CodeMalformed         Code = "malformed"              // 400: the body is not JSON
	CodeUnauthenticated   Code = "unauthenticated"        // 401: there are no credentials
	CodeBadCredentials    Code = "bad_credentials"        // 401: they are false, unknown, expired or revoked
	CodeCapReached        Code = "cap_reached"            // 402: this application has spent what its own cap allows
	CodeForbidden         Code = "forbidden"              // 403: this application may not
	CodeInsufficientScope Code = "insufficient_scope"     // 403: it may, but not with this key or token
	CodeNotFound          Code = "not_found"              // 404
	CodeMethodNotAllowed  Code = "method_not_allowed"     // 405
	CodeConflict          Code = "conflict"               // 409: the name is taken by something different
	CodeKeyReused         Code = "idempotency_key_reused" // 409: with another body
	CodeTextErased        Code = "text_erased"            // 409: the same request was taken under this key, but its words can no longer be compared
	CodeNotAppealable     Code = "not_appealable"         // 409: too early, too late, or this side has no appeal left
	CodeAnswerChanged     Code = "answer_changed"         // 409: the answer that an appeal names has been overturned
	CodeNotEnded          Code = "not_ended"              // 409
	CodeExpired           Code = "record_expired"         // 410
	CodeTooLarge          Code = "too_large"              // 413
	CodeInvalid           Code = "invalid"                // 422
	CodeUnknownParameter  Code = "unknown_parameter"      // 422: in the query
	CodeOverloaded        Code = "overloaded"             // 429: the validators have too much work
	CodeRateLimited       Code = "rate_limited"           // 429: this application has used its share
	CodeUnavailable       Code = "unavailable"            // 503: this node cannot be sure
	CodeUnverified        Code = "unverified"             // 503: it cannot verify what was signed, which may yet be taken; mend the write, and keep its key
)

// A Fault is one thing wrong with a request.
type Fault struct {
	Location string `json:"location,omitempty" doc:"The field at fault."`
	Line     int    `json:"line,omitempty" doc:"In a template."`
	Message  string `json:"message" doc:"The problem and its fix."`
}

func (p *Problem) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d %s: %s", p.Status, p.Title, p.Detail)
	for _, fault := range p.Errors {
		if !strings.Contains(p.Detail, fault.Message) {
			fmt.Fprintf(&text, "\n  %s: %s", fault.Location, fault.Message)
		}
	}
	return text.String()
}

// StatusCode returns the HTTP status of the [Problem] in err, or 0.
func StatusCode(err error) int {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem.Status
	}
	return 0
}

// RefusedForGood reports whether err says that a write will never be taken. After any other error, keep its
// idempotency key. That includes a 400, a 401 and a 413, which may come from a proxy in front of the nodes.
func RefusedForGood(err error) bool {
	switch StatusCode(err) {
	case http.StatusPaymentRequired, http.StatusForbidden, http.StatusNotFound, http.StatusConflict, http.StatusUnprocessableEntity:
		return true
	}
	return false
}

// ErrorCode returns the code of the [Problem] in err, or "".
func ErrorCode(err error) Code {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem.Code
	}
	return ""
}
