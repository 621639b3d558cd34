package api

import (
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/tallyhall/tallyhall/client"
)

// Whoever has seen a signed write can put it on the log without its envelope. A node that
// refused the envelope would thus say "no" to what may yet be taken. Nor can the log note such a
// refusal, or any liar could have a true write refused by spoiling a copy.
//
// So a signed write is judged by what was signed, and by the books alone. Until a node has
// verified the signature under a live key, it can only say that it cannot be sure. That goes for
// bad credentials too: a key may yet be added, and a copy may have been taken before one ended.

// signedRoutes are the API's routes without its schema.
func (s *server) signedRoutes() *http.ServeMux {
	mux, config := http.NewServeMux(), document()
	config.Formats = formats(json.Unmarshal)
	config.OnAddOperation = append(config.OnAddOperation, func(_ *huma.OpenAPI, op *huma.Operation) {
		op.SkipValidateParams, op.SkipValidateBody = true, true
	})
	s.route(humago.New(mux, config))
	return mux
}

// signedWrite reports whether a request is for the log, and bears its sender's own signature.
func signedWrite(r *http.Request) bool {
	switch {
	case r.Method == http.MethodGet, r.Method == http.MethodHead, isCheck(r):
		return false
	case r.URL.Path == batchPath:
		return signedBatch(r)
	}
	return r.Header.Get(client.HeaderSignature) != "" && !strings.HasPrefix(r.URL.Path, webhooksPath) && r.URL.Path != epochsPath && r.URL.Path != forksPath
}

// signedBatch reports whether a request may have signatures in its body. If it names no application, a liar could still guess that.
func signedBatch(r *http.Request) bool {
	return r.URL.Path == batchPath && r.Header.Get("Authorization") == "" && r.ContentLength != 0
}

func namesNobody(r *http.Request) bool {
	return r.Header.Get("Authorization") == "" && r.Header.Get(client.HeaderApp) == ""
}

// temper returns a refusal as it may be told at this point of the visit.
func (v *visit) temper(p *problem) *problem {
	switch {
	case v.caller.app != "" || !signedWrite(v.request):
		return p
	case v.request.URL.Path == batchPath:
		return unverified(p)
	}
	return temperFor(v.request.Header.Get(client.HeaderSignature), "header."+client.HeaderSignature, p)
}

// temperAstray is temper for a request that has no route, and so may be a batch whatever its path.
func (v *visit) temperAstray(p *problem) *problem {
	if r := v.request; r.Method == http.MethodPost && r.Header.Get("Authorization") == "" && !namesNobody(r) && r.Header.Get(client.HeaderSignature) == "" {
		return unverified(p)
	}
	return v.temper(p)
}

// temperFor is temper for one write. If what stands for its signature is none, there is nothing that anyone could carry.
func temperFor(signature, field string, p *problem) *problem {
	switch {
	case mayBeSignature(signature):
		return unverified(p)
	case p.Status == http.StatusUnauthorized:
		return p
	}
	return unauthorised(field, "send the %d bytes of an Ed25519 signature, in hexadecimal", ed25519.SignatureSize)
}

// mayBeSignature goes by length alone, since a liar would read one that is in base64 or has a prefix.
func mayBeSignature(text string) bool { return len(text) >= ed25519.SignatureSize }

// unverified turns a refusal that is not known to be of what was signed into a reply that promises nothing.
func unverified(p *problem) *problem {
	if p.final || p.Status >= http.StatusInternalServerError {
		return p
	}
	told := newProblem(http.StatusServiceUnavailable, p.Detail+"; what was signed may still be taken, so keep its idempotency key")
	told.Errors = p.Errors
	return told.coded(client.CodeUnverified)
}
