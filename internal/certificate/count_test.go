package certificate

import (
	"fmt"
	"testing"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

const delays = `
name: delay
sources: '["http://a.example", "http://b.example"]'
prompt: How late was it?
answer: {minutes: number}
equivalence: {minutes: {within: 10}}
award: "answer.minutes > 60 ? 100 : 0"
pays: every_time
`

// The honest all lie within the tolerance of 200 minutes. A third who say 300 would be paid
// alike, and they put the median among the highest honest answers, too far from the lowest.
func TestLiarsCannotStopAClaimByDraggingItsMedian(t *testing.T) {
	template, err := contract.Parse([]byte(delays))
	if err != nil {
		t.Fatal(err)
	}
	terms, err := template.Bind([]byte("{}"))
	if err != nil {
		t.Fatal(err)
	}
	asked, err := terms.Ask([]byte("{}"))
	if err != nil {
		t.Fatal(err)
	}
	h := new(Hearing)
	for _, group := range []struct{ minutes, seats int }{{300, 33}, {193, 10}, {197, 14}, {200, 20}, {205, 14}, {207, 9}} {
		answer, err := template.ParseAnswer(fmt.Appendf(nil, `{"minutes":%d}`, group.minutes))
		if err != nil {
			t.Fatal(err)
		}
		h.Votes = append(h.Votes, template.Pack(answer))
		for range group.seats {
			h.Seats = append(h.Seats, Seat{Validator: record.Validator(len(h.Seats)), Vote: uint16(len(h.Votes))})
		}
	}
	if tally := NewCounter(new(Question), asked, h, NewRoster(make([]Member, 100), 5)).Tally(); tally.Verdict != Passed || tally.Agreed.Len() != 67 {
		t.Errorf("it is %v, with %d agreeing", tally.Verdict, tally.Agreed.Len())
	}
}
