# A kernel that decides, and steering that only asks

**Problem.** The first design's safety was spread over 71 functions in 18 files, among about 79 tuning rules, and any of 167 methods
could write any field. Every attack on valid claims came in through a tuning rule. Its tests missed three planted faults.

**What we built.** `ballot` has the draws and bars. `certificate` has a question's record, and the rules that need only the record.
`kernel` has the state, all of it unexported, and a handful of moves. `steering` sees copies and asks for moves. A move that is not
allowed does nothing. The auditor's list in [PROTOCOL.md](../docs/PROTOCOL.md#checking-it) is about 2,300 lines with comments.

## Where the lines were drawn

- **The kernel calls hearings itself.** At first steering was to ask for each. Then it could have delayed a call, or chosen between
  sharing and a new draw. Now a hearing is called in the block of the question or the appeal, and steering can only stop sharing one.
- **Only the head of a docket has a timer.** A window is a pure function of time, so nothing needs to happen when one behind the head
  closes. That is what lets a waiting question live on disk and cost nothing ([shelf](shelf.md)).
- **`Verify` shares the kernel's count.** We wanted it apart, but two copies of a rule drift. The second opinion is in the tests
  instead: their oracle states the promises again in code of its own, and so does the lab's checker.
- **The kernel cannot tell a seat that is away from one that withholds.** That is steering's word, so promise 8 depends on steering.
  The kernel does refuse to give up before everyone has been asked, or to blame a fault before the patience is over.
- **Ladders and tallies are shared, not copied.** Steering could write into those slices, which Go's types do not forbid. It does not.

## Taking lines out

The protocol (`ballot`, `certificate`, `kernel`, `steering`, `hall` and `judge`, without tests) had grown past the first design's
7,180 lines. We took 346 out of the five packages other than `steering`, which left 7,167 in all. At each step five scenarios at 20
validators gave the same `record_digest` as before. The total is exact, and the parts were counted by hand.

| what | lines |
|---|---|
| **Deleted.** The hall's wrappers and aliases (it now embeds the kernel's read-only `View`); the kernel's own copy of the shelf's helpers (`shelving` has the one that is left); a hand-written heap; defaults and methods that only tests used; counters and loops whose results could be derived | about 255 |
| **Moved**, since another package's job covers them: a question's sealed summary, its windows' closing times and a network's reach to `api/view`; shared hearings to `node/replica`; salts to `record`; one predicate each to `contract` and `web/source` | about 65 |
| **Headers and imports** of three small files that joined their neighbours | about 25 |

Later fixes brought the total to 7,179. Without the moves the protocol would still be about 65 lines over the first design. The auditor's list shrank only from 2,356
lines to 2,299, of which 1,748 are code, and misses our aim of about 2,000: nearly all that could go was around the rules, and not in them.

Two larger cuts were left alone. `Verify` (190 lines) is run by no validator while it decides, but it belongs beside the count that
it shares. `hall/votes.go` (58) could be a plain loop, but its sorting is there for speed, and we did not measure what that would cost.

## Exploring it

Four validators, one of whom may be benched, have a toy ladder of three rungs. From every state, every record and every move is
tried, each from a restored snapshot. States that differ only in heights, numbers and who sits where count as one, and of each
timer only whether it has run out is kept. These took 27 minutes on about four cores, and found no violation:

| what may happen | states | transitions |
|---|---|---|
| one question, an appeal a side, each commit, close and reveal apart | 347,368 | 7,468,006 |
| two appeals a side, with "nothing reported" | 273,505 | 3,212,510 |
| an appeal a side, reading again, and parking | 139,471 | 1,523,146 |
| two thresholds on one shared hearing | 1,471,414 | 31,059,241 |
| two questions on one docket | 195,633 | 3,902,841 |
| two questions in order of submission | 192,320 | 3,858,384 |

They are six slices, and not their product, which would not fit. They passed again, with slightly other counts, on the final
kernel. The two smaller explorations in the ordinary tests run on every change.

The fuzzer plays 80 blocks among 4 to 100 validators with the real ladders, epochs, quarantine, censors, restarts and junk votes.
[final-runs](final-runs.md) has its long run.

## Planted faults

There are 40, the three that the old tests missed among them, and each fails a test. One survived at first: letting one model family
decide alone. The fuzzer seldom stops a hearing at exactly five seats of one family, so that rule now has a test of its own. The reviews' fixes [added more](counting-afresh.md#the-kernel).

## What none of this found

The explorer and the fuzzer check safety under any steering. They say nothing about whether good steering ends a clear claim, and
they gave the liars only a few distinct answers. The random scenarios and an independent review both found ways to end a clear claim
as undetermined within an hour ([swarm](swarm.md), [attacking-hearings](attacking-hearings.md)).
