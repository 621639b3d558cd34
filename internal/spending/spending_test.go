package spending

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

const validators, liars = 400, 133

var (
	today    = DayOf(time.Date(2027, 1, 30, 12, 0, 0, 0, time.UTC).UnixMilli())
	everyone = func(record.Validator) bool { return true }
)

func in(n uint64) record.Tokens { return record.Tokens{Input: n} }

// A load is an application's hearings of five seats. A seat reads two or three pages, unless it has read them before.
type load struct {
	name     string
	hearings int
	fresh    float64
}

// A lie is what a liar says of a seat on which it spent so much.
type lie struct {
	name string
	says func(spent uint64) uint64
}

var (
	truth   = lie{"nobody lies", func(spent uint64) uint64 { return spent }}
	inflate = lie{"a third inflate", func(uint64) uint64 { return 1 << 30 }}
	zero    = lie{"a third say 0", func(uint64) uint64 { return 0 }}
)

// run returns what the meter, the hearings' bills and the hearings' medians come to, as shares of what was spent.
func (l load) run(lie lie) (meter, bills, medians float64) {
	random := rand.New(rand.NewPCG(1, 2))
	m, said := Meter{Day: today}, make([]uint64, validators)
	var spent, billed, byMedian uint64
	for range l.hearings {
		var bill Bill
		var reports []uint64
		bill.Call("app", 5)
		for _, v := range random.Perm(validators)[:5] {
			tokens := 1600 * (2 + random.Uint64N(2))
			if random.Float64() >= l.fresh {
				tokens = 0
			}
			spent += tokens
			if v < liars {
				tokens = lie.says(tokens)
			}
			said[v], reports = said[v]+tokens, append(reports, tokens)
			bill.Note(in(tokens))
			m.Call([]record.Validator{record.Validator(v)})
			m.Read(record.Validator(v), record.Spent{Tokens: in(said[v])})
		}
		slices.Sort(reports)
		billed, byMedian = billed+bill.Take().Input, byMedian+5*min(reports[2], mostOfASeat.Input)
	}
	m.Settle(everyone, liars)
	return float64(m.Totals.Today.Input) / float64(spent), float64(billed) / float64(spent), float64(byMedian) / float64(spent)
}

// With -v this prints the table in journal/counting-tokens.md.
func TestLiarsCannotMoveABillFar(t *testing.T) {
	for l, most := range map[load]float64{
		{"10 questions", 10, 1}: 2.5, {"1,000 questions", 1000, 1}: 1.6, {"50,000 questions", 50_000, 1}: 1.06, {"a quiet watch", 50_000, 0.02}: 1.6,
	} {
		for _, lie := range []lie{truth, inflate, zero} {
			meter, bills, medians := l.run(lie)
			t.Logf("%-17s %-16s meter %.2f, bills %.2f, medians %.2f", l.name, lie.name, meter, bills, medians)
			if meter > most || meter < 0.5 || lie.name == truth.name && (meter < 0.98 || bills != 1) {
				t.Errorf("%s, %s: the meter shows %.2f of what was spent, and the bills %.2f", l.name, lie.name, meter, bills)
			}
		}
	}
}

func TestOnlyThoseWhoSatAreHeard(t *testing.T) {
	m := Meter{Day: today}
	m.Call([]record.Validator{1, 399})
	for v := range record.Validator(validators) {
		m.Read(v, record.Spent{Tokens: in(1 << 40)})
	}
	m.Settle(everyone, liars)
	if m.Totals.Today != in(2*leeway.Input) {
		t.Errorf("two seats came to %v", m.Totals.Today)
	}
	m.Turn(today + 2)
	if more := m.Read(1, record.Spent{Tokens: in(1 << 41)}); more.Sum() != 0 {
		t.Errorf("two days after its seat, a validator added %v", more)
	}
}

func TestReportsMayBeLostLateOrRepeated(t *testing.T) {
	m := Meter{Day: today}
	m.Call([]record.Validator{0})
	for _, report := range []record.Spent{
		{Since: 1, Tokens: in(300)}, {Since: 1, Tokens: in(100)}, {Since: 1, Tokens: in(300)},
		{Since: 9, Tokens: in(50)}, // after a restart
		{Since: 1, Tokens: in(300)}, {Since: 9, Tokens: in(70)},
	} {
		m.Read(0, report)
	}
	m.Settle(everyone, liars)
	if m.Totals.Always != in(370) {
		t.Errorf("got %v", m.Totals.Always)
	}
}

