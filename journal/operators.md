# Fewer commands, and upgrades

**The problem.** An independent review founded a network of four in 38 commands, with six waits for a clerk, and changed one setting in 26. No
program had run two versions of the rules. The review also chose the network's key, as a clerk with a few friends.

**A proof of possession.** The last to deal committed to a key of its choice minus everyone else's. It could not deal true pieces of that to all,
but as clerk it left out the checks of those whom it had cheated. Hearing every check would cure this case, and let one absent founder stop a
founding. Each deal now has a Schnorr signature by its secret, as in FROST, so the attack fails whoever closes the rounds. The review's
attack is `TestTheLastDealerCannotChooseTheKey`, which forged a proof with 1 faulty founder of 4, 2 of 7 and 3 of 16.

**No clerk.** A clerk only chose the moment to close a round. Once everyone has spoken there is nothing to choose, and all who close it write the
same minutes. So `join` waits for everyone, and any operator closes. With `--away` two closers may differ, and the first file to be linked
counts. We did not go on after a timeout: dropping someone's complaints is how a change can lose the seal for good, so a person must name who is away.
Nor do founders fetch each other's cards from the folder, which would save an e-mail and let its owner swap them. Four operators now run 12 commands,
with one wait.

**Settings need no new shares.** An epoch may keep the shares of the one before, and the ceremony then has only its last round. The node had to learn
not to destroy its first share at such an epoch, which it had done at every one.

**Commands reach the node on loopback,** with a token from a private file. An emergency vote counts only in the validator's own batch, and a backup needs
Pebble's own checkpoint, so both must be done by the running node. A route on the public API would have added to what strangers can reach, and a Unix
socket's path is limited to about a hundred bytes.

**Upgrades.** The test builds the next release from this one with Go's `-overlay`, so the program holds no rule that exists only for tests. Under its
rules every seal covers one more leaf, and so every root differs. Seven validators were rolled under load, one was left behind and halted, and one replayed
the log through both versions. In one run 95 claims became final, the slowest in 3.6 s, with no violation. The changed rule is in the replica. None inside the hall has been
switched yet, and the first that is will have to give the hall its epoch's version.
