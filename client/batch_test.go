package client_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
)

func TestARowThatIsRefusedUnderItsFirstSaltFailsNoOther(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle("/", fails(http.StatusForbidden))
	mux.HandleFunc("/v1/questions", func(w http.ResponseWriter, _ *http.Request) {
		reused := &client.Problem{Status: http.StatusConflict, Code: client.CodeKeyReused, Salt: strings.Repeat("ab", 16)}
		_ = json.NewEncoder(w).Encode(client.BatchReply{Results: []client.RowResult{{Problem: reused}, {Problem: reused}}})
	})
	rows := []client.Row{{Contract: "kessa", Key: "a", Statement: "We waited."}, {Contract: "kessa", Key: "b", Statement: "So did we."}}
	_, refused, err := newNetwork(t).clientInTurn(mux.ServeHTTP).AskAll(t.Context(), rows)
	if err != nil || len(refused) != 2 || client.StatusCode(refused[1]) != http.StatusForbidden {
		t.Errorf("it gives %v, and refuses %v", err, refused)
	}
}
