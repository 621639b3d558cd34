# Books: labels, imports, updates and back-tests

A new user, playing an insurer, could not load a spreadsheet and had nowhere to put a currency. Renewing 5,000 policies took a script with 64 threads, since the bulk command gave 84 anniversaries one end date.
That user priced a rain cover by adding up `try`, and got 34,000 where the cover pays 12,000. Most of the cure was first built in the work that was [set aside](set-aside.md). Figures that are marked *then* come from that build.

## Where a policy's currency and metadata go

| option | why, or why not |
|---|---|
| The API looks them up beside a result | No proof would cover the currency of a payment, and the SDKs build a result from its proof alone. |
| New fields of the result | Every result would grow, and every earlier SDK would fail on it. |
| **A sixth item of the result's binding, only if there is one** | Other results keep their bytes. Earlier Go and Python SDKs cannot read labelled ones. |

It is not quite free. A policy with no label takes one more byte on the shelf. A binding *then* took 84 to 96 ns to encode in place of 64 to 74, with no more allocations.
A label never changes, or a payer could change the currency of an open claim.

## Reading a file

- **No cell is read by its neighbours.** The reader of data takes a column's decimal mark from its other rows. The user's own file had `25000.00` and `25.000` in one column, which that rule would have read as 25.
- **An unknown column is refused.** Ignoring `cover_untill` would give every policy endless cover.
- **A stray quotation mark is refused,** although the reader of data forgives one. A book is its owner's to mend, and a site's file is not.
- **An exponent is refused only if it hides a digit.** `2.5E+04` is how a spreadsheet saves 25,499 once it has rounded it. `3.025E+01` was refused too at first, needlessly.

We saved two books again in 121 ways, as people and spreadsheets do. None was misread. One refusal was needless, which was that exponent. Three did not name their cause: a row of totals, a date saved as a count of days, and an empty file.
We also found that an `&` in metadata came back as `\u0026` in exports.

## Amending and renewing from the same file

| option | why, or why not |
|---|---|
| The command reads each policy, and sends one request for each change | It would trust one node's word on the present terms, and 100,000 policies would take 200,000 requests. |
| The command groups equal changes, and uses the bulk request | That helps with anniversaries, but not if each policy has its own new payout. |
| A flag on the request that creates policies | That request has no idempotency key, so a node could send an old one again and undo a later amendment. |
| **The bulk request takes rows, and the books work out each change** | The owner signs only its own rows. The choice between amending and renewing is made on the log, by the code that then applies it. |

The start of cover decides which it is. The end cannot decide, since a later end may mean either an extension or a fresh limit. `--update` is a flag since, without one, a mistyped id in a file of new policies would change an old policy.

## How long the commands take

Each figure is one run, at the lowest priority on a busy machine. The command and four validators shared three cores. No two policies had the same terms.

| | 100 policies | 100,000 policies |
|---|---|---|
| import | 1.4 s | 11 s, and 296 MB |
| renew each on its own date, in lots of 256 KiB | 1.4 s | 145 s |
| the same file again, which changes nothing | 1.0 s | 126 s |
| amend each, in lots of 500 rows | | 38 s, and 233 MB |
| back-test two years | 0.7 s | 342 s, with 463 s of CPU, and 409 MB |

We guessed that the books would bound an update, but the validators were nearly idle. Each lot of 256 KiB had to be halved twice, which took seven requests in a row, and so the client never dared to send two lots at once. Lots now have 500 rows.
The checks may still use only a tenth of the hall's time, as every long read does. While the back-test ran on the same cores, a renewal in the new lots had not ended after 70 s. Run again, it made the other 81,000 in 69 s.

## Back-testing

A simulated network would take hours over the 7.3 million claims of 5,000 policies and four years. Sums of the back-test's own would drift from the rules.
So one judge reads each subject, and each policy gets books of its own, which make, renew and settle it.

| 500 policies and four years of one gauge, *then* | CPU, in three runs by turns |
|---|---|
| every claim settled | 49, 49, 48 s |
| the gauge's file decoded once, and not for each day | 20, 19, 19 s |
| idle claims passed over too | 3.7, 3.4, 3.5 s |

A claim is idle if all that its award reads was already worth nothing to that policy, and an award of nothing leaves each period's state as it is. We guessed that settling would be the cost, but for one policy three quarters went on decoding the same file 1,461 times.

Using the real books paid off when [the ledger](one-sum.md) replaced the old rules of payment. The back-test needed no new sums, and one expected total changed, from 500 to 600. Its incident runs over a renewal, and now counts by its greater day.

The first build also ran back-tests on a node, for the SDKs and the desk. That could hold a validator's core for 30 s, so it was dropped. Its route for imports has not come back either.

## A real first answer

`dev` could read only its simulated world, so a first real answer meant founding four validators. `--models` and `--web live` now rewrite the validators' settings. Those settings outlast a restart without the flags. Going back to stubs unasked would give stub answers on real policies.
