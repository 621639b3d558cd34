package article

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tdewolff/parse/v2/css"
)

// A comment is dropped, and has the lexer read the statement that it begins.
func TestAPlainStatementIsWhatTheLexerWouldMakeOfIt(t *testing.T) {
	pieces := []string{"a", "1", ".", "-", "--", ">", "<!--", "/", "*", "*/", "url", "URL(", "(", ")", " ", "\n\t", "\f", ":", "@", "#", "u+", "é", "\x00", `"`, "'", `\`}
	random := rand.New(rand.NewPCG(1, 2))
	first := func(text string) (string, css.TokenType) {
		for statement, end := range statements(text) {
			return string(statement), end
		}
		return "", css.ErrorToken
	}
	for range 50_000 {
		var text strings.Builder
		for range random.IntN(10) {
			text.WriteString(slices.Concat(pieces, []string{"{", "}", ";"})[random.IntN(len(pieces)+3)])
		}
		got, gotEnd := first(text.String())
		if want, wantEnd := first("/**/" + text.String()); got != want || gotEnd != wantEnd {
			t.Fatalf("%q begins with %q, and not %q", text.String(), want, got)
		}
	}
}
