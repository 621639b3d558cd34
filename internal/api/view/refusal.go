package view

import (
	"net/http"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Refusal returns what is sealed when the books refuse a request for good, under one signature.
func Refusal(request record.Digest, signature []byte, r *accounts.Refusal) record.Refusal {
	status, code := Coded(r)
	return record.Refusal{Request: request, Signature: signature, Status: status, Code: string(code)}
}

// Coded returns the status and the code by which the API tells a refusal.
func Coded(r *accounts.Refusal) (int, client.Code) {
	switch {
	case r.Code == accounts.Forbidden && r.Field == "key":
		return http.StatusForbidden, client.CodeInsufficientScope
	case r.Code == accounts.Forbidden:
		return http.StatusForbidden, client.CodeForbidden
	case r.Code == accounts.NotFound:
		return http.StatusNotFound, client.CodeNotFound
	case r.Code == accounts.Conflict && r.Field == client.HeaderKey:
		return http.StatusConflict, client.CodeKeyReused
	case r.Code == accounts.Conflict:
		return http.StatusConflict, client.CodeConflict
	case r.Code == accounts.TooLate:
		return http.StatusConflict, client.CodeNotAppealable
	case r.Code == accounts.Overtaken:
		return http.StatusConflict, client.CodeAnswerChanged
	case r.Code == accounts.Capped:
		return http.StatusPaymentRequired, client.CodeCapReached
	case r.Code == accounts.Full && r.Field == "network":
		return http.StatusTooManyRequests, client.CodeOverloaded
	case r.Code == accounts.Full, r.Code == accounts.NoAllowance:
		return http.StatusTooManyRequests, client.CodeRateLimited
	}
	return http.StatusUnprocessableEntity, client.CodeInvalid
}
