# A newcomer's month, and a walk through the code

A model that had built none of it ran an insurer's month with only the documents and `--help`. It had four validators, an archive that kept 5 s,
and rain gauges on loopback. The book had 5,000 rows in Windows-1252, with titles, semicolons, empty rows, German dates and numbers, two currencies and a row of totals.
`TestAnInsurersMonth` is that story.

| step | time, once, on a busy machine of 32 cores |
|---|---|
| import | 2.1 s |
| back-test, two years | 1.3 s |
| sweep; move; name an adjuster | about 2 s each |
| list 5,000 unresolved | 4.9 s |
| retry them, with that list | 7.1 s |
| audit 10,020 results; verify | 1.7 s; 1.5 s |

The back-test gave 47,121,000 EUR and 7,378,000 CHF, and the bundle 10,316,000 EUR and 1,623,500 CHF. All four equal sums that were worked out from the file beforehand.

## Wrong turns, worst first

| what happened | now |
|---|---|
| Twenty claims on one dead gauge took twenty rulings, and so a shell loop. | `adjust --alike` |
| The source was dead, and the unresolved list empty. The claims were parked for an hour, which the guide never said. | The list says how many are parked, and the guide says for how long. |
| A back-test that could fetch no page printed 0 paid, and succeeded. | It fails, with the cause. |
| A year in which no policy had cover showed 0, like a year with no loss. | The table and the page say so. |
| An adjuster's list was empty, in the command and the desk, since it pays no policy. | Both point to the claims that name it. |
| The desk marked an answered one-off "Denied", and showed bounds as JSON. It could not ask one. | "Answered", in words, and a form. |
| 5,000 rows with one ambiguous date hid the row with another fault. The desk saved no rejected rows. | One line for each kind of fault, and a file. |
| An audit made just after the rulings was 44,000 short, and "complete": they were still open. | It says how many are open. |
| A misspelt template gave "0 retried". A template's file, given for its name, gave "publish it first". | Each names the cause. |

**Why `--alike`, and not a filter.** A ruling cannot be taken back, and a filter would give one gauge's rain to another gauge or another day. So the command picks by what was asked:
the payer, the args, the params that the subject reads under each edition, and the hour. It reads each question again with its proof, and each policy from over a third of the nodes.
It ruled on 4,980 claims in 70 s, at a load average of 270, and they were paid what retries had paid in the first run.
A later test found that it also picked claims with other links, and inconclusive ones that a lying node had listed. It now leaves both out.

## Left as it is

- A retry's number is `ID/retry`, so a list no longer shows the claim's own. Its metadata and `retry_of` lead back.
- A row of totals is rejected, and must be deleted. A second import of a file also says "imported 5000".
- `--fetch` refuses private addresses, since a template chooses them.
- `questions retry` with a limited token gets 503 with the right cause, and not 403.
- The desk rules on one claim at a time, and cannot move, sweep, back-test or name an adjuster. Its tab Denied still lists one-offs, whose award is 0.

## From the API to a payment

Every name in CONTRIBUTING.md's table existed. It led wrong in three places, all mended:

- Nothing in `accounts/questions.go` calls the kernel. The join is `hall/books.go`.
- `contract.Vote` is a type. Votes are made in `judge/ballot.go`, which the judge's own list of files lacked, and the table skipped their commitment and reveal.
- `Books.Settle` does not call `payout.Settle` itself: `contract` does. The table also stopped before the seal.

The rule that was changed, on a scratch branch, was that a greater award pays the difference. It is one line of `payout.Due`.
The fingerprint's test failed and said what to run, and `scripts/fingerprint` took 11 s. But the guide named only the hall's stories, which all still passed, and PROTOCOL.md, which does not state that rule.
Its tests are in `rules/payout` and `accounts`, and its words in POLICIES.md. The guide now says so. Nobody new has walked the mended guide.
