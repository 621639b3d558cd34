package hall_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// change has the next block begin an epoch, and returns it for the caller to fill in.
func (s *stage) change() *hall.Change {
	if s.next.Change == nil {
		s.next.Change = &hall.Change{Config: s.cfg}
		s.next.Change.Config.Members = slices.Clone(s.cfg.Members)
	}
	return s.next.Change
}

// add returns a newcomer, which has yet to be started.
func (s *stage) add() record.Validator {
	cfg := &s.change().Config
	v := record.Validator(len(cfg.Members))
	cfg.Members, s.stopped[v] = append(cfg.Members, hall.Member{Operator: fmt.Sprint("operator-", v)}), true
	return v
}

func (s *stage) remove(v record.Validator) { s.change().Config.Members[v].Gone = true }

// changeBy runs the story's command. Those who are added or get new keys are stopped.
func (s *story) changeBy(c command) {
	change := s.change()
	for _, arg := range c.args {
		for _, value := range arg.Vals {
			switch arg.Key {
			case "add":
				s.cast[s.add()] = value
			case "remove":
				s.remove(s.who(value))
			case "rekey":
				change.NewKeys, s.stopped[s.who(value)] = append(change.NewKeys, s.who(value)), true
			case "window":
				change.Config.AppealWindow = must(time.ParseDuration(value))
			case "committee":
				change.Config.Committee = c.number("committee", 0)
			case "drop":
				change.Config.Applications = slices.DeleteFunc(slices.Clone(s.cfg.Applications), func(a record.Application) bool { return a.Name == value })
			}
		}
	}
}

// The set changes again and again, each time as far as an epoch may, while a
// third of what is left endorses every false claim and opposes every true one.
func TestClaimsEndRightlyWhileValidatorsComeAndGo(t *testing.T) {
	for _, validators := range []int{7, 16, 100} {
		t.Run(fmt.Sprint(validators), func(t *testing.T) {
			t.Parallel()
			c := crowdOf(t, "ladder", validators)
			c.twinned = validators < 100
			oldest, swapped := record.Validator(0), ballot.Liars(validators)
			liars := map[record.Validator]bool{}
			for v := range swapped { // they stay to the end
				liars[record.Validator(validators-1-v)] = true
			}
			c.mind = func(d hall.Duty) choice {
				if liars[d.To] && d.Kind == hall.Sit {
					return choice{answer: hours(3), vote: record.Differs}
				}
				return reads(d, 60)
			}
			for range 2 {
				c.claim("kessa", 6, 2)
				var newcomers []record.Validator
				for range swapped {
					c.remove(oldest)
					oldest, newcomers = oldest+1, append(newcomers, c.add())
				}
				c.step()
				c.claim("kessa", 2, 2)
				for _, v := range newcomers {
					c.stopped[v] = false
				}
				c.finish()
			}
			c.claim("kessa", 4, 2)
			c.finish()
			c.expectPaid(40)
			if c.hall.Standings()[validators].Agreed == 0 {
				t.Error("the first newcomer never voted")
			}
		})
	}
}

func TestNewBallotsFollowTheNewSet(t *testing.T) {
	c := crowdOf(t, "ladder", 100)
	c.mind = func(d hall.Duty) choice { return reads(d, 60) }
	for v := range record.Validator(30) {
		c.remove(3 * v)
	}
	newcomer := c.add()
	c.step()
	c.claim("kessa", 10, 10)
	c.finish()

	c.expectPaid(100)
	want := ballot.NewTable(ballot.PopulationOf(71, 1, 5)).Ladder(ballot.Strictness{Risk: 1e-9}).Passable()
	for _, q := range c.questions {
		r := lastRound(q)
		for _, v := range append(slices.Concat(seatsOf(r.Ballots[0]), seatsOf(r.Ballots[1])), r.Leader) {
			if v == newcomer || c.cfg.Members[v].Gone {
				t.Fatalf("validator %d was drawn, though it has left or has not caught up", v)
			}
		}
		if audit := r.Ballots[1]; !slices.Equal(audit.Ladder, want) {
			t.Fatalf("an audit had the bars %v, and 71 validators need %v", audit.Ladder, want)
		}
	}
}

