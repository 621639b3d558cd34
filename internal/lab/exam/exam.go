// Package exam measures how well Tallyhall judges real news. It puts labelled questions to a validator's own
// judge, on the pages of a corpus that is kept elsewhere, and compares each outcome with its label.
package exam

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/lab/trial"
)

// An Exam is sat by a panel, or else by saved replies.
type Exam struct {
	Corpus  fs.FS
	Panel   []trial.Member // two or more
	Replies *Replies
}

// leastAgreement is the share of a panel's votes that must agree, as on a network.
const leastAgreement = 0.6

// A Grade is how a question's outcome compares with its label.
type Grade string

const (
	Right        Grade = "right"
	NoAnswer     Grade = "open"
	WrongPayment Grade = "wrong payment"
	WrongNo      Grade = "wrong no"
	Pending      Grade = "pending" // some prompt has no reply yet
)

// A Mark is what came of one question.
type Mark struct {
	ID    string  `json:"id"`
	Grade Grade   `json:"grade"`
	Right Verdict `json:"right"`
	Got   Verdict `json:"got"`
	// Answer is the first member's, or why it has none.
	Answer string `json:"answer"`
	// Reports and Silent count every reading of a page's own text, by whether its label says that it reports anything.
	Reports  Readings        `json:"reports"`
	Silent   Readings        `json:"silent"`
	Cost     Cost            `json:"cost"`
	Readings []trial.Reading `json:"readings"` // the first member's
}

// Readings counts what models made of some pages.
type Readings struct {
	Reported int `json:"reported"` // wholly or in part
	Silent   int `json:"silent"`
	Unclear  int `json:"unclear"` // disputed, or taken for an error page
	Refused  int `json:"refused"` // for their form. The model is then asked again
}

// A Cost is what one seat spends on one question.
type Cost struct {
	Calls        float64 `json:"calls"`
	InputTokens  float64 `json:"input_tokens"`
	OutputTokens float64 `json:"output_tokens"`
}

var verdicts = map[client.Outcome]Verdict{client.OutcomeAwarded: Pays, client.OutcomeDenied: Denies}

// Sit puts one question. It fails if the question or the corpus is at fault, but not if a model is.
func (e Exam) Sit(ctx context.Context, q Question) (Mark, error) {
	var web pages
	var addresses []string
	for _, name := range q.Pages {
		p, err := loadPage(e.Corpus, name)
		if err != nil {
			return Mark{}, err
		}
		web, addresses = append(web, p), append(addresses, p.address)
	}
	template, asked, err := q.setUp(addresses)
	if err != nil {
		return Mark{}, err
	}
	panel, missed := e.Panel, e.Replies.missed()
	if e.Replies != nil {
		panel = []trial.Member{{Model: e.Replies}, {Model: e.Replies}}
	}
	result := trial.Trial{Template: template, Panel: panel, Web: web, Least: leastAgreement}.Run(ctx, asked)
	if len(result.Opinions) == 0 {
		return Mark{}, errors.New(result.Error)
	}
	m := markOf(q, web, result)
	if e.Replies.missed() > missed {
		m.Grade = Pending
	}
	return m, ctx.Err()
}

func markOf(q Question, web pages, result trial.Result) Mark {
	first, seats := result.Opinions[0], float64(len(result.Opinions))
	m := Mark{
		ID: q.ID, Grade: Right, Right: q.Right, Got: cmp.Or(verdicts[result.Result.Outcome], Open),
		Answer: cmp.Or(string(first.Answer), first.Error), Readings: first.Readings,
		Cost: Cost{float64(result.Cost.Calls) / seats, float64(result.Cost.InputTokens) / seats, float64(result.Cost.OutputTokens) / seats},
	}
	if m.Got != q.Right {
		m.Grade = map[Verdict]Grade{Pays: WrongPayment, Denies: WrongNo, Open: NoAnswer}[m.Got]
	}
	if q.Silent == nil {
		return m
	}
	for _, opinion := range result.Opinions {
		for _, reading := range opinion.Readings {
			isSilent := func(p page) bool { return p.address == reading.Source && slices.Contains(q.Silent, p.name) }
			switch {
			case reading.Rest != "":
			case slices.ContainsFunc(web, isSilent):
				m.Silent.count(reading)
			default:
				m.Reports.count(reading)
			}
		}
	}
	return m
}

func (r *Readings) count(reading trial.Reading) {
	switch {
	case reading.Error != "":
		r.Refused++
	case string(reading.Answer) == contract.NothingReported.String():
		r.Silent++
	case reading.Answer != nil || reading.Verdict == "half_answer":
		r.Reported++
	default:
		r.Unclear++
	}
}

func (r *Readings) add(more Readings) {
	*r = Readings{r.Reported + more.Reported, r.Silent + more.Silent, r.Unclear + more.Unclear, r.Refused + more.Refused}
}
