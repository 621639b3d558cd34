# Adjusters

**A ruling is a question that comes with its answer. When it is final, it is one more loss in the ledger, and it takes all the time that its claim could have had.** [ADJUSTERS.md](../docs/ADJUSTERS.md) has the rules.

## The problem

Tried as an insurer would, a claim that ended undetermined was explained well, and there was no way to record a person's decision on it.
A first version, in 133e496a, booked a ruling to an incident at the adjuster's own date. A ruling that was misdated by four days was paid, and so was the true claim. It paid a loss that the payer had just refuted in an appeal. Its adjuster could not be removed, and `create` took a misspelt one.

## Which date a ruled loss has

| option | why not, or why |
|---|---|
| The adjuster's own | It pays twice, as above |
| The adjuster's own, but marked so that it gives way to a true claim | That was the first version. It needs rules for money beside the ledger's, and nothing says which true claim it should give way to |
| **All the time that the claim could have had** | Chosen. The ledger already counts such a span against every loss in it, in any order. No line of `rules/ledger` changed |

The span is the cover of all editions. With only the claim's own edition, a loss from before a `keep` could be paid under the old edition, and again by a ruling under the new one.
A claim's own date narrows the span only if a sure count found it. An ordinary count may be the liars', and an exact date that pays nothing needs no more.

The price is that an undated ruling is not paid beside the policy's other losses. Both sides can sign a date for that.

**A wrong guess.** At first each claim took exactly one ruling. But a wide ruling that is paid first is `awarded`, and then blocks an earlier, separate loss for good, since nothing is left to rule on. So a signed date now lets the claim have one more.

## Which edition judges a ruled loss

After an offer, the holder gets the better of two editions for an earlier loss. At first a ruling had only its claim's edition, which was [RULED1](bugs/RULED1-a-ruling-under-a-meaner-offer.md). Only the last of these options was built.

| option | why not, or why |
|---|---|
| The old edition pays only if both sides sign a date | That was the bug: the payer need not sign |
| The old edition judges the part of the span that lies before the move | If the adjuster has misdated a later loss, the true claim lies outside that part, and both are paid |
| The network repeats the ruling under the old edition, as it does a claim | One ruling has two results, which the payer must both appeal. The second is left `unresolved`, since the ledger cannot tell that two wide spans are one loss |
| The adjuster's answer is valued under every edition | An offer can change the question. A wind speed in km/h would be read as one in knots, or one port's closure as another's |
| **One ruling, under the best of the editions that ask the same question. The claim is asked under any other** | Chosen. An offer that changes the prompt or the sources costs a second ruling. That second claim has no signed date, even if the first had one |

The adjuster's date thus chooses among editions, though it does not choose the span. A loss that is misdated to before an offer can get the old edition's sum. It cannot be told from a loss that truly began then.
At most eight earlier editions are tried when a ruling is taken, since each must be bound afresh. The claim is asked under the rest.

**Wrong guesses.** The old edition has no params for the changes that came after its move. At first it went on with the last that it had, even if those had been replaced before their time. The hindsight rule `offered` found that. It now goes on with those that were in force.
The rule `misdated` first held the total to a life in which later amendments applied, and 2 of 600 crowded lives broke it. An old edition keeps its params, so a loss that is misdated into it escapes those amendments too. That rule now leaves out changes of the payout and the threshold.

## How the hall knows that a claim was unresolved

It forgets a question when that ends.

| option | why not, or why |
|---|---|
| The ruling brings the claim's sealed result | The hall would have to check a threshold signature and a Merkle path |
| A row for each such claim, but only on policies that have an adjuster | The first unresolved claim is what makes the sides look for one |
| A row with the claim's args, which the books copy into the ruling | Up to 8 KiB that nobody pays for. The result's args would differ from those that were signed, so three SDKs' verifiers would change |
| **A row of one size, with a mark of the args. The ruling repeats them** | Chosen. It is deleted after a year |

A market is asked many times too early, so those claims get a row only if there is an adjuster. Any other question pays for one look at its notes, and one search of its args for `@ruling`.

## Appeals

The first version counted an appeal against the ruling as it would against any answer, and then made exceptions for silence. Now the appeal is counted as a first hearing that must be sure, and one function then says whether what it found leaves room for the ruling.
A vague report with the same award leaves it. Otherwise a payer could undo a signed date by appealing, and have the same vague pages read again.

What that gives up: such an appeal has no hold for a link that is down, since a hold is defined by the answer that it could fall back on.

## Refuted losses

The kernel already keeps each policy's verdicts, to review twins. A ruling is held against them when it is taken, and again when it is settled. It gets no review, since the sites that would bear it out are what is missing.
When a ruling itself falls, its verdict has the adjuster's own date, and the one that the validators found. With the whole span, it would have had every open claim on the policy reviewed, and barred every later ruling.

## What was run

| what | result |
|---|---|
| Two rulings that misdate one loss each way, and its true claim, in all six orders, one at a time and in flight together | Each paid the loss once |
| The hindsight rule `ruled`: every loss that is owed is ruled on several times, misdated by up to 400 hours. 600 plain lives and 600 crowded ones | No total differed from that of the same life with no adjuster |
| The rules `offered` and `misdated`, in which the payer offers a mean edition. With true dates and the sites gone, rulings must bring no less than with no offer, and no more than validators would find. With wrong dates, they must never be paid beside the true claim | `offered` broke in 13 of the first 5,000 plain lives. The three that were shown had the fault with replaced params, or a `keep` that the test made only in one of its plays. Once both were mended, all three rules held on 4,000 new lives of each kind, and `offered` on 15,000 more |
