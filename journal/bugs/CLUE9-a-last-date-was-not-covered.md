# CLUE9: an imported policy with no zone did not cover its last date

**Found by** a tester who followed up known faults.

**How it showed.** Two rows had `cover_until` 30 June. A loss on that day was paid under a template with a zone, and denied under one without.

**Cause.** A book passed a bare date on, and with no zone that means 00:00 UTC.

**Fix.** A book's last date is a whole day, in UTC if there is no zone. A renewal that starts on that same date begins when it is over, so files of anniversaries still renew. To refuse bare dates would have refused most books.

**Cost.** A book that was imported under earlier rules now differs from its policies by a day. The changelog has the step. The API's `ends` and the commands' `--until` still mean 00:00 UTC on a policy with no zone.

**Test.** `TestABooksLastDateIsCoveredThoughItsPolicyHasNoZone`.
