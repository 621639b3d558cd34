package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// ledgerReveal reveals with an explanation, if one is asked for. The stage itself never gives one.
func ledgerReveal(l *ledgerHall, d kernel.Duty, explanation *record.Explanation) conduct {
	reveal := record.Reveal{Hearing: d.Hearing, Salt: record.Salt{byte(d.To)}}
	if d.Explain {
		reveal.Explanation = explanation
	}
	l.say(0, d.To, record.Records{Reveals: []record.Reveal{reveal}})
	return conduct{answer: "withhold"} // so that the stage adds nothing
}

// With a predicate, the median tries only 16 answers. Liars who fill those cost seats, and not the claim. This passes.
func TestControlLiarsWhoFillTheMediansTriesCostOnlySeats(t *testing.T) {
	l := newLedgerHall(t, 100, func(cfg *hall.Config) { cfg.Steering.BenchShare = 0 })
	l.must("payer", record.Publish, "", fmt.Sprintf(template, "named", ", ship: text", `, ship: {predicate: 'proposed.startsWith("MV") == own.startsWith("MV") && (own.startsWith("MV") || proposed == own)'}`, everyTime))
	l.create("named", "p", `{"threshold":48}`, "")
	l.mind = func(d kernel.Duty) conduct {
		if int(d.To) < ballot.Liars(100) {
			return conduct{answer: fmt.Sprintf(`{"hours":53,"ship":"other %d"}`, d.To)}
		}
		return conduct{answer: fmt.Sprintf(`{"hours":53,"ship":"MV Kessa %d"}`, d.To)}
	}
	var late []record.Verified // The honest reveal a block after the liars.
	l.tamper = func(b *hall.Block) {
		now := late
		late = nil
		for _, batch := range b.Batches {
			if len(batch.Reveals) > 0 && int(batch.From) >= ballot.Liars(100) {
				late = append(late, batch)
			} else {
				now = append(now, batch)
			}
		}
		b.Batches = now
	}
	for i := range 30 {
		if q := l.await(l.ask("p", fmt.Sprint("i", i)), 5*time.Minute); q == nil || q.Paid != 100 {
			t.Fatalf("claim %d is %s", i, ledgerTell(q))
		}
	}
}
