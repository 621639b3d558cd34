# An independent review

After 306edbd came half rungs, group signatures, rehearsed blocks, idlers, rechecks and more, in a hurry. This is a reading
of all that, by someone who wrote none of it, as an attacker with under a third of the validators and control of timing.
It also reads every change to an existing test. Changes of membership have [their own review](membership.md).

## Found and fixed

Each has a test that failed before its fix.

| what happened | fix | test |
|---|---|---|
| **Liars could wear out a claim of their choosing.** Six proposals turned down and 40 s ended a question, which was thought to take six lying leaders, once in 700. But two liars among five seats can feign a `marginal` round, and those counted. | More leaders must have fallen than could be lying. So the rule applies only to the small networks that it was made for. | `hall`: `TestAttackWearingOutChosenClaims` |
| **A small network overshot a risk that its status called reachable.** The lower rungs shared out the whole risk, and the last added its own. With 34 validators, 1e-6 came to 1.17e-6; with 45 and committees of 3, 1e-9 came to 1.08e-9. From 50 up the default held. | An audit sets the last rung's share aside first. Some bars rise by one at 51 to 55 validators, and none that we compared at 64, 100 or 400. | `ballot`: `TestEveryRiskWithinReachIsKept` |
| **A liar could keep honest validators drawn last.** Only a few idlers are on trial at a time. One that was let back, and then trailed a little, held its place for ever. Whoever stalled after that was seated only when a ballot asked everyone. | A trial holds its place for 16 s. | `hall`: `TestAttackKeepingAnIdlerFromItsTrial` |
| **The checker would have passed an unsafe audit.** It priced only the deciding rung, by the votes cast and not by the bar, and as if nobody were drawn last. | It follows the draw seat by seat, over every rung up to that one, in the pool that the record names. | `check`: three new cases |

For the first, 33 liars of 100 behaved well except on 500 chosen claims. The table gives the share of those that ended
undetermined, as a range over logs of 0.5 to 1.5 s a step and over liars who reveal or withhold.

| | at 306edbd | with the rule as it was | now |
|---|---|---|---|
| with the bench | 0 to 5.4% | 0.6 to 2.2% | 0 to 0.4% |
| without | 0.6 to 11.4% | 2.0 to 7.0% | 0 to 2.0% |

The rule was there so that `smoke` drains. In 900 runs of it since (seeds 2001 to 2900, 4 to 24 validators) nothing was left
open, and the last question ended 47 s after the arrivals did.

## Checked, and nothing found

- **The ladder.** A separate computation dealt the seats one by one for 31,878 ladders: 4 to 110, 150 and 400 validators,
  committees of 3, 5 and 11, up to a third drawn last, three risks and both floors. `Bound`, which `tallyhall risk` prints,
  never understated the chance. No bar was under its floor, and the ordinary risk held at every size. The hall's edits
  only take away ways to pass, or change a bar to fall.
- **Group signatures.** The weights are a hash of every `k` and `s`, so they are fixed after the forgery is. Merging a key's
  terms modulo the group's order is sound because the sum is multiplied by 8. A new test gives keys and commitments every
  part of small order, and commitments that are not canonical, in sums small and large.
- **Rehearsal and replay** (read, not attacked). A rehearsal is used only for the same entries, time, proposer and epoch,
  after the same height. Shares are signed only for decided blocks. A block's mark as spotless is in the same atomic write as
  its results, and a snapshot from a peer never sets it. A reader waits between the hall's forgetting and the store's knowing.
- **Draws, the clock and the door** (read). Who is drawn last is fixed before the seal. Liars who hold back shares slow the clock
  to the pace of the slowest quarter of the honest, and stop it only where there would be no seals anyway.
- **Snapshots** (read). The new fields are all encoded, and either encoded at once or copied.
- **Second looks.** A recheck favours neither side's reading, and a race ignores what the replies say. Below is the share of honest
  votes that endorsed a fraudulent payout in `sim`, with 60 validators, 32% cheating and no bench. Each is over 10,000 votes or
  more from one seed, and mistakes come in clusters, so a few tenths are noise. `TestTheHonestSeldomEndorseAFraud` keeps watch.

  | world | at 306edbd | now |
  |---|---|---|
  | the defaults | 0.26% | 0.37% |
  | models wrong 8.3% of the time | 0.70% | 0.36% |
  | a story | 0.02% | 0.03% |
  | half of the incidents injected, and 30% misleading | 0.70% | 0.28% |
  | pages rewritten each second, models wrong 5% | 0.60% | 0.77% |
  | one source | 0.84% | 0.87% |
  | one source, rewritten each second, models wrong 5% | 2.38% | 1.94% |

## The tests that changed

