# A commitment of 18 bytes

**The problem.** Votes are most of the log. A seat took 65 bytes of it: a hash of 16, the vote padded to 16 or 32, a salt of 16, and its numbers. Every node receives and stores all of that.

**Options.**

| form | commitment and reveal, in bytes | why not |
|---|---|---|
| a hash, the enciphered vote, and a salt of 16 | 48 or 64 | the hash and the ciphertext say the same thing twice |
| the enciphered vote with four or six zeros | under 22 | the voter picks both salts, so zeros bind at half their length. A review made one commitment open two ways in 26 ms with four zeros, and in 7 s with six |
| a salt of four bytes | 22 | the zeros let anyone test a salt, so a vote could be read in about five core-minutes |
| no padding | 17 and up | "the port was not closed" is known by its length |
| **a check of eight bytes, padding, and a salt of eight** | **26 for a vote of up to 10 bytes, 34 up to 18** | chosen |

The check is an end mark and at least seven zeros. Eight plain zeros would be as strong, but then `record` would have to know where a template's vote ends.

**Two commitments of one seat.** The old hash was part of the cipher's key, so a seat that committed twice across a restart never reused a key. Now the vote picks one of 4,096 salts.
Two different commitments share one once in 4,096 times, and then show how they differ. A seat that has lost its disk tries every salt.

**What stayed.** A record keeps a digest of the hidden vote, which each node works out. Keeping the hidden vote itself would let liars put 2 kB for each seat into every record on a shared hearing.

**The last bytes.** A commitment of 18 bytes with no articles has no lengths: the few others follow the list as remarks. That saves two bytes a seat. A reveal's two token counts take a byte each,
rounded to 3%, which saves one to three more. They are only shown: bills and caps go by each validator's exact running total. A usual seat is now 2 + 18 to commit, and 2 + 8 + 2 + 1 to reveal. With the tenth of votes that are longer, a simulated peak averaged 34.5.

**Articles** took 256 bytes a seat.

| way | bytes a seat | why not |
|---|---|---|
| digests in the commitment, and one seat gives the addresses | about 32 | a seat that loses its disk loses the address, so an article that only it read would never reach an appeal. Liars could name digests of nothing, and a count would have to wait for those |
| every seat may name by its place an article that any earlier hearing knew | 16 | in an appeal's first call, the length would show who has found a correction before any vote is revealed |
| **a seat names by its place an article that its own hearing has revealed** | **16, or 256 if it has another** | chosen. A hearing that climbs from 5 seats to 27 spends 1,632 bytes, where it spent 6,912 |

Seats that are called before any reveal still take 256 bytes each. So a hearing that starts with a sure count's seats saves nothing.
