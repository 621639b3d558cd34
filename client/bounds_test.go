package client_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
)

func TestAReplyIsBoundedByItsRoute(t *testing.T) {
	id := client.QuestionID("acme", "k")
	for _, padding := range []string{`"` + strings.Repeat("a", 2<<20) + `"`, "[" + strings.Repeat("0,", 100_000) + "0]"} {
		c := newNetwork(t).clientInTurn(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"id":%q,"status":"pending","padding":%s}`, id, padding)
		})
		if _, err := c.GetAt(t.Context(), 0, id, client.Now, 0); err == nil {
			t.Errorf("a question of %d bytes is read", len(padding))
		}
		if _, err := c.Record(t.Context(), id); err != nil {
			t.Errorf("a record of %d bytes: %v", len(padding), err)
		}
	}
}

// It finds those members in the source, so that a new one cannot be overlooked.
func TestListsInAnApplicationsOwnJSONCountForNothing(t *testing.T) {
	sources, _ := filepath.Glob("*.go")
	names := map[string]bool{}
	for _, source := range sources {
		text, _ := os.ReadFile(source)
		for _, field := range regexp.MustCompile("json.RawMessage +`json:\"(\\w+)").FindAllSubmatch(text, -1) {
			names[string(field[1])] = true
		}
	}
	if !names["metadata"] || !names["original"] {
		t.Fatalf("the members that are kept as text were not found: %v", names)
	}
	id, readings := client.QuestionID("acme", "k"), strings.Repeat("0,", 100_000)
	for name := range names {
		c := newNetwork(t).clientInTurn(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"id":%q,"status":"pending",%q:{"rain":[%s0]}}`, id, name, readings)
		})
		if _, err := c.GetAt(t.Context(), 0, id, client.Now, 0); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
