# Founding without a dealer

Whoever deals the seal's key can foresee every draw and forge every proof. Operators now generate it together, by Pedersen's
protocol, through files in a shared folder ([how](../docs/OPERATING.md#founding)). `dev` does the same, in 0.2 s for seven;
only `bench` and tests still deal.

## Time and bytes

`go test ./internal/founding -run - -bench OneFounder -benchtime 1x -cpu 2`: one founder's work, each step reading and
checking the folder afresh. One run, on two threads of a busy machine, with no complaints. The other founders' messages are
copies of its own under their signatures.

| | 100 validators | 400 validators |
|---|---|---|
| deal | 0.14 s | 0.72 s |
| check | 0.78 s | 9.0 s |
| answer | 0.07 s | 0.38 s |
| sign | 1.1 s | 7.7 s |
| get the share | 0.67 s | 6.2 s |
| it writes, in all | 20 kB | 79 kB |
| it reads, the minutes | 2.0 MB | 31 MB |

Each slow step decodes every commitment, 80,400 points of G2 at 400, and checks that it is in the subgroup.

## Choices

**Kyber deals, checks and answers; we conclude.** Its `share/dkg` is one participant's state in memory, from start to end. It
has no view for an outsider, and always counts its own deal, even if that came too late. We need anyone to reach the same
genesis, and an absent founder to get its share. So a founder's polynomial comes from its secret and the charter, each step
rebuilds kyber's state, and which deals count is read from the public record. Kyber's group is gnark's G2 in a thin wrapper,
with a short cut for multiplying by an index; we did not time kyber's own. Like the seal's signing, it is not constant in time.

Two traps. Kyber's Schnorr signatures would have drawn their nonces from the stream that we replay, and given the key away;
messages are signed with Ed25519 instead. And kyber complains of a deal that is merely missing, so hiding an honest deal from
a founder would have made its dealer publish that founder's piece; we drop those complaints.

**Minutes.** The protocol assumes a broadcast with deadlines. In a folder, a cheat can post or swap a file after some have read
it, and they would reach different keys. So a clerk closes each round with the messages that count, each message names the
minutes before it, and over two thirds sign the genesis, each once for a charter. Two networks cannot come of one charter.

**Absent and cheated.** A founder that is absent cannot complain. Publishing all its pieces would give away its share, and
helping it rebuild an accused dealer's polynomial would let it accuse them all and learn the key. Instead a majority sends it
masked terms of Lagrange's formula (`mend.go`). This is our own code, and nobody outside has reviewed it. A helper that lies
about a mask is narrowed down only to a pair, and each try needs the whole majority again, which is clumsy at 400.

**What a clerk or the last dealer can do.** By choosing among deals, they choose among public keys, as always with Pedersen's
protocol. They learn no secret, and cannot foresee a seal. But the network's id follows from the key, and the proposers'
order from the id, so they can try many orders and keep one. Fixing the name and time after the cards stops only the other
founders from doing so with their keys. A clerk that drops complaints can leave founders without shares; those do not sign.

**Versions.** The obvious rule, to stop at a record of unknown version, would let any one validator halt all nodes, and again
at each replay. Such a batch is skipped. A node stops once more validators have signed one than can be faulty. It costs a byte
a batch. One mark covers the whole data directory, so neither the log nor the store needed changing.

## Later

The same rounds now [reshare the key](resharing.md) when the validators change.
