# SHOW5: a figure that an editor split was read as two

A tester of the reader found it. 120 in two spans became "1 20".

**Cause.** The end of a span was taken for a sure gap.

**Fix.** Spans with one inline style are joined. Others are parted if a style leaves room there, or if they are lone figures in a `<div>`, as a score is. Otherwise the page is cut.

**Test.** `TestAMarkJoinsOnlyTheFigureThatItTouches`.

**Cost.** Sheets keep their rules for margins and sizes, and take more memory. Those are matched only if a page needs them.
