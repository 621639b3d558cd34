# OLD5: 50 s of 404 has an appeal pay over a correction

Found by a tester of the stated limits. Links, or all named pages, gave 404 for 50 s, and the appeal paid over their correction.

**Cause.** Both were waited for only 30 s.

**Fix.** A party's link holds as one that is down does, and the exception for a whole story that has vanished is gone. An article that only possible liars named keeps its 30 s, or one liar could hold every appeal.

**Test.** `TestWhatWasReadStaysKnown`.

**Cost, and what is left.** An invented link holds a claim for `link_hold`.
