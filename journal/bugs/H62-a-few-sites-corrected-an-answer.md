# H62: a few sites corrected a true answer, and most could fail to correct a false one

**Fixed,** but for [two limits](#how-the-seats-tests-ended) on correcting a text. See [how it ended](#how-it-ended).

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
- A seat that weighs the old text waits for a comparison that has failed. A liar may write a text on which a model fails, so it waits no longer than for a link.
- A bound on one side can be corrected either way.

**Tests.** `TestOnlyMostOfTheSitesCorrectAFigureOrAText`, `TestSitesThatAreGoneBearOutTheOldText`, `TestAComparisonThatFailsRefusesNoText`, `TestACorrectedFigureKeepsTheOldTextIfNoOtherPasses` and `TestAnAppealLowersABound`.

**What the fix got wrong.** A second independent tester found four cases, on real nodes, that had been right before H59. Each is mended by narrowing a rule.

1. A `primary` lost its page, and the sites that it had overruled "corrected" it. An incident was paid twice. It had counted as one silent site, and now outweighs them all: `TestOnlyThePrimaryCorrectsAFigureOrAText`.
2. An appeal that changed the award kept the old beginning, which paid an incident twice, or took the old words and was left with no text. A seat now keeps neither unless its ruling, with its own text, is the old one: `TestAnAnswerWithAnotherAwardKeepsNothingOfTheOld`.
3. A liar's text that providers answered with 403 or 500 was waited for without limit. That voided a true first answer, or defeated an appeal. Now no first hearing waits beside a text that it accepts, and an appeal waits as for a link, whatever the failure: `TestAComparisonThatFailsRefusesNoText`.
4. With one true site down and one false, an appeal of a true answer took two patiences. Where the contract does not read the text, a site that is down now counts for the old words: `TestASiteThatIsDownKeepsTheOldWords`.

The tester also showed that `FuzzKernel` took any text for the one that was kept. Its causes now differ, and its oracle requires the old one. A planted fault shows that.

**Cost.** An appeal's seat waits for a site that could complete a correction, and for most of the patience if that is down. It compares the old text with each site that words it otherwise, even if the first does not.
A liar on whose text the models fail can hold up an appeal on a corrected text for most of the patience. A site that hangs is waited for until its fetch has failed.

**Left.** These tests are expected to fail.

- Sites that are not most of those named correct nothing, even if no others ever reported: `TestTheOnlySitesThatReportCorrectAnAnswer`. It was so before H59 and H60.
  An appeal is not reliably told which sites gave the answer ([H53](H53-one-silent-site-overturns.md)), and to guess from that paid an incident twice.
- Nor do the other sites correct anything while a `primary` is silent, even if it never reported: `TestTheOthersCorrectAnAnswerThatThePrimaryNeverGave`. That too was so before, and has the same cause.
- If the models fail while a first hearing compares texts, a seat accepts only its own words: `TestAnOutageRefusesNoTextInAFirstHearing`. The text can be dropped, or the claim left undetermined.
  It is older than H59. Waiting was tried, and let two liars of seven void a true claim.
- If the contract does not read a text, every seat of a first hearing may have the first site's. If no quorum bears that out, the answer has no text, and no appeal supplies one: `TestAFirstHearingTakesTheTextOfMostSites`.
  With one site of three differing, that befell 2 of 6. It is older than H59, and no fix has been tried. One would have every such hearing read all of its sites.

## How the seat's tests ended

**Two are fixed.** A seat whose model is down, by its own probe, waits and refuses no text. A text on which a working model fails still holds up nothing. And a seat explains its vote with the words of most of the sites that it has heard, breaking a tie by its own number, so that one odd text is not the only one offered.
**Two are a limit.** Two sites that are left of five, or the others beside a silent `primary`, do not replace a sure answer's text, since two false ones would look the same: `TestOnlyMostOfTheSitesCorrectAText` and `TestOnlyThePrimaryCorrectsAText`. No money turns on a text.

## How it ended

An appeal's seats vote as in a first hearing, and no figure is kept for the sake of silent sites. The only sites that report can lower an award, or widen a span, and cannot raise or move either: `TestWhatAnAppealMakesOfTheSitesThatAreLeft` and `TestOneSiteOfTwoOnlyPutsABeginningInDoubt`.
So one site of two that goes from 51 hours to 49 now has the lesser sum paid, with the note `at_least`.

No text pays or voids a claim. Each seat offers the text of another site, and a failed comparison refuses none: `TestAFirstHearingTakesTheTextOfMostSites` and `TestAnOutageRefusesNoTextInAFirstHearing`.
