# TWIG2: only some of a cell's line ends were marked

A tester of the reader's fixes found it. `Tarn ↵ Ulm ↵ Varn | 70 54 ↵ 60` gave Ulm the figure of Varn.

**Cause.** The fix of [LEAF8](LEAF8-boxes-side-by-side-become-lines.md) dropped every end in a box that may stand beside text, and kept the cell's others.

**Fix.** A cell that has a marked end cuts the page if another may be missing: at a break or between blocks within such a box, in a grid, or between boxes that a rule may stack. A cell with no marked end is read as before.

**Test.** `TestACellHasAllItsLineEndsOrNone`. `TestBoxesSideBySideAreOneLineOfTheirCell` took a grid of one column for a row, which was this bug. It now wants that page cut.

**Cost.** A cell of several lines that has a grid, or a flexbox that may wrap, is cut even where its boxes do stand in a row. No more of 330 real pages are cut.
