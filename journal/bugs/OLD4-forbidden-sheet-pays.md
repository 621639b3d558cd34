# OLD4: words that a forbidden sheet hides are paid on

A tester of the known limits found it. A report that a forbidden sheet hid was paid.

**Cause.** Such a sheet counted as missing.

**Fix.** It makes the page unavailable, unless its host serves fonts.

**Test.** `TestASheetThatRobotsAreForbiddenStopsItsPage`.

**Cost, and what was tried.** A site that forbids its sheets is unheard until its template ignores them. That holds for old templates too, since sparing them would keep the wrong payment.
