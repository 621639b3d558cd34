# Seals: every node combines every one

**Problem.** Draws need a seed that nobody can steer, and clients need proofs. Both come from a threshold BLS signature of
(network, height, root). The design had measured 45 ms to combine 134 shares with kyber, and concluded that only a few
nodes should combine. But then the combiner has to put the seal on the log, which is one more trip (about a second at 400
validators) before every acknowledgement, audit and result, and a combiner can be dead or lying.

**Choice.** gnark-crypto has a multi-exponentiation, so we measured again. One core of a busy shared machine, 400
validators, 201 shares needed (`go test ./internal/seal -run - -bench . -cpu 1`):

| | |
|---|---|
| sign a share | 0.26 ms |
| combine, and check the seal | 10 to 12 ms |
| verify a proof under a new seal / a known one | 1.5 ms / 4 µs |
| combine when 1 of 400 shares is false | 115 ms |
| combine when 133 of 400 are false | 610 ms |

At 12 ms a block every node can do it. Shares ride in ordinary batches, and the seal never goes on the log. The collector
is deterministic, so what it completes and whom it blames can be inputs of the hall.

**Shares are not checked on arrival.** That would be a pairing each, some 300 ms a seal. The first majority is combined
and the result checked once. Even the subgroup check is made only on the result; it cannot be left out there, since a
pairing does not see a point's stray component and one seal would have many encodings, and so many seeds.

**Blame.** If the result fails, weighted sums of the shares are tested and halved. The first version summed both halves
and went down to groups of 5: 143 ms for one liar and 1,090 ms for 133. Getting the second half by subtraction, skipping
its test when the first half holds, and checking groups under 16 one by one gave the numbers above. We guessed that
pairings would dominate the search for one liar; decompressing and subgroup-checking all 400 shares costs more. A
validator that is blamed is ignored for 10,000 blocks, so 133 liars taking turns can slow at most 133 seals in that time.
Not for ever, because a validator with a bad disk is blamed too, and must count again once it is repaired.

**Whose fault?** To a node whose own state has diverged, every honest share looks false. When over a third of the
validators fail at one height, that cannot be their doing, and the node stops.

**Heights are sealed in order.** Honest validators sign in order anyway, and it means that a sealed result never
precedes an unsealed one on its contract.

**Since then,** the key is [generated jointly](founding.md) and [reshared](resharing.md), and a proposer [brings the seal](short-blocks.md) when it can.

**Weak.** A seal needs over half of all validators, so if a third withhold their shares, seals stop
when a further sixth is down, though the log could go on.
