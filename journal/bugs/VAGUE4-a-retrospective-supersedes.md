# VAGUE4: an article that recalls 2019 gets a well-dated claim denied

Found by a tester of vague reports. The sites dated a closure within the cover. Later articles told of "3 hours, in 2019", and the claim was denied.

**Cause.** A vague report superseded every earlier report that was dated apart from it, in either direction.

**Fix.** It supersedes only reports of earlier events. Otherwise the site vouches for neither, since the later article may be correcting the date.

**Test.** `TestNoVagueReportIsDeniedUnderAnOlderDate`.
