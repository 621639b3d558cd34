# T3: a teller kept something for every repeat of a vote

**Found by** an independent review of tellers, before their release.

**How it showed.** Each copy of a vote that a member sent to its teller added a holder to that vote. The list is searched under the gossip's mutex, so the cost of repeats grew with their square,
and a member may send over 20,000 a second. How much that slowed a network was not measured.

**Cause.** A courier's link has no lasting peer, so one was made for each frame, and holders were told apart by their peers.

**Fix.** They are told apart by their links.

**Tests.** `TestRepeatsToAnAggregatorLeaveNothingBehind`.
