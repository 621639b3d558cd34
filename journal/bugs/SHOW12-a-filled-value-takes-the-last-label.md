# SHOW12: a value on a PDF form took the last label

A tester of the reader found it. A count of ships was paid as hours.

**Cause.** A line that was drawn late joined no row if it was alone, or lay over underscores.

**Fix.** It joins the nearest row that it is level with, if it covers none of its words.

**Test.** `TestAValueThatIsDrawnLateStaysWithItsLabel`.
