package api

import (
	"crypto/ed25519"
	"encoding/hex"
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
// So a signed write is judged by what was signed, and by the books alone. A node that
// cannot make out what was signed says just that, and nothing that is final.

// signedRoutes are the API's routes without its schema.
func (s *server) signedRoutes() *http.ServeMux {
	mux, config := http.NewServeMux(), document()
	config.OnAddOperation = append(config.OnAddOperation, func(_ *huma.OpenAPI, op *huma.Operation) {
		op.SkipValidateParams, op.SkipValidateBody = true, true
	})
	s.route(humago.New(mux, config))
	return mux
}

// signedWrite reports whether a request is for the log, and bears its sender's own signature.
func signedWrite(r *http.Request) bool {
	switch {
	case r.Method == http.MethodGet, r.Method == http.MethodHead:
		return false
	case r.URL.Path == batchPath:
		return r.Header.Get("Authorization") == "" && r.Header.Get(client.HeaderApp) != ""
	}
	return r.Header.Get(client.HeaderSignature) != "" && !strings.HasPrefix(r.URL.Path, webhooksPath) && r.URL.Path != epochsPath && r.URL.Path != forksPath
}

// temper returns a refusal as it may be told at this point of the visit.
func (v *visit) temper(p *problem) *problem {
	if v.caller.app != "" || !signedWrite(v.request) {
		return p
	}
	told := unread(p)
	signature, err := hex.DecodeString(v.request.Header.Get(client.HeaderSignature))
	if told != p && v.request.URL.Path != batchPath && (err != nil || len(signature) != ed25519.SignatureSize) { // That is the first thing to mend.
		return unauthorised("header."+client.HeaderSignature, "send the %d bytes of an Ed25519 signature, in hexadecimal", ed25519.SignatureSize)
	}
	return told
}

// unread takes the finality out of a refusal that was given before the write's signature was read.
func unread(p *problem) *problem {
	if p.final || p.Status != http.StatusNotFound && p.Status != http.StatusUnprocessableEntity {
		return p
	}
	told := newProblem(http.StatusBadRequest, p.Detail+"; what was signed may still be taken, so keep its idempotency key")
	told.Errors = p.Errors
	return told
}
