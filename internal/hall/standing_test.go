package hall_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestThePersistentlyWrongOrSilentAreBenchedAndReturn(t *testing.T) {
	t.Parallel()
	const wrong, silent = 7, 8
	c := newCrowd(t, 20)
	c.mind = func(d kernel.Duty) conduct {
		switch d.To {
		case wrong:
			return reads(30)
		case silent:
			return conduct{answer: "silent"}
		}
		return reads(12)
	}
	c.claim(80, 3)
	if benched := c.benched(); !slices.Equal(benched, []int{wrong, silent}) {
		t.Fatalf("after 40 s these are benched: %v", benched)
	}

	c.divide(reads(12), reads(12))
	c.claim(1, 20)
	whileBenched := c.asked[len(c.asked)-20:]
	c.claim(200, 3)
	for _, id := range whileBenched {
		seats := c.ended[id].Rounds[0].Hearing.Seats
		if slices.ContainsFunc(seats, func(s certificate.Seat) bool { return s.Validator == wrong || s.Validator == silent }) {
			t.Errorf("the benched were drawn first: %+v", seats)
		}
	}
	if benched := c.benched(); len(benched) > 0 {
		t.Errorf("having mended their ways, these are still benched: %v", benched)
	}
}

func TestOneMisreadingCountsOnce(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 20)
	c.mind = func(d kernel.Duty) conduct {
		if d.To == 7 {
			return reads(30)
		}
		return reads(12)
	}
	for range 120 {
		c.ask("over-48", "gale")
		c.block()
	}
	if seen := c.hall.Validators()[7]; seen.Marked != 1 || seen.Benched {
		t.Errorf("it stands at %+v", seen.Standing)
	}
}

// It has a family of its own, which earns it the lightest marks.
func TestAValidatorThatAlwaysLiesAboutOneAddressIsBenched(t *testing.T) {
	t.Parallel()
	const liar = 6
	oneAddress := strings.Replace(fmt.Sprintf(template, "one-address", "", "", everyTime), `" + args.incident`, `"`, 3)
	for name, test := range map[string]struct {
		prompt string
		blocks int
	}{"each question its own prompt": {"How long was {{ args.incident }} closed?", 110}, "one prompt": {"How long?", 240}} {
		c := newCrowd(t, 7, func(cfg *hall.Config) {
			for v := range cfg.Members {
				cfg.Members[v].Family = fmt.Sprint(v / 2)
			}
		})
		c.insure("one-address", strings.Replace(oneAddress, "How long was it closed?", test.prompt, 1), `{"threshold": 48}`)
		c.divideAt(liar, reads(12), reads(60))
		for i := range 8 * test.blocks {
			c.ask("one-address", fmt.Sprint("i", i))
			if i%8 == 0 {
				c.block()
			}
		}
		for i := 0; i < 1000 && len(c.benched()) == 0; i++ {
			c.ask("one-address", "last")
			c.block()
		}
		if seen := c.hall.Validators()[liar]; !slices.Equal(c.benched(), []int{liar}) || seen.Marked < 100 {
			t.Errorf("with %s, %v are benched, and it stands at %+v", name, c.benched(), seen.Standing)
		}
	}
}

// One group has three fifths of the seats, which is the bar of a hearing that has called everyone.
func TestOneOperatorOrFamilyCannotOutvoteAllTheOthers(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"operator", "family"} {
		for _, size := range []int{5, 10, 40} {
			for others, do := range map[string]conduct{"dissent": reads(12), "have no model": {answer: "no-model"}} {
				t.Run(fmt.Sprint("one ", kind, " among ", size, ", and the others ", others), func(t *testing.T) {
					if outvotes(t, size, size*3/5, kind, do) {
						t.Error("the claim was paid")
					}
				})
			}
		}
	}
}

// Those outside the largest group could all be faulty. The count insists on one of them all the same.
func TestOneFamilyOfOverTwoThirdsCannotOutvoteTheOthers(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"operator", "family"} {
		if outvotes(t, 7, 5, kind, reads(12)) || outvotes(t, 7, 6, kind, conduct{answer: "no-model"}) {
			t.Errorf("the claim was paid on the word of one %s", kind)
		}
		if !outvotes(t, 7, 6, kind, reads(60)) {
			t.Errorf("the claim was not paid, though another %s agreed", kind)
		}
	}
}

