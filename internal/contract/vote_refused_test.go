package contract

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"
)

// Each lie decodes to a value that packs as the honest statement does. Once it has been refused, the honest vote must mean what it did.
func TestARefusedVoteChangesNoOther(t *testing.T) {
	const wrapsToThreeHours = 576460752314224 // seconds: as nanoseconds in 64 bits, 3h0m0.512s
	for name, c := range map[string]struct {
		field, rule, award, answer string
		honest, lie                []byte
	}{
		"a duration that overflows": {
			"duration", "exact", `answer.x > duration("3h") ? 5000 : 0`, `{"x":"3h0m0s"}`,
			binary.AppendVarint(nil, 3*3600), binary.AppendVarint(nil, wrapsToThreeHours),
		},
		"a text that is not normalised": {
			"text", "normalised", `answer.x == "orvik" ? 5000 : 0`, `{"x":"kessa port"}`,
			appendCounted(nil, "kessa port"), appendCounted(nil, "KESSA Port!!"),
		},
	} {
		t.Run(name, func(t *testing.T) {
			template := must(Parse([]byte(`{name: lies, sources: '["http://a.example"]', prompt: What is it, answer: {x: ` + c.field +
				`}, equivalence: {x: ` + c.rule + `}, award: '` + c.award + `'}`)))
			asked := must(Cover{{Terms: must(template.Bind([]byte("{}")))}}.Ask([]byte("{}"), time.Unix(1_800_000_000, 0)))
			honest := template.PackVote(asked.VoteOf(asked.answer(c.answer)))
			head, isThere := bytes.CutSuffix(honest, c.honest)
			if _, err := template.UnpackVote(append(bytes.Clone(head), c.lie...)); !isThere || err == nil {
				t.Fatalf("the lie was taken, or %x does not end in %x", honest, c.honest)
			}
			said := must(template.UnpackVote(honest)).Voices[0].Statements[0]
			if award := must(asked.Award(said)); said.String() != c.answer || award != 0 {
				t.Errorf("the honest vote now says %s, and is awarded %d", said, award)
			}
		})
	}
}
