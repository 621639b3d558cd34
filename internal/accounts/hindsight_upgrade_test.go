package accounts_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// upgrade puts the policy in new books, which know of its past only what its results say.
func (p *play) upgrade() {
	c, now := p.books.Peek("p"), p.now
	carried := &stream.Policy{ID: c.ID, Template: c.Template, Owner: c.Owner, Askers: c.Askers, Waiting: c.Waiting, Results: p.results}
	for _, r := range c.History {
		carried.History = append(carried.History, stream.Revision{Kind: r.Kind, At: r.At, From: r.From, Until: r.Until, Params: r.Params, State: r.State, Paid: r.Paid})
	}
	for _, m := range c.Moves {
		carried.Moves = append(carried.Moves, stream.Move{
			At: m.At, From: m.From, Earlier: string(m.Earlier), Template: m.Template, Params: m.Params, Later: m.Later, Agreed: true, Notice: m.Notice,
		})
	}
	keys := p.keys
	p.publish()
	p.keys, p.now = keys, now
	p.books.LoadHead(stream.Head{Now: stream.Moment{Height: now.Height, Clock: now.Clock, Unix: now.Unix}})
	if err := p.books.Load(carried); err != nil {
		p.t.Fatal(err)
	}
	p.say("the upgrade leaves a balance of %d", p.books.Peek("p").Balance())
}

// A replay of a policy's results must give it the ledger that it had, as far as any claim can tell.
func TestHindsightOfAnUpgrade(t *testing.T) {
	known.Long(t)
	known.Long(t)
	rules := map[string]func(testing.TB, life) string{"replay": func(t testing.TB, l life) string {
		if l.Pays != "" {
			return ""
		}
		p := l.play(t, diligently)
		if p.books.Peek("p") == nil {
			return ""
		}
		paid := p.paid
		p.upgrade()
		balance := p.books.Peek("p").Balance()
		p.claimAll(true)
		if balance != 0 || p.paid != paid {
			return fmt.Sprintf("  it paid %d, and after the upgrade %d more:\n%s", paid, p.paid-paid, strings.Join(p.log, "\n"))
		}
		return ""
	}}
	for name, draw := range map[string]func(int) life{"plain": randomLife, "crowded": crowdedLife, "vague": withVagueSpans(crowdedLife)} {
		t.Run(name, func(t *testing.T) { holdTo(t, rules, draw) })
	}
}
