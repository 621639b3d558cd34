# ST-28: a copy of a validator voted beside its original

**How it showed.** `TestTheNewerTwinTakesOverAndTheOlderStops` failed once on a busy machine: the key had prevoted twice in one round.

**Cause.** A second node with a copy of the mark waits for its nonce, at which the older one stops. But if the log stood still for a second, it took that for a halt. Every other member answered its roll call,
and it voted as after a reboot. The roll call asked about everyone but its own validator, whose older node was still voting.

**Fix.** A node with no witness also waits until some member has called it. Members call a validator at its address, so only the node that listens there is called. While the log stands still they call all round, so that wait is short.

**Test.** `TestATwinDoesNotVoteBesideTheOlderWhileTheLogStandsStill`, in `internal/order`, stages the standstill, and fails without the fix. The test that first showed it is unchanged. Nobody calls its twin, so no stall can clear that one.
The scripted members of the tests of [ST-7](ST-7-old-image.md) now call their victim, as real ones do.

**Cost.** A rebooted node that no member can reach at its address does not help to restart the log until its operator vouches.

**Left.** A copy that has taken over the address, or that a liar calls, can still vote beside an original that is running. It is then an image from the height of a halt, with a vote that it does not know of,
which [ST-7](ST-7-old-image.md) leaves open. The guide's rules, to turn the old node off and never to copy `signed`, each prevent it.
