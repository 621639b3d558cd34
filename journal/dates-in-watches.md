# Dates in watches and sweeps

Without an `incident`, cover goes by the time of asking. Sweeps and watches open their claims when there is room, and a watch checked only on its schedule. So a pause denied 7,000 of 8,000 owed claims, and a daily watch lost whatever happened in its last day. These options were weighed by reading the code. Only the chosen ones were built.

## Where a claim's date is kept

| option | why, or why not |
|---|---|
| A new field in the sealed question | Every reader of `asked_at` would need to know of it: rulings, retries, dossiers and three SDKs. |
| An arg, as a ruling has | It would show in the claim's args, and anybody could send it. |
| **The date in the question's own moment of asking** | Chosen. That moment has a height, a clock and a date, and the date already came from another block. Draws and patience go by the other two. No format changes. |

A sweep has the date of the block that carries it, and a claim by hand that of the next. So a faulty proposer can date a sweep a few seconds early. The next block's date would put a pause between the two back into play, and only a policy's owner can sweep.

A watch backdates only the first claim on each finding. A finding can be months old when a policy joins or is amended, and a claim with that date would be judged by old terms on today's pages.

## The last look

The last check begins at the end of cover. One that began earlier would miss the last moments, and would not help after a pause.

The policy stays in its watch until that check has answered, while other policies keep the checks coming. So it must not be paid for what a later check finds. Each finding notes the last check that had yet to see it, and counts only if that began within the cover. While a pass is under way, a new finding inherits that time, or a river that went on rising would cost the end of a large book its claims.

A pass over the whole watch after each last check would have read every policy whenever one ended. Each policy is reviewed by itself instead, after waits that double. At first those had no bound, and a test showed the hour's limit running to over 90 minutes. They now stop at five minutes.

## What a policy remembers

The simplest cure for a move that forgets a finding was to bar the claim on silence after any move. That would leave a policy unpaid once it had been corrected to name another ship. To compare the prompts instead would pay wrongly after a change of wording. So the report is dropped only if a param or an arg that says what is asked about has another value. In doubt the watch does not claim, since a claim can still be made by hand and a payment cannot be undone.
