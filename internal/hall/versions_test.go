package hall_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestANewVersionLeavesLivePoliciesAlone(t *testing.T) {
	t.Parallel()
	s := newStage(t, configFor(t, "ladder", 4))
	s.twinned = true
	publish := func(by string, version, award int) record.Request {
		return record.Request{Kind: record.Publish, App: by, Body: fmt.Appendf(nil, `{name: prize, version: %d, award: "%d",
			sources: '["http://a.example", "http://b.example"]', prompt: p, answer: {a: bool}, equivalence: {a: exact}}`, version, award)}
	}
	create := func(template, id string) record.Request {
		return record.Request{Kind: record.Create, App: "insurer", Subject: template, Body: fmt.Appendf(nil, `[{"id":%q,"params":{}}]`, id)}
	}
	const taken = hall.RefusalCode(0)
	first := publish("insurer", 1, 100)
	for _, step := range []struct {
		name    string
		request record.Request
		want    hall.RefusalCode
	}{
		{"the first version", first, taken},
		{"a policy on it", create("prize", "old"), taken},
		{"a question, which stays open", record.Request{Kind: record.Ask, App: "insurer", Key: "k", Subject: "old", Body: []byte("{}")}, taken},
		{"a change under the same version", publish("insurer", 1, 1), hall.Conflict},
		{"a version by a stranger", publish("claimant", 2, 9999), hall.Conflict},
		{"the second version", publish("insurer", 2, 1), taken},
		{"a retry from before it", create("prize", "old"), taken},
		{"the same, spelt out", create("prize@1", "old"), taken},
		{"moving a live policy", create("prize@2", "old"), hall.Conflict},
		{"a policy on the second", create("prize@2", "new"), taken},
		{"a version to come", create("prize@3", "next"), hall.NotFound},
	} {
		s.request(step.request)
		if refusal := s.step().Replies[0].Refusal; refusal == nil && step.want != taken || refusal != nil && refusal.Code != step.want {
			t.Errorf("%s: got %+v, want %q", step.name, refusal, refusals[step.want])
		}
	}
	h := s.hall
	if h.Open() != 1 || !bytes.Equal(h.Books().Template(h.Books().Contract("old").Template).Source, first.Body) {
		t.Error("the terms changed under an open question")
	}
	if versions := h.Books().Versions("prize"); len(versions) != 2 || versions[1].Name != "prize@2" || h.Books().Contract("new").Template != "prize@2" {
		t.Errorf("the versions are %v", versions)
	}
}