// outvotes reports whether a claim is paid on the word of the first validators, who have one operator or family.
func outvotes(t *testing.T, validators, first int, kind string, others conduct) bool {
	c := newCrowd(t, validators, firstAreOf(kind, first), func(cfg *hall.Config) { cfg.Patience = time.Minute })
	c.divideAt(first, reads(60), others)
	id := c.ask("over-48", "gale")
	c.finish()
	return paid(c.ended[id])
}

// firstAreOf gives so many validators one operator or family, and each of the others its own.
func firstAreOf(kind string, first int) func(*hall.Config) {
	return func(cfg *hall.Config) {
		for v := range cfg.Members {
			group := fmt.Sprint(max(v, first-1))
			cfg.Members[v] = map[string]hall.Member{"operator": {Operator: group}, "family": {Family: group}}[kind]
		}
	}
}

// The patience is an hour, and a crowd gives up after ten minutes.
func TestAnAppealInWhichOneFamilyStandsAloneEndsOnceAllHaveAnswered(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 5, firstAreOf("family", 3))
	c.agreeOn(`{"hours": 60}`)
	id := c.accept()
	c.divideAt(3, reads(60), reads(12))
	c.appeal(id, certificate.Payer)
	if c.finish(); paid(c.ended[id]) {
		t.Error("one family bore the payout out")
	}
}

// Closures that begin within 30 s are one incident here. One family dates the second 5 s late, which is within the tolerance.
func TestOneFamilyCannotMoveABeginningOutOfAPaidIncident(t *testing.T) {
	t.Parallel()
	for _, size := range []int{5, 10} {
		c := newCrowd(t, size, firstAreOf("family", size*3/5))
		c.run(time.Minute)
		c.agreeOn(closureOf(60, 10*time.Second, "gale").answer)
		first := c.end(c.ask("dated", "first"))
		c.divideAt(size*3/5, closureOf(60, 44*time.Second, "gale"), closureOf(60, 39*time.Second, "gale"))
		if second := c.end(c.ask("dated", "second")); !paid(first) || paid(second) {
			t.Errorf("among %d, the first is %s and the second %s", size, tellOf(first), tellOf(second))
		}
	}
}

// With two operators or families of equal size, one committee in sixteen would be left to one of them alone.
func TestAgreementSpansOperatorsAndFamilies(t *testing.T) {
	t.Parallel()
	for name, member := range map[string]func(group string) hall.Member{
		"operators": func(group string) hall.Member { return hall.Member{Operator: group} },
		"families":  func(group string) hall.Member { return hall.Member{Family: group} },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 100, func(cfg *hall.Config) {
				for v := range cfg.Members {
					cfg.Members[v] = member(fmt.Sprint(v % 2))
				}
			})
			c.divide(reads(12), reads(12))
			c.claim(1, 300)
			c.finish()
			ofOneKind := func(seats []certificate.Seat) bool {
				return !slices.ContainsFunc(seats, func(s certificate.Seat) bool { return s.Validator%2 != seats[0].Validator%2 })
			}
			for _, q := range c.ended {
				if r := q.Outcome(); r == nil || ofOneKind(r.Hearing.Seats[:r.Count.Seats]) {
					t.Errorf("it ended with %+v", q.Rounds[0])
				}
			}
			if c.count(func(q *certificate.Question) bool { return ofOneKind(q.Rounds[0].Hearing.Seats[:5]) }) == 0 {
				t.Error("no committee was all of one kind, so nothing was tested")
			}
		})
	}
}

// Seals come late when most validators are far behind the log.
func TestLateSealsShutTheHallUntilTheyCome(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 30)
	c.divide(reads(60), reads(60))
	var late []hall.Seal
	c.tamper = func(b *hall.Block) { late, b.Seals = append(late, b.Seals...), nil }
	c.claim(30, 1)
	shut, taken := c.hall.Shut(), c.hall.Open()
	c.tamper = func(b *hall.Block) { late, b.Seals = nil, append(late, b.Seals...) }
	c.block()
	if !shut || taken == 30 || c.hall.Shut() {
		t.Errorf("shut while they were late: %v, after %d questions; and afterward: %v", shut, taken, c.hall.Shut())
	}
	c.expectPaid(taken)
}

