# One ballot a claim, or one for all claims that ask the same thing

**Problem.** In a story, thousands of claims have the same prompt and sources, and each gets its own leader, committee
and audit. A validator already shares fetches and model calls among them. Would sharing the ballot too make them faster?

**The other side** is commit 653d0b0 (`sim --rules shared`), removed by 50c9a7b. Claims with the same template, prompt,
sources and quorum form a party, with one leader, one reading, one proposal, and the same seats in committee and audit.

- Awards differ by policy, so one yes cannot serve all: 47 hours bears out 49 under one threshold and not under another.
  A seat therefore gives a verdict for each claim, and each claim is counted by itself. A borderline claim sinks no other.
- A party takes claims until its proposal lands, and for at most 2 s. A later claim would be judged on pages older than
  the lookback allows.
- Only claims accepted in one block share an audit. To join an audit that is already drawn is to know its seats.
- The hall's rules were built. The packed record was only priced: what a validator says to a party in one block counts
  as one record, and a byte for each further claim. Parties were not put in snapshots.

**Measured** in sim, with a log delay of 1 s, on the code of 40b27aa. Each cell is *ours / shared*, the mean of seeds 1
to 3. Costs are for each question. A seat counts once in a party. Bytes leave out seal shares and batch signatures.
`common` is the default scenario with `load: {unique: 0.3}`, and `cheaters` has that setting too.

| scenario, validators | wait p50, s | wait p99, s | story p99, s | seats | model calls | log bytes | records |
|---|---|---|---|---|---|---|---|
| story, 100 | 12.8 / 12.8 | 23.8 / 23.7 | 23.0 / 22.2 | 22.5 / 15.8 | 48.3 / 46.3 | 1,079 / 836 | 44 / 31 |
| story, 400 | 12.7 / 12.9 | 24.2 / 25.0 | 22.6 / 24.1 | 28.0 / 18.5 | 60.2 / 55.5 | 1,294 / 960 | 54 / 36 |
| peak, 100 | 14.0 / 14.0 | 26.1 / 26.1 | 24.9 / 26.4 | 14.8 / 13.6 | 38.3 / 37.9 | 795 / 753 | 29 / 27 |
| peak, 400, 0.4 s, seed 1 | 10.7 / 10.6 | 20.2 / 20.2 | 19.3 / 19.9 | 18.8 / 16.9 | 44.5 / 43.3 | 939 / 872 | 35 / 31 |
| common, 100 | 12.9 / 12.8 | 23.3 / 24.1 | | 12.7 / 9.1 | 24.5 / 22.4 | 707 / 557 | 25 / 18 |
| common, 400, seed 1 | 13.4 / 13.3 | 23.6 / 24.0 | | 14.8 / 10.6 | 34.0 / 29.3 | 816 / 634 | 29 / 21 |
| cheaters, 100 | 12.1 / 12.0 | 23.3 / 23.4 | | 13.9 / 9.8 | 25.4 / 23.6 | 807 / 614 | 27 / 19 |

No run on either side had a wrong answer, a violation or a paid cheater (of 10,848 fraudulent claims in `cheaters`).
The worst story p99 at 400 was 27.8 s for ours and 31.5 s for shared, both on seed 1.

**Choice: one ballot a claim.** Sharing saves no time, since a party takes the same steps as a claim. Where claims repeat
it saves about 30% of the seats and a quarter of the log, but only 4 to 14% of the model calls. On `peak` it saves 5 to 7%
of the log. Half of a story's claims carry the claimant's own words, and can share nothing. Against that:

- **Failures come together.** One silent or lying leader, or one unlucky committee, holds up a whole party, on as many
  contracts. The risk for each claim is unchanged, but one audit that liars win could pay them all.
- **Liars choose their committee.** A party's seats are public while it takes claims, so a cheat need not try keys. It
  waits for a friendly party. The audit still stops it, as it does now.
- **The record grows harder to check.** A claim's votes would be bits in a record that belongs to other claims, and every
  rule about standing and pace needs an exception.

It is worth another look if the log's bytes become the limit on traffic that mostly repeats.

**What went wrong.** The first version cost *more* than ours: 58.0 model calls against 56.5, and a p99 of 27.5 s against
25.8 s (story, 100, seed 1). The hall counted one seat's dissent once for each claim, both in standing and in the rate
that sizes other ballots. Learning from a party's first claim alone, and dating all its claims from that one, gave 53.5
calls and 25.1 s.
