package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/contract"
)

const maxFaults = 20

// A problem is an RFC 9457 reply.
type problem struct {
	client.Problem
	header http.Header
	cause  *accounts.Refusal // if it is the hall's
	final  bool              // nobody holds a signature that could undo it: see [unverified]
}

// huma makes its own refusals through this hook. Ours never echo the input.
func init() {
	huma.NewError = func(status int, detail string, errs ...error) huma.StatusError {
		var faults []client.Fault
		for _, err := range errs {
			if e, ok := errors.AsType[*huma.ErrorDetail](err); ok {
				faults = append(faults, client.Fault{Location: e.Location, Message: e.Message})
			}
		}
		switch {
		case status == http.StatusRequestTimeout: // It says nothing of the request.
			return unsure(errors.New("the body took too long to arrive"))
		case status == http.StatusRequestEntityTooLarge:
			faults = []client.Fault{{Location: "body", Message: detail + "; send less, in several requests if need be"}}
		case status == http.StatusInternalServerError && detail == "cannot read request body":
			status, faults = http.StatusBadRequest, []client.Fault{{Location: "body", Message: "it broke off; send it whole"}}
		case len(faults) == 0:
			faults = []client.Fault{{Location: "body", Message: detail}}
		}
		if faults[0].Message == "unknown query parameter" {
			faults[0].Message = "there is no such parameter; /openapi.json lists them"
			return refuseAll(status, faults[:1]).coded(client.CodeUnknownParameter)
		}
		return refuseAll(status, faults)
	}
	huma.NewErrorWithContext = func(ctx huma.Context, status int, detail string, errs ...error) huma.StatusError {
		return visitOf(ctx.Context()).temper(asProblem(huma.NewError(status, detail, errs...)))
	}
}

func (p *problem) GetStatus() int            { return p.Status }
func (p *problem) GetHeaders() http.Header   { return p.header }
func (p *problem) ContentType(string) string { return "application/problem+json" }

func (*problem) Schema(registry huma.Registry) *huma.Schema {
	return registry.Schema(reflect.TypeFor[client.Problem](), true, "")
}

func (p *problem) write(w http.ResponseWriter) {
	maps.Copy(w.Header(), p.header)
	w.Header().Set("Content-Type", p.ContentType(""))
	w.WriteHeader(p.Status)
	_ = json.NewEncoder(w).Encode(p) // The client has gone, if anything.
}

// usualCode is the code of a status, unless [problem.coded] gives a finer one.
var usualCode = map[int]client.Code{
	http.StatusBadRequest:            client.CodeMalformed,
	http.StatusUnauthorized:          client.CodeBadCredentials,
	http.StatusPaymentRequired:       client.CodeCapReached,
	http.StatusForbidden:             client.CodeForbidden,
	http.StatusNotFound:              client.CodeNotFound,
	http.StatusMethodNotAllowed:      client.CodeMethodNotAllowed,
	http.StatusConflict:              client.CodeConflict,
	http.StatusGone:                  client.CodeExpired,
	http.StatusRequestEntityTooLarge: client.CodeTooLarge,
	http.StatusTooManyRequests:       client.CodeRateLimited,
	http.StatusInternalServerError:   client.CodeUnavailable,
	http.StatusServiceUnavailable:    client.CodeUnavailable,
}

func newProblem(status int, detail string) *problem {
	code := cmp.Or(usualCode[status], client.CodeInvalid)
	return &problem{Problem: client.Problem{Title: http.StatusText(status), Status: status, Code: code, Detail: detail}}
}

func (p *problem) coded(code client.Code) *problem {
	p.Code = code
	return p
}

func (p *problem) with(name, value string) *problem {
	p.header = http.Header{}
	p.header.Set(name, value)
	return p
}

// retryAfter says so in the body too, since a row of a batch has no headers.
func (p *problem) retryAfter(wait time.Duration) *problem {
	p.RetryAfterS = int(math.Ceil(wait.Seconds()))
	return p.with("Retry-After", strconv.Itoa(p.RetryAfterS))
}

