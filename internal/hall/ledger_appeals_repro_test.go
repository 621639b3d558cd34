package hall_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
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

// One seat's explanation is copied into every question on its hearing, and nobody is charged for the copies.
func TestOneExplanationIsKeptOnceForEveryQuestionThatSharesIt(t *testing.T) {
	known.Bug(t, "Y3")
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
				l.step()
			}
			for l.hall.Census().Pending > 0 {
				l.step()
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
