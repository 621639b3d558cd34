package hall_test

import "testing"

// Liars pass an ordinary count one time in a hundred, and this "no" bars every later claim.
func TestANoThatClosesAMarketHasASureCount(t *testing.T) {
	c := newCourt(t, 40)
	c.board(closedHours(31), closedHours(31), closedHours(31))
	c.cover("p", `name: market
params: {sites: {type: list, of: url, max: 3}}
sources: params.sites.map(s, s + "/port/kessa/latest")
prompt: When did the port of Kessa close, and for how many hours?
answer: {closed: bool, began: time, hours: number}
equivalence: {closed: exact, began: {within: 12h}, hours: {within: 2}}
award: "answer.hours > 48.0 ? 1000 : 0"
pays: once
state: {over: {type: bool, initial: false}}
settle: {pay: "state.over ? 0 : award", state: {over: "true"}}`, `{"sites": ["http://a.example", "http://b.example", "http://c.example"]}`)
	no := c.expectFinal(c.claim(), 0)
	c.board(closedHours(55), closedHours(55), closedHours(55))
	c.expectFinal(c.claim(), 0)
	if count := no.Outcome().Count; !count.Sure {
		t.Errorf("an ordinary count closed it, of %d seats", count.Seats)
	}
}
