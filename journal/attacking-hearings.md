# Attacking hearings: an independent review

**The problem.** The lab's liars knew the attacks on two drafts of the design. This review read the finished kernel, steering and judge,
and looked for what their rules newly allow to a third of the validators, with the application's help and their own turns at proposing.

Figures are from single runs of `sim` with 60 s of traffic, at 100 validators unless stated, on the scenario's own seed. Each attack is
a `faults.tactic` ([BENCHMARKS.md](../docs/BENCHMARKS.md)), or a story in `internal/hall/testdata` that went wrong before its cure.

## What broke a promise

| attack | before | cure | after |
|---|---|---|---|
| `scatter`: reveal many different "no"s early. The middle answer is then one that few share, and the count looks hopeless | promise 7. `targeted`: 27 of 363 targets undetermined, 23 violations. `brownout`: 11 of 321, 10 violations | once everyone is called, a count that fails is taken around the answer with the most support | 3 of 363, as with the mixed liars, and 0 of 321; no violations |
| `pull`: give the right award with a number far too high. The median moves, and noisy honest seats fall outside its tolerance | promise 7. `brownout`: 1 of 321, with 61 of 61 honest seats alike | the same | 0 of 321 |
| `replay`: a proposer puts in again the signed batch in which an honest validator once said that its model was down | promise 8. At 40 validators, one outage of 10 s never ended: 58% undetermined and 12% refused | a report counts only until one from a later height, and repeating it does not renew it. An excuse from before a hearing was resumed is ignored | none undetermined, 7% refused. The outage with liars who only ambush had 4% refused |
| hold the first seats where the award reads a compared text, and offer only false texts (`texts_that_matter.txt`) | promise 7. Undetermined, with nothing to appeal, whenever liars held an ordinary rung or the first seven seats | such an answer needs a sure count, and 21 texts are offered | final and right |
| make up a report where "nothing reported" would pay (`silence_that_pays.txt`) | promise 7. Honest seats found nothing, and were counted for the liars' answer, in every appeal | silence that pays is counted for the standing report only if that had a sure count | overturned and paid |
| as leader, move an incident's beginning within its tolerance (`one_incident.txt`) | one liar had two closures of one event both paid | the leader of a payout must give the middle answer's beginning | paid once |

**A rule that was not built:** to call a count hopeless only once over four fifths had answered. It cures `scatter` and not `pull`. The
rule that was chosen compares every pair of distinct answers, once for each question, and only in hearings that have called everyone.

## What slowed the network

The scenario is `stealth`, whose limit on the p99 wait is 45 s. No honest validator was benched in any run.

| attack | p99 wait | seats a question | |
|---|---|---|---|
| the mixed liars, as they were | 30 s | 11.0 | |
| `dawdle`: answer honestly, just before each deadline | 36 s | 9.7 | it is free, so it has joined the mix, with `replay` |
| the mixed liars, now | 35 to 38 s | 11 | 38 s at 400 validators |
| `linger`: take each step only once others have been called | 43 s | 17.1 | benched |
| the first `linger`: reveal only once the count has passed | **58 s** | 19.7 | the waits fall to 36 s or less after the first 24 s |
| `withhold`, by a whole third at the peak's rate | **4.9% refused** | 23.4 | benched |
| `shun`: leave a fifth of the honest out of their blocks | 25 s | 9.7 | a failure |

**A wrong guess:** that lingering would never be marked, since marks are given only after a hearing has passed. Enough of its answers come
too late even for that. Three cures were tried, and none was kept.

| cure | result |
|---|---|
| mark each seat that was overdue when more were called | 48 s against 44 s, over 120 s of traffic. Benching a third sooner costs more than their lingering: the bars rise, and a third of the models go unused. It was removed by "steering: late answers are not marked after all, since benching a third sooner made the wait longer" |
| do not wait for a benched seat in hearings that were drawn before | with the first `linger`, all those hearings climbed at once, and 17% of the questions were refused |
| expect a hearing's next seats to be as silent as its last | 53 s against 50 s; with `withhold`, 5.3% refused against 4.9% |

**`harp`** uses the rule that marks on one incident count once: the liars contradict every hearing on a story's 16 busiest places. With 1,200
questions a second and a story of 27,000 claims, both scaled to 100 validators, it took 24 seats and 48 pages a question, against 13 and 37
for the mixed liars. The p99 wait was 27 s. Counting further marks on an incident as an eighth each got the liars benched, and
took 21 and 43, with the same wait. That seemed little, for a risk of benching honest validators over one misreading, so it was removed by
"steering: one incident counts once again".

A later check at 400 validators speaks for bringing it back. There `harp` took 71 pages a question, with a p99 wait of 46 s. With the
eighths, on a slightly older build, it took 48 pages and 34 s, and no honest validator was benched.

## Read, and found sound

- The proposers' order is shuffled after the keys are chosen, so liars cannot arrange a long run of blocks to cover a window.
- A backlog, a `Hello` or a `Mixed` from a liar buys nothing that pleading trouble does not.
- A vote that the kernel admits can be ruled on and settled, so a lying leader cannot make the contract fail. `FuzzUnpack` covers that.
- No state was found that a restored node lacks. Every story, the new ones too, compares a restored twin after each block.

No attack got a fraudulent claim through a sure count.

## Left as it is

These come from reading, and were not measured.

- **A beginning can still be moved** by liars who are most of a sure rung, about one draw in twenty, or through a second offer of texts.
- **With a `predicate` rule,** the median tries only 16 answers, and early liars can fill those. The count now passes once everyone has been
  called, but that is slow, and the marks go to the wrong seats. Trying answers in the order of the draw would mend it.
- **Only two seats of a call explain their answers.** If both lie, no address is cited, and after the feeds have rolled over a payer can appeal
  with only the early articles. The claimant's remedy is an appeal with links of its own.
- **The payer names a policy's appellants,** so a false one can spend the claimant's appeals. The last is still heard to a sure count.
- **A split below the last rung** uses the median of all who have answered. Well-timed liars beyond the rung might bend it.
- **Holding up a borderline appeal** has no cure here either.
