package certificate

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Each seat hears any two sites of three, or all of them, or sites that differ.
func TestTwinsCountAsIfEachWereRuledOn(t *testing.T) {
	c := caseOf(strings.Replace(delays, `"http://b.example"`, `"http://b.example", "http://c.example"`, 1))
	template, random, twins := c.Template(), rand.New(rand.NewPCG(3, 4)), 0
	for try := range 400 {
		report := func() contract.Voice {
			return contract.Saying(must(template.ParseAnswer(fmt.Appendf(nil, `{"minutes":%d}`, 40+try%30+4*random.IntN(1+try%4)))))
		}
		h := new(Hearing)
		for v := range 5 + random.IntN(60) {
			said := report()
			voices := []contract.Voice{said, said, said}
			voices[random.IntN(3)] = []contract.Voice{{Kind: contract.Unheard, Cause: 1}, {}, report()}[random.IntN(2)*random.IntN(3)]
			h.Seats = append(h.Seats, Seat{Validator: record.Validator(v), Vote: uint16(h.Take(template, template.PackVote(contract.Vote{Voices: voices})))})
		}
		apart := h.Clone()
		for i, vote := range h.Votes {
			apart.said = append(apart.said, Said{Vote: must(template.UnpackVote(vote)), Twin: i})
			twins += min(i-h.said[i].Twin, 1)
		}
		for _, q := range []*Question{new(Question), appealOf(c, `{"minutes":62}`)} {
			if got, want := roundOf(q, c, h, 400), roundOf(q, c, apart, 400); !same(&got, &want) {
				t.Fatalf("%x come to %+v, and one by one to %+v", h.Votes, got.Count, want.Count)
			}
		}
	}
	if twins < 400 {
		t.Errorf("only %d votes were twins", twins)
	}
}
