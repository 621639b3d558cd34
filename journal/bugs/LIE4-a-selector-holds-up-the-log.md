# LIE4: a template's selectors took every validator 13 s to check

It was a lead from the work on costly pages: a template of 24 kB, whose selectors had `:matches` with wide ranges in any case.

**Cause.** The library of selectors compiles regular expressions, which no browser knows. To fold one wide range takes milliseconds.

**Fix.** `Request.Check` refuses a selector with one before it is parsed. Those of a page's own sheets were passed over already. The code that priced them is gone.

**Test.** `TestASelectorWithARegularExpressionIsRefusedUncompiled`.

**Cost, and what was tried.** A template that used one needs a new version. To refuse only `(?i)` would have left counted repeats, which are costly too.
