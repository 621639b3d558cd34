# OWE8: a watch never sought a lesser quake from a time when it could not see

**Found by** a tester of payments and watches.

**How it showed.** The feed was down, or the watch was set late. It first saw a 6.1 and a 7.5 together, and claimed only the second.

**Cause.** All that came between the making of the policy and the finding's hours counted as seen.

**Fix.** That rule is deleted. A late report is found too.

**Test.** `TestAWatchLooksForALesserIncidentThatItHasNeverSeenAlone`, in `internal/hall`.

**Cost.** Idle claims on the time before a paid incident, with the usual rests.
