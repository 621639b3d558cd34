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
func (v *requestState) checkVerbatim() *Refusal {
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
	if v.Kind == record.Ask {
		if same, _, isAsked := v.questions.Asked(v.question, v.digest); isAsked && same { // Earlier rules took it, so its sender must not hear "no".
			return nil
		}
	}
	_, refused := refuseForGood(Invalid, field, "%v", err)
	return refused
}

func checkUnlessEmpty(text []byte) error {
	if len(text) == 0 {
		return nil
	}
	return strictjson.Check(text)
}
