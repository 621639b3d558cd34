# READ9: The built-in time zones are wrong today

A tester of the reader found it. An event at 00:30 in Vancouver counted for the day before.

**Cause.** The embedded zones were those of 2025c.

**Fix.** They are those of 2026f, from Python's `tzdata` package. CONTRIBUTING.md says how a release takes newer ones.

**Test.** `TestTheZonesHaveTheChangesOf2026`.

**Cost, and what was tried.** A test of a day with no midnight used Havana in March 2027, which no longer has a change. It uses 2026. Zones change only with an upgrade.