func TestANewcomerIsDrawnOnceItHasCaughtUpAndNotBefore(t *testing.T) {
	for _, rules := range []string{"plain", "ladder"} {
		c := crowdOf(t, rules, 16)
		c.mind = func(d hall.Duty) choice { return reads(d, 12) }
		newcomer := c.add()
		drawn := func(q *hall.Question) bool { return slices.Contains(seatsOf(q.Rounds[0].Ballots[0]), newcomer) }
		c.claim("kessa", 10, 4)
		if n := c.count(drawn); n > 0 {
			t.Errorf("under %s rules it was drawn %d times while it was away", rules, n)
		}
		c.stopped[newcomer] = false
		if c.claim("kessa", 20, 4); c.count(drawn) == 0 {
			t.Errorf("under %s rules it was never drawn", rules)
		}
	}
}

// Epochs begin at random moments, among appeals, silence and dissent. The stage
// holds every block to the promises, and to a hall restored from a snapshot.
func TestEpochsAtRandomMoments(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 108} { // the last grows from 4 to 13 or more
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCrowd(newStage(t, configFor(t, []string{"ladder", "ladder", "plain"}[seed%3], 4+int(seed%12))))
			c.random, c.twinned = rand.New(rand.NewPCG(seed, 0)), true
			c.mind = func(d hall.Duty) choice {
				choice := reads(d, []float64{60, 60, 60, 60, 60, 60, 60, 12}[c.random.IntN(8)])
				choice.withhold = c.oneIn(10)
				return choice
			}
			for range 60 {
				if c.oneIn(5) {
					c.changeAtRandom()
					c.step()
				}
				for v := range record.Validator(len(c.cfg.Members)) {
					c.stopped[v] = c.stopped[v] && c.oneIn(2)
				}
				for _, q := range c.questions {
					if q.Appealable() && c.oneIn(8) {
						c.request(appealOf("insurer", fmt.Sprint(c.hall.Now().Height), q.ID))
					}
				}
				c.claim("kessa", 1, c.random.IntN(2))
			}
			c.finish()
		})
	}
}

// changeAtRandom stays within what an epoch allows.
func (c *crowd) changeAtRandom() {
	change := c.change()
	change.Config.Committee, change.Config.AppealWindow = 3+c.random.IntN(5), time.Duration(1+c.random.IntN(6))*time.Second
	for range 1 + c.random.IntN(ballot.Liars(c.cfg.Size())) {
		switch v := record.Validator(c.random.IntN(len(c.cfg.Members))); {
		case change.Config.Members[v].Gone || c.oneIn(3):
			c.add()
		case c.oneIn(2) && change.Config.Size() > 4 && !slices.Contains(change.NewKeys, v):
			c.remove(v)
		default:
			change.NewKeys, c.stopped[v] = append(change.NewKeys, v), true
		}
	}
}

func TestAStolenAdministratorsKeyLeavesNoHeirs(t *testing.T) {
	s := newStage(t, configFor(t, "ladder", 4))
	key := func(seed byte) ed25519.PublicKey {
		return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	}
	enrols := func(by, name string) bool {
		s.request(record.Request{Kind: record.Enrol, App: by, Body: must(json.Marshal(record.Application{Name: name, Key: key(1), Admin: true}))})
		return s.step().Replies[0].Refusal == nil
	}
	s.change().Config.MaxRounds++
	if !enrols("insurer", "heir") {
		t.Fatal("an administrator cannot enrol another")
	}
	s.change().Config.MaxRounds++
	if !enrols("heir", "second-heir") {
		t.Fatal("a change of settings deposed an administrator")
	}
	apps := slices.Clone(s.cfg.Applications)
	apps[0].Key, s.change().Config.Applications = key(2), apps
	if enrols("heir", "third-heir") || enrols("second-heir", "fourth-heir") {
		t.Error("the thief is still an administrator")
	}
	if !enrols("insurer", "deputy") {
		t.Error("the new key is not an administrator's")
	}
}
