# READ11: Words that a PDF does not show are paid on

A tester of the reader found it. A draft on a layer that was off, or outside its clip, was paid.

**Cause.** PDFium's text heeds neither.

**Fix.** Clips, render modes and transparent ink are read from each object. PDFium does not say which layers are on, so each layer's text is blanked and the page drawn again.

**Test.** `TestWordsThatAreNotDrawnCannotReport`.

**Cost, and what was tried.** A page with layers or forms is drawn once for each. Doubting every layer was ruled out, since that loses ordinary files. White text is still not noticed.
