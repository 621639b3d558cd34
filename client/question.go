package client

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Status only ever moves forward, whichever node is asked.
type Status string

const (
	Pending      Status = "pending"      // no answer has passed its committee
	Accepted     Status = "accepted"     // an answer has, and may still be overturned
	Final        Status = "final"        // the answer will never change
	Undetermined Status = "undetermined" // there will never be an answer
)

// Ended reports whether nothing more can happen.
func (s Status) Ended() bool { return s == Final || s == Undetermined }

// A Question is where one submission stands.
//
// Once it has ended, its Proof vouches for every field that is set. Until then
// it may still change, and nobody should pay out on it.
type Question struct {
	ID       string  `json:"id" doc:"It follows from the application and the key."`
	Contract string  `json:"contract"`
	Owner    string  `json:"owner" doc:"The application that made the contract, and pays on it."`
	Template string  `json:"template"`
	Status   Status  `json:"status" enum:"pending,accepted,final,undetermined"`
	Outcome  Outcome `json:"outcome,omitempty" enum:"awarded,denied,unresolved" doc:"Once it has ended. It is denied only if the evidence settles that nothing is owed. It is unresolved if the question is undetermined, or the evidence does not settle the sum, even where a part was paid. It follows from what the proof covers."`

	Currency       string          `json:"currency,omitempty" doc:"The policy's, in which award and paid are."`
	PolicyMetadata json.RawMessage `json:"policy_metadata,omitempty" doc:"As the policy was made with it."`

	App           string          `json:"app" doc:"The application or the holder that asked."`
	Key           string          `json:"key" doc:"The idempotency key that it was asked under, such as a claim number."`
	Args          json.RawMessage `json:"args"`
	Metadata      json.RawMessage `json:"metadata,omitempty" doc:"As it was sent."`
	Links         []string        `json:"links,omitempty" doc:"The addresses that the asker added."`
	StatementHash string          `json:"statement_hash,omitempty" doc:"The salted hash of the asker's statement, which the parties can read at /statements."`
	Request       string          `json:"request" doc:"The digest of the request that asked it."`
	AskedAt       time.Time       `json:"asked_at" doc:"By the log's time."`

	Rounds   int             `json:"rounds" doc:"How many hearings have been called for it, or read again."`
	Position uint64          `json:"position,omitempty" doc:"Its place on its contract, from 1. Outcomes become final in this order."`
	Answer   json.RawMessage `json:"answer,omitempty" doc:"Present while accepted, and when final."`
	Ranges   json.RawMessage `json:"ranges,omitempty" doc:"With the answer: for each of its numbers, the min and the max among the validators who agreed."`
	Quotes   []Quote         `json:"quotes,omitempty" doc:"For a final one-off question: the passages that one validator gave, of those who agreed. The other validators did not check them. A list has them only with proofs."`
	Note     string          `json:"note,omitempty" doc:"Codes for why the sum differs from what the answer alone suggests, such as already_paid, joined by commas. With adjusted, the answer is an adjuster's word."`
	Award    int64           `json:"award" doc:"What the answer is worth."`
	Paid     int64           `json:"paid" doc:"What settling paid of the award; 0 until final."`
	Tokens   Tokens          `json:"tokens" doc:"What its finished rounds cost, by their seats' reports. Of questions that share a hearing, the first to be decided shows its cost."`

	Disputed        bool      `json:"disputed" doc:"The answer is under appeal."`
	Appealable      bool      `json:"appealable,omitempty" doc:"An appeal filed now by one side or the other would be heard."`
	AppealableUntil time.Time `json:"appealable_until,omitzero" required:"false" doc:"While it can be appealed: when the later of the two sides' windows ends. An outage or an appeal can only move it later."`
	Windows         *Windows  `json:"windows,omitempty" doc:"While accepted: each side's window."`
	AppealsHeard    int       `json:"appeals_heard,omitempty" doc:"Appeals that have been decided. Once the question has ended, see its record."`
	Overturns       int       `json:"overturns,omitempty" doc:"Accepted answers that have since been replaced. Once the question has ended, see its record."`
	Parked          *Parked   `json:"parked,omitempty" doc:"Why it cannot go on for now."`
	WaitsBehind     *Behind   `json:"waits_behind,omitempty" doc:"The outcome on the same contract that must end first."`

	Cause         string     `json:"cause,omitempty" enum:"disagreement,contract_failed,fault,needs_move,beginning_in_doubt,refuted" doc:"Why it is undetermined: validators disagreed, the contract itself failed, a fault outlasted its patience, the policy needs a move, or an appeal of another claim refuted its report after its last review, or the loss that an adjuster ruled on. Only results of rules 4 have beginning_in_doubt, which is now a note."`
	Reason        string     `json:"reason,omitempty" doc:"The same, as a sentence. With the note link_unread, it names the link."`
	EndedAt       time.Time  `json:"ended_at,omitzero" required:"false"`
	Terms         string     `json:"terms,omitempty" doc:"The digest of the template's source and of the parameters that applied."`
	PolicyVersion int        `json:"policy_version,omitempty" doc:"The revision of the policy that those parameters are from."`
	PolicyMadeAt  time.Time  `json:"policy_made_at,omitzero" required:"false"`
	CoverFrom     time.Time  `json:"cover_from,omitzero" required:"false" doc:"When the policy's cover began. The payer may have signed a start before it was made."`
	RecordDigest  string     `json:"record_digest,omitempty" doc:"Of its vote record, once it has ended."`
	Proof         *Proof     `json:"proof,omitempty" doc:"Of the result, once it has ended."`
	OpenProof     *OpenProof `json:"open_proof,omitempty" doc:"While it is open, in the reply to a read that has a challenge. It covers all but rounds, tokens, parked and waits_behind."`
	Receipt       *Receipt   `json:"receipt,omitempty" doc:"In the reply to a submission or an appeal."`
}

