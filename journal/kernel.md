# A kernel that decides, and steering that only asks

**Problem.** The first design's safety was spread over 71 functions in 18 files, among about 79 tuning rules, and any of 167 methods
could write any field. Every attack on valid claims came in through a tuning rule. Its tests missed three planted faults.

**What we built.** `ballot` has the draws and bars. `certificate` has a question's record, and the rules that need only the record.
`kernel` has the state, all of it unexported, and a handful of moves. `steering` sees copies and asks for moves. A move that is not
allowed does nothing. The auditor's list in [PROTOCOL.md](../docs/PROTOCOL.md#checking-it) is about 2,200 lines with comments.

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

They are six slices, and not their product, which would not fit. They were run before the independent review's changes to the
count; the two smaller explorations in the ordinary tests run on every change.

The fuzzer plays 80 blocks among 4 to 100 validators with the real ladders, epochs, quarantine, censors, restarts and junk votes.
[final-runs](final-runs.md) has its long run.

## Planted faults

There are 39, the three that the old tests missed among them, and each fails a test. One survived at first: letting one model family
decide alone. The fuzzer seldom stops a hearing at exactly five seats of one family, so that rule now has a test of its own.

## What none of this found

The explorer and the fuzzer check safety under any steering. They say nothing about whether good steering ends a clear claim, and
they gave the liars only a few distinct answers. The random scenarios and an independent review both found ways to end a clear claim
as undetermined within an hour ([swarm](swarm.md), [attacking-hearings](attacking-hearings.md)).
