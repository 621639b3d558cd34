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
round usually finds a quorum. Undetermined fell from 0.96% to 0.28% of all. That story still misses its p99 of 35 s, at
46 s: with so many places a validator has too little history of each.

**Cost.** A voter may read up to three versions of a changed page, so its model has three chances to err in a liar's favour.
