# What one party could do

An independent review tried to stop the network, or to make an honest node crash, hang, run out of memory, diverge or lie, as one
application or holder, as one web site, and as one validator. It lasted about an hour. The first finding was shown on real processes, and the others by tests.
The first two attacks were sent to real processes again after their fixes, and all four validators carried on.
Each fix has a test that failed before it, but for the one on a node's own account of repeats, whose test was run only afterward. [SECURITY.md](../docs/SECURITY.md) has the bounds as they now are.

## As an application

**Three calls killed every node.** A policy with no `params` was stored as a revision that says "as before", with nothing before it, and a sweep over
it panicked in the hall. The API refused such a policy, but a second key spelt `Contracts` got past that. All four validators of `tallyhall dev` died.
The hall now stores empty params. The lesson is that the API's checks guard nothing, since any validator can carry a request. The new `FuzzHall` found this in 2.3 s.

**A short XPath hung every node.** Every node compiles a template's selectors. A template of 1.3 kB with steps such as `/(.,.)` took 11.8 s to parse, and nested
`(X)[last()]|a` ran for over 3 s at 300 bytes, doubling with each level. Steps in parentheses are refused, predicates are limited to six, and the trial run gets 20,000 steps.

**Nodes could give different awards.** A node remembers an award by the values that it reads. Inside a loop that shadows `answer`, the name `.answer` reaches the
outer one, and was not seen as a read. So a node could give an award that it remembered from another answer. Such names are refused.

**Some work had no price, or too low a one.** Patterns for articles took 27 ms for a question with eight links, which was priced at 11 µs. Patterns that are slow to
match are refused, and links have a price. So do questions that fail at once, and the policies that a sweep passes over.

**Work could be saved up.** Questions are paid for as they are asked, and then wait on disk in any number, and their asker chooses when they all go on. One block accepted and
ended 6,001 questions. Another resumed 800 where 100 were allowed, and 400 holders' appeals were heard at once. A block now takes up about 2 s of such work for each purpose, and appeals queue.

**A shared hearing could be made costly to count.** An application's own site can give each seat a different long answer, and each question on the hearing counts those for
itself. At 400 validators that took 11 ms a question, against the usual 64 µs, and 300 questions made a block of 2.1 s. Counts that cost over 100 µs are now charged to
the application, and wait while it is in debt.

| price for each two answers | slowest block, with 3,000 questions |
|---|---|
| 5 ns | 20.2 s |
| 5 ns, and 40 ns more if no answer has half | 2.6 s |

The first price was a wrong guess: finding the median of divided answers compares all of them. In 60 s of the scenario `worst` at 100 validators no count was charged. That was not run at 400,
where a third of liars who all answer differently can make a count cost enough to be charged to an honest application.

## As a site

**One site could fake a quorum, and be paid.** Its feed listed another site's old, undated article with today's date, and so spoke for two. Such a report now counts as the list's site's.

**Lists and selectors could take a validator's memory.** Tasks kept their pages' values for as long as their slowest site liked: 802 MB in a test. They are now held to
256 MiB and a minute. A list of 575 kB with a long base address made the reader allocate up to 1,674 MB, and now yields at most 16 MiB of addresses.

## As a validator, or a stranger

- **A proposer could strand every node that lagged.** A block of a whole number of parts, proposed with one more that is empty, got honest votes, but could not be proved again from its bytes. An empty part is now junk.
- **A carrier could have a good request refused,** by adding an empty link, which did not change its digest.
- **Votes for emergency orders were free,** and each earned a sealed receipt. They have a ration.
- **Repeats could get honest nodes ignored.** The hall stops hearing a validator that carries too much to no effect, and counts all holders as one. A node now keeps the same account, and stops sooner.
- **Repeats could spend another's ration.** 1,200 copies of a large request that had been taken kept its application from cancelling a policy. Only a repeat's carrier pays for it now.
- **One client could take every turn** for costly requests, and junk reasons for appeals could hide a claimant's statement at its keepers.

## What held

These were tried by tests or fuzzing: XPaths that loop for ever or nest 1,600 deep, after the fix; 17 other ways to hide what an award reads; a liar's wording that would make a result
unreadable; and every shape of field (`FuzzShapes`).

These were looked for by reading the code, and not found: a way to read another application's claim through lists, search, events, history, shared hearings, statements or webhooks; formulas in CSV, and
escapes in the terminal or the explorer; a false alarm of two histories made from true proofs; a donor's lie in a snapshot or a shelf; and a block's time that wraps around.

## The fuzzers

Each ran for 30 s with four workers, on a machine of 32 cores with a load of about 60, and again after the last fix with a load of 20 to 40. None failed.

| target | what it makes up | inputs | again |
|---|---|---|---|
| `FuzzHall` | any batch, unsigned, to a whole hall | 56,026 | 58,972 |
| `FuzzSignedVotes` | signed votes of the log | 48,393 | 153,410 |
| `FuzzFrames` | frames between validators | 41,631 | 76,131 |
| `FuzzSignedBlocks` | signed blocks | 35,158 | 82,949 |
| `FuzzBatch` | signed batches | 31,421 | 11,744 |

That is 1,000 to 5,100 a second, but for 390 in the second run of `FuzzBatch`, whose cause we did not find. `FuzzHall` keeps its hall between inputs, for speed, so a failure may need the inputs before it.

## What is left

A hostile application can still slow every node until it is suspended, since the bytes of votes have no price. Several queues are shared with no ration: the workers for PDFs and
slow pages, the agenda of watches, webhooks' replays and keepers' disks. We found those by reading, and did not measure them. [SECURITY.md](../docs/SECURITY.md#what-is-not-stopped) lists them.
