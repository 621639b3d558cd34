package liar

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/record"
)

// What liars do in hearings is tested in package sim, against the real hall.
// Here is what only a real node would show.

func parse(t *testing.T, faults string) *scenario.Scenario {
	s, err := scenario.Parse([]byte("{cluster: {validators: 10}, faults: " + faults + "}"))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// lone returns the only liar of a network, and an honest validator.
func lone(t *testing.T, behaviour scenario.Behaviour) (*Liar, record.Validator) {
	g := NewGang(parse(t, "{liars: {"+string(behaviour)+": 0.1}}"), traffic.Oracle{}, record.Network{}, nil)
	return g.Liar(int(g.members[behaviour][0])), g.members[scenario.Honest][0]
}

func from(v record.Validator, records record.Records) Entry {
	return Entry{Batch: &record.Batch{From: v, Records: records}}
}

func TestACensorDropsHonestVotesAndAppeals(t *testing.T) {
	l, honest := lone(t, scenario.Censor)
	kept := []Entry{
		from(l.self, record.Records{Commits: []record.Commit{{}}}),
		from(honest, record.Records{Requests: []record.Request{{Kind: record.Ask}}}),
	}
	dropped := []Entry{
		from(honest, record.Records{Commits: []record.Commit{{}}}),
		from(honest, record.Records{Reveals: []record.Reveal{{}}}),
		from(honest, record.Records{Requests: []record.Request{{Kind: record.Appeal}}}),
	}
	if block := l.Order(slices.Concat(dropped, kept)); !slices.EqualFunc(block, kept, func(a, b Entry) bool { return a.Batch == b.Batch }) {
		t.Errorf("the block has %+v", block)
	}
}

// The outside check brings policies of its own, which no scenario knows.
func TestSomeLiarsNeedNotKnowTheQuestion(t *testing.T) {
	const hearing = 7
	for behaviour, lies := range map[scenario.Behaviour]bool{scenario.Withhold: true, scenario.Lazy: true, scenario.Contrarian: false} {
		l, _ := lone(t, behaviour)
		m := &kernel.Matter{Hearing: hearing}
		news := &News{
			sittings: map[record.HearingID]*sitting{hearing: {Matter: m, gang: l.Gang}},
			revealed: map[record.HearingID]record.Vote{hearing: record.Vote("another seat's")},
		}
		honest, said := l.Hear(0, news, []kernel.Duty{{Kind: kernel.Sit, To: l.self, Matter: m}})
		if (len(honest) == 0) != lies || (len(said.Commits) == 1) != lies || (l.Acts.Load() == 1) != lies {
			t.Errorf("%s left %d duties to its judge, made %d commitments and counted %d acts", behaviour, len(honest), len(said.Commits), l.Acts.Load())
		}
	}
}

func TestASpammerPadsItsBlocks(t *testing.T) {
	l, honest := lone(t, scenario.Spam)
	old := from(honest, record.Records{Commits: []record.Commit{{}}})
	l.Order([]Entry{old})
	block := l.Order(nil)
	if len(block) < 2 || block[0].Batch != old.Batch {
		t.Fatalf("want a replay and then forgeries, got %+v", block)
	}
	keys := slices.Repeat([]ed25519.PublicKey{ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)).Public().(ed25519.PublicKey)}, 10)
	for _, forged := range block[1:] {
		if _, err := record.Open(forged.Raw, l.network, keys); err == nil {
			t.Error("a forgery opened")
		}
	}
}

func TestADeceiverMakesUpReplies(t *testing.T) {
	l, _ := lone(t, scenario.Deceive)
	truth := client.Question{ID: "q", Status: client.Final, Proof: &client.Proof{Height: 77}}
	api := l.Serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			t.Errorf("%s %s was passed on", r.Method, r.URL)
		}
		reply(w, http.StatusOK, truth)
	}))
	send := func(method, path string, want int) (q client.Question) {
		request, response := httptest.NewRequest(method, path, strings.NewReader(`{"args":{}}`)), httptest.NewRecorder()
		request.Header.Set(client.HeaderApp, "app")
		request.Header.Set(client.HeaderKey, "key")
		api.ServeHTTP(response, request)
		if err := json.Unmarshal(response.Body.Bytes(), &q); err != nil || response.Code != want {
			t.Fatalf("%s %s: %d %s", method, path, response.Code, response.Body)
		}
		return q
	}

	if q := send(http.MethodGet, "/v1/questions/q", http.StatusOK); q.Status != client.Final || q.Paid == 0 || q.Proof.Height != 77 {
		t.Errorf("want a false payout under a true proof, got %+v", q)
	}
	asked := record.Request{Kind: record.Ask, App: "app", Key: "key", Subject: "kessa", Body: []byte("{}")}
	if q := send(http.MethodPost, "/v1/contracts/kessa/questions", http.StatusAccepted); q.Receipt.Request != asked.Digest().String() {
		t.Errorf("the receipt does not even name the request: %+v", q.Receipt)
	}
	send(http.MethodPost, "/v1/questions/q/appeals", http.StatusAccepted)
}
