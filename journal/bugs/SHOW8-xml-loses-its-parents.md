# SHOW8: XML lost the names of its parents

A tester of the reader found it. A forecast was paid as an observation.

**Cause.** An element with no text and no attribute had no line.

**Fix.** Every element has one, indented. Text is read as HTML only if it has a real tag. JSON with no selector is refused if a name has two values.

**Test.** `TestExtract`.

**Cost.** Such text is longer, and is cut sooner.
