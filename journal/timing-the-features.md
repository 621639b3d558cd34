# Timing the features

We timed each feature through the command, the HTTP API and the three SDKs, on a small book and a large one. We looked for an interface that was far slower than the others, and for work that was far slower than its size explains.
The worst gap was in retrying many claims. A batch of 20,000 new claims took 4 s to send, but retrying 4,243 claims took a minute.

## Method

[scripts/time-features](../scripts/time-features/README.md) took the figures, on a machine of 32 cores that ran nothing else. Each interface had six cores, which it shared with its own `tallyhall dev` network of four validators. The models and the web were simulated, and the appeal window was one second.

The small input has 100 policies and 100 claims. The large input has 100,000 policies and 20,000 claims. The policies are on 60 ports, and the busiest port has a fifth of them. Nearly half of the claims are on a tenth of the policies. About a fifth of the claims end unresolved.

- The script checks how many policies or claims each feature handled. It does not check the sums paid.
- The command's times include starting the program. The other times include reading the input file.
- The HTTP column is a plain Python client of one node, with eight writes at once. It checks no proofs and asks no second node, so it reads faster than an SDK.
- Each cell is the median of three runs in seconds, with the worst run in brackets. A cell is empty if the interface has no single call for the feature, or if we did not time that call. We did not time Go's `Auditor`.

We found the gaps with seed 7, and compared the old and new code with seed 23. The full tables use seed 41, after the changes.

## The gaps that we mended

These runs used the large input, with the old and the new code in turn. Each row depends on one change only.

| | before | after |
|---|---|---|
| `questions retry` of 4,242 claims | 59.4, 59.5, 60.0 s | 9.0, 8.8, 8.6 s |
| `adjust --alike --dry-run`, which picks 2,140 of 4,243 claims | 45.7, 45.4, 46.1 s | 7.6, 7.5, 7.3 s |
| amend 100,000 policies from TypeScript | 62.1, 56.0, 62.8 s | 31.0, 31.1, 31.1 s |

**Both commands were waiting, and not working.** A dry run of 1,000 retries took 13.8 s on a busy machine, and the command used 0.6 s of CPU. The command reads a plan for each claim from two of the four nodes, one after the other. Each read takes 0.2 s, because the node first makes sure that it has the newest blocks of the log. Only 64 reads were under way at once.

All the reads that wait together at a node share one wait, so more reads at once cost little. The commands now allow 256 reads for each node, which is how many connections the client keeps open to it, and 8,192 requests in all. That is 1,024 claims at once with four nodes. With 400 nodes, each claim needs 134 requests, so it is 61 claims at once, and **a client that names so many nodes gains nothing.** About 3 s of what remains is the listing of the claims.

| another option | why we did not take it |
|---|---|
| A route that plans hundreds of retries in one request | It would help a client of 400 nodes too, and is the next step if one needs it. But `adjust --alike` makes three other reads for each claim, and would need more routes. We did not build it. |
| Drop one of the node's two waits for the log | We first guessed that one was redundant. The first wait makes the reply fresh, and the second keeps a recovery from undoing what the reply showed. |

**TypeScript sent the pages of a change one at a time,** and waited for each receipt. Go and Python already sent several at once. TypeScript now sends up to eight.

The script also found that the Go SDK panicked if `CheckUpdate` was given no progress function. A nil function is now allowed.

## The gaps that remain

- **A list gives one page for each wait for the log.** So 100,000 policies take 21 s through every interface. A list of claims takes twice as long in an SDK as over HTTP, because the SDK asks its second node only after the first has replied.
- **A back-test takes about 6 ms of CPU for each policy,** over two years of daily claims. We expected this to be the worst gap, but the work spreads over every core. A profile of 1,500 policies showed no single cause. The largest parts were allocating memory, at 21%, and looking up time zones, at 19%. We left it, since it runs the network's own payment rules.
- **TypeScript takes 0.2 s to check its first proof,** against 2 to 4 ms in Go and Python. Its signature library is plain JavaScript. Results of one block share a signature, so a stream of 20,000 results takes only twice as long as in Go.
- **Python and TypeScript send a large batch at half the speed of Go.** We did not profile that.

