# VOTE7: an appeal loads three linked corrections, reads none, and pays

Found by a tester of votes and appeals. The reports were taken down, and corrections dated a day after `until` were loaded and not read.

**Cause.** A page outside the dates mattered only beside a report, though in an appeal silence stands for one.

**Fix.** Against a sure report, later pages object, and a feed's first eight are fetched. One that repeats the report is put aside.

**Test.** `TestAFilterNeverBarsACorrection`.

**Cost, and what is left.** A few more readings.
