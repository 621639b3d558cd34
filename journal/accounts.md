# The books: what a policy costs to keep, and who may change what

**The problem.** An independent review found that a contract could hold 24 times the memory that it was charged for: the hall kept its
params parsed, and defaults make `{}` stand for 32 values. The arguments of open questions were not charged at all. Arguments were parsed before
their signatures were checked, and a refused request to create contracts was worked through under the hall's lock. A checkpoint copied every
contract before the next block could run. And nothing could be changed once made: no key, and no policy.

## Keep bytes, and parse on demand

There were two ways to make the charge true: measure the parsed form, or stop keeping it. We stopped keeping it. A contract is one encoded
value in a B-tree that copies on write. Whoever needs it decodes a copy. So the charge is its length, a refusal cannot leave half a change
behind, and a snapshot is a clone of the tree's root.

`go test ./internal/accounts -run xxx -bench Million -benchtime 200000x`, on a machine that was shared with other work:

| a million port policies, each with three sites | |
|---|---|
| memory held | 379 MB |
| memory charged | 447 MB |
| the hall stands still for a checkpoint | 0.33 ms |
| encoding it, beside later blocks | 0.97 s, for 309 MB |
| taking one ask and giving it a position | 22 µs |

The review's own hostile params now hold 875 kB for 300 contracts that are charged 839 kB, and 300 questions with such arguments hold 1,498 kB
and are charged 1,383 kB (`TestMemoryIsChargedAsItIsHeld`; the test's own records are in those figures).

Most of a policy is its params as they were signed. Sharing the list of sites among policies would save about a third, and was not built.

## Nothing is parsed early

`Prepare` parsed each ask while its block was being voted on, and so before its signature. It could have been told which signatures were good.
We deleted it: at 22 µs an ask, the peak's requests take a few hundredths of a core. A node's own vetting is now in two steps, and only the
look-ups are under the hall's lock. Reading a list of policies as JSON still is, which 256 kB bounds.

A validator that is in debt for an application is still heard for new questions, since anyone can put an honest one in debt by replays. That
had left malformed arguments free to send. No honest node carries those, so they now count as forgeries do (`TestAttackParsingForFree`).

Telling a new request from junk takes look-ups, which were free too: one batch had 50,000 of them done. Making them a debt would let anyone shut an
honest validator out by replays, so each carrier has a share of every block instead (`TestAttackLookingUpForFree`). What is left: whoever keeps
that share full at a validator, block after block, keeps out the new appeals that it carries for applications that it is in debt for.

## A token is a key

A token that a node looks up works only at that node, and the node holds a key that can do everything. So a token is an Ed25519 key with
scopes and an expiry, on the log. The log itself enforces the scopes, and rotation is adding one key and revoking another.

Every signed request can be replayed by anyone, for good. That was harmless while each only created something. An old request to add a key
would undo a revocation, and an old amendment a newer one. Sequence numbers would stop that, but a client would have to read before each write. So these
requests carry an idempotency key, and its digest stays on the shelf.

## The parties never change

The first draft let an amendment name a new holder. But a payer could then name an accomplice, who would be on the claimant's side and could use
up its appeals. Reading the parties as of the question would mend only open claims. So they are fixed, at the price that a lost holder's key
means a new policy. For the same reason no ration of the payer's, and no suspension, can refuse a claimant's appeal.

## An emergency order is counted on the log

Each operator's vote is a request that counts only in that validator's own batch, so nobody has to gather signatures. A vote names how many orders
its target has had, so that it cannot be used twice, and lapses after a day. Suspending an application does not hold its open questions: that
would let an order against a payer delay its claimants. Quarantine does hold them, one contract at a time.

## Paying once

Fixed buckets have edges, so an incident's hours are anchored at the first beginning that was awarded anything. But the end of those hours is an
edge too: a second closure that began just there could be found inside by one claim, and outside by the next, and be paid both ways. So an event
remembers the beginnings that have joined it, and takes in whatever is within the tolerance of one (`TestAnIncidentPaysOnce`).

What is due is the award less the highest earlier *award*, and not less what was *paid*. With the latter, a policy that pays 80% of an award
would pay again on every repeat.
