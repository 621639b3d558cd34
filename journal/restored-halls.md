# A restored hall must equal one that never stopped

**The problem.** Testers found three separate ways in which a validator that had restarted computed another state: [a cache that the whole process shared](bugs/CLUE1-a-refused-vote-stays-in-a-cache.md),
[a value that was worked out again from later facts](bugs/JURY5-an-appeal-during-a-review.md), and [a field that checkpoints left out](bugs/JURY6-a-restart-forgets-a-subjects-pages.md). Each could stop a whole network.

The hall's tests already had a twin, which was restored at every block. It missed all three. It shared the process's caches with the first hall, so it agreed with a poisoned entry.
And it followed only stories that somebody had thought of, of which none had an appeal during a review, or an overturn beside a hearing with both named pages and links.

## Every cache has an owner

| cache | its owner now |
|---|---|
| seven memos and a list of words in `contract` | a `contract.Memory`, which a hall's books make. The zero value remembers nothing. |
| the templates of one-off questions | the books |
| the bars of each population, and their tables of chances | a `ballot.Reckoner`, which a hall makes. The API has another. |
| the CSS selectors that are known to parse | none: it was deleted |

We did not give each template its own memos. A network may have thousands of templates, of which a few are busy, so the tables would be either too small or unbounded in all.
A template that is parsed outside a hall, as by `contract try`, does get a small one.

It costs next to nothing. `BenchmarkBudgetOfAClaim`, one run of each:

| for each claim | before | after |
|---|---|---|
| at the peak | 92.60 allocations, 17,288 bytes | 92.67, and 17,306 |
| joining a hearing | 51.12 allocations, 11,219 bytes | 51.17, and 11,273 |

We did not compare times, since the machine was overloaded.

`TestPurePackagesHaveNoMutableGlobals` refuses a global that any statement writes, or whose type holds a lock or an atomic value. It lists what may stay, and why:
pools of scratch memory, compiled patterns, the encoder of each Go type, decoded public keys, and a few constants. No vote or request can put a value in one of those for another to read.
It cannot see state that hides in a closure or behind an interface, such as the time zones, which are loaded once.

## The twin

`lab/twin` is a second hall. Its templates remember nothing, and it rehearses and reads ahead nothing, while the first hall does all that a node's does, and reads the shelf ahead too.
Each block's effects are compared, with every field of every duty. Each record that ends is encoded as it will be sealed, decoded, and verified against the twin's books. At each restore, the whole states are compared,
and so are the duties that one validator would be given on restarting.

| where | when the twin is restored |
|---|---|
| stories, and tests that ask for a twin | at every block |
| the other tests of the hall | at a few blocks, picked by a hash; with `-twin-always`, at each that has records, unless over 64 questions are open |
| random lives | at every block, or in one life of five at every 16th. One twin lasts the whole life. |
| the swarm | at random, at one block in 32, in one trial of 16. |

A *life* is 80 seconds of a hall with 4, 7 or 16 real judges, and the time for its questions to end. Parties claim, appeal, move, amend, watch, rule and ask one-offs at random. Sites correct themselves and go down, and keys change.
The test fails if some kind of event has happened in no life. The first draft met no ruling at all, and one move in twelve lives, since most of its requests were refused.

One validator lies in every vote. The test needs no knowledge of how votes are packed: a vote is hidden by a pad, so flipping one bit of a commitment flips that bit of the vote that its salt reveals.

**What failed.** We first gave every test of the hall a twin for its whole run. Ten tests failed, none for a bug: they reach into the books between blocks, which no twin can follow. So there a twin now lasts one block.
A twin in every trial of the swarm brought the usual twelve trials to 96 s of a core, and the long run has 268 more. So only some trials have one.

## It finds each of the three

We took each fix out in turn, and ran only the twelve usual lives. None plays a bug's own steps, but we wrote them knowing the bugs, and two choices lean toward those: a party often appeals during a review, and half of the liar's flips change a letter's case.

| fix taken out | lives that fail | the earliest failure |
|---|---|---|
| none | 0 of 12 | |
| a refused statement is kept (CLUE1, CLUE2, CLUE13) | 12 of 12, which share the first hall's memory | height 15 |
| appeals behind a review count (JURY5) | 1 of 12 | height 58 |
| a hearing keeps marks that are not saved (JURY6) | 4 of 12 | height 57 |

The lives find the first cause by a respelled text. A flipped bit does not give the duration that overflows, which has only its own test.

With the fixes in, 150 more lives passed, as did the swarm's twelve usual trials with a twin in each. A life takes about 1.3 s of a core.

## The audit

We listed each field that is tagged `cbor:"-"`, each saved type that has an unexported field, and all that `Restore` works out again, in `accounts`, `kernel`, `certificate`, `steering` and `hall`. We found no fourth cause.

| what is not saved | why that is safe |
|---|---|
| a contract's id, and its decoded terms | They follow from its key and its history. |
| the tagged fields of `accounts.Ask`, `Request.Checked`, `report.Beside`, `finding.isPassed`, `Contract.edition` | They are set on a value that lasts one call or one block. |
| a question's counter, tally and prices | They follow from its hearing's votes. JURY5 was the one input that could change meanwhile. |
| `Question.aside` | Every move that reads it follows a `Ration` of that hearing, in the same look. |
| `Question.payer`, `Hearing.caller` | They follow from whether an application is enrolled, and none is ever removed. |
| a hearing's case, gists and matter | They follow from its origin. A second reading takes the case of the origin's asker, as a restore does. |
| a docket's `rested`, a gauge's samples, the budget's `turn` | They mean nothing once their block has ended. |
| steering's `hindered` and `anyQueue` | Each block works them out before any move. Between blocks they serve only to foresee seats, which changes no state. |
| `recentOverturns`, the recent contracts' bodies, what is read ahead | They only spare a read of the shelf. The twin starts without them. |
| the worksheet of a dear claim | It is started again, and run to the saved step. We did not trace all that it reads; the tests of reckoning have a twin. |

The audit did find that foreseeing an appeal [wrote to a shared folder](bugs/RACE1-reading-ahead-beside-foreseeing.md).

**What this does not cover.** The twin keeps its shelf in memory, so the node's store is left to the tests of `node/replica`. It is built by the same compiler for the same processor as the first hall.

## On a large machine

The question was whether real validators agree through many restarts under load. Sixteen ran on one machine of 32 cores, and one of them lied. They had 200 single restarts and 6 of all at once, with a pruned log.
No node halted or set a store aside, and no result changed, among 11,306 claims, 1,693 appeals and 918 reviews. The script failed while it cleaned up, after it had given that verdict. This was one run.

On the same machine, 5,000 new random lives, 100 new trials of the swarm and every test of the hall passed with a twin.
