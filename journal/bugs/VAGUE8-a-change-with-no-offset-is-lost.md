# VAGUE8: a change that states no offset is lost

Found by a tester of vague reports. A page was published at 23:00 in New York, and stated a change at 02:00 with no offset. Cover began at midnight. Its undated report was denied, as older than the cover.

**Cause.** The change was compared as if it were in UTC, and so seemed earlier than the publication.

**Fix.** A span's end loses its offset if a time that states none may be later.

**Test.** `TestNoVagueReportIsDeniedUnderAnOlderDate`.
