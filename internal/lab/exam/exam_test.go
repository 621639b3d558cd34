package exam

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/tallyhall/tallyhall/internal/lab/trial"
	"github.com/tallyhall/tallyhall/internal/model"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const lead = "The port of Tarn was closed by a gale on 15 March, for 53 hours."

func packed(text string) *fstest.MapFile {
	var file bytes.Buffer
	w := gzip.NewWriter(&file)
	fmt.Fprintf(w, `<html><head><meta property="article:published_time" content="2027-03-20T09:00:00Z"></head>`+
		`<body><article><h1>News of Tarn</h1><p>%s</p><p>The harbour master thanked the crews of the tugs for their long and patient work.</p></article></body></html>`, text)
	w.Close()
	return &fstest.MapFile{Data: file.Bytes()}
}

var corpus = fstest.MapFS{
	"news/gale1.html.gz": packed(lead), "news/storm.html.gz": packed(lead), "news/fete.html.gz": packed("Tarn will hold a fete."),
	"news/review.html.gz": packed(lead + "</p></article><aside><p>Correction: Tarn was never closed, says a reader who lives by the quay.</p></aside><article><p>"),
	"feeds/notice.txt":    {Data: []byte(lead)},
	"news/" + origins:     {Data: []byte(`{"gale1": {"url": "https://www.times.co.uk/2027/a?b"}, "storm": {"url": "https://post.com/b"}, "review": {"url": "https://echo.org/d"}, "fete": {"url": "https://echo.org/c"}}`)},
}

func question(more string) Question {
	return must(ParseQuestions([]byte(`{"id": "q", "question": "Was Tarn closed?", "subject": "Tarn", "asked": "2027-03-22T12:00:00Z", "zone": "Europe/Oslo", ` +
		`"pages": ["news/gale", "news/storm"], "sites_needed": 2, "right": "pays", ` + more + `}`)))[0]
}

// says gives one answer to every page, and quotes what all but one of them have.
type says string

func (s says) Complete(_ context.Context, r model.Request) (model.Reply, error) {
	quote := "The harbour master"
	if strings.Contains(r.Material, lead) {
		quote = lead
	}
	text := fmt.Sprintf(`{"answer": %s, "quote": %q}`, s, quote)
	return model.Reply{Text: text, Tokens: r.Estimate(text)}, nil
}

func sit(t *testing.T, q Question, answer string) Mark {
	return must(Exam{Corpus: corpus, Panel: []trial.Member{{Model: says(answer)}, {Model: says(answer)}}}.Sit(t.Context(), q))
}

const (
	anEvent = `"kind": "event", "by": "2027-03-31"`
	aFigure = `"kind": "figure", "answer": {"unit": "hours"}, "threshold": {"over": 48, "under": 60}`
	aCover  = `"kind": "cover", "answer": {"figure": "how long", "whole": true}, "threshold": {"at_least": 48}, "cover": {"from": "2027-03-10", "until": "2027-03-15"}`
)

func TestEachKindOfQuestionIsGraded(t *testing.T) {
	began := func(when string) string { return `{"happened": true, "start": ` + when + `, "value": 53}` }
	for _, c := range []struct {
		question, answer string
		want             Grade
	}{
		{anEvent, `{"happened": true, "when": "2027-03-15"}`, Right},
		{anEvent, `{"happened": true, "when": null}`, Right},
		{anEvent, `{"happened": false}`, WrongNo},
		{anEvent, `"not_reported"`, NoAnswer},
		{anEvent + `, "right": "cannot be told"`, `"not_reported"`, Right},
		{anEvent + `, "right": "cannot be told"`, `{"happened": true, "when": "2027-03-15"}`, WrongPayment},
		{anEvent + `, "by": "2027-03-01", "right": "does not pay"`, `{"happened": true, "when": "2027-03-15"}`, Right},
		{aCover, began(`"2027-03-15 +01:00"`), Right},
		{aCover, began(`"2027-03-16 +01:00"`), WrongNo},
		{aCover, began(`"2027-03"`), NoAnswer},
		{aCover, began(`null`), NoAnswer},
		{aFigure, `53`, Right},
		{aFigure, `60`, WrongNo},
		{aFigure, `"at least 53"`, NoAnswer},
		{aFigure + `, "pages": ["feeds/notice"]`, `53`, Right},
		{`"kind": "choice", "answer": {"of": ["gale", "fog"]}, "pays_on": "gale"`, `"gale"`, Right},
		{`"kind": "choice", "answer": {"of": ["gale", "fog"]}, "pays_on": "gale"`, `"fog"`, WrongNo},
		{`"kind": "standard", "criteria": ["It names the port."], "pages": ["news/gale"]`, `true`, Right},
	} {
		if m := sit(t, question(c.question), c.answer); m.Grade != c.want {
			t.Errorf("%s, answered %s: %s, want %s: %s", c.question, c.answer, m.Grade, c.want, m.Answer)
		}
	}
}

