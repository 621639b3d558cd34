package client_test

import (
	"fmt"
	"net/http"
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
