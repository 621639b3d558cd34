package view

import (
	"go/ast"
	"go/parser"
	"go/token"
	"slices"
	"strconv"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// The SDKs have their own list of the notes that leave a sum open. A new note that they lack would turn into a denial.
func TestEveryNoteOfARulingIsKnownToSettleTheSumOrNot(t *testing.T) {
	settling := []string{contract.OutsideCover, contract.SourcesGone, contract.EarlierTerms, contract.OneAuthority}
	file, err := parser.ParseFile(token.NewFileSet(), "../../contract/award_ruling.go", nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	var notes []string
	for node := range ast.Preorder(file) {
		spec, ok := node.(*ast.ValueSpec)
		if !ok || len(spec.Values) != 1 {
			continue
		}
		if literal, ok := spec.Values[0].(*ast.BasicLit); ok && literal.Kind == token.STRING {
			note, _ := strconv.Unquote(literal.Value)
			notes = append(notes, note)
		}
	}
	if !slices.Contains(notes, contract.AcrossThreshold) {
		t.Fatalf("the notes have moved: found only %q", notes)
	}
	for _, note := range notes {
		outcome := client.OutcomeOf([]byte(`{"hours":53}`), 0, 0, note)
		if (outcome == client.OutcomeDenied) != slices.Contains(settling, note) {
			t.Errorf("an award of 0 with the note %s is %s; list the note here, or in every SDK", note, outcome)
		}
	}
}

// A record of rules 4 must give the result that was sealed then, and a later one must not be taken for it.
func TestOnlyANewResultSaysThatItsBeginningMadeNoDifference(t *testing.T) {
	const byDay = `{"began":{"at_least":"2026-01-14T10:00:00Z","at_most":"2026-01-16T11:59:59Z"},"hours":53}`
	for _, c := range []struct {
		rules      int
		paid       int64
		note, want string
		outcome    client.Outcome
	}{
		{4, 40, "", "", client.OutcomeUnresolved},
		{5, 40, "", "any_beginning", client.OutcomeAwarded},
		{5, 40, "paid_difference", "paid_difference,any_beginning", client.OutcomeAwarded},
		{5, 40, "beginning_in_doubt", "beginning_in_doubt", client.OutcomeUnresolved},
		{5, 100, "", "", client.OutcomeAwarded},
		{5, 0, "already_paid", "already_paid", client.OutcomeAwarded},
	} {
		q := &certificate.Question{Status: certificate.Final, Standing: 1, Rules: c.rules, Paid: c.paid, Note: c.note}
		q.Rounds = []certificate.Round{{Answer: []byte(byDay), Ruling: contract.Ruling{Award: 100}}}
		if got := client.Sealed(new(Result(q, record.Digest{}))); got.Note != c.want || got.Outcome != c.outcome {
			t.Errorf("%+v: it is %s, with the note %q", c, got.Outcome, got.Note)
		}
	}
}