| back-test of two years, on 32 cores | time | CPU |
|---|---|---|
| 100 policies | 0.45, 0.44, 0.46 s | 5.1, 4.7, 4.9 s |
| 100,000 policies | 23.2, 26.3, 22.9 s | 587, 605, 583 s |

## 100 policies and 100 claims

| row | what it does | command | HTTP | Go | Python | TypeScript |
|---|---|---|---|---|---|---|
| `one-off` | ask a one-off question, and wait until it is final | 2.8 (3.0) | 2.9 (3.0) | 2.8 (2.9) | 2.8 (3.0) | 2.9 (3.0) |
| `check` | dry run of an import | 1.1 (1.1) | 0.20 (0.21) | 0.40 (0.41) | 0.40 (0.42) | 0.44 (0.45) |
| `import` | import the book | 1.4 (1.5) | 0.43 (0.50) | 0.72 (0.72) | 0.65 (0.77) | 0.94 (1.2) |
| `policies` | list every policy | 0.26 (0.26) | 0.18 (0.19) | 0.20 (0.21) | 0.13 (0.20) | 0.17 (0.31) |
| `amend` | amend every policy, by a filter | 0.56 (0.59) | 0.50 (0.50) | 0.51 (0.52) | 0.43 (0.46) | 0.82 (0.86) |
| `renew-dry` | dry run of a renewal | 1.1 (1.1) | 0.20 (0.20) | 0.41 (0.43) |  |  |
| `renew` | renew each policy on its own date | 1.4 (1.4) | 0.51 (0.52) | 0.73 (0.79) |  |  |
| `claim` | make one claim, and wait until it is final | 3.4 (3.4) | 3.9 (3.9) | 3.3 (3.3) | 3.3 (3.4) | 3.8 (3.8) |
| `batch` | send all the claims in batches |  | 0.31 (0.34) | 0.31 (0.32) | 0.25 (0.40) | 0.62 (0.74) |
| `settle` | then wait until the last of them is final | 4.3 (4.6) | 3.9 (5.1) | 4.2 (5.9) | 4.5 (4.7) | 3.5 (3.7) |
| `stream` | read every result from the stream | 0.11 (0.14) | 0.009 (0.012) | 0.05 (0.06) | 0.07 (0.11) | 0.77 (1.1) |
| `questions` | list every claim | 0.40 (0.50) | 0.13 (0.23) | 0.34 (0.35) | 0.35 (0.42) | 0.47 (0.49) |
| `totals` | add up every claim | 0.24 (0.25) | 0.21 (0.29) | 0.20 (0.20) | 0.23 (0.33) | 0.19 (0.27) |
| `audit` | fetch an audit bundle | 0.78 (0.87) |  | 0.56 (0.61) |  |  |
| `audit-check` | check that bundle offline | 0.07 (0.10) |  |  |  |  |
| `verify` | check one proof, in a new process | 0.04 (0.07) |  | 0.002 (0.002) | 0.003 (0.003) | 0.20 (0.31) |
| `export` | export one paid claim | 0.07 (0.12) | 0.007 (0.008) | 0.005 (0.008) |  |  |
| `to-retry` | list the claims to retry | 0.41 (0.44) | 0.18 (0.22) | 0.33 (0.39) | 0.37 (0.46) | 0.37 (0.59) |
| `to-rule` | list the claims that await a ruling | 0.37 (0.46) | 0.19 (0.19) | 0.41 (0.41) | 0.38 (0.43) | 0.39 (0.47) |
| `alike-dry` | dry run of `adjust --alike` | 1.9 (2.0) |  |  |  |  |
| `retry` | retry one claim | 0.58 (0.69) | 0.44 (0.45) | 0.61 (0.71) | 0.55 (0.64) | 0.93 (0.96) |
| `retry-all` | retry every unresolved claim | 1.7 (1.7) |  |  |  |  |
| `rule` | rule on one claim | 0.49 (0.49) | 0.31 (0.32) | 0.51 (0.52) | 0.45 (0.45) | 0.63 (0.65) |
| `timesheet` | read the timesheet | 0.45 (0.57) | 0.18 (0.21) | 0.41 (0.41) | 0.40 (0.42) | 0.37 (0.40) |
| `bills` | read the bills | 0.15 (0.15) |  |  |  |  |
| `status` | read each validator's status | 0.05 (0.05) | 0.005 (0.008) | 0.004 (0.06) |  |  |
| `backup` | back up one validator, unencrypted | 0.14 (0.15) |  |  |  |  |

