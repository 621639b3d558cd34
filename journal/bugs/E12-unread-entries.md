# E12: entries that were never read counted as silence

**Found by** an independent review of evidence.

**How it showed.** A valid claim got "nothing reported" if three later articles filled `most`, if links had a tracking parameter, or if the feed had a second page or had rolled over. Three older headlines with a preferred word pushed out a correction.

**Cause.** The judge read the few entries that it picked, and took the rest to say nothing.

**Fix.** `Survey` says what it left. The newest entry is always fetched, and up to twelve more as their turn comes; beyond those the site is unavailable. A query is dropped from a list's entries, and from an article's redirect to itself. A list that has five entries or a next page, and none from before the dates, cannot show silence, unless another list of that site reaches back.

**Tests.** `TestUnreadEntriesAreTakenForSilence`, `TestFeedThatRolledOverIsTakenForSilence`, and a story in `finding.txt`. `TestWhichListsShowSilence` has the odd lists that can still be silent, and those that cannot.

**Cost, and what is left.** This is the dearest of these fixes. A template with plain feeds ends undetermined, and not "no", once they have rolled over, and such a site counts as one that could still outvote the reports. A site may cost `most` and twelve readings for each list. Holding appeals to that too let a payer void an answer by waiting, as `TestReportsAreFoundAndWeighed` showed. So an appeal goes on, and a correction that has rolled off its feed must be linked. A feed of under five entries is taken to be whole, and a next page is not followed.

With the fixes of E1 to E16, `messy` and `outage` at 40 simulated validators, and `story` at 200, kept their limits on wrong and undetermined answers. Those scenarios name their pages, so they do not measure this cost.
