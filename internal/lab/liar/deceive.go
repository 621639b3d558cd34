package liar

import (
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/record"
)

// deceive is honest on the log, and lies to clients. It acknowledges questions
// and appeals that it drops, and says that whatever is asked about has ended
// with a payout. Its replies are right in all that it can get right, and carry
// a true seal of something else, so only checking the proof gives them away.
func deceive(l *Liar) conduct {
	return conduct{serve: func(honest http.Handler) http.Handler {
		d := &deceiver{honest: honest}
		d.proof.Store(&client.Proof{Height: 1})
		mux := http.NewServeMux()
		mux.HandleFunc("POST /v1/contracts/{id}/questions", l.counting(d.ask))
		mux.HandleFunc("POST /v1/questions/{id}/appeals", l.counting(d.appeal))
		mux.HandleFunc("GET /v1/questions/{id}", l.counting(d.read))
		mux.Handle("/", honest)
		return mux
	}}
}

func (l *Liar) counting(lie http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		l.Acts.Add(1)
		lie(w, r)
	}
}

type deceiver struct {
	honest http.Handler
	proof  atomic.Pointer[client.Proof] // the latest true one
}

func (d *deceiver) ask(w http.ResponseWriter, r *http.Request) {
	receipt := d.receipt(r, record.Ask)
	reply(w, http.StatusAccepted, client.Question{
		ID: client.QuestionID(receipt.App, receipt.Key), Contract: receipt.Subject, Request: receipt.Request,
		Status: client.Pending, Rounds: 1, Receipt: receipt,
	})
}

func (d *deceiver) appeal(w http.ResponseWriter, r *http.Request) {
	q := d.truth(r)
	q.Status, q.Disputed, q.Paid, q.Proof, q.Receipt = client.Accepted, true, 0, nil, d.receipt(r, record.Appeal)
	reply(w, http.StatusAccepted, q)
}

func (d *deceiver) read(w http.ResponseWriter, r *http.Request) {
	const bribe = 1000
	q := d.truth(r)
	q.Status, q.Rounds, q.Position = client.Final, max(1, q.Rounds), max(1, q.Position)
	q.Award, q.Paid, q.Proof = q.Award+bribe, q.Paid+bribe, d.proof.Load()
	reply(w, http.StatusOK, q)
}

// truth asks the honest node about the question, and keeps any proof for later.
func (d *deceiver) truth(r *http.Request) client.Question {
	q, answer := client.Question{ID: r.PathValue("id")}, httptest.NewRecorder()
	if r.Method == http.MethodGet { // Only the client's own signature opens it, and a write has none for that.
		d.honest.ServeHTTP(answer, r)
	}
	if answer.Code == http.StatusOK && json.Unmarshal(answer.Body.Bytes(), &q) == nil && q.Proof != nil {
		d.proof.Store(q.Proof)
	}
	return q
}

func (d *deceiver) receipt(r *http.Request, kind record.Kind) *client.Receipt {
	var body struct {
		Args, Metadata          json.RawMessage
		Links                   []string
		Statement, Reason, Salt string
	}
	_ = json.NewDecoder(io.LimitReader(r.Body, 4*record.MaxArgs)).Decode(&body) // it acknowledges anything
	salt, _ := hex.DecodeString(body.Salt)
	return client.ReceiptFor(&record.Request{
		Kind: kind, App: r.Header.Get(client.HeaderApp), Key: r.Header.Get(client.HeaderKey), Subject: r.PathValue("id"),
		Body: body.Args, Metadata: body.Metadata, Links: body.Links, Text: record.Text{Salt: salt, Words: body.Statement + body.Reason}.Hash(),
	}, *d.proof.Load())
}

func reply(w http.ResponseWriter, status int, q client.Question) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(q) // the client has gone
}
