# E83: lines that ended in a lone return were glued together

**Found by** an independent tester of the clients and connectors, from the code. A test then showed it.

**How it showed.** Plain text with "Gate 5", a return and "3 hours" was read as "Gate 53 hours". A plain sitemap with such lines was an empty list.

**Cause.** A return was dropped as an invisible character, as were a form feed and Unicode's line separators.

**Fix.** Each of them ends a line. A plain sitemap's lines may end in returns.

**Tests.** Rows of `TestExtract`, and of `TestParse` in `internal/web/index`.

**Cost.** None. Five real weather bulletins read as before.
