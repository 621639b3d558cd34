# LEFT6: an appeal voids a true report that has rolled off its feed

**Open. Found by** a review of what earlier fixes had left.

**How it shows.** Nothing corrects the report, and the sources conflict. That takes one of three things: rows with no ids, of which more have rolled off than a vote marks; a model that reads the data, while the selector leaves out a later row by its value; or over 100,000 values that the selector leaves out.

**Cause.** A vote marks at most 47 rows ([SEAT6](SEAT6-many-aftershocks-void-a-payout.md)). What a selector leaves out is shown to no model, and is given up past a bound ([SEEN1](SEEN1-a-filter-hides-a-correction.md)). The appeal then cannot rule out a correction.

**What was tried.** The marks were raised from 15, which only moved the bound. To be silent in the other two cases would pay over a correction. To show a model those rows has not been tried.

**Tests.** `TestSixtyAftershocksWithNoIDsThatRollOffVoidNothing`, `TestALaterRowThatASelectorKeepsFromAModelVoidsNothing` and `TestManyRowsThatASelectorLeavesOutVoidNothing` are expected to fail.
