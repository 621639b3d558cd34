# The work that was set aside

Commit 3cd8491d followed 249af7a7, and CI refused it for [a test that failed by chance](bugs/CI1-the-books-kept-their-largest-batch.md). Its commits are lost. Its files were recovered, and are commit **133e496a**.
Commit **084b80bf** undoes all of that, since the next release only mends bugs. `git revert 084b80bf` brings it back, and will conflict wherever a fix has since touched the same lines.

## What was taken back

We read its journal and changelog, and its changes to the files that those point to. We did not read its speed work or its new features for fixes that it never named.

| bug of 249af7a7 | page |
|---|---|
| An `EventSource` stopped for good | [OLD25](bugs/OLD25-eventsource-stops-for-good.md) |
| `verify` refused events | [OLD26](bugs/OLD26-verify-refuses-events.md) |
| The desk did not check a result's note, and misled in smaller ways | [KNOWN58](bugs/KNOWN58-the-desk-misled.md) |
| A byte-order mark broke the settings, and the TypeScript SDK did not install from git | [KNOWN59](bugs/KNOWN59-a-byte-order-mark.md) |
| The guide did not ask for a system user, and the lab's fix of a late shard had no test | none |

Imports, currencies and back-tests have [come back](books.md) since. So have [audits, limited tokens and timesheets](audits.md), and a webhook's second secret.

## What waits

- **Features:** retries that are judged as of the first asking, adjusters and the archive. So do imports through the API, the desk's pages for books and audits, audits in Python and TypeScript, a zone for exports,
  the sites in a parked question's event, the most that a result could owe, and new names for two metrics.
- **Speed work,** in the kernel, the steering and the Go client's streams.
- **ST-68 to ST-73 and U1 to U7** are bugs of those features. This code has none of them.
- **A wider list of optional columns** in the drought recipe. It would give a released example another digest.

## What it found in 249af7a7, and left

- A shard of the lab that is interrupted before the others have drained writes no part. Its run has not ended by then, so we count that as no bug.
- A question that joins a divided hearing's second reading can end with it, after one reading of its own. Its outside check saw that once in 2,136 cases, and was then changed to allow it.
- An outage of every model for a whole patience ends an appeal, which is a stated limit.

## The tests that it changed

None of these changes was taken back: it ran two fault tests in a quiet turn and fewer clusters at once, raised a simulation's load and an id's size, weakened promises R22 and R24, and gave three rows of the outside check an exception.

Its fix of [X18](bugs/X18-a-link-that-only-some-can-read.md) changed the rules, and so went in with rules 4.