## 100,000 policies and 20,000 claims

| row | what it does | command | HTTP | Go | Python | TypeScript |
|---|---|---|---|---|---|---|
| `one-off` | ask a one-off question, and wait until it is final | 2.8 (2.9) | 3.0 (3.0) | 2.8 (2.9) | 2.8 (2.9) | 2.9 (3.0) |
| `check` | dry run of an import | 7.7 (7.9) | 11 (11) | 7.0 (7.1) | 6.8 (7.1) | 6.6 (6.7) |
| `import` | import the book | 12 (13) | 22 (23) | 12 (12) | 12 (13) | 12 (13) |
| `policies` | list every policy | 22 (22) | 21 (21) | 21 (21) | 21 (21) | 21 (21) |
| `amend` | amend every policy, by a filter | 33 (36) | 37 (46) | 33 (34) | 37 (40) | 34 (37) |
| `renew-dry` | dry run of a renewal | 18 (19) | 33 (33) | 17 (20) |  |  |
| `renew` | renew each policy on its own date | 29 (33) | 33 (34) | 28 (31) |  |  |
| `claim` | make one claim, and wait until it is final | 3.4 (3.4) | 3.9 (3.9) | 3.4 (3.4) | 3.3 (3.3) | 3.7 (3.8) |
| `batch` | send all the claims in batches |  | 3.2 (3.5) | 4.3 (4.5) | 9.1 (10) | 8.6 (9.3) |
| `settle` | then wait until the last of them is final | 2.0 (3.7) | 2.3 (2.4) | 2.1 (4.4) | 2.0 (3.3) | 1.2 (1.6) |
| `stream` | read every result from the stream | 6.3 (6.3) | 0.77 (0.83) | 5.0 (5.0) | 8.3 (8.6) | 11 (11) |
| `questions` | list every claim | 14 (14) | 7.0 (7.0) | 14 (14) | 14 (14) | 14 (14) |
| `totals` | add up every claim | 0.23 (0.24) | 0.21 (0.22) | 0.19 (0.19) | 0.12 (0.23) | 0.17 (0.18) |
| `audit` | fetch an audit bundle | 4.6 (4.7) |  | 4.5 (4.7) |  |  |
| `audit-check` | check that bundle offline | 1.5 (1.5) |  |  |  |  |
| `verify` | check one proof, in a new process | 0.04 (0.04) |  | 0.002 (0.002) | 0.004 (0.004) | 0.27 (0.28) |
| `export` | export one paid claim | 0.06 (0.07) | 0.007 (0.008) | 0.006 (0.006) |  |  |
| `to-retry` | list the claims to retry | 2.9 (3.0) | 1.4 (1.5) | 2.8 (2.8) | 3.0 (3.0) | 2.9 (3.0) |
| `to-rule` | list the claims that await a ruling | 3.1 (3.1) | 1.5 (1.5) | 2.9 (3.0) | 2.9 (2.9) | 2.9 (3.0) |
| `alike-dry` | dry run of `adjust --alike` | 7.2 (7.3) |  |  |  |  |
| `retry` | retry one claim | 0.65 (0.66) | 0.36 (0.36) | 0.61 (0.61) | 0.55 (0.65) | 0.92 (0.98) |
| `retry-all` | retry every unresolved claim | 9.0 (9.1) |  |  |  |  |
| `rule` | rule on one claim | 0.58 (0.69) | 0.32 (0.33) | 0.52 (0.52) | 0.45 (0.56) | 0.64 (0.69) |
| `timesheet` | read the timesheet | 0.46 (0.46) | 0.20 (0.21) | 0.41 (0.41) | 0.33 (0.44) | 0.40 (0.47) |
| `bills` | read the bills | 0.15 (0.25) |  |  |  |  |
| `status` | read each validator's status | 0.05 (0.06) | 0.005 (0.006) | 0.003 (0.004) |  |  |
| `backup` | back up one validator, unencrypted | 2.3 (2.5) |  |  |  |  |
