# Free text stays off the log

The log is copied to every validator and never changes, so a claimant's words on it could not be erased. No result depends on them: they reach no model.
So the log has a salted hash, and three validators have the text.

**Not encrypted on the log.** Destroying a key would "erase" it, but the key needs keepers just the same, and the ciphertext stays everywhere for good.

**The salt follows from the signer's secret,** the idempotency key and the subject. A random one would make a retry at another node a different request, and so a 409.
It is kept beside the text and erased with it, so that nobody who lacks the signer's key can confirm a guess afterward.

**A file of our own, and not the store.** A log-structured database leaves deleted values in old files until it compacts them. The keeper appends to
a file and overwrites an entry in place, and a test searches the disk for the words afterward. Writers share a sync: 96 of them took 0.26 ms a text
(`go test ./internal/api/statements -bench Put`, one run on a busy machine).

**A keeper takes no other validator's word.** It keeps a text only with its author's signed request, and shows one only to a party's signed call.
Otherwise one liar could fill its disk, or read everything.

**A dead keeper costs time only.** The next by number stands in, at once if the first refuses and after 2 s if it is silent. That is long on purpose: a stand-in
is a disk that the application did not name. On 7 real validators an ask took 0.2 s with a keeper killed, and 2.0 s, every time, with one
frozen. So a node now remembers who was silent, and still asks that one but does not wait for it.

## Repair

At first nothing copied a text again. [A review](promises-under-faults.md) wiped four validators one at a time, and lost 90 of 189 statements.

**Whoever holds a text sees to it that its keepers do.** We first meant a keeper to fetch what it lacked. But one with an empty disk does not know
who stood in for it, so at each start it would have to ask all 400. A holder knows what it has and, from the log, who should have it. A validator with no texts does nothing.

**A keeper's *generation* says when to compare everything.** It is a random number that changes at each start, and whenever the keeper finds damage. A holder asks
for it once a second. While it stays the same, only new texts are offered. Nothing about a comparison is on a disk, so no rollback can make it wrong.
The price is 64 bytes a text from each holder after each start, and once an hour. A holder rests ten times as long as it read, so a keeper that feigns losses gains little.

**Neither side trusts the other.** An offer names only requests, which are on the log. Before it copies, a holder waits for a nonce, so that an old disk
hands nothing to a past keeper and revives nothing erased. The receiver takes a text only if its own log has that hash, and no erasure of it.

**Those who leave cannot repair,** since no peer listens to them. Letting them stay connected would give stolen keys a way in. If all the keepers leave at once, an operator hands the file on.

On the way we found that one damaged length in the file, with the index lost too, cut off every later text. The file is now read past damage.

`go test -v ./internal/node -run TestStatementsOutlast` rolls back, damages and wipes the keepers of four real validators in turn, under load. In one run each had
every statement 0.2 to 0.8 s after it was ready, and all 66 were read back. That is a small safe; we have not timed a large one.

## Three keepers could not carry an application

Among 400 at the peak, an application's three keepers reached 44,000 goroutines and 4.4 GB, and fell 92 blocks behind. In a later run one of them was the slowest validator of all.
There are about 120 appeals a second. The SDK sends each reason to 13 nodes, and each of those passed it to every keeper. So a keeper checked 1,600 signatures a second, and answered as many offers of repair.

| option | messages that a keeper must check, a second | why |
|---|---|---|
| as it was | 1,600 | |
| a keeper acts once on the very same message | 120 | taken. The other 12 copies cost a hash each |
| and 25 keepers divide the questions | 15 | taken. It also divides the offers of repair, from 1,600 to 190 |
| all 400 divide the questions | 1 | every holder greets every keeper, so that takes 160,000 more links |

These figures are counted from the rates, and not timed. [Where the time goes](where-the-time-goes.md) has the runs.

Keepers that an application names each keep every text, as it was promised. A pass of repair used to walk the whole index to find what was new, which eight times as many keepers would have made dear. It now reads the end of the file.
