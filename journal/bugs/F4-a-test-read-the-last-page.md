# F4: a test of the explorer could act on the page that it was leaving

**Found by** a failure of a test of the explorer, on a busy machine.

**How it showed.** On a busy machine, the clerk who follows claims to their end once waited in vain for a policy's page.

**The cause.** The test was wrong. It went to a claim, waited for the claim's key to show, and moved the focus to the link to its policy. But the list of claims stays on the screen until the new page has come, and has both the key and such a link.
If the list had just been refreshed and the claim was slow to load, the test put the focus on the list's link, the new page took it away, and Enter did nothing. With the node paused for three seconds at that moment, it failed in just that way.

**The fix.** `visit` returns only once the new page is there. With the same pause, the test then passed. Every assertion is as it was, and none can now be met by the last page.

**Cost.** None.
