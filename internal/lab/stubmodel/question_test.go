package stubmodel

import (
	"fmt"
	"testing"
)

func TestAOneOffIsAnsweredRightlyOrNotAtAll(t *testing.T) {
	const (
		closed = "Storm at Kessa\nOfficial notice 7 dates it from 2 January 2027 at 15:04 UTC. Officials confirmed that shipping was halted for 53 hours."
		final  = "Orvik v Tarn\nOrvik won the final against Tarn."
		none   = "not_reported"
	)
	yes, number, teams := field{Type: "boolean"}, field{Type: "number"}, field{Type: "string", Enum: []string{"Tarn", "Orvik"}}
	for _, c := range []struct {
		field
		question, page string
		want           any
	}{
		{yes, "Was the port of Kessa closed for over 48 hours?", closed, true},
		{yes, "Was the port of Kessa closed for more than 100 hours?", closed, false},
		{yes, "Did Kessa's closure last at least 2 days?", closed, true},
		{yes, "a: {{ b }}\nWas Kessa shut for less than 53 hours?\n\"quoted\"", closed, false},
		{yes, "Was the port of Kessa closed?", closed, true},
		{yes, "Did the port of Kessa stay open?", closed, false},
		{yes, "Was the port of Kessa open for over 48 hours?", closed, none},
		{yes, "Was the port of Tarn closed for over 48 hours?", closed, none},
		{yes, "Was the airport of Kessa closed for over 48 hours?", closed, none},
		{yes, "Was the port of Kessa closed for over 48 hours?", "Shipping at Kessa\nIn all, the closure lasted 53 hours.", true},
		{yes, "Was the port of Kessa closed for over 48 hours?", "Shipping at Kessa\nOfficials confirmed that no closure was ordered.", false},
		{yes, "Was the port of Kessa closed for over 48 hours?", "Shipping at Kessa\nThe road was closed for 53 hours.", none},
		{yes, "Did the mayor resign?", closed, none},
		{yes, "Was the port of Kessa closed for over 48 hours?", "Kessa\nThe port of Tarn was closed for 53 hours.", none},
		{yes, "Was the port of Kessa closed for over 48 hours?", "Kessa\nThe port stayed open.", false},
		{yes, "Was Kessa's port closed for over 48 hours?", "The port of Kessa was closed for 53 hours.", true},
		{yes, "Was the port closed for over 48 hours?", "The port was closed for over 20 hours.", none},
		{yes, "Was the port closed for over 48 hours?", "The port may be closed for 60 hours.", none},
		{yes, "Was the port closed for over 48 hours?", "The port was closed for 60 hours. The port was closed for 6 hours.", "disputed"},
		{yes, "Does the work meet the specification?", "The work doesn't meet the specification.", false},
		{yes, "Did Orvik win the final?", final, true},
		{yes, "Did Tarn win the final?", final, none},
		{yes, "Did Tarn beat Orvik?", "Orvik beat Tarn.", none},
		{yes, "Did Tarn win the final?", "Orvik v Tarn\nOrvik won the final.", none},
		{yes, "Порт закрыт?", "Порт не закрыт.", none},
		{number, "For how many hours was the port of Kessa closed?", closed, 53.0},
		{number, "How many minutes was the port of Kessa closed?", closed, 3180.0},
		{number, "How many ships were in the port?", closed, none},
		{number, "What is the score?", "Name | Cafe\nScore | 87", 87.0},
		{teams, "Who won the final?", final, "Orvik"},
		{teams, "Who lost the final?", final, none},
		{field{Enum: []string{"open", "closed"}}, "Was Kessa open or closed?", closed, "closed"},
	} {
		got, _ := answerOneOff(c.field, c.question, c.page)
		if answer, ok := got.(map[string]any); ok {
			got = answer["value"]
		}
		if fmt.Sprint(got) != fmt.Sprint(c.want) {
			t.Errorf("%q of %q: got %v, want %v", c.question, c.page, got, c.want)
		}
	}
}