func TestTwoFifthsCannotShutTheHall(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"down", "swamped"} {
		c := newCrowd(t, 30)
		for v := range record.Validator(30) {
			c.behave(v, reads(12))
			if v < 12 {
				c.behave(v, conduct{answer: how})
			}
		}
		for range 60 {
			c.claim(1, 1)
			if c.hall.Shut() {
				t.Fatalf("it is shut by those who are %s", how)
			}
		}
	}
}

// A quarter of the validators share a model that, all together, reads one question in five differently
// from the rest. A quiet network is the harder case, since each review has little to go on.
func TestAnUnusualModelFamilyIsNotDrivenOut(t *testing.T) {
	t.Parallel()
	c := withUnusualFamily(t, 5)
	for range 1200 {
		c.claim(1, 1)
		if benched := c.benched(); len(benched) > 0 {
			t.Fatalf("after %v these are benched: %v", c.hall.Now().Clock, benched)
		}
	}
	if led := c.count(func(q *certificate.Question) bool { return q.Rounds[0].Hearing.Seats[0].Validator < 10 }); 10*led < len(c.ended) {
		t.Errorf("a quarter of the validators were drawn first for %d of %d questions", led, len(c.ended))
	}
}

func TestLiarsCannotHideInAFamilyOfTheirOwn(t *testing.T) {
	t.Parallel()
	c := withUnusualFamily(t, 1)
	c.claim(160, 8)
	if benched := c.benched(); !slices.Equal(benched, []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}) {
		t.Errorf("after 80 s these are benched: %v", benched)
	}
}

// withUnusualFamily returns 40 validators, of whom the first ten differ on one question in so many.
func withUnusualFamily(t *testing.T, oneIn byte) *crowd {
	c := newCrowd(t, 40, func(cfg *hall.Config) {
		for v := range cfg.Members {
			cfg.Members[v].Family = fmt.Sprint(v / 10)
		}
	})
	c.mind = func(d kernel.Duty) conduct {
		if d.To < 10 && d.Asker.ID[0]%oneIn == 0 {
			return reads(30)
		}
		return reads(12)
	}
	return c
}

// A validator's model fails, and it misses a few seconds of seats before it says so. That is nearly enough for the bench.
// When it is back, much later, it is slow for a moment. The two must not be added up as if they had come together.
func TestAnOutageIsNotPunishedWhenItIsOver(t *testing.T) {
	t.Parallel()
	const victim = 7
	c := newCrowd(t, 20)
	for v := range record.Validator(20) {
		c.behave(v, reads(12))
	}
	c.claim(20, 20)
	for _, phase := range []struct {
		conduct conduct
		blocks  int
	}{{conduct{answer: "silent"}, 18}, {conduct{answer: "no-model"}, 80}, {conduct{answer: "silent"}, 16}, {reads(12), 40}} {
		c.behave(victim, phase.conduct)
		c.claim(phase.blocks, 20)
	}
	if seen := c.hall.Validators()[victim]; seen.Spells > 0 {
		t.Errorf("it stands at %+v", seen.Standing)
	}
}

// So many honest validators have lost their models that the liars are half of those who are present.
func TestLiarsCannotShutTheHallWhileHonestModelsAreDown(t *testing.T) {
	t.Parallel()
	for _, validators := range []record.Validator{4, 31} {
		c := newCrowd(t, int(validators))
		for v := range validators {
			c.behave(v, []conduct{{answer: "no-model"}, {answer: "swamped"}, reads(12)}[v%3])
		}
		for range 60 {
			if c.block(); c.hall.Shut() {
				t.Fatalf("of %d, under a third have shut it by saying that they have a queue", validators)
			}
		}
	}
}

// The hearings that a pause has missed end one after another, since their seats read at different speeds.
func TestAFewPausesBenchNobody(t *testing.T) {
	t.Parallel()
	const victim = 7
	c := newCrowd(t, 40)
	c.unverified = true
	c.agreeOn(reads(53).answer)
	c.slowDown(func(record.Validator) time.Duration { return time.Duration(c.random.IntN(12)) * blockTime })
	for range 10 {
		c.claim(8, 20)
		c.down[victim] = true
		c.claim(10, 20)
		c.behave(victim, reads(53))
	}
	if seen := c.hall.Validators()[victim]; seen.Spells > 0 || seen.Marked == 0 {
		t.Errorf("it stands at %+v", seen.Standing)
	}
}
