package hall_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// SECURITY.md says that a hostile template can cost about ten times its price. These tests
// allow thirty. Their controls take one or two, on a busy machine.
const insuredMostTimesPrice = 30

// timedBlock applies a block, and returns how long it took. It leaves out
// time in which a busy machine ran something else, and what the race detector adds.
func (s *stage) timedBlock() (hall.Effects, time.Duration) {
	began, before := time.Now(), worked()
	effects := s.block()
	return effects, min(time.Since(began), worked()-before) / slowdown
}

// worked returns the processor time that the tests have used.
func worked() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// pricedBlock applies a block, and returns how long it took and what the payer was charged for it.
func (s *stage) pricedBlock(requests ...record.Request) (took, price time.Duration) {
	s.t.Helper()
	s.pass(5 * time.Second) // so that no earlier debt is left
	s.say(0, 0, record.Records{Requests: requests})
	effects, took := s.timedBlock()
	if refusal := effects.Replies[0].Refusal; refusal != nil {
		s.t.Fatal(refusal)
	}
	account := s.hall.Books().Accounts["payer"]
	return took, max(account.Asking-effects.Now.Clock, 0)/2 + max(account.Building-effects.Now.Clock, 0)/4
}

const insuredPlainEnd = `sources: '["http://a.example/", "http://b.example/"]'
prompt: Is it so?
answer: {so: bool}
equivalence: {so: exact}
award: "answer.so ? 1 : 0"
pays: once
`

func insuredList(n int, item string) string {
	return "[" + strings.Join(slices.Repeat([]string{item}, n), ",") + "]"
}

// insuredDefaults declares a list of objects, each with a list of objects whose 32 fields default to lists of 256.
func insuredDefaults() string {
	var fields []string
	for i := range 32 {
		fields = append(fields, fmt.Sprintf("f%d: {type: list, of: int, max: 256, default: %s}", i, insuredList(256, "1")))
	}
	inner := "{type: list, max: 256, of: {type: object, fields: {" + strings.Join(fields, ", ") + "}}}"
	return "{type: list, max: 256, of: {type: object, fields: {b: " + inner + "}}}"
}

// Each {} is three bytes, and has 32 lists of 256 compared with themselves as it is packed.
func TestEmptyObjectsCostThousandsOfTimesTheirPrice(t *testing.T) {
	n := newLedgerHall(t, 16)
	n.must("payer", record.Publish, "", "name: heavy\nargs: {a: "+insuredDefaults()+"}\n"+insuredPlainEnd)
	n.create("heavy", "p", "{}")
	args := `{"a":` + insuredList(10, `{"b":`+insuredList(256, "{}")+`}`) + `}`
	var asks []record.Request
	for range 10 {
		asks = append(asks, n.sign("payer", record.Ask, "p", args))
	}
	if took, price := n.pricedBlock(asks...); took > insuredMostTimesPrice*price {
		t.Errorf("10 questions of %d bytes were priced at %v and took %v: %d times as long. The ration's burst of 2 s is %v of every node's time",
			len(args), price, took, took/price, 2*time.Second*(took/price))
	}
}

// A sweep does the same to every block from then on, with no more requests.
func TestOneSweepHoldsABlockForMinutes(t *testing.T) {
	n := newLedgerHall(t, 16)
	n.must("payer", record.Publish, "", "name: heavy\nargs: {a: "+insuredDefaults()+"}\n"+insuredPlainEnd)
	const policies = 8 // a block's 100 ms for the agenda has room for about 500
	for i := range policies {
		n.create("heavy", fmt.Sprint("p", i), "{}")
	}
	n.must("payer", record.AskAll, "p0", `{"a":`+insuredList(10, `{"b":`+insuredList(256, "{}")+`}`)+`}`)
	effects, took := n.timedBlock()
	price := (n.hall.Books().Accounts["payer"].Asking - effects.Now.Clock) / 2
	if took > insuredMostTimesPrice*price {
		t.Errorf("%d questions of a sweep were priced at %v and took %v. The agenda's 100 ms are %v of every block", n.hall.Open(), price, took, 100*time.Millisecond*(took/price))
	}
}

// Reading a number as small as 5e-324 takes the slow path of strconv.ParseFloat. No default is needed.
func TestTinyNumbersCostHundredsOfTimesTheirPrice(t *testing.T) {
	for name, number := range map[string]string{"control": "123.25", "tiny": "5e-324"} {
		t.Run(name, func(t *testing.T) {
			n := newLedgerHall(t, 16)
			n.must("payer", record.Publish, "", "name: heavy\nargs: {a: {type: list, of: {type: object, fields: {b: {type: list, of: number, max: 256}}}}}\n"+insuredPlainEnd)
			n.create("heavy", "p", "{}")
			var asks []record.Request
			for range 60 {
				asks = append(asks, n.sign("payer", record.Ask, "p", `{"a":`+insuredList(4, `{"b":`+insuredList(256, number)+`}`)+`}`))
			}
			took, price := n.pricedBlock(asks...)
			t.Logf("60 questions were priced at %v and took %v: %d times as long", price, took, took/price)
			if took > insuredMostTimesPrice*price {
				t.Fail()
			}
		})
	}
}