func TestDaysAndMonthsTurn(t *testing.T) {
	m := Meter{Day: today}
	spend := func(total uint64) {
		m.Call([]record.Validator{0})
		m.Read(0, record.Spent{Tokens: in(total)})
		m.Settle(everyone, liars)
	}
	spend(100)
	m.Turn(today + 1)
	spend(130)
	for days, want := range map[Day]Totals{
		1:  {Today: in(30), Month: in(130), Always: in(130)},
		2:  {LastMonth: in(130), Always: in(130)},
		40: {Always: in(130)},
	} {
		if got := m.On(today + days); got != want {
			t.Errorf("%d days on: got %v, want %v", days, got, want)
		}
	}
	m.Turn(today + 2)
	spend(135)
	if want := (Totals{Today: in(5), Month: in(5), LastMonth: in(130), Always: in(135)}); m.Totals != want {
		t.Errorf("in the next month: got %v, want %v", m.Totals, want)
	}
}

func TestQuestionsThatShareAHearingCountEachTokenOnce(t *testing.T) {
	var bill Bill
	bill.Call("app", 6)
	for range 5 {
		bill.Note(in(1000))
	}
	first, second := bill.Take(), bill.Take()
	bill.Call("app", 4)
	for range 5 {
		bill.Note(in(1000))
	}
	if third := bill.Take(); first != in(6000) || second != in(0) || third != in(4000) {
		t.Errorf("they took %v, %v and %v", first, second, third)
	}
}

func TestATabReportsCallsThatNoVoteCameOf(t *testing.T) {
	tab, now := NewTab(), time.Unix(1e9, 0)
	for _, hearing := range []record.HearingID{1, 1, 1, 2, 0} { // The third is still under way at the reveal.
		tab.Begin(hearing)
	}
	tab.Spend(now, 7, 1, "app", in(100))
	tab.Spend(now, 8, 1, "app", in(20)) // a repair
	tab.Spend(now, 8, 2, "app", in(500))
	tab.Spend(now, 8, 0, "", in(9)) // a probe
	records := record.Records{Reveals: []record.Reveal{{Hearing: 1}}}
	tab.Report(now, &records)
	if records.Reveals[0].Tokens != in(180) || records.Spent != nil {
		t.Errorf("at once: %+v", records)
	}
	records = record.Records{}
	tab.Report(tab.Due(), &records)
	if !slices.Equal(records.Spent, []record.Spent{{App: "app", Since: 7, Tokens: in(620)}}) || !tab.Due().IsZero() {
		t.Errorf("when due: %+v", records)
	}
}

func BenchmarkASeat(b *testing.B) {
	const seats = 25
	m, called := Meter{Day: today}, make([]record.Validator, seats)
	for b.Loop() {
		var bill Bill
		m.Call(called)
		bill.Call("app", seats)
		for i := range uint64(seats) {
			bill.Note(record.Tokens{Input: 3200 + i%2*1600, Output: 70 + i%2*35})
		}
		bill.Take()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/seats, "ns/seat")
}

func BenchmarkSettle(b *testing.B) {
	m := Meter{Day: today}
	for v := range record.Validator(validators) {
		m.Call([]record.Validator{v})
		m.Read(v, record.Spent{Tokens: record.Tokens{Input: rand.Uint64N(1e6), Output: rand.Uint64N(1e5)}})
	}
	for b.Loop() {
		m.Settle(everyone, liars)
	}
}

func TestARevealReportsWhatWasSpentBeforeItsHearingHadANumber(t *testing.T) {
	const foreseen = 1 << 63
	tab, now := NewTab(), time.Unix(1e9, 0)
	tab.Begin(foreseen)
	tab.Renumber(foreseen, 1)
	tab.Begin(1)
	tab.Spend(now, 7, foreseen, "app", in(100))
	tab.Spend(now, 7, 1, "app", in(20))
	records := record.Records{Reveals: []record.Reveal{{Hearing: 1}}}
	tab.Report(now, &records)
	if got := records.Reveals[0].Tokens; got != in(120) {
		t.Errorf("it reports %+v", got)
	}
}
