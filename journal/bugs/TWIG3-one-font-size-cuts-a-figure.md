# TWIG3: one font size on both sides cut a figure

A tester of the reader's fixes found it. With `p,b{font-size:12px}`, `<b>5</b><b>3</b>` cut the page, and so did `5<wbr>3`.

**Cause.** The fix of [LEAF3](LEAF3-a-mark-joins-a-figure.md) doubted digits that meet at any element with a font size.

**Fix.** The size of a `<wbr>` does not count. Nor does that of two siblings with one tag, the same attributes and the same rules for their size.

**Test.** `TestOneSizeOnBothSidesPartsNoFigure`.

**Ruled out.** Comparing only tags and attributes: `b+b{font-size:9px}` would join a footnote to its figure. `5<b>3</b>` with a size on the `<b>` is still cut, since inherited sizes are not worked out.
