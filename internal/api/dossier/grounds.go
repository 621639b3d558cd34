package dossier

import (
	"errors"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Grounds are what a record is checked against, besides the seals of its draws.
// A result is sealed with their digest, so an exporting node cannot choose them.
type Grounds struct {
	Source  string   `json:"template_source" doc:"YAML."`
	Terms   Terms    `json:"terms"`
	Rosters []Roster `json:"rosters" doc:"The validators of each epoch that its draws were in."`

	Models []accounts.Models `json:"models,omitempty" doc:"What each validator had said of its model, by the time that the question ended."`
}

// Terms are a policy's history, as it was when the question was asked.
type Terms struct {
	_         struct{}  `cbor:",toarray"`
	WaitingMS int64     `json:"waiting_ms" doc:"From the start of cover until it pays."`
	History   []Stretch `json:"history"`
}

// A Stretch is one step in that history. Times are in Unix milliseconds.
type Stretch struct {
	_      struct{} `cbor:",toarray"`
	Kind   string   `json:"kind"`
	At     int64    `json:"made_ms" doc:"When it reached the log."`
	From   int64    `json:"from_ms"`
	Until  int64    `json:"until_ms"`
	Params string   `json:"params,omitempty" doc:"JSON, as it was signed. Absent if they did not change."`
}

// A Roster is the validators of one epoch, by number.
type Roster struct {
	Epoch     uint64               `json:"epoch"`
	Committee int                  `json:"committee"`
	Members   []certificate.Member `json:"members"`
}

// GroundsOf gathers the grounds of a question that the hall has ended.
func GroundsOf(h *hall.Hall, q *certificate.Question) (g Grounds) {
	c := h.Books().ContractOf(&accounts.Ask{Contract: q.Contract, Owner: q.Owner, Submission: q.Submission, Edition: q.Edition})
	g.Source, g.Terms, g.Rosters = string(h.Books().Template(c.Template).Source), termsOf(c, q, nil), []Roster{}
	g.Models = h.Books().ModelsAt(q.Ended.Height)
	for _, epoch := range epochsOf(q, nil) {
		roster := h.RosterOf(epoch)
		g.Rosters = append(g.Rosters, Roster{epoch, roster.Committee, roster.Members})
	}
	return g
}

// termsOf shares the params, which are never changed in place.
func termsOf(c *accounts.Contract, q *certificate.Question, room []Stretch) Terms {
	terms := Terms{WaitingMS: c.Waiting.Milliseconds()}
	if q.Version > 0 { // An empty list and a nil one are encoded differently.
		terms.History = room[:0]
	}
	for _, r := range c.History[:q.Version] {
		terms.History = append(terms.History, Stretch{Kind: r.Kind.String(), At: r.At, From: r.From, Until: r.Until, Params: unsafe.String(unsafe.SliceData(r.Params), len(r.Params))})
	}
	return terms
}

func epochsOf(q *certificate.Question, room []uint64) []uint64 {
	epochs := room[:0]
	for _, r := range q.Counted() {
		epochs = append(epochs, r.Hearing.Draw.Epoch)
	}
	slices.Sort(epochs)
	return slices.Compact(epochs)
}

// rosterDigests spares every result the hashing of hundreds of members. A roster never changes.
var rosterDigests sync.Map

// A Digester digests one question's grounds after another, in the same memory. Its zero value is ready for use.
type Digester struct {
	epochs  []uint64
	rosters []record.Digest
	terms   Terms
	models  *record.Digest
	encoded []byte
}

// Digest returns the digest of the grounds of a question that the hall has just ended.
func (d *Digester) Digest(h *hall.Hall, q *certificate.Question) record.Digest {
	d.epochs, d.rosters = epochsOf(q, d.epochs), d.rosters[:0]
	for _, epoch := range d.epochs {
		roster := h.RosterOf(epoch)
		digest, known := rosterDigests.Load(roster)
		if !known {
			digest, _ = rosterDigests.LoadOrStore(roster, Roster{epoch, roster.Committee, roster.Members}.digest())
		}
		d.rosters = append(d.rosters, digest.(record.Digest))
	}
	d.terms = termsOf(h.Books().Peek(q.Contract).Under(q.Edition), q, d.terms.History)
	d.models = h.Books().ModelsDigest
	return d.sum()
}

func (r Roster) digest() record.Digest { return record.Hash("roster", record.Encode(r)) }

func (d *Digester) sum() record.Digest {
	if len(d.rosters) == 0 {
		d.rosters = nil
	}
	rosters := record.AppendEncoded(d.encoded[:0], &d.rosters)
	d.encoded = record.AppendEncoded(rosters, &d.terms)
	if d.models != nil {
		return record.Hash("grounds", rosters, d.models[:], d.encoded[len(rosters):])
	}
	return record.Hash("grounds", rosters, d.encoded[len(rosters):])
}

// check holds the grounds to what was sealed with a result.
func (g *Grounds) check(sealed *record.Statement) error {
	claimed := Digester{terms: g.Terms, models: accounts.DigestOfModels(g.Models)}
	for _, r := range g.Rosters {
		claimed.rosters = append(claimed.rosters, r.digest())
	}
	source := record.TemplateDigest([]byte(g.Source))
	applied := func(s Stretch) bool { return record.TermsDigest(source, []byte(s.Params)) == sealed.Result.Bound.Terms }
	switch {
	case sealed.Grounds == nil || *sealed.Grounds != claimed.sum():
		return errors.New("the terms, the validators or their models are not those that were sealed")
	case !slices.ContainsFunc(g.Terms.History, applied):
		return errors.New("the template is not the one that was sealed")
	}
	return nil
}

// CaseOf rebuilds a question's case, as the books did when it was asked.
func (g *Grounds) CaseOf(q *certificate.Question) (*contract.Case, error) {
	template, err := contract.Parse([]byte(g.Source))
	if err != nil {
		return nil, err
	}
	policy := accounts.Contract{Waiting: time.Duration(g.Terms.WaitingMS) * time.Millisecond}
	for _, s := range g.Terms.History {
		policy.History = append(policy.History, accounts.Revision{At: s.At, From: s.From, Until: s.Until, Params: append([]byte(nil), s.Params...)})
	}
	return policy.Case(template, &accounts.Ask{Contract: q.Contract, Submission: q.Submission, Unix: q.Asked.Unix, Version: q.Version, Edition: q.Edition, Begun: q.Begun})
}

// RosterOf returns the validators of an epoch, or nil.
func (g *Grounds) RosterOf(epoch uint64) *certificate.Roster {
	for _, r := range g.Rosters {
		if r.Epoch == epoch {
			return certificate.NewRosterWith(view.Reckoner, r.Members, r.Committee)
		}
	}
	return nil
}
