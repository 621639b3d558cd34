# LEAF1: a plain PDF in Helvetica lost letters

A tester of the reader's fixes found it. "Berth (iii) will reopen" read as "Berth (i) wil reopen", and a policy on berth (i) was paid.

**Cause.** The fix of [SEEN3](SEEN3-a-pdfs-digits-are-joined-doubled-or-split.md) dropped a letter within a quarter of an em of its like, if another letter nearby was repeated as far off. Helvetica's `i` and `l` are both 0.222 em wide, so `ii` and `ll` vouched for each other.

**Fix.** A letter is dropped only if every letter of its word is drawn twice. On one baseline a shadow lies within 0.15 em, which is less than a letter's advance. The exception for ligatures is gone.
Comparing outputs showed a second fault: an outlined 1250 that was drawn in two pieces read as "12 50", since PDFium makes up a space where the pen goes back. That space now goes with the shadow.

**Tests.** `TestNarrowLettersAreNoShadows`, `TestAnOutlinePartsNoFigure`.

**Cost.** A shadow that lies farther to the side is kept, and its digits cut the file. A shadowed word with a ligature may still come in two parts, as "sta ff".

**What failed.** Asking that the two letters' rooms overlap by a quarter made "i j l" of "ii jj ll" in Helvetica Oblique, whose rooms are wide.

**Later.** The ligature was mended as [LEFT11](LEFT11-two-lines-or-a-ligature-are-misread.md).
