package judge_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/record"
)

// TestStories plays the transcripts in testdata. After a change to the judge,
// run it with -rewrite and read the difference. The commands are:
//
//	judge [rules=ladder] [slots=16] [quiet=TIME]   starts afresh
//	sites a=PAGE b=PAGE c=PAGE   a PAGE is a number of hours, (any text), or down
//	model up | down | busy
//	hang SITE   its next fetch never ends
//	slip a=N   the next reading of that site finds N hours
//	alert Q [place=kessa]   another validator says that its pages churn
//	lead Q [place=kessa]
//	sit Q [place=kessa] [ago=TIME] [tried=N] [PROPOSAL]   with ago, on an audit
//	propose Q PROPOSAL   a PROPOSAL is hours=N [cause=WORD] [quote=(text)], or conflict
//	again Q [lead]   the duty to sit, or to lead, is handed out once more
//	reveal Q, release Q, restart, advance TIME
//
// Questions are q1, q2 and so on. Time passes only with advance.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var s *stage
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			commands := []command{{d.Cmd, d.CmdArgs}}
			for line := range strings.Lines(d.Input) {
				verb, args, err := datadriven.ParseLine(strings.TrimSpace(line))
				if err != nil {
					t.Fatal(err)
				}
				commands = append(commands, command{verb, args})
			}
			for _, c := range commands {
				if c.verb == "judge" {
					s = newStage(c.text("rules", "ladder"), template+"quiet: "+c.text("quiet", "0s"), must(strconv.Atoi(c.text("slots", "16"))))
				} else {
					s.run(t, c)
				}
			}
			defer s.out.Reset()
			return cmp.Or(s.out.String(), "nothing happens")
		})
	})
}

type command struct {
	verb string
	args []datadriven.CmdArg
}

func (c command) subject() string { return c.args[0].Key }

func (c command) has(key string) bool {
	return slices.ContainsFunc(c.args, func(a datadriven.CmdArg) bool { return a.Key == key })
}

func (c command) text(key, otherwise string) string {
	for _, arg := range c.args {
		if arg.Key == key {
			return strings.Join(arg.Vals, ", ")
		}
	}
	return otherwise
}

func (s *stage) run(t *testing.T, c command) {
	switch c.verb {
	case "sites":
		for _, arg := range c.args {
			page := c.text(arg.Key, "")
			if _, err := strconv.Atoi(page); err == nil {
				page = fmt.Sprintf("The port was closed for %s hours.", page)
			}
			s.sites[arg.Key] = strings.TrimPrefix(page, "down")
		}
	case "model":
		s.failure = map[string]error{"down": errors.New("no reply"), "busy": judge.ErrBusy}[c.subject()]
	case "hang":
		s.hangs = c.subject()
	case "slip":
		s.slips[c.subject()] = c.text(c.subject(), "")
	case "alert":
		s.assign(hall.Watch, s.ask(c.text("place", "kessa"), hall.CommitteeBallot, 0))
	case "lead":
		s.assign(hall.Lead, s.ask(c.text("place", "kessa"), hall.CommitteeBallot, 0))
	case "sit":
		class := hall.CommitteeBallot
		if c.has("ago") {
			class = hall.AuditBallot
		}
		m := s.ask(c.text("place", "kessa"), class, must(time.ParseDuration(c.text("ago", "0s"))))
		m.Tried = must(strconv.Atoi(c.text("tried", "0")))
		m.Upset = must(strconv.Atoi(c.text("upset", "0")))
		if c.has("hours") || c.has("conflict") {
			m.Proposal = s.proposal(c, m)
		}
		s.assign(hall.Sit, m)
	case "propose":
		m := *s.matter(c)
		m.Proposal, s.matters[m.Ballot-1] = s.proposal(c, &m), &m
		s.assign(hall.Sit, &m)
	case "again":
		kind := hall.Sit
		if c.has("lead") {
			kind = hall.Lead
		}
		s.assign(kind, s.matter(c))
	case "reveal":
		s.assign(hall.Reveal, s.matter(c))
	case "release":
		s.assign(hall.Release, s.matter(c))
	case "restart":
		s.judge, s.fetches = judge.New(s.cfg), nil
		clear(s.calls)
	case "advance":
		s.advance(must(time.ParseDuration(c.subject())))
	default:
		t.Fatalf("no command is named %q", c.verb)
	}
}

func (s *stage) matter(c command) *hall.Matter {
	return s.matters[must(strconv.Atoi(c.subject()[1:]))-1]
}

func (s *stage) proposal(c command, m *hall.Matter) *hall.Proposal {
	p := record.Proposal{Ballot: m.Ballot, Answer: answer(c.text("hours", ""), c.text("cause", ""))}
	if c.has("conflict") {
		p.Answer = []byte(`{"inconclusive":"sources_conflict"}`)
	}
	for source := range uint8(3) {
		p.Evidence = append(p.Evidence, record.Evidence{Source: source, Passage: c.text("quote", c.text("hours", "")+" hours")})
	}
	return s.clerk.propose(p)
}
