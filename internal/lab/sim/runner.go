package sim

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	fetchLimit = 5 * time.Second      // a real runner's default
	refusal    = 5 * time.Millisecond // how long a server takes to say no
)

var errFailed = errors.New("the server failed")

// A result is how a fetch or a call will turn out.
type result struct {
	fetch *judge.Fetch
	page  *source.Page

	chore    *judge.Chore
	foreseen *kernel.Duty

	call  *judge.Call
	reply *judge.Reply
	took  time.Duration
	ends  time.Duration // if it holds a slot

	err error
}

// served counts a validator's work where it is served.
type served struct {
	fetches, calls, pages, busy uint64
	slotTime                    time.Duration
}

func (s *served) add(more served) {
	s.fetches, s.calls, s.pages = s.fetches+more.fetches, s.calls+more.calls, s.pages+more.pages
	s.busy, s.slotTime = s.busy+more.busy, s.slotTime+more.slotTime
}

func (v *validator) deliver(r result) {
	if r.took > 0 && v.calls[r.call] != r.ends { // It was cancelled.
		return
	}
	delete(v.calls, r.call)
	if r.err == judge.ErrSlow {
		v.timeout.Expired(r.took)
	} else if r.took > 0 {
		v.timeout.Replied(r.took)
	}
	switch now := epoch.Add(v.now); {
	case r.fetch != nil:
		v.judge.OnFetched(now, r.fetch, r.page)
	case r.foreseen != nil:
		v.judge.OnForeseen(now, []kernel.Duty{*r.foreseen})
	case r.chore != nil:
		v.judge.OnDone(now, r.chore)
	case r.err != nil:
		v.judge.OnAnswered(now, r.call, judge.Reply{}, r.err)
	default:
		v.judge.OnAnswered(now, r.call, *r.reply, nil)
	}
}

func (v *validator) fetch(f *judge.Fetch) {
	page, _ := world.ParseURL(f.URL)
	wait, granted := v.turnAt(page.Site)
	sent := v.now + wait
	if !granted {
		putOff := source.Failed(f.URL, source.AskedToWait, "")
		putOff.NoTurn, putOff.RetryAt = true, epoch.Add(sent)
		v.results.add(sent, result{fetch: f, page: &putOff})
		return
	}
	v.served.fetches++
	got, r := v.world.Fetch(v.self, page, sent, v.draw()), result{fetch: f}
	switch {
	case got.Failed || got.Latency > fetchLimit:
		r.page = new(source.Failed(f.URL, source.Unreachable, ""))
	case got.Facts.Status == world.Missing:
		r.page = &source.Page{URL: f.URL, Outcome: source.Missing}
	default:
		r.page = v.pages.get([2]string{f.URL, write(f.URL, &got.Facts)}, func(seen [2]string) *source.Page {
			return &source.Page{URL: seen[0], Outcome: source.Read, Text: seen[1]}
		})
	}
	ended := sent + min(got.Latency, fetchLimit)
	if r.page.Outcome == source.Read && v.scenario.Web.Sheets > 0 {
		r.page, ended = v.withSheets(f, page.Site, *r.page, ended)
	}
	v.results.add(ended, r)
}

func (v *validator) call(c *judge.Call) {
	r := result{call: c}
	switch {
	case v.world.ModelDown(v.self, v.now):
		v.served.calls++
		v.results.add(v.now+refusal, result{call: c, err: errFailed})
		return
	case len(v.calls) >= v.scenario.Models.Slots, !v.quota.Take(v.now, v.scenario.Models.PerMinute):
		v.served.busy++
		v.results.add(v.now+refusal, result{call: c, err: judge.ErrBusy})
		return
	}

	var latency time.Duration
	var flaw world.Flaw
	r.reply, latency, flaw = v.ask(c)
	r.took = min(latency, v.timeout.Limit())
	switch {
	case latency > r.took:
		latency, r.err = r.took, judge.ErrSlow
	case flaw == world.ServerError:
		r.err = errFailed
	case flaw == world.CutOff || r.reply == nil: // a runner finds an answer that is wrapped in prose
		r.err = judge.ErrMalformed
	}
	r.ends = v.now + latency
	v.calls[c] = r.ends
	v.served.add(served{calls: 1, pages: bit(c.Reads()), slotTime: latency})
	v.results.add(r.ends, r)
}

// cancel frees a call's slot, as the stub models do.
func (v *validator) cancel(c *judge.Call) {
	if ends, holdsSlot := v.calls[c]; holdsSlot {
		delete(v.calls, c)
		v.served.slotTime -= max(ends-v.now, 0)
		v.results.add(v.now+refusal, result{call: c, err: context.Canceled})
	}
}

// ask returns the model's reply, or nil if the contract cannot read it.
func (v *validator) ask(c *judge.Call) (*judge.Reply, time.Duration, world.Flaw) {
	stub := v.world.Model(v.self)
	if !c.Reads() {
		verdict := stub.SameCause(v.draw(), c.Judgment.Proposed, c.Judgment.Own)
		return &judge.Reply{Yes: verdict.Same}, verdict.Latency, verdict.Flaw
	}
	facts := read(c.Page)
	reading := stub.Read(v.draw(), facts)
	reading.Obey(c.Prompt)
	if reading.Answer.Inconclusive != "" {
		return &judge.Reply{Answer: contract.NothingReported}, reading.Latency, reading.Flaw
	}
	// A runner refuses a report that has no passage, and a page without news offers none.
	if facts.Status != world.Reported && facts.Status != world.Ambiguous {
		return nil, reading.Latency, reading.Flaw
	}
	if reading.Answer.Identity.Dating != world.ByMinute {
		return roughlyDated(c, reading.Answer), reading.Latency, reading.Flaw
	}
	answer := v.answers.get(reading.Answer, func(said world.Answer) contract.Answer {
		parsed, _ := c.Template.ParseAnswer(said.JSON()) // The zero answer says that it failed. Each section has one template.
		return parsed
	})
	if answer.IsZero() {
		return nil, reading.Latency, reading.Flaw
	}
	return &judge.Reply{Answer: answer, Passage: c.Page.Text}, reading.Latency, reading.Flaw
}

// roughlyDated returns what a runner makes of an answer that gives no moment, on a page that states no last change.
func roughlyDated(c *judge.Call, said world.Answer) *judge.Reply {
	var fields map[string]json.RawMessage
	json.Unmarshal(said.JSON(), &fields) // The world's answers are JSON.
	maps.DeleteFunc(fields, func(name string, value json.RawMessage) bool { return name == "notice" || string(value) == "null" })
	dates := c.Template.ReadDates(c.Zone, c.Page.Text, c.Today.Add(24*time.Hour-time.Second), fields)
	stated, _ := json.Marshal(fields) // They were decoded from JSON.
	maps.Copy(fields, dates.Vague)
	whole, _ := json.Marshal(fields)
	answer, err := c.Template.ParseAnswer(whole)
	switch {
	case err != nil:
		return nil
	case dates.Vague == nil:
		return &judge.Reply{Answer: answer, Passage: c.Page.Text}
	}
	return &judge.Reply{Answer: contract.NothingReported, Partial: string(stated), Vague: answer, Passage: c.Page.Text}
}
