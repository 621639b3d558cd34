# VAGUE6: a later launch that is called off closes a market on No

Found by a tester of vague reports. The sites reported a launch within the period. Later they reported that a launch could no longer happen, and the market resolved to No.

**Cause.** An answer with no time counted as being within the period, so it superseded the report. But the prompt asks for another occurrence if a page has only that.

**Fix.** Such an answer supersedes nothing, unless its page is marked as a correction. In an appeal against a dated answer it may only object, unless its page was cited.

**Cost.** A retraction that is not marked as one leaves the market unresolved while the first article stands.

**Tests.** `TestAReportWithNoTimeDecidesNoPeriodAgainstOneThatHas` and `TestAMarketGoesByItsPeriod`.
