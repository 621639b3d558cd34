# LEFT8: an older vote that a recovery released stops its signer

**Open. Found by** a review of what earlier fixes had left. It was not run on real nodes.

**How it shows.** A validator's clock was ahead before a recovery. Once true time has passed the date of one of its older votes, it takes that vote for a twin's. An honest validator that was left out may show it. The signer then stops, and so does the log if the quorum needs it.

**Cause.** The mark keeps only the newest four votes, and knows an older one only by a date that is yet to come ([POST3](POST3-a-released-vote-stops-its-signer.md)).

**What was tried.** Nothing since POST3.

**Test.** `TestAnOlderVoteThatARecoveryReleasedDoesNotStopItsSigner` is expected to fail.