// A watch counts its policies by schedule, in one row of the shelf. Each policy that joins has that row
// decoded twice and encoded once, for no price, and there are 604,796 schedules to choose from.
func TestPoliciesWithDifferentSchedulesTakeQuadraticTime(t *testing.T) {
	for name, step := range map[string]int{"control": 0, "each its own": 1} {
		t.Run(name, func(t *testing.T) {
			n := newLedgerHall(t, 16)
			n.must("payer", record.Publish, "", "name: light\n"+insuredPlainEnd)
			var took, price time.Duration
			const each = 3000
			for request := range 3 {
				var policies []string
				for i := request * each; i < (request+1)*each; i++ {
					policies = append(policies, fmt.Sprintf(`{"id":"p%d","watch":{"every":"%ds"}}`, i, 100_000+i*step))
				}
				took, price = n.pricedBlock(n.sign("payer", record.Create, "light", "["+strings.Join(policies, ",")+"]"))
				t.Logf("policies %d to %d were priced at %v and took %v", request*each, (request+1)*each, price, took)
			}
			if took > insuredMostTimesPrice*price {
				t.Errorf("that is %d times as long", took/price)
			}
		})
	}
}

// "One block admits, settles and resumes at most about 2 s of waiting work each." A question that comes back
// from the shelf has all of its policy's params parsed again, but is counted by their size once they are packed.
func TestSavedUpQuestionsOnALongHistoryAreLetGoAtOnce(t *testing.T) {
	known.Long(t)
	n := newLedgerHall(t, 16)
	n.unverified = true
	n.must("payer", record.Publish, "", "name: long\nparams: {a: number, b: int}\norder: submission\nargs: {x: {type: int, default: 0}}\n"+
		strings.Replace(insuredPlainEnd, "Is it so?", "Is {{ args.x }} so?", 1))
	n.create("long", "p", `{"a":1.`+strings.Repeat("0", 16_000)+`,"b":0}`)
	for i := range 13 {
		n.must("payer", record.Amend, "p", fmt.Sprintf(`{"params":{"b":%d}}`, i))
	}
	n.mind = func(duty kernel.Duty) conduct {
		return conduct{answer: map[bool]string{true: "no-pages", false: `{"so":false}`}[duty.Hearing == 1]}
	}
	n.must("payer", record.Ask, "p", `{"x":1}`) // its site is down, and the rest wait behind it
	for range 360 / slowdown {                  // three minutes
		for range 45 { // within the ration
			n.request(n.sign("payer", record.Ask, "p", "{}"))
		}
		n.block()
	}
	waiting := n.hall.Open()
	n.pass(5 * time.Second)

	n.mind = nil
	n.allAnswer(`{"so":false}`)
	slowest, most := time.Duration(0), 0
	for i := 0; i < 1000 && n.hall.Open() > 0; i++ {
		effects, took := n.timedBlock()
		slowest, most = max(slowest, took), max(most, len(effects.Ended))
	}
	if slowest > 10*time.Second || most > 1000 || n.hall.Open() > 0 { // A thousand take over 2 s.
		t.Errorf("with %d questions waiting, the slowest block took %v, one ended %d, and %d are still open", waiting, slowest, most, n.hall.Open())
	}
}

// dearQuestions is a template whose questions are dear to take up, and share a hearing if their x is the same.
var dearQuestions = "name: dear\nargs: {x: int}\nstate: {s: {type: list, max: 256, initial: '[]', of: {type: object, fields: {b: {type: list, of: number, max: 256}}}}}\n" +
	"settle: {state: {s: state.s}}\n" + strings.NewReplacer("Is it so?", "Is {{ args.x }} so?", "once", "every_time").Replace(insuredPlainEnd)

// A question is paid for once, and a site that stays down has it brought back and parked again for up to 30 days.
func TestParkedQuestionsComeBackOnlyWithinTheirRation(t *testing.T) {
	t.Parallel()
	const hearings, each, span = 200, 20, 2 * time.Minute
	price := must(contract.Parse([]byte(dearQuestions))).Work.Question
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", dearQuestions)
	l.create("dear", "p", "{}")
	tries := 0
	l.mind = func(duty kernel.Duty) conduct {
		tries++
		return conduct{answer: "no-pages"}
	}
	for x := range hearings {
		for range each {
			l.request(l.sign("payer", record.Ask, "p", fmt.Sprintf(`{"x":%d}`, x)))
		}
		l.block()
		l.pass(2 * each * price)
	}
	tries = 0
	l.pass(span)
	if work := time.Duration(tries/len(l.down)*each) * price; work > span*2/3 || work < span/3 {
		t.Errorf("in %v, %d parked questions that are priced at %v came back for %v of work, where the ration is a half", span, l.hall.Open(), price, work)
	}
	l.mind = func(kernel.Duty) conduct { return conduct{answer: `{"so":false}`} }
	if l.pass(5 * time.Minute); len(l.final) != hearings*each {
		t.Errorf("%d of %d were answered once the site was back", len(l.final), hearings*each)
	}
}

