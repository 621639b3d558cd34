# H44: liars who propose the last blocks of a window keep an appeal out

**Found by** a simulation of the scenario `wronged` among 100.

**How it showed.** In `wronged` among 100, on seed 21, five liars passed a wrong "no". Its window of 5 s opened at 10.8 s. The claimant sent its appeal to an honest node at 13.2 s, and proposers had it from 14.6 s.
The next five blocks were all liars', and left it out. The first honest proposer took it at 16.5 s, when the window had closed. So the wrong "no" stood. The lab's client did nothing wrong. That was one of seeds 20 to 34.

**Cause.** A window must span five proposers, but any five will do, and its first blocks are enough. That protects an appeal which is sent at once. One that is sent later has only the blocks that remain.
A whole window had passed, as promise 9 says, but the side did not have the use of its end. Until then `TestNoWrongedClaimIsStoppedOrRefused` excused such a run, and so would have passed if every appeal were refused. It now excuses none.

**What was tried.** We built a window that needs five proposers *after* its time is up. Seed 21 then lost no claim, and four censors kept nothing out. Every answer became final about four blocks later:
the median wait on that seed went from 12.9 to 14.3 s, and the p99 from 36.7 to 38.7 s. Thirteen censors among 40 still kept the appeal out.
So it only makes the loss rarer. It also changed 23 of the hall's stories and failed one test of `verify`, and it was not run on real nodes. It was not kept.

**Left.** No number of proposers is sure, short of one more than the liars. Among 400 that is 134 blocks after every window, or about 50 s at the simulator's pace.
The kernel cannot go by when an appeal was sent, since it learns of one only from a block, and an answer that is final must stay so. A whole cure needs a log whose voters refuse a block that leaves out an appeal, and ours has no such rule.

A party can lower its risk by appealing early, and a template by a longer `appeal_window`. A claim that was wrongly denied can be made again, but a payer's lost appeal cannot.

**Tests.** `TestCensorsAtTheEndOfAWindowKeepNoAppealOut` shows it, and is expected to fail. `TestCensorsOnlyDelayAnAppealWhileItsWindowLasts` is its control.
