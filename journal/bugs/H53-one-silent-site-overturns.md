# H53: one site that went silent overturned a sure answer, with no new report

**Found by** an independent tester of the core.

**How it showed.** Under `port_closure`, three sites said 47, 49 and 50 hours, and a claim on a threshold of 48 was accepted. The payer appealed once the last page had expired, and nothing was paid. Had two or three expired, it would have been.
The same befell 55, 55 and one false site, a site that had gone on to a later closure beside a silent one, and numbers under `combine`, where a sure "no" also became a payout.
The mirror of it paid over a correction. Three feeds of five said 55, two corrected that to 31, and the third's row rolled off. Two are no quorum, so the seats found nothing, and were counted for the 55.

**Cause.** A count protects a report only from a seat whose whole answer is "nothing reported". A seat weighed whatever sites were left afresh, and knew nothing of what they had said before.

**Partly fixed.** The pages alone cannot tell: 47, 49 and silence is also what is left of 49, 49 and silence after a correction. So the appeal is told what each site said.

- A seat whose sites differ reveals a digest of each one's report. A number is first moved to the figure in its passage, if that is within the tolerance.
- The question keeps one seat's whole list, if more agreeing seats have just that list than could be liars. An appeal that upholds the answer adds nothing to it.
- An appeal's seat votes "nothing reported" if it has heard every site, some have gone, no site says anything new against the report, and the report would stand if those that have gone still gave it. A later incident is silence here, site by site.
- It votes "the sources conflict", and not "nothing reported", if two sites newly deny the report and would pay less. One is enough if the quorum is of all the named sites.

So a site that says anything new is weighed as before, whichever others are silent. Liars cannot plant a list without holding a sure count themselves, and even then it keeps no payout against sites that would outvote the silent ones.

**Tests.** `TestASiteThatGoesSilentOverturnsNothing`, `TestACorrectionBesideASilentSiteOverturns`, `TestASiteThatHasGoneOnToALaterIncidentIsSilent`, `TestMadeUpVoicesKeepNoPayoutThatTheSitesOutvote`,
`TestAnAppealIsToldWhatTheSitesReported` and `TestReadingsOfOneFigureAreAlikeAsQuoted`.

**Cost.** A reveal has four more bytes for each site, if its sites differ. The kernel's saved state and a seat's grounds have new fields. An appeal's seat may wait for a site that it is reading, where it voted without it.
Two false sites of five that are not on the list now overturn a payout whose true pages have all gone, as they did when only some had. A correction that is [missed](E23-appeals-voided.md), because its page is gone by the appeal's last try, no longer leaves a conflict beside an old dissent.

**What failed.** A digest of the reading as it was mended the cases with data, but none that models read, since those differed by half an hour on one page. A digest of the page did no better, since the pages differed a little for each reader.
A digest of the passage was not built: a model may quote a sentence that a correction leaves alone.

**What the fix caused.** An independent tester showed that one site which had gone on to a later incident, a day before the question, counted as a denial, and overturned a payout that needed every site.
A report of a later incident now denies nothing, as before the fix: a row of `TestASiteThatHasGoneOnToALaterIncidentIsSilent`.
In that tester's 336 random cases of sites that only went silent, 104 were overturned before the fix and 18 after it.

**Left.** Both tests are expected to fail.

- A site that is not on the list is new, so it still overturns the answer once another is silent: `TestASiteThatWasNotHeardOverturnsNothingOnceAnotherIsSilent`. A seat votes as soon as two sites of three agree, and so may never read the third.
  There is no list if seats heard different sites or read them differently, if liars among them keep quiet where the count was narrow, or if the answer has text that a model compares. To take such a site for old would pay over corrections.
- One correction beside silent sites passes for silence: `TestACorrectionOnTheLastSiteThatReportsOverturns`. That site may have been false all along, and would then decide alone.
  So do any number that are within the tolerance, or of a number that is combined, or under a `primary` site, if they are too few for a quorum.
