package dossier

import (
	"slices"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Transcript is what some seats say that they showed their models. The record has only its digest, so a file may lack the rest, but cannot change it.
type Transcript struct {
	Digest  string       `json:"digest"`
	CitedBy []CitingSeat `json:"cited_by"`
	Shown   *Shown       `json:"shown,omitempty" doc:"Absent if no validator that keeps it could give it."`
}

// Shown is the prompts and the pages themselves.
type Shown record.Transcript

// A CitingSeat is one that gave a transcript's digest with its passages.
type CitingSeat struct {
	Hearing   uint64 `json:"hearing"`
	Validator int    `json:"validator"`
}

func transcriptsOf(q *certificate.Question) (all []Transcript) {
	for c := range q.Citations() {
		i := slices.IndexFunc(all, func(t Transcript) bool { return t.Digest == c.Digest.String() })
		if i < 0 {
			i, all = len(all), append(all, Transcript{Digest: c.Digest.String()})
		}
		all[i].CitedBy = append(all[i].CitedBy, CitingSeat{uint64(c.Hearing.ID), int(c.Validator)})
	}
	return all
}

// Add puts a transcript in its place, and reports whether the record gives it one.
func (d *Dossier) Add(shown *Shown) bool {
	digest := record.DigestOfTranscript(record.Encode((*record.Transcript)(shown))).String()
	i := slices.IndexFunc(d.Transcripts, func(t Transcript) bool { return t.Digest == digest })
	if i >= 0 {
		d.Transcripts[i].Shown = shown
	}
	return i >= 0
}

// Lacking counts the transcripts of which the file has only the digest.
func (d *Dossier) Lacking() (n int) {
	for _, t := range d.Transcripts {
		if t.Shown == nil {
			n++
		}
	}
	return n
}

func (d *Dossier) nameModels() {
	of := map[int]accounts.Models{}
	for _, m := range d.Models {
		of[m.Validator] = m
	}
	name := func(r *client.Round) {
		for _, h := range append([]client.Hearing{r.Hearing}, r.Wordings...) {
			for i, seat := range h.Seats {
				h.Seats[i].Model = of[seat.Validator].At(seat.Committed)
			}
		}
	}
	for i := range d.Record.Rounds {
		name(&d.Record.Rounds[i])
	}
	for _, a := range d.Record.Appeals {
		if a.Hold != nil && a.Hold.Kept != nil {
			name(a.Hold.Kept)
		}
	}
}
