package judge_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestADissentNamesTheFieldThatFailedItsJudgment(t *testing.T) {
	withSummary := strings.NewReplacer(
		"answer: {", "answer: {summary: {type: text, default: closed}, ",
		"equivalence: {", "equivalence: {summary: {criteria: It is brief.}, ")
	s := newStage("ladder", withSummary.Replace(template), 16)
	for _, site := range []string{"a", "b", "c"} {
		s.sites[site] = "The port was closed for 53 hours."
	}
	m := s.ask("kessa", hall.CommitteeBallot, 0)
	m.Proposal = s.clerk.propose(record.Proposal{Ballot: m.Ballot, Answer: answer("53", "strike")})
	s.assign(hall.Sit, m)
	s.advance(10 * time.Second)
	s.assign(hall.Reveal, m)
	s.advance(time.Second)
	if got := s.out.String(); !strings.Contains(got, "reveals differs on cause") {
		t.Errorf("the summary passed and the cause did not, but:\n%s", got)
	}
}
