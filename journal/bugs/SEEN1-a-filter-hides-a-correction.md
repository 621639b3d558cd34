# SEEN1: a selector's filter hid a correction from an appeal

**Found by** a tester of the reader.

**How it showed.** Under `$.features[?@.properties.mag >= 6]`, a 7.1 was accepted. The agency lowered the row to 5.9, and the payer appealed. The 7.1 was paid, with the note `sources_gone`. With the same filter in `where`, nothing was.

**Cause.** An appeal saw only the rows that the selector matched, so a corrected row looked like one that had rolled off. An index, as in `$.features[0]`, hid one in the same way, and so did a filter on data that a model reads.

**Fix.** An appeal against a sure report also fetches what the selector leaves out, each row with why: its place, its value or its name. Those count as rows that `where` leaves out, but for [another subject's](LEAF9-another-subjects-older-row.md), and only in the place of silence.
The report's own row still answers if only an index or the question's times left it out.

**Tests.** `TestASelectorHidesNoCorrectionFromAnAppeal`, `TestASelectorHidesNoCorrectionOfUndatedData` and `TestAnAppealIsToldWhatASelectorLeavesOut`.

**What failed.** To treat a row behind an index as matched. An old bulletin would then have upheld a report that the latest deletes.

**Not taken.** To keep those rows in every hearing: a thousand policies on one file's stations would each hold all of it. Never to be silent if a row was left out: a payer could then wait for any report to roll off.

**Cost.** Such an appeal shares no fetch with first hearings. Once its report has rolled off, the sources conflict in three cases that used to be paid, since a correction could lie in each:
over 100,000 rows are left out, or more than a mapping can go through; a model reads the data, and a row is left out by its value; or the template has no `ids`, and a row that is left out began within the report's tolerance.

**Left.** The first two of those cases are open, as [LEFT6](LEFT6-an-appeal-voids-a-row-that-rolled-off.md).
