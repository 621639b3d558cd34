# PRESS9: a Latin name in a Japanese headline was not found

A tester of the way from a page to a vote found it. Nothing was fetched, and the market closed on No.

**Cause.** A Latin word had to follow a space.

**Fix.** `asWords` parts Latin letters from other scripts and symbols, in both the text and the words. Wide and styled letters are made plain.

**Test.** `TestAWordStartsWhereTheScriptChanges`.

**Cost, and what is left.** A few more entries are read.
