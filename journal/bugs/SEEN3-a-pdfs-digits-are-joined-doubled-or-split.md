# SEEN3: a PDF's digits were joined, doubled or split

A tester of the reader found it. In a tight ruled table, 12 and 7 read as 127, which was paid. A shadow made 12 into 1122, and spaced letters made 53 into "5 3".
Its leads were of one kind: a drawn minus or point was lost, a fraction and a drop capital were split, and so were small decimals. A test with Typst showed that a font's own raised 2 made 10² into 102.

**Cause.** Only the gaps between letters were looked at, and PDFium's spaces were believed.

**Fix.** An upright rule ends a cell, and a heading is moved over the figures of its ruled column. A letter is dropped if it and its neighbours repeat others at one small offset.
Words that are evenly spaced are closed up. Digits are compared by their baseline, size and ink. Any other figure that is spaced, crowded, overprinted or partly drawn joins the rest and cuts the file, as does one in a sideways paragraph.
A rule no longer strikes out a slanted heading that leans across it.

**Tests.** `TestARuleEndsACell`, `TestAShadowDoublesNoLetter`, `TestASpacedFigureIsNotReadAsSeveral` and the others in `figures_test.go`.

**Cost.** Of 13 manuals from Debian's packages, one more is cut: a paper with charts and spaced listings. Of 72 pages that Chromium printed in 18 fonts, 10 are cut, all in italics or tight bold.
A ruled table's text is wider. An outlined "ff" loses one "f".

**What failed.** Asking which spaces PDFium made up was ruled out, since TeX draws none at all. Dropping any letter that overlaps its like made "staf" of "staff" in a slanted font, whose rooms are wide.
A figure that is spaced by just a word's space at the end of a line, or by a whole em, stands as several figures would, and is read so.

These rules misread ordinary files, and were narrowed: [LEAF1](LEAF1-a-plain-pdf-loses-letters.md), [LEAF4](LEAF4-a-pdfs-headings-leave-their-values.md) and [LEAF5](LEAF5-ordinary-pdfs-are-cut-or-joined.md). Spaced words are no longer closed up.
