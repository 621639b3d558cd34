package client_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/tallyhall/tallyhall/client"
)

func TestNoLiarPutsAStrangersPayoutInEventsOrAList(t *testing.T) {
	n := newNetwork(t)
	own, strangers := n.result("acme", 1, 0), n.result("mallory", 9, 0)
	node := func(e client.Event) http.HandlerFunc {
		mux := http.NewServeMux()
		mux.Handle("/", streams(e))
		mux.Handle("/v1/questions/"+strangers.Question.ID, says(strangers.Question))
		mux.HandleFunc("/v1/questions", func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(client.QuestionList{Questions: []client.Question{e.Question}})
		})
		return mux.ServeHTTP
	}
	c := n.clientInTurn(node(strangers), node(own), node(own), node(own))
	for e, err := range c.Events(t.Context(), "0") {
		if e.Seq != own.Seq {
			t.Errorf("the first event is %d, %v", e.Seq, err)
		}
		break
	}
	for filter, want := range map[client.Filter]int{
		{}: 0, {Owner: "acme"}: 0, {Contract: "ours"}: 0, {Owner: "*", Key: "k"}: 0,
		{Owner: "*"}: 1, {Owner: "mallory"}: 1, {Contract: "kessa"}: 1, {Named: true}: 1,
	} {
		listed := 0
		for _, err := range c.Questions(t.Context(), filter) {
			if err != nil {
				t.Fatal(err)
			}
			listed++
		}
		if listed != want {
			t.Errorf("%+v lists %d", filter, listed)
		}
	}
}
