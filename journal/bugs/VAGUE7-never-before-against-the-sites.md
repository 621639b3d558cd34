# VAGUE7: an undated follow-up pays a market on an event from before its opening

Found by a tester of vague reports. A market declared `never_before`. Its sites dated the event before the opening, and their undated follow-ups resolved it to Yes.

**Cause.** The dated reports were put aside as another occurrence, though the template says that there is none.

**Fix.** `never_before` does not apply to a site that dates the event before the period.

**Test.** `TestAReportWithNoTimeDecidesNoPeriodAgainstOneThatHas`.
