# TWIN9: a twin was paid over a correction that gives its beginning

**Found by** a review of the fix for [TWIN5](TWIN5-a-revised-aftershock-voids-the-shock.md), in a Go test.

A shock is claimed, redated by three hours, and claimed again. A correction lowers it and restores the first date. The payer wins its appeal of the second claim, and the row rolls off. The first claim is paid 1,000.

**Cause.** A review was strict only if the old or the new answer had the twin's beginning. But an appeal that finds another beginning ends in a conflict, which has none. And a correction that kept the second date matched neither.

**Fix.** A verdict keeps what its report can be known by: the beginning that the sites gave, whatever the count made of it, its row's ids, its subject, and the articles that spoke. Ids outweigh the last two, so a revised aftershock still voids nothing.

**Tests.** `TestSilenceUpholdsNoTwinWhoseReportFellUnderAnotherDate`, `TestSilenceUpholdsNoTwinWhosePagesWereRedated` and `TestSilenceUpholdsAShockWhoseAftershockFell`.

**What failed.** To compare the twin with the new answer's beginning, which was empty.

**Also found.** Past eight verdicts, the beginnings of the oldest were joined, so a shock that had rolled off was voided between a foreshock and an aftershock that fell. They are now listed, up to 64: `TestManyVerdictsOnOtherShocksVoidNoneBetweenThem`.

**Cost.** A verdict is larger. Without ids, a true report whose pages have gone is not paid once a later part of its incident has fallen under the same question, unless that [was seen beside it](REDO4-a-deleted-aftershock-voids-the-shock.md). Its own appeal would have found a conflict then too.