// Windows are the two sides' chances to appeal. Neither can use up the other's.
type Windows struct {
	Payer    Window `json:"payer" doc:"The contract's owner."`
	Claimant Window `json:"claimant" doc:"Everyone else who may appeal."`
}

// A Window is one side's chance to appeal.
type Window struct {
	Until       time.Time `json:"appealable_until,omitzero" required:"false" doc:"Absent while this side cannot appeal."`
	AppealsLeft int       `json:"appeals_left"`
}

// Parked says what a question waits for. It goes on by itself when that is back.
type Parked struct {
	For    string    `json:"for" enum:"pages,models,validators,votes,quarantine" doc:"What is missing, or holds it."`
	Detail string    `json:"detail" doc:"The same, as a sentence."`
	Since  time.Time `json:"since,omitzero" required:"false"`
	Until  time.Time `json:"until,omitzero" required:"false" doc:"When the contract's patience is over."`
	Gaps   []Gap     `json:"gaps,omitempty" doc:"The sites that it waits for. An event does not have them."`
}

// Behind names the question that another waits for.
type Behind struct {
	ID       string `json:"id"`
	Position uint64 `json:"position,omitempty"`
	Disputed bool   `json:"disputed"`
	Parked   bool   `json:"parked"`
}

// Sealed shows an ended question. It holds nothing that a proof would not cover.
func Sealed(r *record.Result) Question {
	q := Question{
		ID: r.Question.String(), Contract: r.Contract, Owner: r.Owner, Template: r.Bound.Template, Status: Undetermined, Outcome: OutcomeUnresolved,
		App: r.Asked.App, Key: r.Asked.Key, Args: r.Asked.Args, Metadata: r.Asked.Metadata, Links: r.Asked.Links,
		StatementHash: hex.EncodeToString(r.Asked.Text), Request: r.Request.String(), AskedAt: time.UnixMilli(r.AskedAt).UTC(),
		Rounds: r.Rounds, Position: r.Position, Answer: r.Answer, Ranges: r.Ranges, Note: r.Note, Award: r.Award, Paid: r.Paid, Tokens: TokensOf(r.Tokens),
		Cause: r.Cause, Reason: r.Reason, EndedAt: time.UnixMilli(r.EndedAt).UTC(), Terms: r.Bound.Terms.String(), RecordDigest: r.Record.String(),
	}
	q.Currency, q.PolicyMetadata = r.Bound.Label.Parts()
	if b := r.Bound; b.Version > 0 {
		q.PolicyVersion, q.PolicyMadeAt, q.CoverFrom = b.Version, time.UnixMilli(b.MadeAt).UTC(), time.UnixMilli(b.CoverFrom).UTC()
	}
	if len(bytes.TrimSpace(q.Args)) == 0 { // The hall reads these as {}, and as they are they would spoil a whole reply.
		q.Args = json.RawMessage("{}")
	}
	if r.Final {
		q.Status, q.Outcome = Final, OutcomeOf(r.Answer, r.Award, r.Paid, r.Note)
	}
	if len(q.Answer) > 0 && len(q.Ranges) == 0 {
		q.Ranges = json.RawMessage("{}")
	}
	return q
}

// An Until is what a read may wait for.
type Until string

const (
	Now           Until = ""
	UntilAccepted Until = "accepted" // or ended
	UntilHeard    Until = "heard"    // accepted and not disputed, or ended
	UntilFinal    Until = "final"    // or undetermined
)

// Reached reports whether a wait for until is over.
func (q *Question) Reached(until Until) bool {
	switch until {
	case UntilAccepted:
		return q.Status != Pending
	case UntilHeard:
		return q.Status != Pending && !q.Disputed
	case UntilFinal:
		return q.Status.Ended()
	}
	return true
}

// A Page is a stretch of one node's history, in the order that questions ended.
type Page struct {
	Ended []Entry `json:"ended"`
	Next  uint64  `json:"next" doc:"Pass it as after to read on. The end, for now, is where it stops growing: a page is empty if you may read none of it."`
}

// An Entry is one ended question. Its Seq is the same at every node.
type Entry struct {
	Seq      uint64   `json:"seq" doc:"In order, from 1. A recovery leaves a gap."`
	Question Question `json:"question"`
	Record   *Record  `json:"record,omitempty"`
}

// A Detail says how much a [Page] tells of each question.
type Detail string

const (
	Results Detail = "results" // no proofs and no records; record_digest still covers every vote
	Proofs  Detail = "proofs"
	Records Detail = "records" // with proofs
)
