package accounts

import (
	"bytes"
	"math"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// An incident that is claimed late would have changed what later ones were paid: it might have met a deductible that
// they bore in its place. Nothing but a template's own settle can say by how much. So the outcomes under each amended
// limit are kept, and a claim under an earlier one has them settled again, as if it had come first.
//
// Under a lowered limit, what was paid can part for good from what would have been in order. So each tab has both
// states. An outcome's own terms read the first, and a replay starts from the second. The outcome earns what its
// own terms give, or what brings its period's total up to that in order, whichever is more.

const (
	leastReplayWork = 250 * time.Microsecond // for one outcome
	maxReplayWork   = time.Second            // at a time
)

// An outcome is all that settle reads of one, but the state.
type outcome struct {
	_            struct{} `cbor:",toarray"`
	Terms        int      // the revision that judged it
	Unix         int64
	Args, Answer []byte
	Due          int64
}

func outcomesOf(contract string, tab int) []byte {
	return appendTime(outcomeSection.key(contract), int64(tab))
}

// keepsOutcomes reports whether a tab's may have to be settled again. The first of a period has nothing before it, but for its own in a [rerun].
func (c *Contract) keepsOutcomes(tab int) bool {
	return c.History[tab].Kind == record.Amend || c.History[tab].Behind
}

// keepOutcome adds one to a tab's. Their price only grows, so it keeps them in order.
func (b *Books) keepOutcome(c *Contract, tab int, ask *Ask, answer contract.Answer, terms int, due int64) {
	r, template := &c.History[tab], ask.Case.Template()
	o := outcome{Terms: terms, Unix: ask.Unix, Args: ask.Args, Answer: answer.JSON(), Due: due}
	b.put(appendTime(outcomesOf(c.ID, tab), int64(r.Replay)), o)
	weight := contract.Weight(o.Args) + contract.Weight(o.Answer) + 2*template.StateSize()
	ruling := template.Work.Question + ask.Case.ExtraWork([]contract.Answer{answer})
	r.Replay += leastReplayWork + 2*ruling + time.Duration(weight)*byteWork
}

// replayWork is the price of settling the outcomes of some tabs again.
func (c *Contract) replayWork(holders []int) (work time.Duration) {
	for _, i := range holders {
		work += c.History[i].Replay
	}
	return work
}

// payReplay charges for settling outcomes again as a late claim becomes final. Any number of those may be in
// flight, and none can be refused or made to wait. So it reports false if the work must be left to a [rerun].
func (b *Books) payReplay(ask *Ask, work time.Duration) bool {
	debt := &b.shareOf(b.Payer(ask)).Replaying
	if work > maxReplayWork || replaying.exhausted(*debt, b.Now.Clock) {
		return false
	}
	*debt = replaying.charge(*debt, b.Now.Clock, work)
	return true
}

// replay returns how one tab and the later ones of its period would stand in order.
func (b *Books) replay(c *Contract, template *contract.Template, first replayed, later []int) []replayed {
	tabs := []replayed{first}
	for i, tab := range later {
		t := replayed{Tab: tab, State: tabs[i].State}
		b.replayUpTo(c, template, &t, c.History[tab].Replay)
		tabs = append(tabs, t)
	}
	return tabs
}

// gains returns how much more their period would have been paid in order, up to each of its last tabs.
func (c *Contract) gains(tabs []replayed) (gains []int64) {
	gain := c.shortBefore(tabs[0].Tab)
	for _, t := range tabs {
		gain = plus(gain, c.short(t))
		gains = append(gains, gain)
	}
	return gains
}

// short is how much more a tab's own incidents would have had in order.
func (c *Contract) short(t replayed) int64 {
	r := &c.History[t.Tab]
	return plus(r.Short, t.Earned-r.Earned)
}

// shortBefore is that for all the earlier tabs of a period.
func (c *Contract) shortBefore(tab int) (short int64) {
	for _, i := range c.tabs(tab) {
		if i < tab {
			short = plus(short, c.History[i].Short)
		}
	}
	return short
}

// standing returns how a tab, which may be a new one, stood in order when that was last worked out.
func (c *Contract) standing(tab int) replayed {
	r, holder := &c.History[tab], &c.History[c.tabOf(tab)]
	t := replayed{Tab: tab, Done: r.Replay, State: holder.InOrder, Earned: r.Earned}
	if t.State == nil {
		t.State = holder.State
	}
	return t
}

// stand gives a tab both of its states, after its own incidents have been paid so much more. It reports whether anything has changed.
func (c *Contract) stand(state []byte, paid int64, t replayed) (changed bool) {
	r, was := &c.History[t.Tab], c.History[t.Tab]
	r.State, r.InOrder, r.Short = state, t.State, plus(c.short(t), -paid)
	if bytes.Equal(r.InOrder, r.State) {
		r.InOrder = nil
	}
	if c.keepsOutcomes(t.Tab) {
		r.Earned = t.Earned
	}
	return !bytes.Equal(r.State, was.State) || !bytes.Equal(r.InOrder, was.InOrder) || r.Short != was.Short || r.Earned != was.Earned
}

// replayed is what a tab's outcomes come to when they are settled again, as far as they have been.
type replayed struct {
	_      struct{} `cbor:",toarray"`
	Tab    int
	Done   time.Duration // of their price
	State  []byte
	Earned int64
}

// after returns how a tab stands after one more outcome.
func (t replayed) after(state []byte, paid int64) replayed {
	t.State, t.Earned = state, plus(t.Earned, paid)
	return t
}

func (b *Books) replayUpTo(c *Contract, template *contract.Template, t *replayed, until time.Duration) {
	for key, row := range shelving.Under(b.host.Shelf, outcomesOf(c.ID, t.Tab), appendTime(nil, int64(t.Done))) {
		if at, _ := cutTime(key); time.Duration(at) >= until {
			break
		}
		o := shelving.Decode[outcome](row)
		if next, paid, err := o.settle(c.termsOf(template, o.Terms), t.State); err == nil { // or it would have been undetermined
			*t = t.after(next, paid)
		}
	}
	t.Done = until
}

func (o *outcome) settle(terms *contract.Terms, state []byte) (next []byte, paid int64, err error) {
	asCase, err := contract.Cover{{Terms: terms}}.Ask(o.Args, time.UnixMilli(o.Unix))
	if err != nil {
		return nil, 0, err
	}
	answer, err := terms.Template().ParseResult(o.Answer)
	if err != nil {
		return nil, 0, err
	}
	return asCase.Settle(state, answer, o.Due)
}

// A rerun is a replay that was put off. Each new question on the policy pays for a part of it in advance, and what it finds is arrears.
type rerun struct {
	_     struct{}   `cbor:",toarray"`
	Start replayed   // the earliest tab that has had a late outcome, as it stood in order before that
	Tabs  []replayed // from that one on, as far as it has got
	Again bool       // another must follow it
}

func rerunOf(contract string, period int) []byte {
	return appendTime(rerunSection.key(contract), int64(period))
}

// fallBehind notes that a tab, which stands so in order, is to have an outcome for which later ones have not been settled
// again. One that is paid nothing lets a rerun go on, since a payer can have any number of those.
// The states that the rerun has already taken past that tab will be adopted, so they are given the outcome.
func (b *Books) fallBehind(c *Contract, start replayed, paid int64, give func(states []*[]byte)) {
	tab, run := start.Tab, &rerun{Start: start}
	key := rerunOf(c.ID, c.tabs(tab)[0])
	if c.period(tab).Behind {
		if earlier := shelving.Decode[rerun](b.host.Shelf.Get(key)); earlier.Start.Tab <= tab {
			run = earlier
		}
	}
	if paid > 0 {
		run.Tabs = nil
	}
	give(run.past(tab))
	c.period(tab).Behind, run.Again = true, len(run.Tabs) > 0
	b.put(key, run)
}

// past returns the states that should have a tab's next outcome, if the rerun will not come to it by itself.
func (r *rerun) past(tab int) (states []*[]byte) {
	for i := range r.Tabs {
		if r.Tabs[i].Tab >= tab && r.Tabs[len(r.Tabs)-1].Tab > tab {
			states = append(states, &r.Tabs[i].State)
		}
	}
	return states
}

// periodBehind returns the first revision of a period that has a rerun. Several take turns.
func (c *Contract) periodBehind() (period int, ok bool) {
	var periods []int
	for i := range c.History {
		if c.History[i].Behind {
			periods = append(periods, i)
		}
	}
	if periods == nil {
		return 0, false
	}
	return periods[c.Questions%uint64(len(periods))], true
}

// catchUp goes on with a period's rerun, for as long as one question has paid for. The contract must be the caller's own copy.
func (b *Books) catchUp(c *Contract, template *contract.Template, period int) {
	key := rerunOf(c.ID, period)
	run, left := shelving.Decode[rerun](b.host.Shelf.Get(key)), maxReplayWork
	if len(run.Tabs) == 0 {
		run.Tabs = []replayed{run.Start}
	}
	for _, tab := range c.tabs(period) {
		if last := run.Tabs[len(run.Tabs)-1]; tab < last.Tab {
			continue
		} else if tab > last.Tab {
			run.Tabs = append(run.Tabs, replayed{Tab: tab, State: last.State})
		}
		t := &run.Tabs[len(run.Tabs)-1]
		work := min(c.History[tab].Replay-t.Done, left)
		b.replayUpTo(c, template, t, t.Done+work)
		if left -= work; t.Done < c.History[tab].Replay {
			b.put(key, run)
			return
		}
	}
	c.adopt(run.Tabs)
	if c.History[period].Behind = run.Again; run.Again {
		b.put(key, rerun{Start: run.Start})
	} else {
		b.host.Shelf.Delete(key)
	}
	b.store(c)
	b.reconsider(c, b.Now.Unix)
}

// adopt takes how some tabs would stand in order. They do then stand so, unless their period would have been paid less.
func (c *Contract) adopt(tabs []replayed) {
	gains, paid := c.gains(tabs), int64(0)
	gain := gains[len(gains)-1]
	for i, t := range tabs {
		if gain < 0 {
			c.stand(c.History[t.Tab].State, 0, t)
			continue
		}
		c.stand(t.State, plus(gains[i], -paid), t)
		paid = gains[i]
	}
	*c.arrears() = plus(*c.arrears(), max(gain, 0))
}

// plus adds two amounts, and stops at the ends of their range.
func plus(a, b int64) int64 {
	if b < 0 {
		return max(a, math.MinInt64-b) + b
	}
	return min(a, math.MaxInt64-b) + b
}
