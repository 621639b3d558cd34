# QUILL2: "more than 400,000 people" was refused in a field with no unit

**Found by** a tester of the fixes to reading. It was in no release.

**How it showed.** A model that repeated its wording when asked again left the recipe `figure_reported` with no answer.

**Cause.** [PRESS16's fix](PRESS16-an-unknown-multiplier-was-dropped.md) knew only six words that are no multipliers.

**Fix.** It also knows common things that are counted. Any other word still costs a second call.

**Test.** `TestQuantities`, which has its case of "4,000 or more people" again.
