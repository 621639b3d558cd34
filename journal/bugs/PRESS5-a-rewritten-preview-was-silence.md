# PRESS5: a preview that was rewritten as the report counted as silence

A tester of the way from a page to a vote found it. A paper rewrote its preview of 30 May to report a launch in June, and the market closed on No.

**Cause.** Both the list and the page were placed by their publication alone.

**Fix.** An article from before the dates that has been changed since is read, and may object. It may not report, since last year's story with a new advert has the same stamps.

**Test.** `TestAPreviewThatBecameTheReportIsNoSilence`.

**Cost, and what is left.** Such a site is unclear, and gives no Yes. A first try took any new date in a list for a change, and broke the story in which a list redates last year's article. That now counts only if the answer has a date of its own. If a feed gives only the old publication, the page is still not fetched.
