# Reading sources: a call for each, and only as many as are needed

**Problem.** No page may decide alone. A validator can give its model all the pages at once, or read each in a call of its
own and look for a quorum among the answers. Either way a page holds a model slot, and at peak the slots are the limit.

**Both were built.** Sim, 400 validators, 1 s to the log, one seed each, with all else the same.

| scenario | reading | wait p50 / p99, s | rounds | seats | pages read | refused |
|---|---|---|---|---|---|---|
| peak | a call each | 14.9 / 27.6 | 1.04 | 18.4 | 40.7 | 0.002% |
| | one call | 25.3 / 38.1, of those taken | 1.10 | 25.2 | 68.0 | 17.7% |
| story | a call each | 12.6 / 23.5 | 1.03 | 23.9 | 51.2 | 0 |
| | one call | 14.3 / 27.2 | 1.08 | 38.0 | 87.4 | 0 |
| cheaters | a call each | 12.4 / 25.0 | 1.04 | 18.0 | 50.1 | 0 |
| | one call | 13.4 / 27.6 | 1.09 | 27.4 | 75.8 | 0 |

**Choice: a call for each.** We expected it to be the safe and costly side, and it is cheaper too. Two sources that agree
make the third unnecessary. A model's slip is outvoted inside the validator, so far fewer ballots climb. And an injected
page spoils one reading, not the only one. The one-call side took no second look at changed pages, which hurts it in
`story` and `peak` but not in `cheaters`. It remains as part of the plain rules; as `--rules one-call` it is in the parent
of `a2f850c`.

**When to read the spare source.** Reading three and taking the first two that agree is quicker than waiting for a given
two. `peak`, reading the spare while the slots in use are below:

| committees | audits | pages read | wait p50 / p99, s |
|---|---|---|---|
| never | never | 38.0 | 15.04 / 27.8 |
| 50% | 50% | 38.7 | 14.98 / 27.4 |
| 66% | 66% | 40.4 | 14.89 / 27.2 |
| 80% | 80% | 42.8 | 14.69 / 26.7 |
| **100%** | **66%** | 43.8 | 14.50 / 26.7 |

We guessed that saving slots would shorten queues and so waits. It does not: five seats wait for their slowest, and that
matters more. A call that runs past 1.5 times the usual also starts the spare; at 2.5 times the median was 0.1 s worse.

## Reading again

**Problem.** With two sources the quorum is both, so one slip of the model was a dissent, or a leader's "the sources conflict".
`peak` at 100 validators with `sources: 2` left 3.7% undetermined, and took 27 seats.

**Choice.** A validator whose own readings disagree reads those pages twice more, at once, and the best of three stands. The same
goes for a model's "no" in comparing two answers. Reading until one agreed would be cheaper, and was not built: beside one false
page it doubles the chance of endorsing that page, by our sums to over the 5% that the audit's bound assumes. Best of three takes two slips
alike. Readings that agree with each other against the proposal are not read again, so a false proposal falls as fast as before.
A leader with a single source always reads it three times. And a task that has no quorum of pages asks again for one that has
taken four times the usual, where it used to wait out 5 s.

| `peak`, sim, 100 validators, seed 1001 | seats | calls | p50 / p99, s | undetermined |
|---|---|---|---|---|
| two sources, before (another seed) | 27 | | | 3.7% |
| two sources, after | 14.2 | 32 | 15.6 / – | 2.7% |
| two sources, neither misleading, after | 14.3 | 31 | 15.5 / 27.1 | 0.04% |
| three sources, before | 14.1 | 39 | 13.8 / 23.9 | 0 |
| three sources, after | 13.8 | 38 | 13.7 / 23.2 | 0 |

We had hoped for more with three sources, but there a lone slip was already outvoted.

**Weak.** One misleading page of two is a conflict, and nothing can tell which is right. That is the 2.7%.
