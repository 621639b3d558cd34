# Watches and the ledger

**Decision.** A watch claims every awarded loss that its policy's ledger lacks, even one that pays nothing yet. Where a source gives only its greatest loss, the watch asks about each stretch between the losses that it knows.
Templates and moves that the ledger cannot pay rightly are refused.

## The problem

A watch used to claim only what would bring money. To know that, it had to foresee each step of the accounting of incidents: which event a claim would join, and whether that would free a limit or shed a deductible.
Twelve of 68 bugs in payments were in watches (model-labelled), and [LIFE7](bugs/LIFE7-repeated-claims-add-to-a-watch.md) could not be mended that way.

Under the ledger, "only what pays" is simply wrong. Take equal losses at hours 60 and 120, and then a late report of one at hour 0. The one at hour 120 paid nothing when it was reported, and is needed once the third is found. By then its report may be gone.
When the ledger was first spliced into the books with the old watches, the two `watch` rules of the hindsight tests failed in 3 and in 236 of 3,000 lives.

## What a watch claims

| option | result |
|---|---|
| What would pay now | Pays 100 of 200 in the story above (`TestAWatchClaimsALossThatPaysNothingYet`) |
| Whatever the ledger lacks, to the second | Not built. Two hearings date one loss a little differently, so a claim would seldom put the watch's own finding into the ledger |
| Whatever it lacks, give or take the tolerance on the beginning | Passed both `watch` rules on 500 lives each. A stricter trial, of 1,000 ordinary lives after which every loss is claimed by hand, found 6 with a miss |
| **The same, but a known loss stands for another only if it is apart from all that the other is apart from** | Chosen. See the last section for what the stricter trial then gave |

The third option was a wrong guess. With a tolerance of 12 hours, a known loss at hour 71 stood for one at hour 80, which is apart from the loss at hour 0 and would be paid.

A watch goes by an *outlook*: the ledger with the accepted answers supposed final, since a window can outlast the reports. A party's answer is entered as worth nothing. It lends its terms and marks a place, but spares the watch no claim, since that party need not defend it.

## Looking behind a finding

The old watch asked only outside the hours of a paid incident. That misses two lesser losses which are each within the hours of the greatest, and apart from each other. Neither adds anything alone, so asking "would one more loss here pay?" misses them too.

So the time is cut at every known loss, at every change of terms, and where borrowed terms end. A round asks about each stretch, forward in time. A claim that finds a new loss sends the round back only to the start of its own stretch.
Forty aftershocks, each of which hides all that follow, took 204 claims in an hour, the repeated rounds included. To begin the round again after each discovery would take about as many as the square of their number.

**It costs claims.** In the three stories of `TestAWatchLooksBehindAStrongerShock` that pay, the first quarter of an hour has 8, 10 and 12 claims, where it had 2, 3 and 3. Nearly all find nothing. Only templates that name `from` and `before` pay that price.
We did not put off the stretches within a loss's hours until they could pay, since a weekly feed has dropped them by then.

**A heavy ledger.** To find which stretches need no claim takes work as the square of the entries nearby, and a payer can add 2,048. So that sifting stops after 200,000 steps, and the remaining stretches are all asked about. The payer gets more claims, and the holder misses nothing.

**Rests.** A watch remembers the span of all the beginnings that it has looked behind, and not only the last. So a finding that wavers between two known losses is no news, which ends [KIN3](bugs/KIN3-a-wavering-finding-never-rests.md).

## Vague findings

The end of an undated report moves whenever its page changes. Taken as a small correction, that would cost a sure hearing each time. And since a vague span overlaps a dated one, a better date was taken for noise, and had to wait for a run of checks.
Now an answer that is only vaguer than the finding is no news, and one that narrows a vague finding is heard at once. A watch looks behind a vague finding over its whole span, up to a year, and the work does not grow with that width.

## Editions

Every earlier edition now has a schedule of its own, even on the same sources, and with no bound on their number ([LEFT9](bugs/LEFT9-nine-moves-end-an-old-watch.md)). That replaced a second path, which tried the newest finding under each kept edition.
That path missed an offered edition with the same sources and a lower share.

## What is refused, and what no longer needs consent

| refused | because |
|---|---|
| A new template with `incident`, whose `settle.pay` rations by the state | The state goes by the order of the claims. Four past bugs came from this and from the next row |
| A new template with `incident` and `pays: once` | A small loss that is claimed first uses up a greater one's payout. A limit of one payout does not |
| A move that changes a begun limit, deductible or share | What is owed could fall below what was paid. In the splice, a changed share gave wrong sums in 246 of 3,000 lives |

A later version of a stored template of a refused kind may still be published. A move cannot change `pays`, so its policies could otherwise never leave a template that has a mistake, or that the rules no longer take.
For the same reason, a policy that needs a move may change its past limit, with consent.

A share is a fraction beside the deductible, and not a `settle.pay`, since the ledger takes the same share of the deductible and of each award. A line that divides and then multiplies, as `/ 1000 * 1000` does, pays in steps, and is not read as a share.

Three guards went, since no money is booked to an incident any more: consent to a template with a `settle.pay`, consent to a move with a deductible, and the bar on a tighter tolerance.

## Results

| rule of the hindsight tests | lives | that break it |
|---|---|---|
| `watch`, on crowded lives | 4,000 new | 0 |
| `watch` and `hidden`, on ordinary lives | 2,000 new for each | 0 |
| `watch_in_full`, which is the stricter trial | the 1,000 in which it had found 6 | 0 |

A last run, of 2,000 new lives for each rule, found two misses, which are now tests of their own. A finding hid a loss that came 35 days later, since the look reached only 30 days: it now reaches a year ahead.
And a finding on a day that lay partly before the cover hid a loss of the next day, so the span of such a finding is now cut at each midnight.
After those fixes, each of the four rules passed on its 1,000 usual lives and on 1,000 new ones.

Run them with `TALLYHALL_LONG=1 go test ./internal/accounts -run 'TestHindsight/(watch|hidden)' -hindsight.new -hindsight.n 2000`.

A vaguely dated loss gave no place to cut at, and so hid lesser ones. The watch now halves such a stretch: see [LIFE8](bugs/LIFE8-a-vague-loss-hides-a-lesser-one.md).
