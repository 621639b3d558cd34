# DIAL11: a node whose clock was wrong showed a kept statement as unreachable

**Fixed. Found by** a tester of the operator's tools, with one clock seven minutes off.

**Cause.** A node dated a bearer's call to the keepers by its own clock, and each keeper held that against its own.

**Fix.** The node dates it by the log, which it has just heard from. A keeper whose clock disagrees catches up, and goes by the log too.

**Test.** `TestAWrongClockHidesNoStatementFromABearer` in `internal/api`.

**Cost.** Such a keeper answers a block or two later.
