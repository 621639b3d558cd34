# M49: a result can pay more than its award, and a repeated claim can bring arrears

**Fixed.**

**Found by** an independent review of the fix of M44.

**How it showed.** An independent review found that the fix of [M44](M44-arrears-with-no-result.md) breaks two promises to the letter. `paid` was to be a part of `award`, and a repeated claim was to pay nothing.
A deductible is raised from 5,000 to 9,000. Closures A and B before that, and C after it, are worth 4,000 each. Claimed in the order C, A, B, they are paid 0, 0 and 6,000.

**Cause.** C and A alone are under both deductibles, and B may never be claimed, so they must get 0. With B, 6,000 is due, and B's may be the last result that the policy ever has.
So either that result passes its award, or money that is owed can stay unpaid, or the amendment is refused. The last was tried, and undone ([M26](M26-raised-deductible.md)).

**What is mended.** A repeat used to be the usual way to get the rest. It now pays only where arrears were left, in the two ways that M44 lists. To forbid that too would leave them unpaid wherever the pages show nothing but that incident.
Nothing is paid without a sure count, and the policy as a whole is paid no sum twice.

**Tests.** `TestALateClaimIsPaidNoMoreThanItsAward` and `TestARepeatedClaimPaysNothingThoughArrearsAreOwed`, in `internal/hall`. Both are expected to fail.

**Cost.** Such a result always has the note `paid_arrears`. Its record does not bound its payment, so only the seal vouches for that. A policy whose limits were never amended is not affected. The outside check amends no limit, so it never sees this.

## What `Verify` can bound

`Verify` holds a result to its award unless all of these are so: it says `paid_arrears`, it is not its policy's first, a limit was amended, and `settle.pay` reads the state. At first it asked only for the amendment.
`TestVerifyHoldsAResultToItsAwardIfItCanBringNoArrears` shows the other three.

Past that, one record has no true bound for every template. Take one that pays nothing until an incident under the first terms has been claimed. That claim then brings the awards of all the later incidents, and its record is the same whatever those were.
To bound the sum takes all of the policy's results, which together never pay more than they award.

## A larger award that did not say so

An independent tester of M44's second fix found this on real nodes. A deductible of 0 is raised to 1,000. An incident before that is paid 400, and one after it 0. The first then turns out to be worth 800, and was paid 600
with the note `paid_difference` alone. The policy's total was right, but the incident had 1,000 of an award of 800, and a client could take that for a double payment.

**Cause.** The note came only if a payment passed the whole award, and not if it passed what the incident had left of that. No random history let an award grow.

**Fix.** It comes whenever a result takes its incident over its award (`accounts/pay_settle.go`). No sum changes.

**Tests.** `TestALargerAwardSaysIfItBringsArrears`. The random histories of `ledgerTotal` now claim some closures again as longer ones, and three of those tests fail without the fix.
All the random histories of deductibles hold each result, with what its incident has had, to its award, unless it says `paid_arrears` and a limit was amended. The second fix had dropped that check.

## How it ended

`payout.Settle` cannot pay more than is due. `TestNoTemplateCanPayMoreThanIsDue`, `TestADeductibleComesToTheSameInAnyOrder` and `TestVerifyWorksOutWhatWasPaid`. See [one payment](../one-payment.md).
