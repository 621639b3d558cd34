# PAGE9: a CSV that breaks off with an error note is read as whole

A tester of the reader's fixes found it. An export that ended in `# ERROR` gave its first rows as all.

**Cause.** The fix of READ8 passed over notes below the header. That of READ27 dropped a gzip member after a line end.

**Fix.** A note below the header is a row that is too short. Stray bytes before a gzip member are an error.

**Test.** `TestARowIsNotTakenForTheHeader`, `TestBytesAfterGzipAreIgnored`.

**Cost, and what is left.** A file that ends in a harmless note is refused, as it was in 249af7a7.
