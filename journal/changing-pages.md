# Changing pages: judge as of the question, from what the voter saw itself

**Problem.** In a story the facts are corrected every 10 s, each site takes it up at its own moment, and each validator
sees each site up to 2 s late. An audit reads 5 s after the leader, and an appeal later still, so they are often looking
at different facts. Plain has no audit, and still gives a story p99 of 38 s; with audits and no remedy it is far worse.

**Three ways were built.** Sim, 400 validators, 1 s to the log, one seed each.

| scenario | way | story p99, s | story rounds | seats | refused |
|---|---|---|---|---|---|
| story | plain, for reference | 38.4 | 1.21 | 7.5 | 0 |
| | everyone reads the page as it is now | refused; 51 for all taken | 1.63 | 52.7 | 1.6% |
| | hold each claim until two readings 5 s apart agree | 63.8 | 1.52 | 40.1 | 0 |
| | **as of the question, from the voter's own history** | **20.1** | 1.03 | 23.9 | 0 |
| peak | as it is now | refused; 50 for all taken | | 25.6 | 9.0% |
| | hold until quiet | refused; 65 for all taken | | 24.7 | 15.8% |
| | **as of the question** | **30.6** | | 18.4 | 0.002% |

**Choice.** A validator keeps the versions of a page that it fetched, and fetches a page once a second while it is both in
demand and changing. A seat that comes late reads the version that has the leader's passage, or else the nearest in time.
Before it dissents it looks again. Nothing older than 3 s before the question counts, and nothing that the voter did not
fetch itself, so "it changed" passes no answer that the sources never gave. In a whole `peak` a handful of rounds end as
`sources_moved`. Seats share the watching fetches, which also spares the sites.

Holding fails because quiet does not last: the facts are corrected again before the audit. It stays as a contract's own
choice (`quiet:`). Both losers are `--rules no-lookback` and `--rules quiet` in the parent of `a2f850c`. The design's
other trade-off, one ballot for all claims that ask the same thing, is in `shared-ballots.md`.

**Found by varying the story** (100 validators). With 200 places, a correction every 4 s and pages rewritten every 5 s,
three sites often show three values. Validators duly agreed that "the sources conflict", and 2.7% of the worst class ended
so. Now, for a question's first 15 s, a seat that has seen the pages change votes `moved` on such a proposal, and a fresh
round usually finds a quorum. Undetermined fell from 0.96% to 0.28% of all. That story still missed its p99 of 35 s, at
46 s: with so many places a validator has too little history of each.

**Cost.** A voter may read up to three versions of a changed page, so its model has three chances to err in a liar's favour.

## Stories with many places: the first to notice tells everyone

**Problem.** A validator began to watch a page once it had sat on it three times and seen it change. With 200 places it
sits on each about once in 5 s, so for a story's first 15 s or so most auditors had no history. Their audits split, climbed
to everyone, and then needed another round. It was not only the restless story: `story` with 200 places and nothing else changed
missed too.

**What cannot be done.** An audit is drawn from everyone, after acceptance, so nobody can be told early that it will be called.
Either most validators hold a version from the leader's time, or the audit cannot pass that proposal. Two ways round that
were rejected unbuilt. Letting an audit check only the award when pages have moved would pass numbers that no source gave.
Having everyone fetch every question's pages would take 7,500 fetches a second on each validator at peak.

**Built.** Sim, 100 validators, 1 s to the log, seed 1001; story p99 in seconds, then seats and fetches a question. Each row
includes those above it, and whatever else changed in the hall meanwhile.

| step | 200 places | 200, restless | 1,000 places |
|---|---|---|---|
| before | 39.3, 25.5, 180 | 46.1, 30.9, 192 | 59.3, 44.3, 373 |
| alerts, a paced watch, recall and rechecks | 26.5, 19.5, 199 | 38.4, 22.7, 158 | 45.4, 25.0, 230 |
| second looks nearer the leader's time; a fresh round when half of 23 seats dissent | 26.7, 19.4, 198 | 36.8, 23.0, 157 | 42.1, 24.6, 230 |
| (the same with half the watch's budget; dropped) | 31.3, 19.8, 121 | 36.6, 23.5, 120 | 46.3, 27.5, 150 |
| a fresh round when a ballot would widen and over 40% dissent | | 35.1, 21.8, 157 | 41.8, 22.9, 229 |

- **Alerts.** A seat that sees a shared question's pages change three times in 7.5 s says so on the log, and everyone begins to
  watch them. One change is not enough: ordinary pages are reworded once a minute, and there are thousands. Nor does the hall
  alert by itself when a round falls, since liars can make rounds fall. A validator's false alerts are counted against an allowance.
- **A paced watch.** A page is fetched twice in the life of a version, every 1 to 2 s, and all watching takes at most 400
  fetches a second. Before, it had no bound.
- **Recall.** When sites are out of step, the leader looks at each one's previous version before it says that they conflict. A voter
  lets half of its quorum be up to 10 s old, if the leader quoted it and the rest is current. With two sources, rechecks and recall
  took `story` from 36.1 seats and 1.15 rounds to 19.7 and 1.04.
- **A fresh round.** A divided audit that blames the pages used to call everyone, who came later still. Now, once for a question,
  it gives way to a new leader. By then the alert has gone out. Liars can use it too: with it, the p99 of `third` went from 23.3 to
  23.2 s, of `worst` from 24.3 to 24.6, and of `cheaters` from 22.7 to 23.8 (one seed), with the same seats.

**Cost.** A story's sites still get a great many requests: up to one a second for each page from each validator. Recall lets one
site that is slow to correct itself, or false, make a quorum with another's report of up to 10 s before.

**Still weak.** Nobody can have watched a page before the first claims on it, and it takes two visits a few seconds apart to see
it churn. Those claims need a second round if the facts change under them. In the restless story the only seconds whose p99 is over
35 s are its first ten.
