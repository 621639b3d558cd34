# V17: starved validators read a changing story far apart, and seemed to disagree

**Found by** a run with starved validators, made for [V1](V1-no-door.md).

**How it showed.** Sixteen honest validators, five of them short of processors, lost about 0.03% of clear claims ([V1](V1-no-door.md)). The three that were traced were on a breaking story.
Each had two or three readings of 20 to 55 s, in which the seats gave four to nine different answers. Each ended as a disagreement 92 to 109 s after it was asked, with a patience of 90 s.

**Cause.** Seats that get to the pages far apart see different versions of a story that is being revised. The long readings used up the patience, and a divided count was not read again after that.
With more patience it stopped at five readings, or at one if its answers scattered. Steering could not tell it from a count on which validators really differ.

**Fix.** It now compares each reading with the last. Validators who really differ give the same answers again, and a story that moves gives new ones (`Question.Trend`).
While it moves, the count may use all its rounds, whatever is left of its patience. A first reading that scatters has a second if it took over 10 s.

Rounds are bounded, so they must not be spent before the trouble is over. A first answer rests before its last few, and keeps the very last for the end of its patience.
[So does an appeal](H37-a-pause-uses-up-the-readings.md#the-same-in-an-appeal). From its third reading on, it also waits for as long as validators are behind the log, up to its patience.
So such a claim is now lost only if the story and the want of processors both outlast the patience, or if a new fault spoils the last reading, which nothing can foresee.

**Tests.** `TestStarvedValidatorsAnswerAClaimOnAGrowingStory` and `TestTheLastReadingOfAMovingStoryWaitsForStarvedValidators`, in `internal/hall`. The first now also has seats 45 s apart, and a story that grows for half an hour.
The run with starved processes was made again, once, and lost no clear claim.

A story that never stops growing, with seats 2 or 3 s apart, ends as a disagreement after twelve readings. The reason says how far apart the seats answered. With a patience of 90 s that took four to six minutes.

**Cost.** A claim on a story that never settles takes twelve readings and its whole patience to end undetermined, where it took five. With a short patience, those readings may outlast it.
A site that gives new answers each time can cause that for its own application's questions, which pay for it.
