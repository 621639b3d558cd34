package accounts

import (
	"bytes"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// A signed request has one meaning, whoever reads it. A liar can put any signed body on the log, so the books see to that.
// Each kind of request that has a JSON body decodes it with [strictjson.Unmarshal] before anything else looks at it.
// Args and metadata have no Go type, and are sealed as they were written. They pass the same reader here.

// checkVerbatim refuses args or metadata that two parsers could read differently.
func (b *Books) checkVerbatim(v *requestState) *Refusal {
	var args []byte
	if v.Kind == record.Ask || v.Kind == record.AskAll {
		args = bytes.Trim(v.Body, " \t\r\n")
	}
	field, err := "args", checkUnlessEmpty(args)
	if err == nil {
		field, err = "metadata", checkUnlessEmpty(v.Metadata)
	}
	if err == nil {
		return nil
	}
	v.work += time.Duration(v.Size()) * byteWork
	if b.wasTaken(v) { // Earlier rules took it, so its sender must not hear "no".
		return nil
	}
	_, refused := refuseForGood(Invalid, field, "%v", err)
	return refused
}

// wasTaken reports whether a request repeats a question, or a write that [Books.once] has kept, such as a sweep.
func (b *Books) wasTaken(v *requestState) bool {
	if v.Kind == record.Ask {
		same, _, isAsked := v.questions.Asked(v.question, v.digest)
		return isAsked && same
	}
	return bytes.Equal(b.host.Shelf.Get(requestSection.key(v.App, v.Key)), v.digest[:])
}

// wereMade reports whether a creation, read as earlier rules read it, only repeats policies that exist.
func (b *Books) wereMade(v *requestState, template *Template) bool {
	v.work += time.Duration(len(v.Body)) * byteWork
	var policies []record.Policy
	if strictjson.UnmarshalKnown(v.Body, &policies) != nil {
		return false
	}
	for _, p := range policies {
		encoded := b.stored(p.ID)
		v.work += time.Duration(len(encoded)) * heldByteWork
		if encoded == nil || v.work > maxCreateWork+time.Duration(len(v.Body))*byteWork ||
			b.decodeContract(p.ID, encoded).Origin != originOf(v.App, template.Name, p) {
			return false
		}
	}
	return true
}

func checkUnlessEmpty(text []byte) error {
	if len(text) == 0 {
		return nil
	}
	return strictjson.Check(text)
}
