# LEAF9: another subject's older row voided a true claim on appeal

**Found by** a tester of the reader's fixes.

**How it showed.** A feed had each network's latest shock, and the selector named one network. An aftershock took a true 7.1's place, and the payer appealed. Another network's row was older, so the sources conflicted.

**Cause.** [SEEN1's fix](SEEN1-a-filter-hides-a-correction.md) took any older row to show that the feed had not rolled past the report.

**Fix.** A row that fails an equality counts only if it has the report's ids, or for want of ids its beginning.

**Test.** `TestASelectorHidesNoCorrectionFromAnAppeal`. One of its rows had asserted the bug.

**The limit.** A feed that rolls as a whole, and removes the report's row outright, has the same bytes if no other row of that subject is as old. The report is upheld.