// has() compares a field with its default, which here differs only in its last item.
func TestAskingWhetherAFieldIsSetIsPricedByItsDefault(t *testing.T) {
	work := func(items int) time.Duration {
		source := fmt.Sprintf("name: heavy\nargs: {a: {type: list, of: int, max: 256, default: %s}}\n%s", insuredList(items, "1"), insuredPlainEnd)
		loop := insuredList(50, "1") + ".all(i, has(args.a))"
		return must(contract.Parse([]byte(strings.Replace(source, "Is it so?", "'{{ "+loop+" }}'", 1)))).Work.Question
	}
	const comparison = 50 * time.Nanosecond
	if more := work(256) - work(1); more < 50*255*comparison {
		t.Errorf("12,750 more comparisons are priced at %v", more)
	}
}

// One seat's explanation is copied into every question on its hearing, and nobody is charged for the copies.
func TestOneExplanationIsKeptOnceForEveryQuestionThatSharesIt(t *testing.T) {
	longest := &record.Explanation{Evidence: slices.Repeat([]record.Evidence{{
		Address: "http://a.example/" + strings.Repeat("a", record.MaxAddress-17), Passage: strings.Repeat("b", record.MaxPassage),
	}}, record.MaxEvidence)}
	usual := &record.Explanation{Evidence: []record.Evidence{{Passage: "The port was closed for 53 hours."}}}
	for name, liars := range map[string]int{"control": 0, "five liars of sixteen": 5} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 16)
			l.unverified = true
			l.mind = func(d kernel.Duty) conduct {
				switch {
				case d.Kind == kernel.Sit:
					return conduct{answer: `{"hours":53}`}
				case int(d.To) < liars:
					return ledgerReveal(l, d, longest)
				}
				return ledgerReveal(l, d, usual)
			}
			// 2,000 claims a second on one story, for four seconds. All of one block share a hearing.
			for range 8 {
				requests := make([]record.Request, 1000)
				for i := range requests {
					requests[i] = l.sign("payer", record.Ask, "over-48", "{}")
				}
				l.say(0, 0, record.Records{Requests: requests})
				l.block()
			}
			for l.hall.Census().Pending > 0 {
				l.block()
			}
			size, open := 0, l.hall.Open()
			for piece := range l.hall.Freeze() {
				size += len(piece)
			}
			refusal := l.hall.Vet(new(l.sign("payer", record.Ask, "over-48", "{}")))
			if each := size / max(open, 1); each > 8<<10 || open == 0 {
				t.Errorf("a checkpoint with %d open questions takes %d MB, or %d kB each. They are charged as %d MB, and the next question gets the refusal %v",
					open, size>>20, each>>10, l.hall.Books().Accounts["payer"].OpenBytes>>20, refusal)
			}
		})
	}
}

// The claimant has forty questions parked on a site that is down, and the payer has joined each with a crowd of its own.
// If the claimant's turns paid for those, its line would stand still, and its claim on other pages would wait.
func TestAnothersCrowdOnParkedHearingsHoldsUpNoLine(t *testing.T) {
	t.Parallel()
	const hearings = 40
	price := must(contract.Parse([]byte(dearQuestions))).Work.Question
	waitBeside := func(crowd int) time.Duration {
		l := newLedgerHall(t, 4)
		l.must("payer", record.Publish, "", dearQuestions)
		l.create("dear", "p", "{}")
		ledgerOwnPolicy(l, "")
		l.pages["latest"] = "no-pages"
		for x := range hearings {
			args := fmt.Sprintf(`{"x":%d}`, x)
			l.request(l.sign("claimant", record.Ask, "p", args))
			for range crowd {
				l.request(l.sign("payer", record.Ask, "p", args))
			}
			l.mustTake()
			l.pass(2 * time.Duration(crowd) * price)
		}
		l.pass(2 * time.Minute)
		q := l.await(l.ask("own", "storm"), 10*time.Minute)
		if q == nil {
			return 10 * time.Minute
		}
		return q.Accepted.Clock - q.Asked.Clock
	}
	if alone, joined := waitBeside(0), waitBeside(int(time.Second/price)); joined > alone+10*time.Second {
		t.Errorf("a claim took %v beside another's crowds, and %v without them", joined, alone)
	}
}
