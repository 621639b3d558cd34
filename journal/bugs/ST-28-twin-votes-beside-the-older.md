# ST-28: a copy of a validator voted beside its original

**How it showed.** `TestTheNewerTwinTakesOverAndTheOlderStops` failed once on a busy machine: the key had prevoted twice in one round.

**Cause.** A second node with a copy of the mark waits for its nonce, at which the older one stops. But if the log stood still for a second, it took that for a halt. Every other member answered its roll call,
and it voted as after a reboot. The roll call asked about everyone but its own validator, whose older node was still voting.

**Fix.** A node with no witness also waits until more members have called it than could all be liars. Members call a validator at its address, so only the node that listens there is called.
The wait is short. Every rebooted node calls all the others for its own roll call, and every member calls all round while the log stands still.
At first one call was enough, and an independent review had a liar make it.

**Test.** `TestATwinDoesNotVoteBesideTheOlderWhileTheLogStandsStill`, in `internal/order`, stages the standstill and the liar's call. It fails if one call is enough. The test that first showed the bug is unchanged. Nobody calls its twin, so no stall can clear that one.
The scripted members of the tests of [ST-7](ST-7-old-image.md) now call their victim, as real ones do.

**Found by a later review.** One liar could still supply every caller, by leading its own address to the copy. Honest members who called the liar showed their keys to the copy before they saw who had answered.
A caller now hangs up before it shows its key, if one member answers at another's address. `TestALiarCannotPassItsCallersOnToAnotherMember`, in `internal/order/mesh`, shows the miscount; the second vote was not staged.
A liar who holds an address among a member's contacts, and not in the roster, can still pass that member's call on.

**Cost.** A rebooted node that too few members can reach at its address does not help to restart the log until its operator vouches. A restart was run with 31 validators on a sparse mesh, and not with 400.

**Left.** `TestATwinThatTakesTheAddressDoesNotVoteBesideTheOlder` is expected to fail. A copy that has taken over the address is called by honest members, and can still vote beside an original that is running.
It is then an image from the height of a halt, with a vote that it does not know of, which [ST-7](ST-7-old-image.md) leaves open. Members could say in their answers that the key still has another link open, but a
machine that has lost power leaves such links too. That was not built. The guide's rules, to turn the old node off and never to copy `signed`, each prevent it.
