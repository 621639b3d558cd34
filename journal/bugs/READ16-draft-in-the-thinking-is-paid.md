# READ16: A draft in a model's thinking is taken for its answer

A tester of the reader found it. A draft that the model then took back was paid.

**Cause.** Prose after an object was ignored.

**Fix.** A reply is repaired if the end of thinking, or another answer, follows its object.

**Test.** `TestReplies`.

**Cost, and what was tried.** Taking the last answer was ruled out, since a model may be repeating a page.
