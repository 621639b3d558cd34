# LAST3: a hold that a site's outage ends is recorded as a disagreement

**Found by** a tester of the fixes to holds and offers.

**How it showed.** A held appeal's link came back with a correction, and the site that could decide it stayed down. All four validators saw the same pages. The cause was `disagreement`, and no site was named.

**Cause.** A try that is read again was ended with no trouble. And a reason took its sites only from excuses, while the seats of a late try vote without the site at once.

**Fix.** A try whose seats wait for a site has failed for want of pages. If no seat was excused, the reason names the sites that enough votes have as unheard.

**Test.** `TestAHoldThatASitesOutageEndsNamesThatSite`.

**Cost.** None.
