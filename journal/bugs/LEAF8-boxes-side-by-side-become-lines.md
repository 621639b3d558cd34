# LEAF8: boxes side by side were shown as lines of their cell

A tester of the reader's fixes found it. Two flex rows of a high and a low read `70 ↵ 54 ↵ 60 ↵ 45` beside `Tarn ↵ Ulm`, so Ulm had Tarn's low.

**Cause.** The fix of [SEEN6](SEEN6-cells-close-up.md) ended a cell's line at the edge of every block.

**Fix.** A box that may stand beside other text ends no line, and neither does anything within it. That is one in a flexbox's row or a grid, or one that floats, or is displayed inline or as a cell.

**Test.** `TestBoxesSideBySideAreOneLineOfTheirCell`.

**Cost.** The lines within such a box, and the rows of one grid, are parted only by spaces.

**Later.** That let two figures read as one, which was [LEFT11](LEFT11-two-lines-or-a-ligature-are-misread.md).
