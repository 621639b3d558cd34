package hall_test

import (
	"flag"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A costMeter applies each of a stage's blocks to a hall of its own, and holds what that allocates against what it charges.
// Only while fuzzing does it also go by processor time, so a busy machine cannot fail the seeds. It counts for the whole process, so nothing may run beside it.
type costMeter struct {
	*stage
	cost, took, price time.Duration
}

// About the least that memory takes to allocate, fill and collect.
const (
	objectCost     = 25 * time.Nanosecond
	bytesInOneNano = 4
)

// mostAllocated is how many times its price a request may take in allocations alone. They are about a third of all that it takes.
const mostAllocated = 3

// unpriced is allowed for each block. It covers the votes, and the smallest requests.
const unpriced = 500 * time.Microsecond

func newCostMeter(t *testing.T) *costMeter {
	m := &costMeter{stage: newLedgerHall(t, 4)}
	m.unverified = true
	host := m.host()
	host.Parse = nil // It must pay for each parse, as a node does.
	twin := must(hall.Restore(m.hall.Config(), host, snapshotOf(m.hall)))
	m.tamper = func(b *hall.Block) {
		var before, after runtime.MemStats
		owed := *twin.Books().Accounts["payer"]
		runtime.ReadMemStats(&before)
		began := worked()
		now := twin.Apply(*b).Now.Clock
		m.took += max((worked()-began)/slowdown-unpriced, 0)
		runtime.ReadMemStats(&after)
		owes := twin.Books().Accounts["payer"]
		added := func(debt, was time.Duration) time.Duration { return max(debt-max(was, now), 0) }
		m.price += added(owes.Asking, owed.Asking)/2 + added(owes.Counting, owed.Counting)/2 + added(owes.Building, owed.Building)/4
		cost := time.Duration(after.Mallocs-before.Mallocs)*objectCost + time.Duration(after.TotalAlloc-before.TotalAlloc)/bytesInOneNano
		m.cost += max(cost-unpriced, 0)
	}
	return m
}

// try has the payer send a request so many times, and lets all that follows from it happen. It reports whether that was taken.
func (m *costMeter) try(times int, kind record.Kind, subject, body string) (taken bool) {
	r := m.sign("payer", kind, subject, body)
	if m.hall.Vet(&r) != nil { // A node refuses it at its own door.
		return false
	}
	m.cost, m.took, m.price = 0, 0, 0
	for range times {
		m.request(m.sign("payer", kind, subject, body))
	}
	m.pass(20 * time.Second)
	if m.cost > mostAllocated*m.price {
		m.t.Errorf("%d of %s, with %d bytes, were priced at %v, and allocated what takes %v", times, kind, len(body), m.price, m.cost)
	}
	if fuzzing := flag.Lookup("test.fuzz").Value.String() != ""; fuzzing && m.took > insuredMostTimesPrice*max(m.price, unpriced) {
		m.t.Errorf("%d of %s, with %d bytes, were priced at %v, and took %v", times, kind, len(body), m.price, m.took)
	}
	return true
}

// choices are a fuzzer's bytes, each of which picks one thing.
type choices []byte

func choose[T any](c *choices, among ...T) T {
	if len(*c) == 0 {
		return among[0]
	}
	choice := among[int((*c)[0])%len(among)]
	*c = (*c)[1:]
	return choice
}

// fitting returns how many copies of a text fit in a question's arguments, up to the number wanted.
func fitting(wanted int, text string) int {
	return max(min(wanted, record.MaxArgs/(len(text)+len(`"f00":,`))), 1)
}

// shape returns the inside of a type's declaration, and a value of that type.
func (c *choices) shape(depth int) (declared, value string) {
	switch choose(c, []string{"int", "number", "slug", "text", "time", "object", "list", "list"}[:5+3*min(depth, 1)]...) {
	case "number":
		return "type: number", choose(c, "1.5", "5e-324", "2.2250738585072011e-308", "0."+strings.Repeat("0", 320)+"1", "1."+strings.Repeat("3", 40))
	case "slug":
		return "type: slug", `"` + strings.Repeat("a", choose(c, 1, 30)) + `"`
	case "text": // which only params may be
		return "type: text, max: 2000", `"` + strings.Repeat(choose(c, "a", `\u0001`, "😀"), choose(c, 1, 20, 1000)) + `"`
	case "time":
		return "type: time", `"2027-01-15T08:00:00Z"`
	case "object":
		fields, values := c.fields(depth - 1)
		return "type: object, fields: " + fields, values
	case "list":
		fields, values := c.fields(depth - 1)
		declared, value = "type: object, fields: "+fields, values
		if choose(c, false, true) {
			declared, value = c.shape(0)
		}
		return "type: list, max: 256, of: {" + declared + "}", insuredList(fitting(choose(c, 256, 16, 1), value), value)
	}
	return "type: int", "1"
}

// fields declares some alike, from f0 on, and gives them as JSON unless they have defaults.
func (c *choices) fields(depth int) (declared, values string) {
	field, value := c.shape(depth)
	defaulted := choose(c, false, true)
	var fields, given []string
	for i := range fitting(choose(c, 1, 4, 32), field+value) {
		if defaulted {
			fields = append(fields, fmt.Sprintf("f%d: {%s, default: %s}", i, field, value))
		} else {
			fields, given = append(fields, fmt.Sprintf("f%d: {%s}", i, field)), append(given, fmt.Sprintf(`"f%d":%s`, i, value))
		}
	}
	return "{" + strings.Join(fields, ", ") + "}", "{" + strings.Join(given, ",") + "}"
}

// condition returns an expression about some params and args.
func (c *choices) condition(among ...string) string {
	test := strings.ReplaceAll(choose(c, "true", "has(@)", "true", "has(@)", "@ == @", "size(@) > 0", "@.all(x, has(x.f0))"), "@", choose(c, among...))
	for range choose(c, 0, 1, 2) {
		test = insuredList(choose(c, 2, 30), "1") + ".all(i, " + test + " || true)"
	}
	return test + " || true"
}

// FuzzCostAgainstPrice makes templates that are costly to use, and takes a policy on each through its life.
func FuzzCostAgainstPrice(f *testing.F) {
	f.Add([]byte{})
	f.Add([]byte{6, 6, 6, 0, 0, 0, 1, 0, 0, 1, 2, 0, 0, 0, 0, 0, 1, 0, 0})       // empty objects, whose fields default to long lists
	f.Add([]byte{0, 0, 0, 6, 1, 1, 0, 0, 0, 0, 0, 0, 6, 1, 0, 1, 1, 0, 1, 0, 0}) // tiny numbers in the params, and loops
	f.Fuzz(func(t *testing.T, input []byte) {
		c := new(choices(input))
		declaredArgs, args := c.fields(3)
		declaredParams, params := c.fields(3)
		source := fmt.Sprintf("name: costly\nargs: %s\nparams: %s\nrequire: {r: '%s'}\n", declaredArgs, declaredParams, c.condition("params.f0")) + strings.NewReplacer(
			"Is it so?", "'{{ "+c.condition("args.f0", "params.f0")+" }}'",
			`"answer.so ? 1 : 0"`, "'answer.so && ("+c.condition("args.f0", "params.f0")+") ? 1 : 0'",
		).Replace(insuredPlainEnd)

		m := newCostMeter(t)
		m.mind = nil
		m.allAnswer(choose(c, `{"so":true}`, "nothing", "no-pages"))
		var policies []string
		for i := range 8 {
			policies = append(policies, fmt.Sprintf(`{"id":"p%d","params":%s}`, i, params))
		}
		if !m.try(1, record.Publish, "", source) || !m.try(1, record.Create, "costly", "["+strings.Join(policies, ",")+"]") {
			return
		}
		m.try(choose(c, 1, 12), record.Amend, "p0", `{"params":`+params+`}`)
		m.try(20, record.Ask, "p0", args)
		m.try(1, record.AskAll, "p1", args)
		m.try(1, record.Watch, "p2", `{"every":"5s","args":`+args+`}`)
	})
}
