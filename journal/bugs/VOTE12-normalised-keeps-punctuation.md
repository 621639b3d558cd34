# VOTE12: "F.C. Orvik" and "FC Orvik" do not settle under `normalised`

Found by a tester of votes and appeals. "F.C. Orvik" and "FC Orvik" ended undetermined.

**Cause.** Punctuation became a space, which then counted.

**Fix.** Initials are joined, and apostrophes dropped. Ignoring all spaces was rejected: a leader could then choose the spacing that `settle` sees.

**Test.** `TestAnswersThatMeanTheSameSettle`.

**Cost, and what is left.** Expressions see `fc orvik`. "Newcastle" and "New Castle" still differ.
