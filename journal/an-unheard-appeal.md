# An appeal that nobody could hear

**Problem.** [An independent review](promises-under-faults.md) had a claim accepted, corrected the report, and appealed as the payer. All sites then hung for longer
than the patience. The appeal lapsed, and the sure answer was paid. A fault had cost the answer, which promise 8 denies.

The rule was that an appeal with no count leaves a sure answer standing. It was there so that a third who play dead cannot void a valid claim.
But it took silence for agreement, which no other rule does.

| option | what is wrong with it |
|---|---|
| A lapsed appeal is not spent, and its window opens again | An appellant whose sources never come back holds the contract for ever, and the rounds have no bound. One who misses the new window still pays. |
| Patience counts only time in which enough validators could work | A site that is gone for good stops the clock for good, and promise 3 holds all later claims behind it. It needs an end, and the end is this same choice. |
| Any appeal that a fault ends leaves the question undetermined | A third who play dead, with a tenth of the honest mistaken, void a right answer. |
| **A sure answer stands only if the appeal's own hearing bore it out** | Chosen. The others were rejected by reasoning, and not built. |

"Bore it out" means that so many seats agree with it that no other could reach the last bar: 161 of 400. If the hearing ended early as a split, it is over two fifths of those who answered.

- **Liars gain nothing by staying away.** If under 161 give the award, then the others and the missing are 240, and the liars could have voted with them instead. On a clear claim about 260 give it.
- **It is in the certificate.** The rule reads only the votes, so `tallyhall verify` checks it, and no steering can have a corrected answer paid by giving up early.
- **It mends a second case.** If the sources were corrected and validators split on the new number, the old answer used to be paid although nobody gave it.

**What it opened.** An appellant may add links, and a link that hangs made its site unavailable. That used to buy a payer only a delay. Now it would have voided
the claim, so in an appeal a link that cannot be read is passed over.

**Still open.** The same goes for an article that an earlier hearing cited. If it has left the feed, was corrected in place, and is down just when the appeal reads it, the old answer stands and is paid.
An independent review staged that. The cure that we would try next is to tell cited addresses from added ones, and to wait for a cited one only where the seat would otherwise find nothing at all.

**What it missed.** At first a seat bore an answer out if it gave the same award, so that a story whose number was moving would keep its answer. A later review on seven real
validators had one closure paid twice that way. A report had dated it five days late, the sites corrected that, and the payer appealed while four models were down. The other three gave the old date
with the same award, and were counted for the false one. We added the incident's beginning to the rule. The next review did the same with a number of days that the settlement reads, and with the winner of a market.
We had mended the case and not the principle. A seat now bears an answer out only if it agrees with it, in the one sense that every count uses. On `story` and `worst` at 100 validators no more claims ended undetermined than before.

**The price.** A right answer that is appealed during an outage of over 60% of the validators, which then outlasts the patience, ends undetermined with the cause `fault`. So would a new question.
It can be asked again, and a watch does that itself. A payment cannot be taken back.

**Tests.** `TestNoOutageHasACorrectedAnswerPaid` paid in all three of its outages before. `TestAttackMakingAnAppealLapse` pays a right answer under six kinds of lying, with a quarter of
the honest mistaken. The kernel's oracle states the rule again, and the old rule is now a planted fault.
