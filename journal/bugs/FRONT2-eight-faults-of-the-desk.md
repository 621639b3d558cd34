# FRONT2 to FRONT9: eight faults of the claims desk

**Open. Found by** a tester of the desk, in Chromium, on b06ceb11. They have no tests yet, and have not been tried again since the fixes to rulings and retries. Every sum that was paid was right.

**FRONT2: the form for a ruling makes a false promise.** It says "Whatever date you give, the loss will count as having begun at any time from" the start of cover.
Give a date two days before that start. The ruling ends denied, and cannot be taken back. See also DUES6.

**FRONT3: a loss that is paid in full says "More may be owed", and keeps coming back.** Make a policy that pays 4,000, and amend it to 2,500. Rule on a claim that was too early, with a date before the amendment, which pays 2,500.
Sign that date, and rule again, which pays 1,500. The result should be awarded. It is unresolved, and returns to the adjuster's list, as does a third ruling that pays 0. The first ruling's page also blames the figure, which is exact, and not the date.

**FRONT4: a claim whose retry was paid looks untouched.** Its page says "It can be retried once there is more news", with no word of the retry, so staff would tell the customer that it is unpaid. It stays on the adjuster's list (DAILY4).
A claim that was ruled on says only "It has had a ruling". One that the adjuster denied still says "This is not a denial".

**FRONT5: the list to retry has settled claims,** under the caption "have had no retry or ruling". It held two that had been ruled on and paid in full, and three that had been paid under an earlier edition.
Their pages say "An earlier edition… may still bring a payment", above a line which shows that it has.

**FRONT6: the tab Denied lists open claims.** Move a policy with `--earlier keep`, and let the holder claim an earlier loss. The open claim is listed, counted and exported as denied, though edition 1 has awarded it 5,000.

**FRONT7: "It can be retried" is shown where it cannot be.** That is on unresolved rulings, on unresolved one-offs, and on a claim that is too early and still open. The last also lacks its "not final".

**FRONT8: an adjuster's Claims page looks empty.** Its tab To rule on says "No claim matches" while seven await a ruling, until the filter Paid by is changed.

**FRONT9: smaller faults.**
- In the form for a ruling, Began is marked as optional, but a closure without it is refused. The error suggests a form of date that the picker cannot take.
- Retries and rulings are titled with a 32-digit id, and never show the customer's claim number.
- An appeal whose reason is only spaces is filed, and uses up an appeal.
- An open claim says "Awarded 5,000 so far" when the limit is 3,000, or when the loss has been paid already.
- A one-off that is answered "no" is under Denied, with the badge "Answered".
