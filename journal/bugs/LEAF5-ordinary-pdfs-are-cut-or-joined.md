# LEAF5: ordinary PDFs were cut, unclear or joined

A tester of the reader's fixes found it. The rules of [SEEN3](SEEN3-a-pdfs-digits-are-joined-doubled-or-split.md) and [SEEN4](SEEN4-a-pdfs-radio-buttons-vanish.md) held of too much.

| how it showed | cause | fix |
|---|---|---|
| A row `O O O O C` became `OOOOC`, with no cut | Evenly spaced letters were closed up as a word | That rule is deleted |
| A league table was cut | `3 1 0` passed for a spaced figure | A gap is a gutter if it runs through three lines, and in one of them parts initials |
| A red item in a list made the file unclear | Its bullet differed from the one above | Colour does not count in a dot of up to 0.35 of the line's height |
| So did a blank cell in a table with `cellspacing` | It passed for a box to tick | An empty frame is a cell if another is beside it, and one above or below has words |
| A dotted leader or a dashed border cut the file | One dot passed for a point | Three or more that are close and in line are no sign |

**Tests.** `TestNarrowCellsAreNotJoinedOrDoubted`, `TestAColouredBulletOrABlankCellIsNoChoice`, `TestADottedLineIsNoSign`. A case of `TestASpacedFigureIsNotReadAsSeveral` now expects a cut.

**Cost.** A spaced figure among spaced words cuts the file, where it was closed up. Nothing shows that such a line is not a row of narrow cells.
A tight unruled table of single digits is still cut if it has one row, or no initials over it. A legend's swatch or a round logo still makes a file unclear, as a picture does.

**Compared.** The text was compared with that of the reader before SEEN3, on the manuals of Debian's packages and on prints by Chromium, ReportLab and Typst.
One manual is newly cut, for a listing that spaces 256 as `2 5 6` and for its charts. Its stacked formulas come in another order, and some prose beside columns is indented.

**Left.** The tables and legends are open, as [TWIG5](TWIG5-printed-scores-are-cut.md) and [LEFT12](LEFT12-plain-pages-are-cut-or-unclear.md).
