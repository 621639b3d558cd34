# TEXT7: a status button of two words is left out of its row

A tester of the reader's fixes found it. "Fully closed" could never be reported.

**Cause.** To keep "Report closed" from reporting, every button of several words was taken for a control.

**Fix.** A phrase is a control only after its cell's value, or under a blank heading or one such as "Actions". Any other is shown, with `(button)` after it.

**Test.** `TestARowsButtonReportsOnlyAsItsValue`.

**Cost, and what is left.** A control under another heading is own text, and the model must judge it. Comparing rows was ruled out, since every port may have the same status.
