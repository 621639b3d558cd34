package cli

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
)

func TestStatusAsksTheNextNodeIfOneIsDown(t *testing.T) {
	nodes := scripted(func(r *http.Request) any {
		if r.URL.Port() == "1" {
			return nil
		}
		return map[string]any{
			"/v1/status":     client.NodeStatus{Validator: 1, Height: 9, CaughtUp: true, Closed: true},
			"/v1/validators": []client.Validator{{Index: 0, Absent: true}, {Index: 3, Benched: true}},
			"/v1/peers": client.PeerList{Peers: []client.Peer{
				{Index: 0, Name: "oslo", State: client.PeerUnreachable},
				{Index: 3, Name: "lima", State: client.PeerWorking, Height: 9, Release: "v2\x1b[2J"},
			}},
		}[r.URL.Path]
	})
	r := remote{config: client.Config{Nodes: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}, HTTP: &http.Client{Transport: nodes}}}
	found, err := r.askStatus(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	found.tell(printer{out: &out})
	said := strings.Join(strings.Fields(out.String()), " ")
	for _, want := range []string{"validator 1 is at height 9", "the network is closed", "0 oslo - unreachable - - absent", "3 lima - working 9 v2", "benched 1 of 2 validators"} {
		if !strings.Contains(said, want) || strings.Contains(said, "\x1b") {
			t.Errorf("it says %q, want %q and no escape", said, want)
		}
	}
}
