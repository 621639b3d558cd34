# READ23: A column with a dot in its name cannot be a field

A tester of the reader found it. The column `PM2.5` could not be named.

**Cause.** `at` was split at every dot.

**Fix.** It is not split for CSV, and may be a list.

**Test.** `TestANameMayHaveADot`.
