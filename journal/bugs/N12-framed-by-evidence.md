# N12: `tallyhall evidence` named honest validators

**Found by** independent reviews, by reading.

**How it showed.** The reviews read two ways in the code. A thief whose stolen key had been replaced could make "proved: validator 7 signed twice" at will. And after a recovery,
a vote from the blocks that were given up, with the same validator's new vote at that step, passed for a double signature.

**Cause.** The command named a validator by the genesis alone, which knows of neither changes nor recoveries.

**Fix.** With the genesis it says only what that proves: that a key signed twice. With `--dir` it refuses a key that is no longer a validator's, and a pair with a recovery between them, and otherwise names the validator.

**Test.** `TestEvidenceNamesNoHonestValidator`.

**Cost.** To name a validator takes a validator's directory.
