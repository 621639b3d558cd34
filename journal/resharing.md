# Resharing the seal's key

When the validators change, the public key must not, or every old proof and every client would break. So each old validator
deals its *share* as a founder deals a fresh secret, and a new share is Lagrange's sum of a majority of such pieces. The
charter, rounds, minutes and mending are [the founding's](founding.md); a party now deals, holds, or both
([how](../docs/OPERATING.md#changing-the-network)).

## Time and bytes

`go test ./internal/founding -run - -bench One -benchtime 1x -cpu 2`: the work of one validator that stays while one leaves
and one joins, each step reading and checking the folder afresh. One run, on two threads of a busy machine, with no
complaints. The others' messages are copies of its own, so in this benchmark all old shares are equal.

| | 100, change | 400, change | 400, founding in the same run |
|---|---|---|---|
| deal | 0.07 s | 0.33 s | 0.39 s |
| check | 0.43 s | 5.5 s | 5.2 s |
| answer | 0.03 s | 0.29 s | 0.39 s |
| sign | 0.48 s | 6.4 s | 5.8 s |
| get the share | 0.45 s | 5.9 s | 6.9 s |
| it writes, in all | 20 kB | 79 kB | 79 kB |
| it reads, the minutes | 2.0 MB | 31 MB | 31 MB |
| the signed document | 43 kB | 171 kB | |
| a node checks it (a second run, after the last fix below) | 17 ms | 96 ms | |

A change costs what a founding does. Lagrange's weights could have added 40,000 multiplications in G2 at 400, but as 201
multi-exponentiations they are lost in the noise; decoding the commitments is still most of each slow step.

## Choices

**Off the log.** The first sketch ran the rounds on the log, which needs no clerk. But newcomers are not on the log yet, 31 MB of
deals would pass through every node among the questions, and people must read and agree in any case. It was not built or timed.

**Pieces are encrypted to the old share.** The folder is public and stays. Had pieces gone to the card's exchange key, as in a
founding, whoever later got that key could open every share that the validator ever had, and deleting one would mean
nothing. Fresh keys for each change need a fifth round, and leave out the absent. But a public share is already a key of G2
whose secret is to be destroyed, so it serves. The dealer's polynomial comes from the same secret, so a ceremony leaves nothing
else behind, an epoch lists no exchange keys, and a dealt network can change too. The price: a stolen share opens its
successors until the keys are replaced, and one who missed two changes must take them in order. Using one secret for BLS
signatures and for ECIES is our own choice, which nobody outside has reviewed.

**Kyber deals and answers in its resharing mode, and checks in its plain one.** To check as a reshare, it wants the old public
polynomial, where an epoch has only the public shares; and a false constant term would draw a complaint that can be "answered". So
we compare each first commitment with the dealer's public share on the public record, and kyber checks the pieces. Two more
traps: it skips a deal under the holder's own number, which after a theft is the thief's; and a dealer that is leaving
cannot answer, because `ProcessResponses` refuses it in every state. Dealers therefore go by spare numbers.

**Only a bare majority of deals counts.** More add no secrecy, as one honest deal hides the sum, and each is another chance to
cheat somebody absent.

**Shares are found by public key.** A founder signs one genesis for a charter. The same rule for an epoch would let one stalled
try block it for good, so a validator signs any number, and keeps a share of each. A file named for the epoch would then
be overwritten by a rival try. Named for its public key, it cannot be, and the node asks for the one in the epoch that the log took.

**The charter is a difference,** not the whole next epoch, so that a person can read it at 400. What `change status` prints is
still computed by comparing the two epochs.

## What was wrong

- The collector first kept each waiting height with its old group (0d3d667). That can jam for good: those who stay are only over
  two thirds of the old set, a third may be faulty, and heights are sealed in order. The key is the same, so the new group
  now signs the waiting heights afresh (dbec4c3).
- A late step first destroyed the old share itself. The node does so the moment that it finds the new one, and both rewrote
  `keys.json`. Only the node does now.
- A well-signed epoch with a share that is no point of G2 passed, and would have stopped every node at each replay. No
  ceremony gives one, but it is now refused. Writing the fuzz target showed this; 16,000 runs of it had not.

## Weak

- Signatures show that over two thirds of the new set *said* that they hold shares. If nearly a third lie, and have cheated nearly a
  third who were absent, the rest are too few to seal or to mend. That is more faults than are assumed, but unlike an outage it
  does not pass. Hence the advice to wait for everyone before closing `check`. A clerk can also make the present look absent, which
  [the review](membership.md#an-independent-review) found, and signers now guard against.
- Shares from a try that was never submitted are good shares, and stay on disk until some epoch of that number begins.
- Every operator runs five commands by hand, for every change. At 400 that wants a script.
