# H62: a few sites corrected a true answer, and most could fail to correct a false one

**Found by** an independent tester of the fixes of [H59](H59-an-appeal-kept-an-old-text.md) and [H60](H60-an-appeal-kept-an-old-figure.md), on four and seven real nodes. The first three came of those fixes.

**How it showed.**

1. One site of two went from 51 hours to 49, and 100 was paid for 300. Three true pages of five expired, and the other two had an incident paid twice, a true claim denied, or a market closed on the wrong person.
2. Two sites corrected a text beside a silent one. If a figure also shifted, the correction was thrown away, and 1000 was paid for nothing.
3. A beginning was corrected by three hours, the seats' texts did not agree, and a true payout was undetermined.
4. The models were down for two seconds while an appeal compared texts, and the old text was paid on.
5. One site that lagged kept the old text against four, if it was listed first and the contract did not read the text.
6. "At least 51" could not be corrected to "at least 49".

**Cause.** A seat took whatever its remaining sites came to for a correction. Where it did allow for silence, it gave up its whole answer, text and all.
A corrected figure had its text weighed as a new answer's. A comparison that failed was a refusal, if the seat could accept its own words. And a seat whose own text had the old words never looked at its other sites.

**Fix.** Only most of the sites correct an answer that is equivalent, and the silent count for a sure one (`task.gone`).

- A seat keeps each old figure unless a quorum and most of its sites have left it on the same side, and their answer would too if the silent still gave it (`task.uncorrected`). Its text is weighed apart.
- It holds the old text against all of its sites. If they do not bear it out, it gives the commonest other words.
- A count that corrects a figure keeps the old text, unless another displaces it as in H59.
- A seat waits for a comparison that has failed, in a first hearing too. A liar may write a text that a model rejects, so only an appeal waits for such a one, and no longer than for a link.
- A bound on one side can be corrected either way.

**Tests.** `TestOnlyMostOfTheSitesCorrectAFigureOrAText`, `TestSitesThatAreGoneBearOutTheOldText`, `TestAComparisonThatFailsRefusesNoText`, `TestACorrectedFigureKeepsTheOldTextIfNoOtherPasses` and `TestAnAppealLowersABound`.

**Cost.** An appeal's seat waits for a site that could complete a correction, and for most of the patience if that is down. It compares the old text with each site that words it otherwise, even if the first does not.
A liar whose text the models reject can hold up an appeal on a corrected text for most of the patience.

**Left.** These tests are expected to fail.

- Sites that are not most of those named correct nothing, even if no others ever reported: `TestTheOnlySitesThatReportCorrectAnAnswer`. It was so before H59 and H60.
  An appeal is not reliably told which sites gave the answer ([H53](H53-one-silent-site-overturns.md)), and to guess from that paid an incident twice.
- If the contract does not read a text, every seat of a first hearing may have the first site's. If no quorum bears that out, the answer has no text, and no appeal supplies one: `TestAFirstHearingTakesTheTextOfMostSites`.
  With one site of three differing, that befell 2 of 6. It is older than H59, and no fix has been tried. One would have every such hearing read all of its sites.
