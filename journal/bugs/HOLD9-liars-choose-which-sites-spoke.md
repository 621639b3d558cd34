# HOLD9: liars could choose which sites and articles had spoken

**Found by** a developer, from testers' leads.

| how it showed | cause | fix | test |
|---|---|---|---|
| Among 100, the only reporting site was recorded as quiet in 5 claims of 60. An appeal would take its withdrawal for silence | Most of the agreeing seats were believed, and quick liars can be most | A count waits while seats differ on a site and either side could be liars, up to two thirds of the validators | `TestLiarsCannotChooseWhichSitesWereQuiet` |
| A correction was read in a hold, and then went. Liars said that the old report was back, and it was paid | The same | The same | `TestLiarsCannotMakeSilenceUndoACorrectionInAHold` |
| With a dead link, liars and one slip had an article remembered as having spoken | A seat that lacked any link could deny no article | That now holds only of a new link on the same site | `TestADeadLinkHelpsLiarsAndASlipPlantNoArticle` |
| They still could, if liars had named it in an earlier hearing and it was on the dead link's own site | A vote does not say which of a site's links it lacks | Such a seat adds, to the names of its articles, the links that it has read there | `TestADeadLinkOnItsOwnSiteHelpsLiarsAndASlipPlantNoArticle` |
| A watch never followed a correction from 47 hours to 49, if every third check gave 47, as one that liars lead can | One such check reset the count of those that differed | It now takes one off. Liars still delay the claim | `TestLiarsWhoLeadSomeChecksHideNoCorrectionFromAWatch` |

**Cost.** More seats where seats differ on a site. A count on undated data is no longer made ahead of its block. Neither was measured.