// refuse names the field at fault, and says what is wrong and how to mend it.
func refuse(status int, field, format string, args ...any) *problem {
	return refuseAll(status, []client.Fault{{Location: field, Message: fmt.Sprintf(format, args...)}})
}

func refuseAll(status int, faults []client.Fault) *problem {
	first := faults[0]
	detail := first.Location + ": " + first.Message
	if first.Line > 0 {
		detail = fmt.Sprintf("line %d: %s", first.Line, detail)
	}
	p := newProblem(status, detail)
	p.Errors = faults[:min(len(faults), maxFaults)]
	return p
}

// unsure says that the request may or may not have had an effect.
func unsure(why error) *problem {
	detail := fmt.Sprintf("this node cannot be sure (%v); send the same request to another", why)
	return newProblem(http.StatusServiceUnavailable, detail).retryAfter(time.Second)
}

// asProblem takes any other error for a reason to be unsure.
func asProblem(err error) *problem {
	if p, ok := errors.AsType[*problem](err); ok {
		return p
	}
	return unsure(err)
}

// busy says that this node left the question off the log.
func busy(backlog time.Duration) *problem {
	const detail = "the validators have more work than they can do in time; this node did not take the question, so send it again later"
	p := newProblem(http.StatusTooManyRequests, detail).coded(client.CodeOverloaded)
	return p.retryAfter(min(max(backlog, time.Second), time.Minute))
}

func unauthorised(field, format string, args ...any) *problem {
	return refuse(http.StatusUnauthorized, field, format, args...).with("WWW-Authenticate", "Bearer")
}

func anonymous() *problem {
	const need = "this needs 'Authorization: Bearer TOKEN', or else the %s and %s headers"
	return unauthorised("header.Authorization", need, client.HeaderApp, client.HeaderSignature).coded(client.CodeUnauthenticated)
}

// refused passes on the hall's refusal.
func refused(r *accounts.Refusal) *problem {
	if r.Code == accounts.Unsigned { // This node has verified it, so a key has just ended, or a clock is wrong.
		return unsure(r)
	}
	status, code := view.Coded(r)
	p := refuse(status, r.Field, "%s", strings.TrimPrefix(r.Detail, r.Field+": ")).coded(code)
	p.cause = r
	switch r.Code {
	case accounts.Full:
		p.retryAfter(5 * time.Second)
	case accounts.Capped:
		p.retryAfter(r.RetryAfter)
	case accounts.NoAllowance:
		p.retryAfter(min(r.RetryAfter, time.Minute)) // An epoch may raise the allowance meanwhile.
	}
	return p
}

// unsound lists what is wrong with a template, line by line.
func unsound(err error) *problem {
	var faults []client.Fault
	for _, e := range contract.Errors(err) {
		fault := client.Fault{Location: cmp.Or(e.Field, "source"), Line: e.Line, Message: e.Problem}
		if e.Fix != "" {
			fault.Message += "; " + e.Fix
		}
		faults = append(faults, fault)
	}
	if len(faults) == 0 {
		return refuse(http.StatusUnprocessableEntity, "source", "%v", err)
	}
	return refuseAll(http.StatusUnprocessableEntity, faults)
}

// noRoute explains a request that mux has no handler for.
func noRoute(mux *http.ServeMux, r *http.Request) *problem {
	other := r.Clone(r.Context())
	var allowed []string
	for _, other.Method = range []string{http.MethodGet, http.MethodPost, http.MethodDelete} {
		if _, pattern := mux.Handler(other); pattern != "" {
			allowed = append(allowed, other.Method)
		}
	}
	if allowed == nil {
		return refuse(http.StatusNotFound, "path", "there is no such endpoint; /openapi.json lists them")
	}
	return refuse(http.StatusMethodNotAllowed, "method", "use %s here", strings.Join(allowed, " or ")).with("Allow", strings.Join(allowed, ", "))
}
