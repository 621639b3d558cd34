# HEAR12: a moment of empty data upheld a revised earthquake

A tester of hearings served no rows for 8 s of an appeal. It was lost at once.

**Cause.** Data with no rows had rolled past any report.

**Fix.** It is waited for as a missing page is, if that site gave the report.

**Test.** `TestAnAppealWaitsForDataThatHasNoRows`.

**Cost.** A feed that has truly emptied delays an appeal by a patience.
