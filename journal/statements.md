# Free text stays off the log

The log is copied to every validator and never changes, so a claimant's words on it could not be erased. No result depends on them: they reach no model.
So the log has a salted hash, and three validators have the text.

**Not encrypted on the log.** Destroying a key would "erase" it, but the key needs keepers just the same, and the ciphertext stays everywhere for good.

**The salt follows from the signer's secret,** the idempotency key and the subject. A random one would make a retry at another node a different request, and so a 409.
It is kept beside the text and erased with it, so that nobody who lacks the signer's key can confirm a guess afterward.

**A file of our own, and not the store.** A log-structured database leaves deleted values in old files until it compacts them. The keeper appends to
a file and overwrites an entry in place, and a test searches the disk for the words afterward. Writers share a sync: 96 of them took 0.26 ms a text
(`go test ./internal/api/keeper -bench Put`, one run on a busy machine).

**A keeper takes no other validator's word.** It keeps a text only with its author's signed request, and shows one only to a party's signed call.
Otherwise one liar could fill its disk, or read everything.

**A dead keeper costs time only.** The next by number stands in, at once if the first refuses and after 2 s if it is silent. That is long on purpose: a stand-in
is a disk that the application did not name. On 7 real validators an ask took 0.2 s with a keeper killed, and 2.0 s, every time, with one
frozen. So a node now remembers who was silent, and still asks that one but does not wait for it.

**Not done:** copying a text again when a keeper is lost.