| change | verdict |
|---|---|
| `order`: `TestAWipedNewcomerCannotReviveTheLog` starts its newcomer later | **The test was wrong.** The old form failed 5 times in at most 60 under load, each time because the nonce had reached the log in time, and the newcomer rightly voted. The new form passed 102 of 102, and fails every time if a wiped disk may revive the log. |
| `hall`: `TestEpochsAtRandomMoments` hung on seed 108 | **The stage was wrong.** The network grew to 13 while four went on proposing, and a window needs five. With a fifth it ends at once. Proposers now follow the set. 150 seeds pass, and 108 is kept. |
| `replica`: recovery from any block used only the path that trusts the store | **Strictness restored.** It now uses each path, and one after the other. |
| `check`: the population comes from the record's draw | As strict, since the set must be one that the run had. |
| `check`: ledgers are read in steps | As strict. They are compared with what clients were told after the last step. |
| `bench --recovery` | The default is unchanged. **A shorter one is weaker:** a node that is still advancing is a note and no violation, and is compared with the others only up to its last 512th result. Quote such a run together with its notes. |
| Clients wait 3, 6 and 12 s | True to the scenarios' "some seconds", and alike in `sim` and the SDK. Waits still run from the scheduled send. Two 429s are still a refusal. |
| The hall's transcripts, and `ballot`'s tests | Sizes follow the half rungs, and no verdict changed. In `epoch_new_keys` the new rule is the stricter one. |
| The judge's transcripts | Rechecks, watching and recall show, and no earlier vote changed. A conflict takes a second longer. |
| Nine splits and not six, after a test drew seven lying leaders | A change to the system, with the test left alone. It helps only on a fast log, since 40 s still bound the tries. |
| `founding`'s harness names those who are away | Fair: it names only those whom a test keeps away, and a new test covers the refusal. |
| `desk`'s test of queued fetches was removed | The queue moved to `judge`, and is tested there. |
| `e2e`'s founding has twice the time | It now shares its set-up with longer tests, and runs beside them. No limit of a promise moved. **Since restored:** a later independent review found that b19ed52 had thus given a wiped node 8 minutes to recover, and not 4, for no need. On two cores the two tests that share the set-up take 11 and 40 s, and each has 4 minutes in all. |

No scenario's file changed, and nothing in `report` or `traffic`.

## Left as it is

- Feigned close calls still cost a chosen claim time, and on a slow log up to 2% of such claims run out of it, as above.
- With one source whose page keeps changing, a voter reads three versions. A model that gave the very answer that liars want
  3% of the time would then endorse it nearly 9% of the time. That is arithmetic: the cheats in `sim` do not aim so well.
- The judge's patterns for orders match all three of the lab's wordings of an injection. So the lab shows that defence at
  its best, and says nothing of a page that words around it.

## A later review, of 038c0ca to 3f8d189

An independent review, which had written none of these changes, played the same crowds on both commits. Some crowds were made to speak as
real nodes do, only when they have a record or a share to send. The tests' stage hears from everyone in every block, which hid the last two faults below.

| fault at 3f8d189 | 038c0ca | 3f8d189 | the mend that was tried, and its result |
|---|---|---|---|
| **A wrong denial can stand.** An honest node that is catching up takes no duty to reveal, but can still send a batch. That marked it `Withheld`, and an appeal that needed its vote split. At 4, 7, 16 and 40 validators. | paid | not paid | no mark while `nodeBehind`: paid |
| **`votedDown` counted falls that moving pages had caused.** No liars, and pages that rest after 50 s. Claims paid of 200, at 4, 7, 16, 40 and 400. | 143, 52, 46, 60, 62 | 70, 4, 0, 0, 62 | leave such rounds out: as at 038c0ca |
| **A quiet hall shut for a moment** when over two fifths were down or just one block late, since they were last heard long before the newest seal. Refused of 120, sent in pairs a second apart, at 7 to 400. | 0 | 57 to 59 | shut only after six blocks of it: 0 |
| **On a quiet log nobody was seen to withhold,** so splits waited to lapse. The longest wait at 4 and 40, with a third withholding. Fewer ended undetermined at 4 to 16, and more at 40. | 26, 64 s | 116, 129 s | a stalled ballot asks for a seal: 26, 60 s |

These crowds are harsh. In `sim` only the last showed, once: a wait of 103 s at 40 validators. The four mends together changed nothing in
`withhold` or `faults` (100 validators, two seeds). Near the limit, at 550 and 600 µs, they refused 5.4 and 12.2%, against 5.6 and 12.2%.
None of this was run on real nodes.

`6be6662` mends all four, each with a test that fails before it. Two mends go further than those tried: only a share of a seal shows that a node
is at work, and a fall is left out only if over two thirds of its dissenters blame the pages. The crowds above give the same results with them.

**Nothing found:**

- **The first rung of seven.** A separate program, which follows the draw seat by seat, recomputed 558 ladders of 4 to 400 validators. None
  exceeded its `Bound`. At the ordinary risk, none that starts at seven exceeded 2%. With 132 or 133 of 400 drawn last, seven are still too few.
- **Liars against `votedDown`.** With three ways of lying at five sizes, they left at most 5 more of 2,000 clear claims undetermined.
- **Snapshots.** A hall restored at every block kept step, on quiet logs too. Every question ended.
- **The judge's memory.** In all of the hall's tests, no validator was asked to sit or lead after it had been told to reveal or let go.
- **`epoch.Trim`** keeps the documents that our tools write. It would change the digest of one written elsewhere with a bare `&`, `<` or `>`.

| test that changed | verdict |
|---|---|
| `benched_crash` | Stricter: the claim no longer loses a round. |
| `benched_withholder` | It follows the new rule, by which a benched seat that stays down is waited for. Neither form is the stricter. |
| `cast` reads the latest ballot | Only the new story `withholder_appeal` is touched by it. |
| Sim's nodes refuse at a shut hall | Fair, and all of sim's tests also pass without it. It is a little kind, since even a lagging node is given the newest state. |
| `TestAMemberMoves` lost its check of the pace | No node ever gave an epoch a pace. |
| `TestSkewsFollowTheSchedule` moved | As strict. Its other half is in `TestOnlyLiarsAreGivenTheScenario`. |
| A founding's time, the longer crash, and grading under wrong clocks | Stricter. |

No scenario's file, seed or limit changed.
