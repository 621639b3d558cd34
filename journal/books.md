# Books: labels, importing and back-testing

A new user, playing an insurer, could not load a spreadsheet, had nowhere to put a currency, and priced a rain cover by adding up `try`: 34,000, where the cover pays 12,000.
All times here are from one 32-core machine at a load of 70 to 100, so trust the ratios.

## Where a policy's currency and metadata go

| option | why, or why not |
|---|---|
| The API looks them up beside a result | No proof would cover the currency of a payment, and the SDKs build a result from its proof alone. |
| New fields of the result | Every result would grow, and every earlier SDK would fail on it. |
| **A sixth item of its binding, only if there is one** | Other results keep their bytes. Earlier Go and Python SDKs cannot read labelled ones. |

It is not quite free. A policy with no label takes one more byte on the shelf. A binding takes 84 to 96 ns to encode in place of 64 to 74, and 660 to 690 ns to decode in place of 440 to 510, with no more allocations.
A label never changes, or a payer could change the currency of an open claim. A policy of over 640 bytes is not kept decoded, so long metadata makes its own questions dearer.

Ids can hold slashes: every client already escaped them, and keys on the shelf end in a zero byte.

## Importing

The reader is `internal/book`. The command runs it itself. The SDKs have over a third of the nodes run it and agree, and then sign the policies, since one node could otherwise slip in its own terms.

- **No cell is read by its neighbours.** The data reader takes a column's decimal mark from its other rows. The user's own file had `25000.00` and `25.000` in one column, which that would have read as 25.
- **An unknown column is refused.** Ignoring `cover_untill` would give every policy endless cover.
- **`2.5E+04` is refused,** since that is how a spreadsheet saves a number that it has rounded.
- **It keeps no record of its progress.** A row gives the same bytes in any notation or order of columns, and the books take a repeat for what it is.

Of 74 variants of one file, 43 gave the clean file's result, 7 differed just as the file had been changed, and 24 were refused with their cause. None was misread. One of the 24, a zone in lower case, is now read.

| rows, on four validators of two cores each | time | again, with all of them made | the command's CPU and memory |
|---|---|---|---|
| 5,000 | 2.0 s | 1.7 s | 0.14 s, 106 MB |
| 1,000,000 | 85 s | 106 s | 16 s, 2.1 GB |

Each is one run. An application may use half of the hall's time, and a policy is priced at over 15 µs, so a million cannot take under 20 s.

## Back-testing

A simulated network would take hours over the 7.3 million claims of 5,000 policies and four years. Sums of its own would drift from the rules.
So one judge reads each subject, and each policy gets books of its own, which make, renew and settle it.

| 500 policies, four years of one gauge | CPU, in three runs by turns |
|---|---|
| every claim settled | 49, 49, 48 s |
| the gauge's file decoded once, and not for each day | 20, 19, 19 s |
| idle claims passed over, and the seat's salt revealed instead of searched for (about 2 s of the gain) | 3.7, 3.4, 3.5 s |

All three wrote the same CSV. A claim is idle if all that its award reads was already worth nothing to that policy, and an award of nothing leaves each period's state as it is.
5,000 policies take 3.6 to 4.4 s on eight cores, and 16 to 18 s of CPU. The floor is to settle only the claims that pay, about a quarter of those that are settled now.
Each further gauge adds about 2 s of CPU, so a book in which every policy has its own subject takes minutes or hours.

We guessed that settling would be the cost, but for one policy three quarters went on decoding the same file 1,461 times. We also missed at first that a page which is not saved reports nothing, just as a dry year does. Those are now named.

The user's 12,000 needs `--yearly`. That template's limit is for a period of cover, so with no renewal it pays 3,000 for the same 28 incidents.

## A back-test on a node

The SDKs and the desk cannot run the code that pays, so a node does it for them, from files in the request. The command and the route share `History.Compare`.

- **One node's word.** An import is read by over a third of the nodes, since its policies are then signed. A back-test signs nothing, and a third of 400 would each spend up to 30 s. An SDK still asks further nodes while the first is slow, and a refusal needs a third.
- **Prose is refused.** A stub's reading would pass for a result, and the operator's model is not the application's to spend.
- **Counts, and then a clock.** Counts refuse most large requests at once, but cannot foresee a large file or a costly award. Those stop at 30 s, so a busy node may refuse what an idle one runs.

One run each, on a busy machine, over two years of one gauge: 3 policies took 0.5 s, and 5,000 took 10 s. 10,000 over four years were refused in 0.2 s. The effect on a loaded log was not measured.
