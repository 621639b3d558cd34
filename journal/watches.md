# Watches: a check is a question that nobody is told about

**The problem.** Parametric insurance means that nobody files. Our only way to "check" was to ask every policy again under a fresh key: for
40,000 policies each minute, 667 results a second to keep for good, nearly all of them "no".

## What we built

A watch belongs to one application and one subject, and lives on the shelf. Its check goes through the kernel like any first answer, so it gets
the same draws, bars, parking and standing. It is then handed back to the books, with no position, window or result. That took two flags in a
question's limits and about thirty lines in the kernel. A separate kind of hearing would have needed steering of its own.

A check is asked with an empty period of cover, so every answer has the same ruling. Had it borrowed one policy's terms, 47 hours against 49
would have split it, and left the policies with a threshold of 24 unpaid.

News takes three hearings: the check, a sure one that settles the finding, and the one that the claims share. Opening claims on the first would
save a few seconds, but liars who own a small rung could then write a claim on every policy. The second is skipped when the first happens to be sure.

All that is due is on one agenda, in the replicated state, so "exactly once, through crashes" needs nothing more. `TestAWatchedBook` kills every
validator once the first claim is accepted.

## Luck

The design says that a settled incident is heard again only when its reports change. The hall never sees a page, so it has to go by answers.

- Ignoring whatever is within the tolerance of the finding would miss a true correction from 47 hours to 49. Hearing every such answer surely would
  pay a true 47.9 in the end. So a near answer must come three checks running, and gets at most two sure hearings.
- We had not thought of subjects on which validators split. In the first large run, 18 of 4,000 did, and each was heard by everyone every minute.
  Such a watch now backs off to once an hour. That makes luck 60 times slower for a watch of a minute, and does not rule it out.
- At first a watch remembered the award of the last claim that it opened, for good. If that claim's own hearing found a correction, and the correction
  was later withdrawn, the policy was never paid. It now remembers a claim only while that is open.

## Measured

Seven validator processes, on a machine of 32 cores that was busy with other work, with a window of 5 s. One run each, of
`go test ./e2e -run WatchedBook -v -timeout 0 -book.validators 7 -book.crash=false` and the flags below. In each, every covered policy was paid
once and no other got a claim.

| | 40,000 policies on 4,000 places, every minute; 40 stories | the same, on pages that are never reworded | 30,000 policies on one place, every 10 s |
|---|---|---|---|
| flags | `-book.places 4000 -book.every 1m -book.stories 40 -book.quiet 5` | and `-book.reworded 10000h` | `-book.places 1 -book.each 30000 -book.stories 1 -book.every 10s -book.quiet 1` |
| loading the book | 8.6 s | 5.2 s | 3.5 s |
| policies paid | 320 | 320 | 29,998 |
| from the reports to the first, median and last payout | 13, 39 and 71 s | 11, 47 and 68 s | 19, 22 and 28 s |
| pages fetched, for each policy and hour, with no news | 93 to 99 | 92 to 99 | 0.2 |
| pages read by a model, the same | 65 to 69 | 8.5, 4.5, 2.4, 1.3 and 0.65 in five minutes running | 0.07 |

Most of the wait is the schedule. In the first two runs each validator took under half a core, and 500 to 700 MB.

**A wrong guess.** We took the 65 pages for a cache that was too small. But the simulated sites reword every page once a minute, so each check
really meets new text. On pages that stand still, model calls halve each minute, as each validator comes to have read each page. Among 400
validators that would take far longer, since a check seats about five: the first read of a page is paid for by every validator in turn. A site that
rewords its pages all the time costs a full reading on every check, and we have no cure for that.

## Not built

- There is no event or webhook for a failing watch. It shows on the policy and in the list of watches.
- A watch of one application did not use another's finding, [until later](storm.md).
