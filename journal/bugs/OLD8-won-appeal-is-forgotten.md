# OLD8: a won appeal is forgotten, and the same claim is then paid

Found by a tester of the stated limits. The payer won an appeal with three links. A watch made the claim again, and was paid.

**Cause.** Links and cited articles died with their question.

**Fix.** `kernel/memory.go` keeps each policy's relied articles, and whether they opposed a payment. Later claims fetch them afresh. Keeping awards too was not needed. At first a lost denial bound only its own site, and the seeded `TestAFaultNeverRaisesWhatIsPaid` found that this paid.

**Test.** `TestWhatWasReadStaysKnown`.

**Cost, and what is left.** Up to 4 kB a policy, which its owner is not charged for. Policies that recall different articles do not share hearings. An upgrade from rules 3 begins with no memory.

With this and the other changes to hearings, these ran in simulation among 400 validators, on seed 5801. None had a violation or paid a cheater, and each kept its limits.

| scenario | p99 wait | pages read for a question |
|---|---|---|
| `cheaters` | 18.3 s | 41.1 |
| `targeted` | 33.9 s | 43.2 |
| `third` | 30.4 s | 63.9 |
| `story` | 24.9 s | 52.3 |
| `outage` | 157 s | 43.7 |
