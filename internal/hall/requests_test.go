package hall_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"testing"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Templates, contracts and applications are made once, and never replaced. Vet
// must foretell each reply.
func TestNamesAreBoundForGood(t *testing.T) {
	t.Parallel()
	s := newStage(t, configFor(t, "ladder", 4))
	s.create("kessa", 1000, nil)
	s.twinned = true

	enrol := func(by, name string, key []byte) record.Request {
		return record.Request{Kind: record.Enrol, App: by, Body: must(json.Marshal(record.Application{Name: name, Key: key}))}
	}
	publish := func(source []byte) record.Request {
		return record.Request{Kind: record.Publish, App: "broker", Body: source}
	}
	create := func(template, policies string) record.Request {
		return record.Request{Kind: record.Create, App: "broker", Subject: template, Body: []byte(policies)}
	}
	key, source := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey), examples.Source("port_closure")
	const taken = hall.RefusalCode(0)
	for _, step := range []struct {
		name    string
		request record.Request
		want    hall.RefusalCode
	}{
		{"only an administrator enrols", enrol("claimant", "broker", key), hall.Forbidden},
		{"a key has a size", enrol("insurer", "broker", key[1:]), hall.Invalid},
		{"a key of small order is anyone's", enrol("insurer", "broker", make([]byte, len(key))), hall.Invalid},
		{"a name is plain", enrol("insurer", "a broker", key), hall.Invalid},
		{"enrol", enrol("insurer", "broker", key), taken},
		{"enrol again", enrol("insurer", "broker", key), taken},
		{"take over an application", enrol("insurer", "claimant", key), hall.Conflict},

		{"a template must parse", publish([]byte("name: broken")), hall.Invalid},
		{"publish", publish(source), taken},
		{"publish again", publish(source), taken},
		{"change a template", publish(bytes.Replace(source, []byte("within: 2"), []byte("within: 20"), 1)), hall.Conflict},

		{"an unknown template", create("atlantis", `[]`), hall.NotFound},
		{"one bad policy spoils all", create("kessa", `[{"id":"spoilt","params":{"cover":1}},{"id":"b","params":{}}]`), hall.Invalid},
		{"one id with two terms", create("kessa", `[{"id":"spoilt","params":{"cover":1}},{"id":"spoilt","params":{"cover":2}}]`), hall.Conflict},
		{"create", create("kessa", `[{"id":"a","params":{"cover":1}}]`), taken},
		{"create again", create("kessa", `[{"id":"a","params":{"cover":1}}]`), taken},
		{"change a contract", create("kessa", `[{"id":"a","params":{"cover":2}}]`), hall.Conflict},
		{"take over a contract", create("kessa", `[{"id":"kessa","params":{"cover":1000},"appellants":["claimant"]}]`), hall.Conflict},
	} {
		foretold := s.hall.Vet(&step.request)
		s.request(step.request)
		for _, refusal := range []*hall.Refusal{foretold, s.step().Replies[0].Refusal} {
			if refusal == nil && step.want != taken || refusal != nil && refusal.Code != step.want {
				t.Errorf("%s: got %+v, want %q", step.name, refusal, refusals[step.want])
			}
		}
	}
	if _, enrolled := s.hall.Books().Application("broker"); !enrolled || s.hall.Books().Contract("spoilt") != nil ||
		s.hall.Books().Contract("a").Owner != "broker" || !bytes.Equal(s.hall.Books().Template("port_closure").Source, source) {
		t.Error("a refused request left something behind, or one that was taken did not")
	}
}

// A carrier that spoils a signature must not use up the request's key.
func TestOnlyTheApplicationsOwnSignatureCounts(t *testing.T) {
	t.Parallel()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	cfg := configFor(t, "ladder", 4)
	cfg.Applications[0].Key = key.Public().(ed25519.PublicKey)
	h := must(hall.New(network, cfg, hall.Host{Archive: archive{}}))

	genuine := record.Request{Kind: record.Publish, App: "insurer", Body: examples.Source("port_closure")}
	unsigned, replayed := genuine, genuine
	replayed.Sign(record.Network{2}, key)
	genuine.Sign(network, key)
	batch := record.Batch{Records: record.Records{Requests: []record.Request{unsigned, replayed, genuine}}}
	replies := h.Apply(hall.Block{Height: 1, Batches: []record.Verified{{Batch: &batch}}}).Replies
	for i, reply := range replies {
		if refused := reply.Refusal != nil && reply.Refusal.Code == hall.Unsigned; refused != (i < 2) {
			t.Errorf("request %d: got %+v", i, reply.Refusal)
		}
	}
}
