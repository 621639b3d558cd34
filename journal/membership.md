# When an epoch begins

Operators sign an epoch's document ([resharing](resharing.md)), and the log marks the block at which it takes effect. This page is
about what the hall and the node do then, with questions open and batches in flight.
[The rules](../docs/PROTOCOL.md#changes-of-validators) are short, and `internal/hall/testdata/stories/epoch_*` shows them.

## Measured

`e2e/membership_test.go` founds seven validators with one cheating, and keeps about six claims a second coming, with a 1 s
window and then 2 s. It adds two and removes one while another is dead, wipes one, replaces one's keys, and restarts all
eight in turn. In one run with everything on two cores, all 253 claims became final and the checker found nothing. The median
took 2.8 s, and the slowest 5.4 s. (The [outside check](independent-check.md#through-cuts-and-changes-of-validators) has since changed a network of 16 to 21.)

A network that never changes pays next to nothing. Just before and after the hall's part (df54876), on a busy machine:

| | before | after |
|---|---|---|
| `BenchmarkHallAtPeak`, cores, two runs | 0.234, 0.241 | 0.232, 0.245 |
| the same, bytes allocated | 143.4 MB | 144.8 MB |
| `sim` of `peak`, 100 validators, seed 1234 | | the same report, byte for byte |

## A tenth replaced at the peak

`tallyhall-lab bench --scenario scenarios/peak.yaml --validators 100 --seed 4101 --replace 0.1`, once, on 15 machines of 8 shared cores, at the commit
"judge: fewer words for the shelf, and for a task's steps". The load follows the size, so it was 500 questions a second, and a story of 7,500 more from 30 to 90 s.
Each machine played its own validators' operators, and no key left its machine. [The report](reports/peak-100-replaced-seed-4101.json) has the rest.

| time | |
|---|---|
| 40.0 s | the change is proposed: ten leave, and ten join |
| 52.7 s | the four rounds are over on every machine, and the newcomers are started |
| 55.5 s | the epoch begins, with 8,068 questions open |
| 56.3 to 58.9 s | those who were removed stop by themselves |
| 62.6 to 115.3 s | the newcomers have caught up, each from a peer's snapshot |
| 63.5 to 118.2 s | each has its first vote counted. They gave 266 to 4,411 each |

**The history was clean.** All 67,337 questions were acknowledged and ended, none with a wrong answer. The checker found no violation, and the 100 validators
that remained held the same results. **One limit was missed:** the story's p99 was 40.8 s, against 35. The p99 of all questions was 28.1 s, against 30.

We do not know how much of that the change cost, since there was no run without it. The machines were 67 to 92% busy, and the p99 of one second's questions had
reached 28 s before anything was proposed. Taken every third second, it was 26 to 42 s between the proposal and 70 s, and under 26 s once the story was over.
The slowest newcomer was on the busiest machine. It had its snapshot in 6 s, and then took 55 s to gain on a log that it could apply little faster than it grew.

**How the machines share a folder.** They had shared nothing but the network under test. Every machine could have held the whole ceremony by itself, since the
lab's first keys follow from a seed. But that is not what operators do, and it would have cost each machine the work of 110. So the first machine serves the
folder over HTTP, and each closes a round itself once it has everyone's message. The other way was not built.

**Does the checker see the change?** It takes both sets of validators from the scenario. Told of no change, it found 1,098 violations in the saved records of a run of 16
validators that had replaced four, and told of it, none. That run also had three validators killed and two cut off as the epoch began. Two of the killed had been
removed meanwhile, and they stopped within 3 s of their restart.

**A wrong guess.** Every newcomer logged that the next block had been pruned, a minute into a log that is kept for an hour. That was no fault. A network that is founded from a
seed is dated long ago, and so is its first block. So on many machines newcomers join by a snapshot, as they would in an old network, and on one they replay the log.

## Choices

None of the rejected ways was built or timed, except where a commit is named.

**Numbers are kept, and leave holes.** Renumbering would keep the arrays dense, but every open seat, commitment and old record
names validators by number. Instead a draw says how many numbers there were and which were gone, so an open ballot can climb
in its own set for as long as it lasts, and a vote record explains itself. Holes are shuffled in with the benched and then dropped,
which left `ballot.Order` and all existing draws as they were.

**Open ballots keep their bars, even when those can no longer be met.** Remove two of seven, let one more withhold, and four of
six is out of reach. Lowering the bar would hand the ballot to whoever is left, and redrawing it would let whoever times the
document try another audit for free. Such a ballot would have stalled for 30 s and lapsed. It now lapses as soon as it has nobody else to
wait for, and that costs a round like any other.

**A newcomer is benched, not left out.** If it were no part of the population until it had caught up, liars could be half of what
was left. On the bench it is assumed honest and drawn last, which the bars already allow for, and it leaves by the same door as
anyone else, so its timing steers no draw. The rule that over two thirds of each set stay keeps newcomers within the bench's third. The
price: a ballot that asks everyone does seat it, and in a network of six or fewer every ballot does. It is not waited for.

**The new set signs what is unsealed.** The plan was for old shares to finish old heights, and the collector did so at first
(0d3d667). But those who stay are only over two thirds of the old set, a third may be faulty, a seal needs over half, and heights are sealed in
order: one unlucky change would have stopped all receipts for good. The key is the same, so the new set makes the very same seals (dbec4c3). That
also lets a removed node stop at once, and everyone destroy the old share at the boundary.

It has a trap. An honest validator's old share may be in flight, and under the new keys it is false, which is misconduct. So shares
count only in a batch signed at or after the boundary, and the outbox drops those that it was holding or would have sent again.

**Replaced keys strike out an unopened commitment.** The new holder has another salt, and could neither open it nor make a second
without being convicted. Voiding the seat was simpler, but costs a vote in a small network. Letting it commit again gives a liar nothing,
since the bars assume its worst. That was wrong: [the review](#an-independent-review) has the seat voided.

**Open questions follow new settings, but for the window.** Keeping each epoch's settings for its own questions would have touched
every rule. Only a shorter window breaks a promise to someone, and it would also have shortened the lifetime, so that an appeal late in the
old window ended the question as undetermined. So a question remembers that one setting, and only if it was shortened.

**A checkpoint holds only the present document.** It is sealed, so it needs no chain, and a chain would add 171 kB an epoch at 400.

## What was wrong

- Under the plain rules a newcomer stayed last for good, since only rules with a bench kept the list of those drawn last up to date.
  Reading a neighbouring change showed it; the tests had all used the ladder.
- The first test of coming and going removed the validator that carried its claims, and passed on those asked before. It now counts them.

## An independent review

Someone who wrote none of this attacked it with under a third of each set, the clerk's seat and the timing of crashes. Nothing was found that
forks the log, parts two replicas or leaks the key. These were found, and each has a test or a story:

| attack | what it did | now |
|---|---|---|
| One dealer cheats two of seven, and as clerk drops their complaints | Five sign, two of them faulty. Three honest shares are left, and a seal or a mend needs four: **no seal ever again** | a signer wants a majority plus a third heard in `check`, or named by its operator as away |
| The clerk closes the last round early, submits, and burns the folder | The same, without cheating: those who had not yet stepped could never get their shares | each signer keeps a copy, which the log's document completes |
| Four become five, and one stops just after the boundary | The newcomer, started when the guide said to, waited for its nonce, and the nonce for its vote: **no block ever again** | a newcomer's mark lets it revive a halted log, and the guide starts it earlier |
| Liars vote and lose their keys, as others get new keys and vote | One ballot heard both sets' liars, up to half of its seats. With 199 of 400, an audit's bars bound the risk at 0.004, not 1e-9 | new keys have no say in an older ballot |
| A stolen administrator's key enrols more administrators | No change could revoke those as fast as they enrolled others | revoking one deposes all that were enrolled |
| The same liars send false shares again after 10,000 blocks without a seal | They were counted twice, and every node stopped as diverged, at each replay too | each counts once |
| `keys.json` is read-only | Destroying the old share failed, which stops the node at the boundary | it is made writable first |
| A step is run as root, and the node is not | The node cannot read its share, while root's `doctor` finds it | the step refuses |

**Why not demand five sixths?** It is the only rule that needs no person: a seal takes a majority, and a third of the signers may be faulty.
But then four validators could change nothing with one away. Pieces that anyone can verify would make complaints needless, and
were not built. So `--away` is a judgment, and an operator who takes the clerk's word for it is as exposed as before.
A founding has no such guard, since those without shares find out before anything depends on them.

**Padding, mended later.** Anyone who saw a signed document could pad it to 1 MiB and hand that in first, and every checkpoint of the epoch then
carried it. The padding could also be a decoy: Go reads `EPOCH` as `epoch` and keeps the last, so other readers would have been shown an epoch that
nobody signed. A node now trims a document that it is handed, and votes against one that is not trimmed. Trimming alone would have left the trick
to a faulty proposer, and refusing alone would have turned away a file that an editor had indented. What can still be added is two false signatures for each number.

**Left as it is.** A newcomer restored to its first image may sign twice at a halted height, like any rolled-back disk.

The seven fuzz targets of epochs and ceremonies ran for a minute each, and found nothing. `TestEpochsAtRandomMoments` caught a slip in one of the fixes
above, where a seat got new keys and was then removed. On 150 seeds it then failed once, by its own fault: it had four proposers, and a window needed five.

## Random changes

`TALLYHALL_LONG=1 go test ./internal/node -run RandomChanges -changes 12 -changes-seed 2` changes the validators at random, on real processes under load, with a fault at each boundary. It is an independent review's test, and CI runs four rounds of it.
Seeds 1, 3, 4, 6 and 8 passed twelve rounds each. Seed 2 met [a halt](bugs/ST-9-blocks-by-the-drop.md), and passed once that was mended. A seed fixes the changes and the faults, but not their timing.

## Weak

- The cost of a boundary at 400 under peak load is not known, and the bench cannot yet change a network that has liars. Every node
  then recomputes its bars, looks at every open ballot, checks the document more than once (96 ms each), and signs a few heights again.
- There is one version of the rules. The document's envelope is meant to outlast it, and a node refuses or stops at another, but
  no program has yet had to run one version up to a boundary and the next after it. The rolling restart was tested with one binary.
- The choice between ladder and plain, the block pace and the checkpoint interval cannot be changed.
- A change of keys or a removal wipes that validator's misconduct from the hall. The batches that prove it are pruned in time.
- A network can give out 4,096 numbers in its life, and a document must fit in 1 MiB, which is about 2,400 validators.
