# VAGUE3: an undated report is denied under the date of an older event

Found by a tester of vague reports. The sites reported a closure of 3 hours in February, before the cover. In March they reported one of 53 hours, with no date. The claim was denied, as outside the cover.

**Cause.** The vague report took the older one's date, both within a site and across sites. Nothing allowed for its being a new event.

**Fix.** A doubt keeps its own vague date in the vote. The ruling gives it the report's date for what is paid, and its own for whether anything may be owed. Across sites, a denial must also hold with each site's date as it is given.

**Cost.** A loss from before the cover is unresolved, and not denied, if most sites have undated follow-ups from after the cover began. A vote with such a follow-up has one more statement.

**Test.** `TestNoVagueReportIsDeniedUnderAnOlderDate`.
