# V17: starved validators read a changing story far apart, and seem to disagree

**This is open.** `TestStarvedValidatorsAnswerAClaimOnAGrowingStory`, in `internal/hall`, is expected to fail.

**How it shows.** Sixteen honest validators, five of them short of processors, lose about 0.03% of clear claims ([V1](V1-no-door.md)). Of two more such runs, one lost none. The other gave the validators one core fewer, and lost three.
All three were on the breaking story. Each had two or three readings of 20 to 55 s, in which the seats gave four to nine different answers. Each ended as a disagreement 92 to 109 s after it was asked, with a patience of 90 s.

**Cause.** The records do not say when each seat read, so this is inferred, and the test stages it. Seats that get to the pages far apart see different versions of a story that is being revised.
The long readings use up the patience, and a divided count is not read again after that. With more patience it stops at five readings. So the network's own slowness costs the answer, and the reason does not say so.

**What is left.** No fix was built. Time that is lost for want of processors could be excused, and a reading that took long could count as drawn out, and so use every round.
But steering cannot tell such a count from one whose sites conflict for good, which would then be read twelve times on a network that is already short.
The swarm's past failure 19385 is of that kind, and has no time to spare ([V11](V11-divided-count-waits-for-the-away.md)).