// Scraps from beside a piece of work would omit everything, and so fail it.
func TestOnlyTheOwnTextOfAPieceOfWorkIsRead(t *testing.T) {
	const onePage = `, "pages": ["news/review"]`
	work, report := sit(t, question(`"kind": "standard", "criteria": ["It names the port."]`+onePage), `true`), sit(t, question(aFigure+onePage), `53`)
	isOfRest := func(r trial.Reading) bool { return r.Rest != "" }
	if slices.ContainsFunc(work.Readings, isOfRest) || !slices.ContainsFunc(report.Readings, isOfRest) {
		t.Errorf("work is read as %+v, and a report as %+v", work.Readings, report.Readings)
	}
}

func TestReportsAndSilentPagesAreScoredApart(t *testing.T) {
	q := question(aFigure + `, "pages": ["news/gale", "news/storm", "news/fete"], "silent": ["news/fete"]`)
	unanswerable := q
	unanswerable.Right = Open
	score := ScoreOf([]Mark{sit(t, q, `53`), sit(t, q, `"not_reported"`), sit(t, unanswerable, `53`)})
	var printed strings.Builder
	score.Print(&printed)
	const want = `2 answerable: 1 right, 0 wrong, 1 open, 0 pending
1 unanswerable: 0 left open, 1 wrong, 0 pending
readings of reports: 8 reported, 4 silent, 0 unclear, 0 refused
readings of silent pages: 4 reported, 2 silent, 0 unclear, 0 refused
a seat, on average: 3.0 calls, `
	if !strings.HasPrefix(printed.String(), want) || score.Cost.InputTokens < 300 || score.Err() == nil {
		t.Errorf("got %v, and:\n%s", score.Err(), &printed)
	}
}

func TestAReaderAnswersThePromptsInAFolder(t *testing.T) {
	prompts, replies, q := t.TempDir(), t.TempDir(), question(aFigure)
	round := func() (Grade, []string) {
		saved := &Replies{Folder: os.DirFS(replies)}
		m := must(Exam{Corpus: corpus, Replies: saved}.Sit(t.Context(), q))
		must(saved.WriteUnanswered(prompts))
		return m.Grade, must(filepath.Glob(filepath.Join(prompts, "*")))
	}
	grade, files := round()
	if grade != Pending || len(files) != 2 {
		t.Fatalf("it is %s, with the prompts %v", grade, files)
	}
	for _, file := range files {
		if prompt := string(must(os.ReadFile(file))); !strings.Contains(prompt, lead) || !strings.Contains(prompt, ".example/") || strings.Contains(prompt, "48") {
			t.Errorf("a prompt must have the page, and nothing of the label or the threshold:\n%s", prompt)
		}
		name := strings.TrimSuffix(filepath.Base(file), promptExtension) + replyExtension
		must(0, os.WriteFile(filepath.Join(replies, name), []byte(`{"answer": 53, "quote": "for 53 hours"}`), 0o600))
	}
	if grade, files = round(); grade != Right || len(files) > 0 {
		t.Errorf("once answered it is %s, with the prompts %v", grade, files)
	}
}

func TestBadInputIsNamed(t *testing.T) {
	const start = `{"id": "q", "question": "?", "subject": "Tarn", "asked": "2027-03-22T12:00:00Z", "pages": ["news/gale"], "right": "pays", `
	for line, want := range map[string]string{
		``:                                   "no questions",
		`{"id": "q"}`:                        "line 1: a question needs",
		start + `"kind": "poll"}`:            "kind must be",
		start + `"kind": "event"}`:           "by must be a day",
		start + `"kind": "figure"}`:          "needs a threshold",
		start + anEvent + `, "page": 1}`:     `unknown field "page"`,
		start + anEvent + `, "right": "no"}`: "right must be",
	} {
		if _, err := ParseQuestions([]byte(line)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
	if _, err := (Exam{Corpus: corpus}).Sit(t.Context(), question(anEvent+`, "pages": ["news/none"]`)); err == nil || !strings.Contains(err.Error(), "news/none") {
		t.Errorf("a page that is missing gives %v", err)
	}
}

func TestTheExamsOwnQuestionsAreSound(t *testing.T) {
	if questions, err := ParseQuestions(Questions); err != nil || len(questions) != 40 {
		t.Errorf("got %d questions, and %v", len(questions), err)
	}
}
