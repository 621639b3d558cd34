# OLD2: an appeal pays an earthquake that the feed marks as deleted

Found by a tester of the stated limits. A 7.1 was marked `deleted`, and the appeal paid it.

**Cause.** `where` and `silent` made a withdrawn row silence, which upholds.

**Fix.** `MapAgain` looks at the rows before `where`. Data that still reaches the report's time, and does not give it, is unclear, unless that site was silent from the first. The first version crashed on templates with no dates, which the bug's own script caught.

**Test.** `TestAFilterNeverBarsACorrection`.

**Cost, and what is left.** A list that drops ended events and keeps older ones can void a claim.

**Second fix.** Undated data in which `where` kept no row was still silent. Now only the parts of `where` that name the subject by a param or an arg put a row aside: `TestAnAppealSeesThatTheOnlyRowOfUndatedDataIsWithdrawn`.
If a template names its subject only by a constant or by bounds, an undated row that rolls off while others stay leaves a conflict.
