# LIFE8: a vaguely dated loss hides a lesser one from a watch

**Fixed. Found by** the rule `watch_in_full`, which 19 of 600 lives with vague spans broke. Two of those were shrunk, and both have this cause.

**How it showed.** A source gives only its greatest loss, and gives no date for it, so it pays nothing. A lesser loss, which is dated, begins an hour later. The watch never claims that one. A claim by hand that asks about its hour is paid 600.

**Cause.** The watch cuts time at the losses that it knows. It does not know where in its span the greater loss began, so each stretch that it asks about holds both, or neither.

**Fix.** A stretch that gives a vague loss is halved, and the earlier half is asked about. If that does not give the loss, the later half holds it, and is halved in turn. Once the loss is alone in its second, the round goes on after it.

The rule then found one more life in 700. A span of under 50 hours held an exact loss that was as great, so the ledger did not keep it, and no cut was made there. It hid the year that followed. Such a stretch is halved too.

**Cost.** One claim for each halving, which is 25 for a year, for each such loss in each round. Rounds rest as before. A source that dates its losses exactly costs nothing more. To stop at an hour would save 12 of those claims, and still miss a loss within that hour.

**What is left is a limit.** Some sources do not know the moment themselves, and give the same loss for every part of its span. Their pages are the same whether or not there was a lesser loss, so a claim by hand finds nothing either. The watch tells such a source by its giving the loss for two seconds running, and passes over that span.

**Tests.** `TestAWatchFindsALossWithinTheSpanOfAGreaterUndatedOne`, `TestAWatchLooksBehindASpanThatAddsNothing` and `TestAWatchPassesOverASpanThatItsSourceCannotDivide`. `TestHindsightWithVagueSpans` now has the rules on watches too.
