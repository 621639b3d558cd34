package judge_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/judge"
)

func TestTheFirstReplyInARaceStands(t *testing.T) {
	const fails = ""
	for name, race := range map[string]struct {
		rivalFirst    bool
		first, second string
		want          string
	}{
		"the rival wins":              {true, "53", "90", "agree"},
		"the rival wins, and objects": {true, "90", "53", "differs"},
		"the rival loses":             {false, "90", "53", "differs"},
		"the rival fails":             {true, fails, "53", "agree"},
		"the loser fails":             {true, "53", fails, "agree"},
	} {
		s := busyStage(6)
		s.flood(hall.AppealBallot, 1)
		s.advance(2 * step)
		calls := s.running()
		if clear(s.calls); len(calls) != 6 {
			t.Fatalf("%s: %d calls, want two for each page", name, len(calls))
		}
		reply := func(c *judge.Call, hours string) {
			if hours == fails {
				s.judge.OnAnswered(s.now(), c, judge.Reply{}, errors.New("no reply"))
			} else {
				s.judge.OnAnswered(s.now(), c, judge.Reply{Answer: must(c.Template.ParseAnswer(answer(hours, "")))}, nil)
			}
		}
		for i := range 3 {
			first, second := calls[i], calls[3+i]
			if race.rivalFirst {
				first, second = second, first
			}
			reply(first, race.first)
			reply(second, race.second)
		}
		s.advance(3 * latency)
		if !strings.Contains(s.out.String(), "commits to "+race.want) {
			t.Errorf("%s: want a vote of %s, in\n%s", name, race.want, &s.out)
		}
		s.flood(hall.AppealBallot, 1)
		if s.advance(2 * step); len(s.running()) != 6 {
			t.Errorf("%s: %d of 6 slots were free afterwards", name, len(s.running()))
		}
	}
}
