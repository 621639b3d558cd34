package view

import (
	"go/ast"
	"go/parser"
	"go/token"
	"slices"
	"strconv"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// The SDKs have their own list of the notes that leave a sum open. A new note that they lack would turn into a denial.
func TestEveryNoteOfARulingIsKnownToSettleTheSumOrNot(t *testing.T) {
	settling := []string{contract.OutsideCover, contract.SourcesGone, contract.EarlierTerms, contract.OneAuthority}
	file, err := parser.ParseFile(token.NewFileSet(), "../../contract/ruling.go", nil, 0)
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
