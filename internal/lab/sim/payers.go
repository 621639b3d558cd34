package sim

import (
	"encoding/json"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	lotSize    = 200
	lotsAtOnce = 64

	// timeToLoad is the first guess at what each watched policy adds to the time before the scenario starts.
	timeToLoad = 120 * time.Microsecond
)

// payers load the watched policies, and receive their claims. A watch begins its checks at once, so
// unlike the other policies these are loaded while the validators run, before the scenario starts.
type payers struct {
	unsent   []*traffic.Lot
	sent     map[record.Digest]bool // and not yet answered
	loaded   int                    // lots
	refusal  error
	vetLot   func(*record.Request) *accounts.Refusal
	receipts map[string]*report.Receipts // by payer
}

func (s *stage) creation(lot *traffic.Lot) record.Request {
	body, _ := json.Marshal(s.traffic.Requests(lot)) // The lab's own policies always encode.
	return record.Request{Kind: record.Create, App: lot.Owner, Subject: lot.Template, Body: body}
}

func (cs *clients) beginLoading(lots []*traffic.Lot, vet func(*record.Request) *accounts.Refusal) {
	cs.payers = payers{unsent: lots, sent: map[record.Digest]bool{}, vetLot: vet, receipts: map[string]*report.Receipts{}}
	for _, name := range traffic.Payers(cs.scenario) {
		cs.payers.receipts[name] = report.NewReceipts(cs.traffic, name, cs.scenario.Duration+cs.scenario.Drain)
	}
	for range min(len(lots), lotsAtOnce) {
		cs.after(2*cs.timetable.delay, cs.loadNext)
	}
}

func (cs *clients) loadNext() {
	if p := &cs.payers; len(p.unsent) > 0 {
		request := cs.creation(p.unsent[0])
		p.unsent, p.sent[request.Digest()] = p.unsent[1:], true
		cs.load(request, request.Digest())
	}
}

// load sends a request again and again, until it is answered.
func (cs *clients) load(request record.Request, digest record.Digest) {
	if !cs.payers.sent[digest] {
		return
	}
	again := func() { cs.load(request, digest) }
	if refusal := cs.payers.vetLot(&request); refusal != nil && refusal.Code == accounts.Full {
		cs.after(time.Second, again)
		return
	}
	cs.carry(cs.draw().Below(len(cs.cast)), request)
	cs.after(cs.hold(), again)
}

// onLoaded ignores a reply to any other request.
func (cs *clients) onLoaded(reply accounts.Reply) {
	switch p := &cs.payers; {
	case !p.sent[reply.Request]:
	case reply.Refusal == nil:
		delete(p.sent, reply.Request)
		p.loaded++
		cs.after(0, cs.loadNext)
	case reply.Refusal.Code != accounts.Full:
		p.refusal = reply.Refusal
	}
}

// lotsLeft counts those that are not yet loaded.
func (p *payers) lotsLeft() int { return len(p.unsent) + len(p.sent) }

// deliver gives a payer the result of a watch's claim, as soon as it can be proved.
func (cs *clients) deliver(q *certificate.Question, height uint64) {
	if !cs.traffic.IsWatched(q.Contract) {
		return
	}
	if cs.traffic.Audited(q.Contract) {
		cs.ended = append(cs.ended, dossier{record: q})
	}
	var c claim
	c.follow(q, cs.now)
	event, receipts := c.shown, cs.payers.receipts[q.Owner]
	event.Op, event.Question, event.Contract, event.Node = check.Receive, q.ID.String(), q.Contract, check.AnyNode
	cs.unproved = append(cs.unproved, unproved{height, func() {
		event.Got = cs.now
		cs.events = append(cs.events, event)
		receipts.Add(event)
	}})
}

func (p *payers) tallies() (all []report.Watches) {
	for _, receipts := range p.receipts {
		all = append(all, receipts.Tally())
	}
	return all
}

func (p *payers) paidInFull() bool {
	for _, receipts := range p.receipts {
		if receipts.Tally().Missed > 0 {
			return false
		}
	}
	return true
}
