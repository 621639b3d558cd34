# LEAF6: true quotes were refused

A tester of the reader's fixes found it. A wrapped cell could not be quoted if another cell followed on its first line, nor a column beside a heading. Nor could an exact clause after `06:00，` or `5日-`, or one that left out a ✅, or gave `->` as `→`.

**Cause.** The fix of [SEEN7](SEEN7-a-quote-that-the-page-does-not-say.md) knew only columns of prose, and took those marks for parts of a figure.

**Fix.** A quote may pass over a cell that has a cell of its own over it, or that begins a column of three lines. A line of two words may wrap.
A full-width comma is no decimal mark, a dash between figures of one unit is no minus, and `->` is no bound. A tick may be left out, but not added, and a cross may be neither.

**Test.** `TestAQuotePassesOverTheCellsOfOtherColumns` and `TestAQuoteKeepsWhatAFigureSays`.

**Ruled out.** Passing over a cell with nothing over or under it, or wrapping after one word: that is how a justified line lost its "not". And `53` is still no quote of `53,4`, which may be one figure. The model is asked again, and may write "…".

**Left.** Those refusals were mended later, as [LEFT13](LEFT13-true-quotes-are-still-refused.md).
