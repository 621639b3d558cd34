# Bugs

Most of these were reproduced by independent reviews, or found in attacking a fix. Each page says who found one, if that was recorded, how it showed, what caused it, how it was fixed and at what cost,
and which test shows it. Those that are still open are in the [known issues](../../README.md#known-issues). The letters say which review's series a bug is in.

## Nodes that came to differ

- [CLUE1](CLUE1-a-refused-vote-stays-in-a-cache.md): one lying validator changed a payment, respelled results and split the network (also CLUE2 and CLUE13)
- [CLUE13](CLUE13-no-node-starts-again.md): after a divergence, no node started again, and no result could be read
- [CRASHED1](CRASHED1-a-crash-of-all-and-a-divergence.md): if every node is killed and then diverges, the newest results are lost
- [JURY5](JURY5-an-appeal-during-a-review.md): an appeal during a review spoiled its record, and a restart then stopped the network
- [JURY6](JURY6-a-restart-forgets-a-subjects-pages.md): a restarted validator computed another state, and halted
- [RACE1](RACE1-reading-ahead-beside-foreseeing.md): the shelf was read ahead into memory that others were reading
- [TABLE1](TABLE1-two-builds-with-one-fingerprint.md): two builds could have one fingerprint and different rules

## Counts, appeals and hearings

- [H1](H1-claims-behind-a-parked-appeal.md): claims behind a parked appeal filled the hall, and none ever ended
- [H2](H2-correction-counted-as-silence.md): every seat read the correction, and the old answer was paid
- [H3](H3-liars-bear-out-a-payout.md): liars alone bore out a payout in a split appeal
- [H4](H4-made-up-no.md): a made-up "no" survived both appeals
- [H6](H6-liars-move-a-beginning.md): liars moved a beginning that all the honest shared
- [H7](H7-patience-used-up.md): a fault shorter than the patience, or a quarantine, cost the answer
- [H8](H8-liars-fill-every-offer.md): liars filled every offer of texts, and voided a clear claim
- [H9](H9-verify-rejects-a-true-record.md): `verify` rejected a true record
- [H10](H10-a-text-brings-its-numbers.md): an answer that no honest seat agreed with led by its text
- [H11](H11-risk-spent-again.md): the risk was spent three times a question, and without bound by asking again
- [H12](H12-swallowed-incident.md): a second incident was denied well outside the tolerance
- [H14](H14-an-epoch-during-wordings.md): a change of validators during wordings voided a clear claim
- [H15](H15-forged-split.md): liars dragged the median and forged a split
- [H16](H16-deadline-not-paid.md): a deadline's award was accepted, and not paid
- [H17](H17-outliving-the-patience.md): a question outlived its patience while the models were down
- [H25](H25-shopping-for-a-draw.md): a claimant shopped for a draw on another policy
- [H26](H26-silence-gave-a-new-answer.md): seats that found nothing gave the liars a new answer
- [H27](H27-correction-crowded-out.md): liars crowded a correction out of the next appeal
- [H30](H30-parked-appeal-comes-to-the-head.md): claims behind a parked appeal could still fill the hall for good
- [H31](H31-a-full-neighbour-stops-a-line.md): an application that was over its room stopped another's line, and shut its door
- [H32](H32-liars-prevent-the-last-try.md): liars who committed one by one voided a clear claim
- [H33](H33-a-long-line-blinds-the-watches.md): an application's own questions blinded its watches
- [H34](H34-a-shopped-draw-plants-an-article.md): a payer shopped for a draw that planted an article, and voided a true claim
- [H35](H35-split-bars-plant-an-article.md): the bars of a split had an article relied on, whatever the contract's risk
- [H36](H36-liars-reveal-first.md): liars who revealed first moved a beginning, with nobody away
- [H37](H37-a-pause-uses-up-the-readings.md): a pause used up the readings of a story that was being corrected
- [H38](H38-liars-answer-before-the-honest.md): liars and a slip moved a beginning while honest seats were still reading
- [H39](H39-decoy-numbers.md): decoy numbers voided a clear claim whose award reads text
- [H40](H40-fresh-draws-spend-the-risk.md): each fresh draw had its stage's whole share of the risk again
- [H41](H41-the-wronged-wait-longer.md): at 400 validators, `wronged` misses its limit on the wait
- [H42](H42-a-needless-doubt.md): liars left a doubt that nothing called for, and valid claims ended undetermined
- [H43](H43-sifting-past-the-ration.md): one application could stall the log with counts that sift
- [H44](H44-censors-at-a-windows-end.md): liars who propose the last blocks of a window keep an appeal out
- [H50](H50-a-later-incident-overturns.md): an appeal overturned a true payout with a different incident
- [H53](H53-one-silent-site-overturns.md): one site that went silent overturned a sure answer, with no new report
- [H54](H54-one-family-alone.md): one model family, or one operator, passed a sure count alone
- [H55](H55-too-early-ended-undetermined.md): a question that was too early ended undetermined
- [H57](H57-more-limits-on-speed.md): at 400 validators, five more scenarios miss limits on seats, pages or the wait
- [H58](H58-liars-use-the-ration-for-counts.md): liars' long votes use up the asking application's ration for counts
- [H56](H56-a-holder-behind-a-nominee.md): a holder's appeal got a final 409 while the payer's nominee's was heard
- [H61](H61-a-lost-appeal-voided-a-payout.md): after a change of terms, a lost appeal voided a payout whose award reads a text
- [H59](H59-an-appeal-kept-an-old-text.md): an appeal kept a text that every site had corrected
- [H60](H60-an-appeal-kept-an-old-figure.md): an appeal kept a beginning or a number that had been corrected within its tolerance
- [H62](H62-a-few-sites-corrected-an-answer.md): a few sites corrected a true answer, and most could fail to correct a false one

## Payments and prices

- [M2](M2-three-calls-stall-every-node.md): three calls from any application stopped every node
- [M3](M3-past-the-price.md): three more ways to cost far more than the price
- [M4](M4-paid-twice.md): the very same claim was paid twice
- [M5](M5-both-sides-of-a-market.md): both sides of the example market were paid
- [M7](M7-examples-that-paid-twice.md): a bounty, and the tutorial's inspection, were paid twice
- [M8](M8-cancelled-renewal.md): a cancelled renewal still governed
- [M9](M9-terms-changed-midway.md): an owner changed the terms after the incident had begun
- [M10](M10-a-payer-shuts-out-its-claimants.md): a payer could shut its claimants out for as long as it liked
- [M11](M11-watches-miss-payments.md): a watch missed payments in seven ways
- [M12](M12-bound-on-many-tiers.md): a bound was awarded nothing on a policy with many tiers
- [M13](M13-recipes.md): a recipe lost a millimetre, and an uncovered shock hid a covered one
- [M20](M20-terms-that-void-a-claim.md): an owner voided the later part of an incident with terms that did not judge it
- [M21](M21-renewed-market.md): a renewal reopened a market
- [M22](M22-raised-limit-fails-a-claim.md): a raised limit made an earlier incident's claim fail
- [M23](M23-watches-and-deadlines.md): a watch missed a deadline's award, or claimed one against its own finding
- [M24](M24-lowered-deductible.md): a lowered deductible reached backward
- [M25](M25-renewal-keeps-old-cover.md): a renewal sold a cover that its state did not pay
- [M26](M26-raised-deductible.md): after a deductible was amended, the total depended on the order of claims
- [M27](M27-amendment-between-readings.md): an amendment between honest readings of a beginning voids a claim
- [M28](M28-amended-and-not-renewed.md): after an amendment, a policy that pays once could not be renewed as it stood
- [M29](M29-watches-that-hang.md): watches on sites that hang crowded out those that worked
- [M30](M30-a-refused-claim-stalls-a-watch.md): one claim that could not be taken stopped a watch for every policy after it
- [M31](M31-looks-behind-that-miss.md): a watch looked behind a shock, and still missed the covered one
- [M32](M32-ended-policies-reviewed-for-ever.md): a watched policy was looked at every ten minutes for ever
- [M33](M33-coinsurance-taken-for-a-deductible.md): a share of coinsurance was taken for a raised deductible
- [M34](M34-a-franchise-hid-a-deductible.md): a franchise hid a raised deductible, and the order of claims changed the total
- [M35](M35-a-refund-cut-short.md): after a change of both share and deductible, an earlier incident that was claimed late brought too little
- [M36](M36-an-erasure-took-a-holders-place.md): a holder that had erased its words lost its place in the line for good
- [M37](M37-a-decoy-at-the-head.md): a payer kept a question of its own ahead of a claim for as long as it liked
- [M38](M38-a-payer-has-itself-held.md): a payer had a site ask it to wait, and its claimants' claims were not heard
- [M39](M39-a-claim-overtaken.md): a payer lowered the sum, and overtook a claim on a policy that pays once
- [M40](M40-later-terms-fill-the-state.md): later terms filled the state, and an earlier incident's claim failed
- [M41](M41-a-fee-reached-backward.md): a param that only the state read reached backward
- [M42](M42-late-claims-in-flight.md): late claims that were in flight together could take any amount of every node's time
- [M43](M43-a-claimant-blocks-a-market.md): a claimant kept a market from closing for as long as it liked
- [M44](M44-arrears-with-no-result.md): what a late claim showed to be owed could stay unpaid for good
- [M45](M45-limits-that-nobody-paid-for.md): claims under many limits took work that nobody had paid for
- [M46](M46-a-holder-behind-its-payer.md): a payer keeps its holder waiting behind a question of its own
- [M47](M47-a-replay-restarted.md): where every answer pays, a payer could restart a replay for ever
- [M48](M48-a-claim-that-a-replay-forgot.md): a replay that was put off forgot a claim that came meanwhile, and a policy paid too much
- [M49](M49-more-than-the-award.md): a result can pay more than its award, and a repeated claim can bring arrears
- [M56](M56-cannot-tell-closed-a-market.md): an answer that could not tell whether it paid closed a market on "no"
- [M51](M51-set-off-twice.md): after a limit was raised and lowered again, a late claim could bring too small a refund
- [M50](M50-appeals-in-flight.md): a payer that had lost no appeal was refused one, and a corrected report was paid
- [M58](M58-a-date-is-midnight-in-utc.md): an incident that is known by its date is taken to begin at 00:00 UTC
- [M59](M59-recipes-left-a-market-open.md): the recipes for markets paid "Yes" after a final "No"

## Policies, watches and the ledger

- [Y1](Y1-one-application-shuts-the-hall.md): one application shut the hall to all others, even once it was suspended
- [Y3](Y3-explanations-copied.md): one liar's explanation was kept once for every question that shared it
- [Y6](Y6-passing-mistake.md): a watch never claimed again after a passing mistake
- [Y7](Y7-raised-limit.md): raising a limit took an earlier incident's payment
- [Y8](Y8-holders-appeals.md): a payer's accomplice used up the holder's appeals
- [Y9](Y9-changed-policy.md): a watch did not notice that a policy had changed
- [Y10](Y10-amendment-starts-late.md): an amendment from now on started months later
- [Y11](Y11-redated-closure.md): a closure that was redated within the tolerance was paid twice
- [Y12](Y12-window-unseen.md): a window passed before any validator had seen it
- [Y13](Y13-room-for-watches.md): dropped applications kept all the room for watches
- [Y14](Y14-verify-passes-bad-records.md): `Verify` passed records that break the rules
- [Y20](Y20-three-watches-that-never-claimed.md): three ways in which a healthy watch never claimed what was owed
- [Y21](Y21-a-sweep-passed-a-policy-over.md): a sweep passed over a policy, and said that it had asked it
- [M57](M57-a-quarantine-blinds-a-watch.md): one policy's quarantine blinded the watch of its siblings
- [RULED1](RULED1-a-ruling-under-a-meaner-offer.md): a ruling paid only a meaner edition's award for an earlier loss
- [OFFER1](OFFER1-denied-while-an-earlier-edition-owes.md): a claim is called denied while an earlier edition owes it
- [RULED2](RULED2-five-ways-around-a-ruling.md): five ways in which an appeal or a move got around a ruling
- [RULED3](RULED3-a-claim-and-its-retry-both-await-a-ruling.md): a claim and its retry both await a ruling, and the second ruling stays on the adjuster's list

## Overload

- [BRIM1](BRIM1-one-appeal-stops-every-node.md): when an appeal on a busy policy ended, every node refused everyone for minutes
- [V1](V1-no-door.md): overload was never refused, and acknowledged claims were lost to their patience
- [V2](V2-one-line-for-all.md): new questions, or a neighbour's dead sites, kept parked claims from ever ending
- [V3](V3-passed-over.md): a short outage on a busy network cost a claim its whole patience
- [V4](V4-honest-validators-accused.md): the sealed reason named honest validators as withholding
- [V5](V5-correction-not-read-again.md): a correction between two calls ended a valid claim after one round
- [V6](V6-behind-is-not-offline.md): validators that were only behind were blamed as offline
- [V7](V7-patient-ran-out-of-sockets.md): in `patient`, acknowledgements took a minute and a half
- [V8](V8-one-page-fetched-for-each-hearing.md): claims on one page piled up behind its site's rate
- [V9](V9-retries-cost-nothing.md): parked questions were tried again for a month, at no price
- [V10](V10-link-passed-over-in-a-queue.md): a seat in a long queue passed over a link that had been down for seconds
- [V11](V11-divided-count-waits-for-the-away.md): a count that a correction had divided was not read again while any seat was away
- [V12](V12-a-sites-line.md): a few dozen claims on one site could keep each other from ever being read
- [V13](V13-a-sites-rate-used-up-patience.md): claims that waited for a site's rate were given up, and a link could be passed over for it
- [V15](V15-a-queue-without-end.md): seats that reported a queue could keep a question open for ever
- [V16](V16-anothers-crowd.md): an application could make another pay for its crowd of parked questions
- [V17](V17-starved-validators-read-far-apart.md): starved validators read a changing story far apart, and seemed to disagree
- [V18](V18-a-site-passed-for-a-line.md): a site could pass its own delays off as the validator's rate, for ever
- [V19](V19-three-applications-kept-a-site.md): three applications could keep a site from a fourth
- [V25](V25-liars-set-the-backlog.md): liars could shut the door while honest models were down
- [V26](V26-slow-after-stopped.md): an old word that a seat was slow hid that it had stopped
- [V27](V27-paused-at-its-call.md): a seat that was paused as it was called was named as withholding
- [V30](V30-a-claim-in-anothers-name.md): a claim was read in another application's name, and waited behind that one's older work
- [V31](V31-clients-went-ahead-of-the-log.md): a node that was short of processors served its clients ahead of its log
- [V32](V32-liars-set-the-trend.md): liars could end a claim's readings, or use them up
- [V33](V33-a-working-seat-was-not-let-finish.md): an honest seat that was at work at the end of the patience was not let finish
- [V34](V34-an-appeal-meets-a-passing-conflict.md): an appeal that is heard while the sites conflict for a moment overturns a true answer
- [V36](V36-the-seat-that-earns-a-reading.md): a divided count did not wait for the seat that would have had it read again
- [V37](V37-an-outage-in-a-quarantine.md): an outage during a quarantine used up the patience of the questions that it held
- [V38](V38-large-refuses-and-blames-slowness.md): at 400 validators, `large` refuses questions, and ended some as too slow with no fault
- [V39](V39-a-tie-blamed-slowness.md): a site that was down was reported as "too slow"
- [V50](V50-clients-used-up-a-nodes-files.md): clients used up a node's files, and it stopped
- [V51](V51-a-stalled-node-held-every-request.md): a stalled node held every request that it was sent

## Evidence

- [E1](E1-lookalike-host.md): a lookalike host spoke for a trusted site, and was sent its key
- [E2](E2-older-report.md): while a feed was down, an older report spoke for its site
- [E3](E3-unread-correction.md): a correction that failed in passing let the corrected report be paid
- [E4](E4-links-down.md): an appeal did not wait for a link or a cited article that was down
- [E5](E5-outage-as-silence.md): a maintenance page or a consent wall was taken for silence
- [E6](E6-no-rows.md): an error, or data of another form, was taken for no rows
- [E7](E7-slow-documents.md): two documents stopped every selector on a validator
- [E8](E8-headlines.md): one application filled a validator's memory with headlines
- [E9](E9-link-outranks.md): a link outranked the correction
- [E10](E10-second-voice.md): a redirect gave a site a second voice, or took another's
- [E11](E11-vague-report.md): a vague report ended the reading early
- [E12](E12-unread-entries.md): entries that were never read counted as silence
- [E13](E13-kept-fault.md): a fault was kept as the page's copy, and HTML that stopped short was whole
- [E14](E14-reader.md): the reader dropped corrections and added readers' posts, and did not say so
- [E15](E15-site-rate.md): one application took all of a site's rate
- [E16](E16-planted-reading.md): a stranger planted a reading, and an echoed key survived
- [E17](E17-lists-that-hide.md): a list that hid its articles was taken for silence
- [E18](E18-corrections-passed-over.md): a correction was still passed over
- [E19](E19-no-rows-again.md): data of another form was still taken for no rows
- [E21](E21-retry-after-holds-all.md): one application could have a host held for all, for a day
- [E22](E22-short-feed.md): a short feed was taken to be whole
- [E23](E23-appeals-voided.md): an appeal voided an answer, though nothing was against it
- [E24](E24-no-half-answer.md): a model could not give half an answer
- [E28](E28-held-application-fails-a-shared-fetch.md): an application that a site held failed another's hearing
- [E29](E29-a-wait-used-up-the-patience.md): an appeal's wait for a page used up its patience with faults
- [E50](E50-a-filter-that-cannot-match.md): a filter that could never match was believed to have found no rows
- [E51](E51-a-default-in-every-row.md): a renamed member was its default in every row
- [E52](E52-a-decimal-comma.md): a decimal comma with three places was read as thousands
- [E53](E53-an-amount-misread.md): a model copied an amount truly, and it was misread
- [E54](E54-edited-after-the-dates.md): an article that was edited after the dates was never read
- [E55](E55-a-stray-date.md): a date in a caption, a subheading or a related item became the page's
- [E56](E56-a-row-with-no-size.md): a correction in a row whose text has no size was dropped
- [E57](E57-a-date-with-no-hour.md): a report of the first day was silence if its date had no hour
- [E58](E58-half-a-correction-paraphrased.md): half a correction was silence if the model paraphrased its quote
- [E63](E63-a-sum-of-a-renamed-attribute.md): a sum over an attribute that was renamed was 0
- [E70](E70-a-follow-up-with-no-beginning.md): a follow-up that gave the hours and no beginning voided a clear claim
- [E72](E72-a-space-in-an-address.md): a listed article with a space in its address was passed over
- [E73](E73-a-date-on-a-page-of-links.md): on a page of links, "Updated" or a date in a headline hid the article
- [E75](E75-p-m-with-a-space.md): "3:15 p. m." was read as a quarter past three in the morning
- [E71](E71-a-sitemap-of-numbers.md): a sitemap whose addresses could not show the words was taken for silence
- [E74](E74-a-part-of-a-sitemap-unread.md): a report stood though the part of the sitemap with its correction was never read
- [E76](E76-one-day-outside-utc.md): outside UTC, two reports of one day voided a claim
- [E77](E77-hours-per-day.md): under `unit: hours per day`, "8 hours" was read as 0.333
- [E78](E78-what-a-pdf-shows-beside-its-text.md): a PDF's form fields, annotations and stamped scans were dropped, and it counted as whole
- [E79](E79-aria-hidden.md): text that only screen readers skip was dropped
- [E80](E80-a-page-that-shows-another.md): a page that only led to another, or framed it, was silent
- [E81](E81-generated.md): an XML element named `generated` was dropped at any depth
- [E82](E82-two-columns-of-one-name.md): of two CSV columns with one name, the last was taken
- [E83](E83-lines-that-end-in-returns.md): lines that ended in a lone return were glued together
- [E84](E84-xml-base.md): a feed's `xml:base` was ignored
- [E85](E85-a-stale-tag-and-a-broken-text.md): a change within the second of an ETag was missed, and plain text that broke off was whole
- [E87](E87-a-setting-blanked-out.md): a word in an operator's cookie was blanked out of the evidence, and a true claim was denied
- [E88](E88-a-link-that-the-model-rejects.md): a link that the model rejected passed for one that was down, so an appeal paid over a correction
- [E89](E89-a-first-page.md): the first page of some data counted as all of it
- [E90](E90-data-in-a-wrong-encoding.md): data in a wrong encoding matched nothing, and a true claim was denied
- [E92](E92-a-bare-day-in-utc.md): a day with no hour was taken for UTC's, and a report was paid over its correction
- [E93](E93-a-report-that-was-touched.md): a report that was touched later passed its correction
- [E40](E40-one-site-within-the-tolerance.md): one site of three decided a payout, by being off within the tolerance
- [E91](E91-a-linked-correction-in-a-box.md): an appeal paid over a linked correction that followed its article
- [E94](E94-a-correction-within-the-tolerance.md): a correction across the threshold, but within the tolerance, was paid over
- [E86](E86-settle-reads-a-bound-at-one-end.md): settle reads a bound at the end that may pay the most
- [E41](E41-one-sites-text.md): one site's text kept a corrected payout through both appeals, or voided a clear claim
- [VAGUE1](VAGUE1-a-vague-figure-takes-another-date.md): a vague figure is paid under the date of another event
- [VAGUE3](VAGUE3-an-undated-report-is-denied.md): an undated report is denied under the date of an older event
- [VAGUE4](VAGUE4-a-retrospective-supersedes.md): an article that recalls 2019 gets a well-dated claim denied
- [VAGUE5](VAGUE5-an-old-link-voids-a-week.md): a link from last year voids a claim that is dated by its week
- [VAGUE6](VAGUE6-a-cancellation-supersedes-a-launch.md): a later launch that is called off closes a market on No
- [VAGUE7](VAGUE7-never-before-against-the-sites.md): an undated follow-up pays a market on an event from before its opening
- [VAGUE8](VAGUE8-a-change-with-no-offset-is-lost.md): a change that states no offset is lost
- [VAGUE9](VAGUE9-a-plain-day-hides-a-closer-date.md): a follow-up that gives a plain day hides a closer date
- [VAGUE10](VAGUE10-a-shared-hearing-keeps-a-zoned-day.md): a shared hearing does not look behind a day that has its zone
- [PERIOD1](PERIOD1-a-minority-dates-it-inside.md): a minority of the sites close a market on Yes, by dating its event just inside the period
- [QUAKE1](QUAKE1-an-unreviewed-shock-delays-another.md): a shock that awaits review delays the payment for a weaker one that has been reviewed
- [SITEMAP1](SITEMAP1-a-large-index-is-never-silent.md): a site that has only an index of over twelve sitemaps never gives a deadline's No
- [MONTH1](MONTH1-a-month-between-two-dates.md): a payment is left unresolved when a site names only a month, and other sites date two losses in it
- [OUTCOME1](OUTCOME1-an-old-short-payment-is-awarded.md): a result of rules 4 that was paid short for a doubtful date shows as awarded
- [OUTCOME2](OUTCOME2-an-old-limited-payment-is-unresolved.md): a result of rules 4 that was rightly paid in part shows as unresolved
- [SWEEP1](SWEEP1-an-upgrade-drops-a-departure.md): an upgrade has an unfinished sweep pass over a policy that had moved
- [DEV1](DEV1-dev-on-a-closed-network.md): `dev` times out when it starts on a closed network

## The log and the disk

- [ST-1](ST-1-height-zero.md): one unsigned frame from a member ended every validator
- [ST-2](ST-2-two-encodings.md): one block in two encodings put honest nodes into a crash loop
- [ST-3](ST-3-hidden-commit.md): one liar halted the log with two proposals
- [ST-4](ST-4-forgotten-lock.md): a node that lost its data forgot its lock at its next restart, and the log forked
- [ST-5](ST-5-wrong-clock.md): one wrong clock and the liars moved the network's date for good
- [ST-6](ST-6-hidden-disk.md): a liar hid the one current disk in a recovery, and final results were lost
- [ST-7](ST-7-old-image.md): an old image of a whole disk forked the log
- [ST-9](ST-9-blocks-by-the-drop.md): a liar kept a node from ever asking for a snapshot
- [ST-10](ST-10-locked-out.md): a liar locked everyone out of snapshots
- [ST-11](ST-11-one-donor.md): a recovery from one disk never ended if that disk kept votes for less time
- [ST-12](ST-12-partial-backups.md): `backup` and `restore` left data out, and reported success
- [ST-13](ST-13-backup-without-room.md): a backup that found no room hung the node
- [ST-15](ST-15-abandoned-blocks.md): a node restored after a recovery took the blocks that had been given up
- [ST-16](ST-16-flooded-disks.md): one liar wrote three times the peak's log to every disk
- [ST-17](ST-17-flipped-mark.md): a flipped bit in the mark silenced a node that said it voted
- [ST-18](ST-18-swallowed-read.md): one failed read at a start got a sound log thrown away
- [ST-19](ST-19-stale-lock.md): a node that skipped a round stayed locked against the rest
- [ST-20](ST-20-racing-clock.md): a liar and one wrong clock made windows and deadlines race
- [ST-21](ST-21-false-alarm-loses-votes.md): one liar could cost a lagging node its vote records and events
- [ST-22](ST-22-witness-not-heeded.md): the witness let one old image pass, barred sound disks, and could be made to overwrite a file
- [ST-24](ST-24-no-place-for-witnesses.md): the tests failed on a system with no `/dev/shm`
- [ST-25](ST-25-sound-clock-blamed.md): a sound node was told to check its clock
- [ST-26](ST-26-witness-on-a-disk.md): a witness on a disk confirmed an old image
- [ST-27](ST-27-panic-at-a-directory.md): a failed sync of the store's directory ended a node with a panic
- [ST-28](ST-28-twin-votes-beside-the-older.md): a copy of a validator voted beside its original
- [ST-29](ST-29-liar-excused-beside-a-slow-donor.md): after a recovery, one liar could cost a restored node its vote records and events
- [ST-30](ST-30-lie-outlasts-its-liar.md): one lie in a roll call kept a rebooted network waiting after the liar had stopped
- [ST-31](ST-31-replaced-key-votes-in-the-next-epoch.md): a replaced key's vote for an emergency order counted in the next epoch
- [ST-40](ST-40-backup-from-before-joining.md): a backup from before joining gave a key that had voted a clean mark, and the log forked
- [ST-41](ST-41-webhook-after-a-recovery.md): after a recovery that gave up results, a webhook passed over new ones in silence
- [ST-42](ST-42-damage-outside-the-data.md): a flipped bit outside `data/` made a webhook skip results, or kept a node from starting
- [ST-43](ST-43-restore-skips-lost-shares.md): `restore` passed over lost shares if the keys were still there
- [ST-44](ST-44-linked-keys-zeroed.md): rewriting a linked `keys.json` moved the keys off their disk, and zeroed them there
- [ST-45](ST-45-join-beside-a-restored-node.md): `change join` failed beside a restored node that was catching up
- [ST-50](ST-50-a-distant-node.md): a distant validator got nothing onto a busy log
- [ST-51](ST-51-prevotes-that-came-early.md): a restarted log stood still if all its prevotes came early
- [ST-55](ST-55-a-hole-in-cold-storage.md): votes that grew old while a node was away never reached its cold storage
- [ST-56](ST-56-cold-files-of-another-history.md): cold files of a history that was given up hid or lost records at the same heights
- [ST-57](ST-57-a-shared-cold-directory.md): validators that shared a cold directory could lose records
- [ST-58](ST-58-backup-beside-a-halted-node.md): `backup` failed beside a halted node
- [ST-59](ST-59-a-kill-at-the-first-signature.md): a kill at a restored node's first signature counted as a reboot
- [ST-60](ST-60-a-flipped-bit-in-a-footer.md): one flipped bit in a cold file, or in the statements' index, crashed validators
- [ST-61](ST-61-a-silent-cold-disk.md): a cold disk that did not answer hung reads of results, and kept a node from a snapshot
- [ST-62](ST-62-a-founder-that-starts-late.md): a founder that starts late cannot restart the log
- [ST-63](ST-63-a-backup-from-before-a-move.md): a backup from before a move did not start, or listened where nobody called
- [ST-64](ST-64-beginning-a-founding-again.md): founders could not begin again with their cards once a founding had ended
- [ST-66](ST-66-an-empty-key-in-the-index.md): the statements' index had a key that its tables may not hold
- [ST-67](ST-67-a-stand-that-was-left.md): rebooted nodes waited for ever in a round that two of them had left
- [ST-68](ST-68-an-archive-hid-an-askers-results.md): an archive hid results from the application that had asked
- [ST-69](ST-69-mended-votes-were-dropped.md): votes that came after their pack was copied were dropped with it
- [ST-70](ST-70-packs-of-two-histories.md): packs of two histories could be joined
- [ST-72](ST-72-one-operators-closed-marks.md): one operator's unreadable marks kept every wiped node from the archive
- [ST-73](ST-73-a-lost-pack-blocks-every-rejoin.md): one lost pack kept every empty disk from joining

## Keys, changes and recoveries

- [N1](N1-handover-without-its-block.md): a change halted the log with no liar, and a recovery then left no node able to start
- [N2](N2-replay-after-recovery.md): after a recovery, replayed batches paid a false claim or halted every node
- [N3](N3-swapped-charter.md): whoever could write to the folder made founders join a network whose key was theirs
- [N4](N4-decrypt-destroys-keys.md): `keys decrypt` without its passphrase file destroyed the keys, and reported success
- [N5](N5-absent-holder.md): one liar, and one operator who was truly away, stopped the seals for good
- [N6](N6-stolen-administrator.md): replacing a stolen administrator's key did not shut the thief out
- [N8](N8-leaving-keepers.md): a change of keepers and one lost disk lost acknowledged statements
- [N9](N9-zero-share.md): a liar made its own share zero, and all signed what could not start
- [N11](N11-last-step-and-linked-shares.md): joining could not resume after a crash in its last step, and a backup left out linked shares
- [N12](N12-framed-by-evidence.md): `tallyhall evidence` named honest validators
- [N13](N13-change-given-up.md): after a recovery that gave up a change, nothing was sealed
- [N14](N14-forgotten-recovery.md): one header from a forgotten recovery halted any node that saw it
- [N15](N15-old-plan.md): an old recovery could be done again
- [N16](N16-old-plan-again.md): an old recovery could still be done again, from images or by its date
- [N17](N17-changes-strand-an-appeal.md): three changes in a row voided a payout under appeal
- [N18](N18-an-administrators-name.md): an administrator whose name had a slash crashed every node, for good
- [N19](N19-an-appointment-cut-the-allowance.md): to appoint an application an administrator cut its allowance of appeals

## The API and the SDKs

- [D1](D1-typescript-stream-skips.md): one lying node made the TypeScript stream skip any result
- [D2](D2-http2-memory.md): a stranger could exhaust the memory of any node that has TLS
- [D3](D3-stalled-readers.md): a stranger who stopped reading could exhaust a node's memory
- [D4](D4-totals-count-twice.md): totals and the CSV counted a payout twice
- [D5](D5-verify-passes-a-false-file.md): `verify` exited 0 for a file whose `paid` was false
- [D6](D6-revoked-webhook.md): a revoked token's webhook went on receiving every private claim
- [D7](D7-acknowledged-statement-lost.md): one lying node lost a statement that was acknowledged
- [D8](D8-refused-then-taken.md): a request that was refused could be taken later
- [D9](D9-liars-fake-a-refusal.md): liars could fake a refusal far more often than once in 6,500 calls
- [D10](D10-webhook-ids.md): a webhook that was used as the guide says paid twice, or never
- [D11](D11-liar-chooses-the-key.md): one lying node chose which key was revoked
- [D12](D12-lists-leave-out.md): lists of results left payouts out
- [D13](D13-old-permissions.md): permissions were checked on old state
- [D14](D14-typescript-sees-a-fork.md): one lying node made the TypeScript SDK see a fork
- [D15](D15-throttled-stream.md): one lying node throttled a stream without end, or blinded the events
- [D16](D16-false-erasure-forged-statement.md): one lying node defeated a confirmed erasure, and forged a statement
- [D17](D17-status-backward.md): a status went backward in search, in the overview and within one client
- [D18](D18-webhook-call-passed-on.md): a lying node turned a call about its own webhook against an honest node's
- [D19](D19-events-after-a-snapshot.md): streams and webhooks skipped events in silence after a snapshot
- [D20](D20-brightwater-never-books.md): with one lying node, Brightwater never booked a payout
- [D21](D21-keys-across-tokens.md): an idempotency key did not hold across an application's own tokens
- [D22](D22-streams-taken.md): strangers at five addresses could hold all of a node's streams
- [D23](D23-fuzzing-revokes-itself.md): the fuzzing of the API failed now and then
- [D24](D24-statement-sent-again.md): a keeper destroyed a statement that had been sent again
- [D25](D25-slow-keeper.md): a keeper with a slow clock dropped a reason that it said it kept
- [D26](D26-token-gains.md): a token could gain a scope, or outlive itself
- [D27](D27-holders-lists.md): any application could put a claim in a holder's lists
- [D28](D28-typescript-rounds-integers.md): TypeScript rounded big integers in a proved result
- [D29](D29-keys-in-a-batch.md): a batch took keys that no single request could send
- [D30](D30-thief-prevents-revocation.md): a thief could keep a stolen token from being revoked
- [D31](D31-spent-signature-for-free.md): a lying validator could have one refused question parsed without limit
- [D32](D32-refusals-words-on-the-shelf.md): a refusal put its words on every validator's shelf
- [D33](D33-strangers-take-every-seat.md): strangers at several addresses could take all of a node's connections and requests
- [D34](D34-refused-by-the-schema.md): a request that the API's schema refused could still be taken
- [D35](D35-refused-create-taken-later.md): policies that got 422 could be made later
- [D40](D40-busy-liars.md): two liars could fail most reads that need witnesses, and most batches
- [D41](D41-hidden-refusal.md): liars could hide that a stream was refused
- [D42](D42-receipt-forgotten.md): a proved receipt was forgotten when a write was signed again
- [D43](D43-done-on-one-word.md): one node could say that a sweep was done, or that an epoch had begun
- [D44](D44-blank-arguments.md): a question with blank arguments stopped its owner's stream for good
- [D45](D45-liar-crashes-the-go-sdk.md): one lying node could crash a program that used the Go SDK
- [D46](D46-last-witness-chooses.md): the last witness chose an open question's deadlines, and the words of a receipt
- [D47](D47-junk-notices.md): junk notices could starve `Events`
- [D48](D48-node-named-twice.md): a node that was named twice was two witnesses
- [D50](D50-call-replayed.md): a validator that is asked in a search can read the statement
- [D51](D51-another-keys-refusal.md): a refusal under another key made the keepers drop an appeal's reason
- [D52](D52-keepers-unguarded.md): a keeper had no guard against a panic, and no bound on its polling
- [D53](D53-idle-stream-keeps-a-refusal.md): in Python, a node that served an empty stream did not take back its refusal
- [D54](D54-last-liar-chooses-a-list.md): the liar who answered last chose a list, and could hang it
- [D55](D55-misspelt-limit.md): in TypeScript, a misspelt limit was no limit
- [D56](D56-refusals-that-are-not-final.md): a signed write that got 400, 401, 402 or 413 could still be taken
- [D57](D57-rewound-list.md): a liar's cursor had an SDK list a result twice
- [D58](D58-a-bearers-earlier-try.md): a bearer's refusal did not hold for its earlier try, and could outlast its cause
- [D60](D60-refused-contracts-block-a-webhook.md): a receiver that refused 64 contracts' events got no other contract's
- [D61](D61-replayed-erasure.md): a restart replayed an erasure, and the keepers destroyed a later reason
- [D62](D62-reasons-without-votes.md): a keeper that lacked the votes on a question dropped its reasons
- [D63](D63-repaired-too-early.md): `tallyhall_unrepaired_keepers` was 0 before a repair had begun
- [D64](D64-keeper-hangs-on-a-full-disk.md): a keeper whose disk was full hung, where it should stop
- [D65](D65-a-quiet-stream-stalls.md): beside a busy application, a quiet one's stream never gave another result
- [D68](D68-restored-webhooks.md): `restore` brought back a webhook that had been removed, or its old URL
- [D69](D69-taken-and-then-refused.md): an appeal or a create that had been taken was refused when it was sent again
- [D70](D70-an-expiry-while-the-log-stands.md): an expired token went on reading while the log stood still
- [D71](D71-a-copy-shared-a-signatures-verdict.md): one liar had a false signature taken, and split the honest nodes
- [D72](D72-typescript-stays-at-a-silent-node.md): one silent node could hold a TypeScript stream for ever
- [D73](D73-a-late-copy-of-a-webhook-call.md): a late copy of a change of a webhook undid a later one
- [D74](D74-brightwater-struck-a-claim-out-in-silence.md): Brightwater struck an earlier run's claim out in silence
- [D75](D75-a-time-from-now-could-not-be-sent-again.md): a command with +TIME could not be run again
- [D76](D76-typescript-sent-nan-as-null.md): TypeScript sent NaN as null, which took a field's default
- [D78](D78-python-stays-at-a-dripping-node.md): one lying node could hold a Python stream for ever, and fill its memory
- [D79](D79-a-slow-call-spoiled-its-connection.md): one slow change of a webhook spoiled its connection for good
- [D80](D80-a-liar-chose-the-moment.md): one lying node could choose when a cover ended
- [WIRE12](WIRE12-a-consent-rewrites-a-policy.md): a holder's consent rewrote its own policy
- [WIRE11](WIRE11-a-one-off-with-two-meanings.md): a one-off was proved for sources that nobody read
- [WIRE1](WIRE1-one-claim-stops-python.md): one claim stopped the Python SDK's stream and lists for good
- [WIRE13](WIRE13-a-blind-key-adds-a-reader.md): a token that could not read opened private claims to another application
- [WIRE2](WIRE2-lists-in-metadata-stop-go.md): lists in claims' metadata stopped the Go SDK's stream and lists
- [WIRE5](WIRE5-change-all-drops-rows.md): `change_all` and `changeAll` took rows, renewed nothing and succeeded
- [WIRE9](WIRE9-a-key-becomes-a-formula.md): a claimant's key became a formula in the payer's CSV export
- [CLUE7](CLUE7-a-cut-off-node-serves-a-private-claim.md): a node that was cut off served a policy that had become private
- [DAILY2](DAILY2-api-on-every-interface.md): with no `api` in its settings, a node served plain HTTP on every interface
- [K36](K36-tokens-in-the-clear.md): a node took bearer tokens over plain HTTP at any address

## Found from outside

- [X2](X2-slow-seats.md): a healthy network parked slow seats again and again, and then blamed a fault
- [X3](X3-answer-without-articles.md): an answer was accepted with no evidence, so its appeal went wrong either way
- [X4](X4-hearing-ages-in-a-halt.md): after a halt, a hearing of any age answered a new claim
- [X5](X5-backdated.md): a request that was sent during a halt was dated before it
- [X8](X8-erased-copy-stays.md): an erased statement stayed on a keeper's disk
- [X9](X9-served-block-given-up.md): a recovery gave up a block that a node with a current disk had served
- [X10](X10-unpaid-answers-article.md): an appeal did not wait for the article of an answer that paid nothing
- [X11](X11-parking-loses-passages.md): parking a hearing lost its passages
- [X12](X12-texts-weighed-on-a-failed-fetch.md): a site that was down for seconds held a claim for its whole patience
- [X13](X13-recalled-in-an-outage.md): a seat that was recalled in a short outage gave no passage
- [X14](X14-late-seat-makes-a-disagreement.md): a seat that came back at the end of the patience made a disagreement
- [X15](X15-a-pause-uses-up-the-second-reading.md): a reading that a pause spoiled used up the second
- [X16](X16-one-seat-sees-a-correction.md): one seat that saw a correction ended a clear claim
- [X17](X17-links-come-back-late.md): a link that came back after the patience made a disagreement
- [X18](X18-a-link-that-only-some-can-read.md): a link that only some seats could read made a disagreement
- [EARLY1](EARLY1-an-appeal-before-the-first-block.md): an appeal that came before the first block made a restarted node panic
- [WITHHELD1](WITHHELD1-withholders-prolong-a-wait.md): liars who withheld their votes made a claim wait its whole patience for a missing page
- [CEDED1](CEDED1-a-limit-checked-on-old-state.md): a node that was behind showed a limited token a claim whose policy had moved away

## Commands, alerts and the explorer

- [G1](G1-why-credits-the-sites.md): the sentence of why said that a site reported the opposite of what it did
- [G2](G2-app-flag.md): --app was ignored, and another application was changed
- [G3](G3-alerts.md): three alerts missed their event, and a panel showed the wrong thing
- [G4](G4-doctor.md): doctor passed a validator that cannot start
- [G5](G5-metadata-card.md): a claimant wrote "Paid 250,000" on the payer's page
- [G6](G6-demo-link.md): the link that the demo prints led nowhere
- [G7](G7-totals-wrap.md): totals went negative
- [G8](G8-dev-json.md): dev deleted a file of the user's
- [G9](G9-dev-after-rotation.md): dev never started again after a rotation
- [G10](G10-dev-appeal-window.md): dev ignored --appeal-window on an existing directory
- [G11](G11-refused-init.md): a refused init left a vault behind
- [G12](G12-tokens-a-minute.md): twice the tokens of a minute were sent to a provider
- [G13](G13-retry-after.md): a provider's Retry-After was ignored
- [G14](G14-reach-not-the-worst.md): the published risk was not the worst case
- [G15](G15-fetched-pages.md): contract try showed other text than validators read
- [G16](G16-sweep-key.md): a sweep that got no reply did not give its key
- [G17](G17-ask-again-seconds.md): "Ask again…" dropped the seconds of a time
- [G18](G18-a-release-of-nothing.md): a release of a name that does not exist was said to be in force

## Tests

- [F1](F1-tests-that-failed-now-and-then.md): several tests failed now and then, and two of the causes were in the product
- [F2](F2-a-clear-claim-that-was-not.md): the lab's own outside check failed now and then, on a claim that it took for clear
- [F3](F3-a-busy-heir-began-again.md): on a starved machine, a validator that had left never finished handing on its statements
- [F4](F4-a-test-read-the-last-page.md): a test of the explorer could act on the page that it was leaving
- [F5](F5-tests-that-were-in-a-hurry.md): several tests took for granted what a busy machine does not give

## Found in the rules of version 3

- [K1](K1-an-amendment-voided-a-loss-of-that-day.md): any amendment voided a loss that was dated by that day
- [K2](K2-an-unpaid-award-used-up-its-incident.md): an award that was never paid used up its incident
- [K3](K3-a-vague-incident-blocked-a-greater-claim.md): a vaguely dated incident blocked a greater claim for good
- [K4](K4-a-day-lost-its-width-after-a-move.md): after a move, a day lost its width and its later part was paid again
- [K5](K5-a-day-ran-on-into-the-future.md): a day ran on past its claim
- [K6](K6-one-claim-was-paid-under-two-editions.md): one claim was paid under two editions
- [K7](K7-an-upheld-later-part-did-not-verify.md): the record of an upheld later part did not verify
- [K8](K8-a-day-was-fifty-hours-in-any-policy.md): a day was 50 hours long, whatever the policy knew of its zone
- [K9](K9-a-later-part-got-the-better-terms-of-a-span.md): a later part got the better terms of its incident's span
- [E100](E100-bounds-of-other-types.md): a duration, or a number in a list or an object, cannot be a bound
- [E101](E101-a-dense-prompt-in-a-tiny-context.md): a tiny context can cut a dense prompt unnoticed
- [E102](E102-a-page-that-is-hidden-whole.md): a page that a style hides whole is read

## Found in the work for speed

- [CLOSE1](CLOSE1-a-late-closing.md): seats may reveal before a closing that steering has missed
- [MISDATE1](MISDATE1-late-dates-slow-the-clock.md): proposers who date their blocks late slow the network's clock
- [P1](P1-a-liars-vote-was-remembered-for-honest-ones.md): a liar's vote was remembered for honest ones
- [P2](P2-a-day-was-taken-from-another-zone.md): a day was taken from a policy in another zone
- [P3](P3-a-restored-hearing-had-other-terms.md): a restored hearing had other terms
- [P4](P4-a-count-outlived-an-excuse.md): a count outlived an excuse that named an article
- [T1](T1-a-check-on-a-payers-own-pages.md): a payer answered another's check from its own pages
- [T2](T2-liars-filled-pages-with-challenges.md): liars filled every node's memory with challenges
- [T3](T3-a-teller-kept-every-repeat.md): a teller kept something for every repeat of a vote
- [T4](T4-a-slow-payer-paid-for-a-quick-one.md): a payer that checked daily paid for a quicker one's sure checks

## Found in 249af7a7, and in its fixes

- [ADMIN1](ADMIN1-a-backup-of-an-unmounted-disk.md): a backup of an unmounted disk replaced the good one
- [ADMIN2](ADMIN2-a-backup-of-keys-that-cannot-be-opened.md): a backup of keys that could not be opened replaced the good one
- [ADMIN3](ADMIN3-a-replacement-halts-the-log.md): new keys were handed in before their node ran, which halted the log
- [ADMIN4](ADMIN4-a-killed-restore-keeps-old-shares.md): a killed restore left plain keys on the disk
- [API1](API1-null-params-halt.md): a policy with `"params": null` and a move crashed every validator, and again at every start
- [API2](API2-flood-shuts-others-out.md): one application's burst got every other application 429
- [API3](API3-long-answers-conflict.md): sites that agree on a long answer end as "the sources contradict each other"
- [API4](API4-waits-for-a-site-nobody-reads.md): with `combine`, a claim on healthy sites waits out its patience, and ends as "the sources could not be read"
- [API5](API5-page-keeps-parsers-for-ever.md): a page of 2 kB took every validator's page readers for good
- [API6](API6-link-adds-a-voice.md): a link without "www." turns a true claim into "the sources conflict"
- [API7](API7-moved-order-export-fails.md): after a move that drops `order: submission`, an honest export fails `verify`
- [API8](API8-expired-key-keeps-its-webhook.md): a key that lost `read` got its old webhook back
- [API9](API9-check-cursor-names-others-policies.md): a check's cursor named other applications' policies
- [API10](API10-sponsor-and-manage-read-too-much.md): a sponsor read a policy's terms, and a key without `read` made a public policy
- [API11](API11-token-count-crashes-node.md): a huge token count in a model's reply crashed the validator
- [API12](API12-door-ignores-site-rate.md): the door took claims that would wait over half an hour
- [APP1](APP1-forged-list.md): one liar set `paid` in a list
- [APP1](APP1-totals-of-a-first-version.md): totals for `NAME@1` were zero
- [APP2](APP2-a-change-ignores-its-ids.md): `change_all` cancelled policies that its list left out
- [APP2](APP2-explain.md): `explain` told an open claim as paid
- [APP3](APP3-long-integers.md): TypeScript rounded a long integer in an open question
- [APP3](APP3-padded-proof.md): a padded proof stopped a client for good
- [APP4](APP4-strangers-payout.md): `events` gave a stranger's payout as yours
- [APP5](APP5-restored-webhook.md): after a recovery, a webhook posted one payout twice
- [APP6](APP6-undone-export.md): `export` and `explain` gave an undone result
- [APP7](APP7-closing-window.md): the desk missed a closing window
- [APP8](APP8-slow-receiver.md): after one hang, a webhook stayed at one event at a time
- [APP9](APP9-bad-row.md): one bad row failed a whole batch
- [APP10](APP10-long-wait.md): the guide's first claim timed out
- [APP11](APP11-verify.md): `verify` called true output false
- [APP12](APP12-paused-node.md): one paused node throttled a stream
- [APP13](APP13-strangers-queue.md): a stranger pushed your claims out of the desk's queue
- [CASH1](CASH1-a-repeated-claim-refills-a-limit.md): claiming an old aftershock again refilled the renewal's limit
- [CASH2](CASH2-a-cancellation-by-filter-is-dropped.md): a cancellation by filter was dropped near the end of cover
- [CASH3](CASH3-a-raise-blinds-a-watch.md): after a raise within an incident's hours, a watch missed the next incident
- [CASH4](CASH4-an-unpaid-award-hides-a-loss.md): an award that was not paid hid an earlier loss from a watch
- [CASH5](CASH5-a-consent-is-spent-on-another-edition.md): a consent applied to a policy that had been moved since it was read
- [CASH6](CASH6-the-first-edition-fixes-the-share.md): the first edition to settle fixed the coinsurance
- [CASH7](CASH7-a-loss-in-two-incidents-is-paid-twice.md): a shock within the hours of two incidents was paid twice
- [CASH8](CASH8-an-offer-leaves-its-charge-behind.md): an offer charged last year's loss to this year's limit
- [CASH9](CASH9-small-parts-use-up-an-award.md): an amendment and small aftershocks used up an earlier award unpaid
- [CASH10](CASH10-a-deductible-is-taken-twice.md): after a loss, a payer took the aggregate deductible again
- [CASH11](CASH11-one-offer-denies-two-losses.md): one offered payment made two true losses `already_paid`
- [CASH12](CASH12-a-middle-loss-joins-two-incidents.md): a loss in the middle, claimed first, makes one incident of two
- [CI1](CI1-the-books-kept-their-largest-batch.md): the books kept their largest batch, and a test failed by chance
- [CI2](CI2-two-tests-failed-on-a-busy-machine.md): two tests failed by chance on a busy machine
- [CI3](CI3-the-log-stood-still-with-no-teller.md): the log stood still when no teller could be reached
- [CI4](CI4-busy-nodes-spoke-for-a-slow-one.md): two busy nodes spoke for a slow one that had taken the question
- [CI5](CI5-a-scenario-was-timed-on-a-full-machine.md): a scenario's limit on time was held against starved validators
- [CI6](CI6-a-key-for-each-claim.md): a question went over its budget of allocations
- [PIN1](PIN1-a-host-changes-a-pinned-file.md): a host could change what a pinned file said
- [SCAN1](SCAN1-abandoned-totals-take-a-node-out.md): four abandoned requests for totals took a busy validator out for minutes
- [WORD1](WORD1-a-refused-appeal-loses-its-reason.md): a refused appeal lost its reason
- [WORD2](WORD2-a-rejoining-node-says-halted.md): a rejoining node said that the log had halted
- [CI7](CI7-a-full-batch-waits-for-a-block.md): a test of distance failed by chance, and the outbox dropped claims that it could have sent
- [CURE1](CURE1-a-remembered-correction-is-ignored.md): a remembered correction was taken for silence
- [CURE2](CURE2-an-old-article-voids-a-new-loss.md): an article on an old incident voided every claim on a new loss
- [CURE3](CURE3-unpaid-claims-wipe-a-correction.md): unpaid claims pushed a correction out of a policy's memory
- [CURE4](CURE4-an-aftershock-moves-the-charge.md): a question on an aftershock charged its incident to the renewal's limit
- [CURE5](CURE5-a-wider-span-voids-an-accepted-claim.md): an appeal after the cover's end voided an accepted claim
- [DEBT1](DEBT1-a-proposed-key-was-dropped.md): a proposal of a holder's new key was acknowledged and dropped
- [DEBT4](DEBT4-an-offer-is-paid-in-every-round.md): one offered loss was paid again in every round
- [DEBT5](DEBT5-a-day-carries-off-an-offer.md): a loss dated by its day carried off another's offer
- [DEBT6](DEBT6-a-later-part-burns-an-offer.md): a later part of a paid loss used up the next loss's offer
- [DEBT7](DEBT7-an-idle-offer-hides-a-paid-one.md): an offer that paid nothing hid the one that paid
- [DEBT8](DEBT8-a-day-cuts-the-next-loss.md): a loss once known by its day cut the next one for good
- [DESK1](DESK1-no-edition.md): a loss from before a move was denied
- [DESK2](DESK2-a-false-history.md): a moved policy showed its new terms as if they had always applied
- [DESK3](DESK3-old-pages.md): pages showed old figures with no warning
- [DESK4](DESK4-cover-left.md): the cover that was left was wrong
- [DESK5](DESK5-rights.md): the desk miscounted appeals, and offered what would be refused
- [DESK6](DESK6-filters.md): the boxes did not show the filter that applied
- [DESK7](DESK7-an-appeal-twice.md): an edited appeal was filed twice
- [DESK8](DESK8-the-last-day.md): "Cover until" named a day that was not covered
- [DESK9](DESK9-an-askers-counts.md): an asker saw false counts
- [DESK10](DESK10-quoted-and-unheard.md): one address was both quoted and "not heard"
- [DESK11](DESK11-a-sign-in-gave-up.md): a sign-in gave up at the first 503
- [DESK12](DESK12-a-lost-payout-and-false-words.md): the form lost a payout, and the desk made eight false statements
- [DIAL1](DIAL1-snapshot-by-a-wrong-clock.md): a snapshot under a clock that was ahead dropped events and votes in silence
- [DIAL2](DIAL2-recovery-after-a-wrong-clock.md): a clock that had been ahead barred `recover`
- [DIAL3](DIAL3-appeals-while-the-date-is-ahead.md): no signed appeal was taken while the log's date was ahead, and windows ran out
- [DIAL4](DIAL4-backup-while-catching-up.md): the backup of a node that was catching up replaced a good one
- [DIAL5](DIAL5-a-step-back-of-the-clock.md): one step back of a clock stopped its validator for the size of the step
- [DIAL6](DIAL6-a-dry-run-fills-the-disk.md): a dry run of an upgrade filled the disk, and stopped the running node
- [DIAL7](DIAL7-windows-run-out-behind-closed-apis.md): the upgrade guide ran appeal windows out while every API was closed
- [DIAL8](DIAL8-a-backup-left-out-namesakes-of-data.md): a backup left out every file whose name began with "data"
- [DIAL9](DIAL9-a-restore-that-was-cut-short.md): a restore that was cut short left data and no keys, and the next one refused
- [DIAL10](DIAL10-commands-under-sudo.md): commands under sudo left files that the node could not read
- [DIAL11](DIAL11-a-wrong-clock-hid-a-statement.md): a node whose clock was wrong showed a kept statement as unreachable
- [DISK1](DISK1-a-repeat-wipes-the-store.md): one repeated claim made every node give up its store
- [DISK2](DISK2-cold-storage-jams.md): after a snapshot, a node never again moved old votes
- [DISK3](DISK3-a-keeper-after-one-failed-sync.md): after one failed sync, a keeper piled up copies that no erasure reached
- [DISK4](DISK4-a-backup-with-no-results.md): a backup with no results replaced the good one
- [DISK5](DISK5-events-are-never-scrubbed.md): the scrub never read stored events
- [DISK6](DISK6-damage-on-a-disk-of-its-own.md): a damaged store on a disk of its own was not rebuilt there
- [DISK7](DISK7-a-backup-without-room-stops-the-node.md): a backup that found no room could stop the node
- [DISK8](DISK8-a-stop-under-load-wipes-the-store.md): a stop under load made a node give up its store
- [DISK9](DISK9-a-damaged-text-outlives-its-erasure.md): a text with one flipped bit outlived its erasure
- [DRAIN1](DRAIN1-a-stale-excuse-doubles-the-patience.md): a page that was briefly missing doubles the wait for an absent validator
- [DRAIN2](DRAIN2-a-drain-shorter-than-one-appeal.md): a random scenario's drain can be shorter than one appeal's wait
- [DUE1](DUE1-an-offered-day-voided-two-losses.md): an offered day voided two true losses
- [DUE2](DUE2-a-partial-event-never-parted.md): after one report by the day, a second loss's money counted against the first
- [DUE3](DUE3-offered-money-counted-twice.md): what an offered edition paid counted against two losses
- [DUE4](DUE4-unpaid-trifles-used-up-the-state.md): a limit of nothing let an unpaid trifle void a loss
- [DUE5](DUE5-a-retake-lost-the-standby.md): after an offer, a renewal did not get its deductible back
- [DUE6](DUE6-an-offer-and-a-renewal-cut-a-day.md): an offer and a renewal cut the day of a loss
- [HEAR1](HEAR1-an-invented-link-hid-a-correction.md): an invented link made a hold pay over a correction that every seat had read
- [HEAR2](HEAR2-a-claim-rejoins-the-overturned-hearing.md): a repeated claim was paid from the overturned hearing
- [HEAR3](HEAR3-a-questions-links-got-no-wait.md): eight seconds of 404 on a question's own links closed a market wrongly
- [HEAR4](HEAR4-an-appeal-forgets-that-a-page-opposes.md): a claimant's appeal paid over the correction that won the payer's
- [HEAR5](HEAR5-a-late-correction-is-dropped-at-any-fault.md): an appeal paid over a late correction that failed for a moment
- [HEAR6](HEAR6-a-first-hearing-forgets-while-it-waits.md): a first hearing that waited forgot its correction
- [HEAR7](HEAR7-a-restart-forgets-a-listed-correction.md): a rolling restart made an appeal forget a correction
- [HEAR8](HEAR8-one-side-used-up-the-hold.md): a claimant used up the hold, and the payer's link then got no wait
- [HEAR9](HEAR9-a-twin-claim-misses-the-correction.md): a twin claim is paid over the correction that wins an appeal
- [HEAR10](HEAR10-a-later-report-does-not-supersede.md): a lost denial voided a true claim of the same day
- [HEAR11](HEAR11-one-liar-lets-a-correction-expire.md): one liar let a correction expire
- [HEAR12](HEAR12-an-empty-data-feed-upholds-at-once.md): a moment of empty data upheld a revised earthquake
- [HEAR13](HEAR13-a-404-near-the-threshold.md): a named page's 404 got no wait, though it changed the payment
- [HEAR14](HEAR14-a-smaller-payout-is-topped-up.md): a short fault topped up a payout that a correction had lessened
- [HEAR15](HEAR15-a-primary-that-dates-it-later.md): a claimant steered round a primary that said that the closure began a day later
- [HEAR16](HEAR16-one-liar-blamed-a-link.md): one liar held a failed appeal for all of `link_hold`, and chose its reason
- [HOLD1](HOLD1-a-full-memory-voids-every-claim.md): once a policy's memory was full, any appeal voided a true claim
- [HOLD2](HOLD2-a-hold-forgot-a-correction-that-went.md): a hold paid over a correction that every seat had read, once its pages gave 404
- [HOLD3](HOLD3-a-sidebar-that-changes-voids-for-good.md): a teaser or a comment that left an unrelated article voided a true claim
- [HOLD4](HOLD4-an-awaited-article-is-taken-for-a-correction.md): an unrelated article that was down for 10 s was taken for a correction
- [HOLD5](HOLD5-dead-links-froze-a-false-payout.md): a claimant's dead links froze a false payout
- [HOLD6](HOLD6-a-correction-that-upholds-a-no-is-forgotten.md): a correction that upheld a 0 was forgotten, and the next claim was paid
- [HOLD7](HOLD7-a-withdrawal-that-goes-is-forgotten.md): a hold paid over a withdrawal, once its page had gone
- [HOLD8](HOLD8-liars-void-a-held-answer.md): liars could void an answer that was held for an invented link
- [HOLD9](HOLD9-liars-choose-which-sites-spoke.md): liars could choose which sites and articles had spoken
- [KEY1](KEY1-a-watch-was-told-a-rivals-stale-finding.md): a watch was told a rival's old finding in place of what its own check read
- [KEY2](KEY2-a-thiefs-key-stayed-proposed.md): a proposed key for a holder could not be withdrawn (also DEBT2)
- [KEY3](KEY3-an-appeal-sat-on-a-429.md): with a node paused, an SDK sat on an appeal's 429 while the window closed
- [KEY4](KEY4-a-taken-appeal-got-403.md): an appeal that was taken got 403 when it was sent again after a change of key
- [KEY5](KEY5-an-escaped-template-got-413.md): a template under 64 KiB got 413 if JSON escaped much of it
- [KNOWN13](KNOWN13-an-ordinary-count-closes-a-market.md): a "no" that closes a market needs only an ordinary count
- [KNOWN38](KNOWN38-a-logout-cleared-the-witness.md): a logout cleared the witness, so that a restart counted as a reboot
- [KNOWN41](KNOWN41-runs-that-did-not-finish.md): two loads and two payouts did not finish on a busy machine
- [KNOWN46](KNOWN46-a-replay-held-up-retries.md): one replayed request held up all of an application's retries
- [KNOWN48](KNOWN48-costs-with-no-ration.md): live streams, and the words of refused requests, had no ration
- [KNOWN49](KNOWN49-one-bound-for-every-reply.md): a lying node could cost a client hundreds of megabytes on any call
- [KNOWN53](KNOWN53-signing-took-a-time-that-followed-the-key.md): the time to sign a seal followed the secret share
- [KNOWN58](KNOWN58-the-desk-misled.md): the desk misled in several small ways
- [KNOWN59](KNOWN59-a-byte-order-mark.md): a byte-order mark broke the settings, and the TypeScript SDK did not install from git
- [KNOWN69](KNOWN69-the-default-window-was-too-short.md): the default appeal window was too short to use
- [KNOWN70](KNOWN70-a-holders-key-is-for-good.md): a holder's key could not be replaced, even after a leak
- [LAST1](LAST1-an-offer-counts-against-two-losses.md): one offered payment counted against two separate losses
- [LAST2](LAST2-a-second-link-hides-a-correction.md): a payout stands over a correction, if a second link and another site are down
- [LAST3](LAST3-an-outage-is-called-disagreement.md): a hold that a site's outage ends is recorded as a disagreement
- [KIN1](KIN1-an-all-clear-for-another-day.md): an all-clear for another day voided a true closure
- [KIN2](KIN2-late-sites-retractions-bind-no-old-edition.md): retractions that won an appeal did not bind the old edition, at sites that had reported late
- [KIN3](KIN3-a-wavering-finding-never-rests.md): a watch never rests while its finding wavers between two incidents
- [LEAD1](LEAD1-a-payer-moved-away-alone.md): after an upgrade, a payer alone moved a policy away from an owed loss
- [LEAD2](LEAD2-renewal-by-filter-revives-the-cancelled.md): a renewal by filter revives cancelled policies, at once
- [LEAD3](LEAD3-primary-is-outvoted.md): a `primary` whose feed is on another domain is outvoted by the press
- [LEAD4](LEAD4-a-watch-stopped-looking-behind.md): once an aftershock was paid, a watch stopped looking behind the main shock
- [LEAD5](LEAD5-a-minus-is-dropped.md): a minus sign is dropped, and minus 12 is paid as 12
- [LEAD6](LEAD6-page-one-is-taken-as-whole.md): page one of an article proves silence, and closes a market on the wrong side
- [LEAD7](LEAD7-longitude-181.md): a shock at longitude 181 is left out, and the claim is denied
- [LEAD8](LEAD8-a-backup-carries-unseen-damage.md): a backup with a flipped bit replaced the good one
- [LEAD9](LEAD9-recover-deletes-the-only-results.md): `recover` deleted the only copy of results
- [LEAD10](LEAD10-a-booked-amendment-writes-the-state.md): an amendment that is booked for next month writes today's state
- [LEAD11](LEAD11-a-changed-owner.md): `verify` passed a changed owner
- [LEAD12](LEAD12-a-slow-receiver-is-swamped.md): a webhook swamped a receiver with one worker
- [LEAD13](LEAD13-an-old-seal-stops-a-client.md): after a recovery, one old seal stopped every client
- [LEAD14](LEAD14-too-many-open-files-ends-the-node.md): one application's webhooks used up a node's files, and the node exited
- [LEAD15](LEAD15-an-upgrade-forgot-what-was-paid.md): an upgrade forgot what a later limit had withheld
- [LEAD16](LEAD16-a-notice-barred-a-cancellation.md): the network's own notice barred a cancellation
- [LEAD17](LEAD17-an-upgrade-moves-a-linked-store.md): an upgrade moved a linked store onto the main disk
- [LEAD18](LEAD18-a-killed-backup-keeps-its-files.md): a kill during a backup left `data/staging`
- [LEAD19](LEAD19-a-claimant-steers-round-the-primary.md): a claimant steers round the `primary` by its choice of slug, and is paid
- [LEAD20](LEAD20-a-cell-is-dropped-or-split.md): a dropped or split cell shifts a table's row, and the wrong bracket is paid
- [LEAD21](LEAD21-an-early-claim-outlives-a-lowered-payout.md): a claim that was filed early was paid the old sum for a loss after a cut
- [LEAD22](LEAD22-a-shared-hearing-has-anothers-zone.md): one application's policy gives a shared hearing the wrong zone, so another's claims are paid and denied wrongly
- [LEAD23](LEAD23-a-sweep-misses-a-moved-policy.md): a sweep misses a moved policy whose booked renewal has another subject
- [LEAD24](LEAD24-cold-files-go-into-a-backup.md): a linked cold directory went into every backup
- [LEAD25](LEAD25-bare-dates-get-409-after-an-upgrade.md): a command with a bare date could not be run again after an upgrade
- [LEAD26](LEAD26-a-link-of-512-bytes.md): a link of the stated 512 bytes was refused
- [LEDG1](LEDG1-a-burst-shuts-out-appeals.md): a burst on modest uplinks shut out other applications' appeals
- [LEDG2](LEDG2-a-paused-node-signs-afresh.md): a paused node signed a bearer's refused claim afresh, and it was paid
- [LEDG3](LEDG3-a-replay-lies-in-wait.md): a webhook's replay that got 503 was made at the next restart
- [LEDG4](LEDG4-a-new-keys-refusal-is-not-noted.md): a holder's new key got 403, and the same signed claim was paid later
- [LEFT1](LEFT1-a-hushed-retraction-is-paid-over.md): a claim is paid over a retraction that only a question for the latest had read
- [LEFT2](LEFT2-a-later-editions-correction-is-hushed.md): a claim is paid over a correction that only a later edition had read
- [LEFT3](LEFT3-an-offer-covers-two-losses.md): two losses get one offered payment, if the later is claimed first
- [LEFT4](LEFT4-a-payers-fields-win-its-own-appeal.md): a payer's own answer fields void a claim under the old edition
- [LEFT5](LEFT5-a-link-expires-in-a-hold.md): a link that bore a claim out voids it by expiring during a hold
- [LEFT6](LEFT6-an-appeal-voids-a-row-that-rolled-off.md): an appeal voids a true report that has rolled off its feed
- [LEFT7](LEFT7-noisy-models-delay-a-watch.md): models that read a new figure at each check keep a watch from following a small correction
- [LEFT8](LEFT8-an-older-released-vote-stops-its-signer.md): an older vote that a recovery released stops its signer
- [LEFT9](LEFT9-nine-moves-end-an-old-watch.md): after nine moves, a watch misses a loss that only the first sources report
- [LEFT10](LEFT10-an-undated-twin-outlasts-its-reviews.md): an undated twin with no review left is paid over a correction of its own pages
- [LEFT11](LEFT11-two-lines-or-a-ligature-are-misread.md): two lines of a box read as one figure, and an outlined ligature loses a letter
- [LEFT12](LEFT12-plain-pages-are-cut-or-unclear.md): pages that a person reads with no doubt are cut or unclear
- [LEFT13](LEFT13-true-quotes-are-still-refused.md): true quotes of a wrapped cell, or of part of a row, were refused
- [LEFT14](LEFT14-a-shared-source-refutes-a-submission.md): a source that all submissions share lets one's fall refute another
- [LIAR1](LIAR1-one-liar-undoes-a-finding.md): one liar makes a watch forget its finding, and pay a deadline's award
- [LIAR2](LIAR2-liars-skip-the-hold.md): liars and one slip make a payout final while its correction is down
- [LIAR3](LIAR3-an-invented-link-voids-a-claim.md): an invented link voids a true claim, given liars and one slip
- [LIAR4](LIAR4-a-planted-article-voids-later-claims.md): liars planted an article in a policy's memory, which voided a later claim
- [LIAR5](LIAR5-two-liars-blank-a-policys-memory.md): two liars kept a policy from remembering its pages
- [LIAR6](LIAR6-a-model-outage-uses-up-the-wait.md): an outage of the models uses up the wait for a missing page
- [LIAR7](LIAR7-a-liar-writes-the-reason.md): one liar puts a false fault, and words of its own, in a sealed reason
- [LIAR8](LIAR8-a-dead-link-and-an-update-void-a-claim.md): a dead link voids a true claim, if the story is updated during the appeal
- [LIAR9](LIAR9-liars-hide-a-winning-correction.md): liars and one slip kept a winning correction out of a policy's memory
- [LIE1](LIE1-style-sheets-fill-the-memory.md): four claims on pages with many small style sheets run every validator out of memory
- [LIE2](LIE2-a-receipt-in-an-event.md): `verify` showed a forged receipt inside an event as proved
- [LIE3](LIE3-one-policy-stops-every-judge.md): one application's long param stopped every validator's judge
- [LIE4](LIE4-a-selector-holds-up-the-log.md): a template's selectors took every validator 13 s to check
- [LIFE1](LIFE1-a-lesser-award-got-no-relief.md): an incident bore a deductible that an earlier one had taken over
- [LIFE2](LIFE2-a-watch-among-overlapping-incidents.md): a watch got less than claims by hand, where incidents overlap
- [LIFE3](LIFE3-a-key-by-filter-drops-a-proposal.md): a change of the holder's key by filter, run again, dropped proposed terms
- [LIFE4](LIFE4-a-watch-misses-a-later-part-after-an-offer.md): after an offer, a watch misses a later part that begins once the cover has ended
- [LIFE5](LIFE5-a-watch-after-a-chain-of-losses.md): a watch can miss a sum after a chain of losses across a renewal
- [LIFE6](LIFE6-a-memo-skips-a-payments-update.md): validators could differ on a policy's state, by what each had settled before
- [LIFE7](LIFE7-repeated-claims-add-to-a-watch.md): repeated claims on a chain of losses can add to what a watch was paid
- [LIFE8](LIFE8-a-vague-loss-hides-a-lesser-one.md): a vaguely dated loss hides a lesser one from a watch
- [LOG1](LOG1-a-422-is-not-for-good.md): a claim gets 422, and is paid all the same
- [LOG2](LOG2-a-wait-outlasts-its-timeout.md): a wait got its 503 eight seconds after its timeout
- [LOG3](LOG3-windows-run-while-all-replay.md): appeal windows ran out while every node was replaying
- [LOG4](LOG4-known-a-link-that-is-404.md): 50 s of 404 has an appeal pay over a correction
- [LOG5](LOG5-known-a-link-that-half-can-load.md): a link that half can load ends the claim
- [LOG6](LOG6-a-revoked-token-reads.md): a revoked key read ended questions at a node that was behind (also OLD21)
- [LOG7](LOG7-a-burst-jams-slow-uplinks.md): one burst jammed a validator with a modest uplink for good
- [LOG8](LOG8-a-missed-link-leaves-no-note.md): a link that is 404 for most validators is missed, and the wrong payout does not say so
- [LOG9](LOG9-a-restart-beside-a-broken-link-halts.md): a plain restart halted a log that was running around a broken link
- [MARK1](MARK1-a-wrapped-cell-moves-to-another-row.md): a PDF's wrapped cell moved to another row
- [MARK2](MARK2-the-other-tab-names-the-section.md): the other tab named the open tab's text
- [MARK3](MARK3-a-style-splits-a-figure.md): a style split a figure
- [MARK4](MARK4-readers-posts-become-own-text.md): readers' posts became own text
- [MARK5](MARK5-a-long-section-name-is-dropped.md): a section's long name was dropped
- [MARK6](MARK6-font-size-0-joins-figures.md): a font size of 0 joined two figures
- [MARK7](MARK7-superscripts-turn-a-line-around.md): superscripts turned a PDF's line around
- [MARK8](MARK8-columns-of-prose-are-mixed.md): two columns of prose were read side by side
- [MEM1](MEM1-what-opposes-a-payment.md): the wrong articles were remembered as opposing a payment
- [MEM2](MEM2-a-close-row-passes-for-the-report.md): a row just after a report was taken for it, once it had rolled off
- [MEM3](MEM3-a-watch-reads-one-edition.md): a watch misses a loss that only an older edition's sources report
- [OLD1](OLD1-corrected-shock-is-paid.md): a later incident hides a correction, and the appeal pays
- [OLD2](OLD2-withdrawn-row-is-paid.md): an appeal pays an earthquake that the feed marks as deleted
- [OLD3](OLD3-hidden-page-is-paid.md): a page that is hidden whole is paid on
- [OLD4](OLD4-forbidden-sheet-pays.md): words that a forbidden sheet hides are paid on
- [OLD5](OLD5-short-404-in-an-appeal.md): 50 s of 404 has an appeal pay over a correction
- [OLD6](OLD6-short-404-at-first.md): 10 s of 404 pays a claim that was just refused
- [OLD7](OLD7-correction-in-plain-view.md): a correction in plain view is not read, even if an appeal links it
- [OLD8](OLD8-won-appeal-is-forgotten.md): a won appeal is forgotten, and the same claim is then paid
- [OLD9](OLD9-read-correction-is-forgotten.md): an appeal pays over a correction that most of its seats have read
- [OLD10](OLD10-one-reading-passed-three-counts.md): one misreading passed all three of a watch's counts
- [OLD11](OLD11-swapped-work-wins.md): a cheat swaps its work, appeals, and takes a rival's prize
- [OLD12](OLD12-a-payer-waits-for-the-feed.md): a payer voids a true earthquake by when it appeals
- [OLD13](OLD13-cancel-on-the-day.md): a payer escaped a loss by changing the policy on the same day
- [OLD14](OLD14-limit-change-voids.md): raising a limit voided a claim
- [OLD15](OLD15-renewal-leaves-a-hole.md): a plain renewal left days on which no loss was paid
- [OLD16](OLD16-short-404-closes-a-market.md): 10 s of 404 closes a market on the wrong side, for good
- [OLD17](OLD17-long-link-is-a-veto.md): one long link is a payer's free veto, again and again
- [OLD18](OLD18-half-loaded-link-voids.md): a link that half can load ends the claim
- [OLD19](OLD19-a-passing-conflict.md): sites that conflict for 10 s void a claim
- [OLD20](OLD20-payer-has-sites-put-off.md): a payer voids its holder's claim by having the sites put it off
- [OLD22](OLD22-one-application-spoils-every-stop.md): one suspended application spoils every stop for an upgrade
- [OLD23](OLD23-refusal-is-forgotten-in-an-upgrade.md): a request that was refused for good was taken after an upgrade
- [OLD24](OLD24-a-watcher-saw-a-rivals-checks.md): a watcher saw which subjects a rival watches, and how often
- [OLD25](OLD25-eventsource-stops-for-good.md): a standard EventSource stopped for good after a short halt
- [OLD26](OLD26-verify-refuses-events.md): `verify` called the true output of `events` a bad proof
- [OLD27](OLD27-early-claim-outlives-its-cover.md): a claim that was filed early was paid for a loss after the cancellation
- [OLD28](OLD28-accepted-claim-dies-with-its-cover.md): an accepted claim died if its cover ended during the appeal window
- [OLD29](OLD29-a-holder-waits-behind-junk.md): a holder's claim waited behind its payer's junk
- [OPS1](OPS1-an-appeal-under-a-refused-template.md): after an upgrade, an appeal paid an excluded claim
- [OPS2](OPS2-one-policy-blinded-a-watch.md): one policy that needed a move stopped the watch of the others
- [OPS3](OPS3-reboot-in-mid-upgrade.md): a reboot in mid-upgrade could leave a network that neither release starts
- [OPS4](OPS4-huge-committee-halts-for-good.md): with a huge `committee`, the next paying claim stopped every node for good
- [OPS5](OPS5-a-renewal-lost-its-state.md): an upgrade gave a renewal the state of another period
- [OPS6](OPS6-at-least-was-never-topped-up.md): after an upgrade, a sole payment on bounds never got the rest
- [OPS7](OPS7-a-waiting-period-ran-again.md): after an upgrade, a timely renewal had its waiting period again
- [OPS8](OPS8-latecomer-cannot-help-to-start-the-log.md): a validator that upgraded late could not help to start the log
- [OPS9](OPS9-missed-recovery-goes-unnoticed.md): a validator that missed a recovery and then an upgrade was never told
- [OPS10](OPS10-old-backup-disables-a-validator.md): a backup from before an upgrade disabled its validator for good
- [OUT1](OUT1-a-liar-set-a-stated-beginning.md): under `pays: once`, one liar set the beginning that a paid result states
- [OUT2](OUT2-a-doubtful-day-is-called-a-disagreement.md): a claim whose day is in doubt ends with the cause `disagreement`
- [OWE1](OWE1-a-new-anchor-forgot-a-paid-shock.md): after an offer, a holder had one shock paid twice
- [OWE2](OWE2-an-offer-lost-the-give-at-the-edge.md): after an offer, a small correction paid a shock twice
- [OWE3](OWE3-an-amendment-used-up-the-claims.md): a payer escaped a loss by an amendment, where only two claims are paid
- [OWE4](OWE4-a-resting-watch-missed-a-new-quake.md): a watch did not claim a new quake, because it was resting
- [OWE5](OWE5-keep-handed-back-a-window-late.md): after a keep, the old edition was asked a whole window late
- [OWE6](OWE6-keep-blinded-a-watch.md): after a keep and a cut, a watch never claimed the main shock
- [OWE7](OWE7-a-hidden-later-part.md): a watch did not look behind its finding for a later part, once the terms had changed
- [OWE8](OWE8-a-watch-assumed-that-it-was-looking.md): a watch never sought a lesser quake from a time when it could not see
- [OWE9](OWE9-a-new-arg-stopped-the-look-back.md): a payer stopped the look back, by moving to a template with one more arg
- [OWE10](OWE10-keep-cuts-a-day.md): a move with keep left a day on which no loss was paid
- [OWE11](OWE11-a-loss-just-after-a-move-lost-its-terms.md): an incident that began on the day of a move did not keep its terms
- [OWE13](OWE13-a-tightened-move-was-carried.md): a policy that rules 3 had moved to a tighter tolerance paid a settled shock again
- [PAGE1](PAGE1-a-doubted-cell-shifts-its-row.md): a cell that a style only may hide shifts its row
- [PAGE2](PAGE2-a-teaser-becomes-own-text.md): a teaser's title becomes own text
- [PAGE3](PAGE3-a-figure-is-split-in-two.md): 120 is read as "1 20"
- [PAGE4](PAGE4-signs-and-ticks-that-are-not-there.md): the reader writes signs that the page does not show
- [PAGE5](PAGE5-a-stale-note-replaces-the-header.md): a CSV's old note is taken for its header
- [PAGE6](PAGE6-page-one-of-three-is-the-data.md): page 1 of 3 is taken for all the data
- [PAGE7](PAGE7-whole-data-is-refused.md): whole data with a token for later is refused
- [PAGE8](PAGE8-small-print-shifts-a-pdf-column.md): small print shifts a PDF's column
- [PAGE9](PAGE9-a-broken-off-csv-is-whole.md): a CSV that breaks off with an error note is read as whole
- [PAGE10](PAGE10-a-fresh-copy-is-called-stale.md): a fresh page behind a CDN is refused
- [PAY1](PAY1-a-watch-missed-a-correction.md): a watch missed a correction that left the middle answer as it was
- [PAY2](PAY2-keep-gives-a-later-part-new-terms.md): after a move with `keep`, a later part of an incident was paid by later terms
- [PAY3](PAY3-no-look-behind-under-pays-once.md): under `pays: once`, a watch never looked behind a stronger incident
- [PAY4](PAY4-a-later-move-undoes-keep.md): a later, ordinary move undoes an earlier `keep`, and pays a loss that was never covered
- [PAY5](PAY5-withheld-sum-is-cut-twice.md): what a limit had withheld was cut by coinsurance a second time
- [PAY6](PAY6-amend-by-filter-skips-silently.md): an amendment by filter skips a policy whose booked renewal has the value, and says that it had the change
- [PAY7](PAY7-filters-cannot-be-run-again.md): a change by filter that is run again does not leave alone the policies that have it
- [PAY8](PAY8-upcoming-policy-shows-dead-terms.md): a policy that is amended before its cover starts shows a false `cover_left`, and terms that will never apply
- [PAY9](PAY9-a-move-poisons-the-state.md): a payer voids an owed loss for good, by a move that needs no consent
- [PAY10](PAY10-a-payment-escapes-the-limit.md): a payment is left out of its period's limit, so the policy pays over it and `cover_left` is false
- [PAY11](PAY11-a-move-pays-an-incident-again.md): a move to a template with a tighter tolerance on `began` pays a settled incident again
- [PAY12](PAY12-closures-deny-a-bound.md): closures make a tiered award give up on a bound, so an owed claim is final with nothing paid
- [PAY13](PAY13-waiting-ends-after-midnight.md): a waiting period that crosses the start of summer time loses a whole day of cover
- [PAY14](PAY14-pays-once-is-used-up-by-later-terms.md): under `pays: once` with an `incident`, a payer voids a loss by amending after it
- [PAY15](PAY15-a-move-holds-a-loss-for-months.md): a payer holds up an owed loss for 90 days, by a move that needs no consent
- [PAY16](PAY16-null-params-stop-every-node.md): moving a policy whose params were `null` crashed every validator
- [PAY17](PAY17-a-watch-waited-out-a-window.md): a watch never claimed a main shock while the foreshock's claim was in its window
- [PAY18](PAY18-a-renewal-uses-up-an-incident.md): a renewal's deductible used up an incident that began before it
- [PAY19](PAY19-no-look-back-with-a-deductible.md): on a policy with an aggregate deductible, a claim is not asked again under the old edition
- [PAY20](PAY20-null-params-cannot-be-amended.md): a policy whose params are null could not be amended
- [PAY21](PAY21-an-unknown-function-blames-math.md): a call of `math.pow` was refused as if `math` did not exist
- [PLOT1](PLOT1-an-upheld-no-forgets-its-corrections.md): a claim is paid once the corrections that upheld a "no" have gone
- [POST1](POST1-one-stall-holds-up-loads.md): one short stall held up new policies for half a minute more
- [POST2](POST2-distance-is-taken-for-congestion.md): over slow links, a modest load of writes got almost only 503
- [POST4](POST4-bursts-on-slow-uplinks-halt-the-log.md): bursts on slow uplinks halted the log for good
- [POST5](POST5-a-slow-uplink-is-not-heard.md): a validator whose uplink is too slow for a burst is not heard while that lasts
- [READ1](READ1-stale-copy-is-believed.md): A copy that says it is stale is paid on
- [READ2](READ2-hemisphere-letter-dropped.md): 86.5W is read as 86.5 east
- [READ3](READ3-old-entry-hides-a-rolled-feed.md): One old entry makes a rolled feed prove silence
- [READ4](READ4-linked-heading-dropped.md): A linked heading vanishes, and its section joins the one above
- [READ5](READ5-feed-entries-share-an-address.md): Entries that share a page keep only the longest title
- [READ6](READ6-pdf-footnote-joins-a-figure.md): A PDF's footnote mark becomes a digit
- [READ7](READ7-first-page-with-a-nested-sign.md): A first page that says so is taken for the whole
- [READ8](READ8-csv-header-behind-a-hash.md): A header that begins with # makes the first row vanish
- [READ9](READ9-time-zones-out-of-date.md): The built-in time zones are wrong today
- [READ10](READ10-table-columns-shift.md): A hidden cell or a long rowspan shifts a row
- [READ11](READ11-pdf-hidden-layer-is-read.md): Words that a PDF does not show are paid on
- [READ12](READ12-prompt-cut-in-blocks.md): A prompt that was cut in blocks passes the probe
- [READ13](READ13-day-matches-only-midnight.md): A day in a selector matches only its midnight
- [READ14](READ14-xpath-index-after-two-slashes.md): `//level[last()]` does not mean what XPath says
- [READ15](READ15-ticks-and-list-numbers-lost.md): Pages that say opposite things are read alike
- [READ16](READ16-draft-in-the-thinking-is-paid.md): A draft in a model's thinking is taken for its answer
- [READ17](READ17-html-digits-run-together.md): Digits in neighbouring elements become one number
- [READ18](READ18-blank-cells-close-up.md): Blank cells close up in `<pre>` and in PDFs
- [READ19](READ19-feed-entry-with-no-link.md): An entry with no link leaves its site silent
- [READ20](READ20-letter-after-a-number-is-guessed.md): In data, K multiplies by 1,000, and ₹ passes for dollars
- [READ21](READ21-listed-link-loses-its-query.md): A listed address loses the query that names its article
- [READ22](READ22-refresh-header-is-silence.md): A `Refresh` header's stub is read as the page
- [READ23](READ23-dot-in-a-column-name.md): A column with a dot in its name cannot be a field
- [READ24](READ24-data-source-asks-for-html.md): A JSON source is asked for HTML
- [READ25](READ25-request-too-large-is-busy.md): A 429 that can never pass is taken for a busy provider
- [READ26](READ26-charset-in-a-comment.md): A `<meta>` in a comment sets the encoding
- [READ27](READ27-gzip-with-bytes-after-it.md): A line end after gzip makes a page unreadable
- [READ28](READ28-pdf-reader-never-warms-up.md): on a busy machine, no PDF was ever read
- [READ29](READ29-max-tokens-not-heeded.md): some servers ignore the limit on a reply
- [READ30](READ30-a-body-after-an-introduction.md): an article's body after a short introduction is not own text
- [READ31](READ31-ordinary-input-is-refused.md): ordinary times, labels and files are refused
- [READ32](READ32-a-pdf-drawn-by-columns.md): a PDF that is drawn column by column loses its rows
- [READ33](READ33-a-decomposed-accent.md): a name with a decomposed accent matches no row
- [REC1](REC1-filter-revives-cancelled.md): a renewal by filter revived a cancelled policy that had been amended since
- [REC2](REC2-sweep-misses-moved.md): a sweep dropped the policies that were moved while it ran
- [REC3](REC3-a-quarantine-uses-up-a-hold.md): a quarantine uses up `link_hold`
- [REC3](REC3-a-staggered-restart-closed-a-window.md): nodes that restarted one after another closed an appeal window
- [REC4](REC4-recovered-with-a-gap-in-the-log.md): `recover` said "Recovered" though no store could reach the newest log
- [REC5](REC5-windows-ran-while-closed.md): windows ran on while the network was closed
- [REC6](REC6-an-absent-validator-halted-the-recovered.md): a validator that missed a recovery halted the whole recovered network
- [REV3](REV3-restored-halls-give-other-deadlines.md): running and restarted validators got different deadlines for one hearing
- [REV4](REV4-a-backup-freezes-its-node.md): a backup that had to copy the index froze its node
- [RUN1](RUN1-a-restore-undid-a-replay.md): a restore undid a webhook's confirmed replay, or its remaking
- [RUN2](RUN2-a-cut-off-node-went-on-sending.md): a node that was cut off went on sending to a revoked token's webhook and stream
- [RUN3](RUN3-a-404-at-the-end-of-an-outage.md): some seconds of 404 at the end of an outage made a corrected payout final
- [RUN4](RUN4-waits-shut-out-appeals.md): a payer's own waits shut out its appeals
- [RUN5](RUN5-a-retry-got-409-while-its-keepers-were-down.md): a retry under another token got 409 while its keepers were down
- [SDK1](SDK1-change-by-filter-says-made.md): a change by filter reports success, is not made, and the wrong sum is paid
- [SDK2](SDK2-refused-claim-taken-after-a-move.md): around a move, a claim gets 422 and is paid all the same
- [SDK3](SDK3-others-events-fill-a-webhook.md): one failing event stopped a whole webhook
- [SDK4](SDK4-a-reply-kills-typescript.md): one reply killed a TypeScript process
- [SDK5](SDK5-deadlines-from-an-old-proof.md): Go's `Wait` showed an open window as closed
- [SDK6](SDK6-change-by-filter-cannot-be-run-again.md): a change by filter that stopped halfway cannot be run again, if cover goes by days
- [SDK7](SDK7-short-rows.md): a sound book was refused because its rows were short
- [SDK8](SDK8-the-unread-link.md): Python and TypeScript dropped the unread link from a result
- [SDK9](SDK9-a-stuck-webhook-shows-no-trouble.md): a webhook that was stuck showed no trouble
- [SDK10](SDK10-lost-proofs.md): after a recovery, lost writes passed for made
- [SDK11](SDK11-a-load-on-a-slow-link.md): a book never loaded over a slow link
- [SDK12](SDK12-a-slow-upload-is-refused.md): a slow upload counted as a refusal
- [SDK13](SDK13-exit-codes.md): a refusal and bad usage exited as timeouts
- [SDK14](SDK14-pay-never-ends.md): `brightwater pay` never ended
- [SDK15](SDK15-brightwater-cannot-import-after-the-release-before.md): Brightwater could not import where its earlier release had run
- [SEAT1](SEAT1-a-hold-paid-whatever-its-last-try-failed-for.md): a hold ended in its kept count, whatever its last try had failed for
- [SEAT4](SEAT4-empty-claims-put-off-a-review.md): a twin's review comes after the feed has rolled, and silence pays it
- [SEAT5](SEAT5-a-review-reads-no-page-that-won.md): a twin's own pages fall silent, and it is paid over the correction
- [SEAT6](SEAT6-many-aftershocks-void-a-payout.md): a payer voids a true earthquake once many aftershocks have rolled off, or one is revised
- [SEAT7](SEAT7-an-appeal-took-back-a-holds-time.md): after a quarantine, another appeal wiped out a hold
- [SEAT9](SEAT9-a-twin-is-paid-over-a-read-correction.md): a twin has no review, though all who answered the appeal read the correction
- [SEAT10](SEAT10-one-absent-validator-stalled-a-claim.md): one absent validator stalled a clear claim for its whole patience
- [SEAT11](SEAT11-a-claimants-appeal-cancels-the-review.md): a claimant's appeal of its own twin cancels the review
- [SEEN2](SEEN2-a-line-like-the-headline-is-dropped.md): a line with the headline's words was dropped
- [SEEN5](SEEN5-a-sign-is-dropped.md): a sign was dropped without a trace
- [SEEN6](SEEN6-cells-close-up.md): blank cells closed up in tables of roles, and in cells of several lines
- [LEAF2](LEAF2-a-role-shifts-a-real-table.md): a role within a real table shifted its columns
- [LEAF3](LEAF3-a-mark-joins-a-figure.md): a small mark was joined to the figure before it
- [LEAF6](LEAF6-true-quotes-are-refused.md): true quotes were refused
- [LEAF7](LEAF7-ornaments-cut-a-page.md): ornaments cut ordinary pages
- [LEAF8](LEAF8-boxes-side-by-side-become-lines.md): boxes side by side were shown as lines of their cell
- [SEEN7](SEEN7-a-quote-that-the-page-does-not-say.md): a quote that the page does not say was accepted
- [TWIG1](TWIG1-a-row-of-roles-shifts.md): a row of roles shifted under its headings
- [TWIG2](TWIG2-only-some-line-ends-are-marked.md): only some of a cell's line ends were marked
- [TWIG3](TWIG3-one-font-size-cuts-a-figure.md): one font size on both sides cut a figure
- [TWIG4](TWIG4-an-unused-utility-cuts-a-page.md): a utility that no element had cut the page
- [TWIG6](TWIG6-a-quote-passes-over-a-denial.md): a quote could pass over a denial that is set out like a column
- [LEAF9](LEAF9-another-subjects-older-row.md): another subject's older row voided a true claim on appeal
- [REDO1](REDO1-an-all-clear-voids-a-closure.md): a question that read a later all-clear voided a true closure
- [REDO6](REDO6-one-more-field-loses-a-correction.md): one more answer field let a claim be paid over a won appeal
- [SEEN1](SEEN1-a-filter-hides-a-correction.md): a selector's filter hid a correction from an appeal, and the old figure was paid
- [SEEN9](SEEN9-a-sheet-parts-digits.md): digits that a sheet sets apart were joined
- [SEEN3](SEEN3-a-pdfs-digits-are-joined-doubled-or-split.md): a PDF's digits were joined, doubled or split
- [SEEN4](SEEN4-a-pdfs-radio-buttons-vanish.md): a PDF's radio buttons and filled boxes vanished
- [SEEN8](SEEN8-figures-in-arabic-change-order.md): figures in a PDF's Arabic and Hebrew changed their order
- [SEEN10](SEEN10-a-sticky-column-loses-its-rows.md): a printed table with a sticky column lost its rows
- [LEAF1](LEAF1-a-plain-pdf-loses-letters.md): a plain PDF in Helvetica lost letters
- [LEAF4](LEAF4-a-pdfs-headings-leave-their-values.md): a ruled PDF's headings were moved off their values
- [LEAF5](LEAF5-ordinary-pdfs-are-cut-or-joined.md): ordinary PDFs were cut, unclear or joined
- [SEQ1](SEQ1-a-restarted-node-settled-otherwise.md): a node that had restarted settled a claim otherwise than the rest
- [SHAPE1](SHAPE1-turned-headings-leave-their-table.md): a PDF's turned headings left their table
- [SHAPE2](SHAPE2-arabic-is-reversed.md): a PDF's Arabic was reversed
- [SHAPE3](SHAPE3-a-drawn-minus-is-lost.md): a minus that a style draws was lost, or made up
- [SHOW1](SHOW1-a-printed-tables-second-page.md): a printed table lost its rows on its second page
- [SHOW2](SHOW2-columns-shift-between-pages.md): a PDF's columns shifted between pages
- [SHOW3](SHOW3-a-sections-name-vanishes.md): a section's name vanished if it was a button or a bold link
- [SHOW4](SHOW4-a-section-named-by-its-title.md): a section was dropped because its id spelled its title
- [SHOW5](SHOW5-a-figure-split-by-an-editor.md): a figure that an editor split was read as two
- [SHOW6](SHOW6-a-dash-becomes-a-minus.md): a dash or an icon became a figure's minus
- [SHOW7](SHOW7-a-plain-page-is-no-longer-read.md): an article in plain sight was taken as hidden
- [SHOW8](SHOW8-xml-loses-its-parents.md): XML lost the names of its parents
- [SHOW9](SHOW9-a-long-summary-is-cut.md): an entry was passed over though its summary had the words
- [SHOW10](SHOW10-a-tick-is-a-blank-cell.md): a tick from a common set was a blank cell
- [SHOW11](SHOW11-a-quote-with-a-plain-minus.md): a true quote was refused for its hyphen
- [SHOW12](SHOW12-a-filled-value-takes-the-last-label.md): a value on a PDF form took the last label
- [STORE1](STORE1-a-backup-with-a-stale-shelf.md): a backup passed its check with a shelf of another height
- [STORE2](STORE2-a-given-up-store-went-on-serving.md): a store that outlasted its log served results that a recovery had given up
- [SUM1](SUM1-a-look-back-came-too-late.md): after a move, the old edition was asked a whole window late
- [SUM2](SUM2-a-watch-slept-as-cover-started.md): a watch did not look behind a shock that it found before the cover started
- [SUM3](SUM3-own-feed-uses-up-a-loss.md): a payer voided a loss by dating it into a spent period
- [SUM4](SUM4-a-later-part-stays-on-the-renewals-limit.md): a later part that was claimed first stayed charged to the renewal's limit
- [SUM5](SUM5-a-deductible-falls-on-the-first-claim.md): an aggregate deductible made the total depend on the order of claims
- [SUM6](SUM6-a-replace-strands-an-offered-beginning.md): after a `replace`, an incident that an offered edition had paid could never lend its terms
- [SUM7](SUM7-a-lesser-loss-voided-a-greater.md): a lesser loss on the next day voided a greater one
- [SUM8](SUM8-a-watch-gets-less-than-claims-by-hand.md): a watch can get less than claims by hand
- [SUM9](SUM9-a-kept-loss-is-outside-cover.md): under `pays: once`, a claim on a kept loss is told that it is outside the cover
- [STRAY1](STRAY1-a-second-signature-is-a-live-claim.md): a bearer's claim got 402 from one node, and another had it taken later
- [STRAY2](STRAY2-an-older-signature-expires-later.md): a refusal did not cover an older signature that expired later
- [STRAY3](STRAY3-a-stranger-could-tell-an-open-question.md): a stranger could tell whether a private question was open
- [STRAY4](STRAY4-a-replay-is-half-made.md): after a recovery, a held webhook's replay that got 503 was half made
- [STRAY5](STRAY5-few-readers-and-a-wrong-model.md): a link that few could read, and one wrong model, voided a true claim in seconds
- [ONESUM1](ONESUM1-a-vague-loss-joins-every-storm.md): one vague loss took a ledger past its bound
- [ONESUM2](ONESUM2-a-needed-move-docks-a-renewal.md): the move that an upgrade needs took money from a renewal
- [ONESUM3](ONESUM3-a-surplus-swallows-a-vague-loss.md): an upgrade's surplus swallowed a later loss that was first dated vaguely
- [ONESUM4](ONESUM4-a-payer-is-its-own-holder.md): a payer that is its own holder has no bound on a claim's work
- [ONESUM5](ONESUM5-a-keep-cuts-a-month.md): a loss that is dated by a week or a month across a `keep` gets nothing
- [ONESUM6](ONESUM6-a-long-run-is-read-in-one-block.md): a long run of losses is read and stored within one block
- [TWIN6](TWIN6-an-appeal-is-not-carried-back.md): a holder's appeal was not carried to the old edition
- [TWIN7](TWIN7-a-twin-is-paid-after-a-raised-threshold.md): a twin was paid for nothing, if the threshold had just been raised
- [TWIN1](TWIN1-a-payer-wins-against-itself.md): a payer voided an accepted claim by winning an appeal against itself
- [TWIN4](TWIN4-a-chain-of-reviews.md): a payer held a claim for as many windows as it had decoys
- [TWIN5](TWIN5-a-revised-aftershock-voids-the-shock.md): a revised aftershock voided the payout on the main shock
- [TWIN8](TWIN8-a-move-requires-a-new-arg.md): a move required a new arg, and the holder's usual claim was refused
- [TWIN9](TWIN9-a-correction-gives-a-twins-beginning.md): a twin was paid over a correction that gives its beginning
- [TEXT1](TEXT1-a-right-column-falls-left.md): in a PDF, the longer right column falls under the left one's heading
- [TEXT2](TEXT2-a-count-only-for-plain-json.md): `X-Total-Count` is ignored for CSV, XML and lines of JSON
- [TEXT3](TEXT3-a-probe-outlasts-the-timeout.md): a slow model server cannot read a long page
- [TEXT4](TEXT4-a-refused-probe-vouches-for-a-cut.md): a gateway's refusal of the probe vouches for a prompt that was cut
- [TEXT5](TEXT5-a-pager-with-a-second-parameter.md): page one is whole if its pager adds a second parameter, or a cursor
- [TEXT6](TEXT6-symbols-minus-cuts-a-pdf.md): Symbol's own minus before a figure cuts a PDF
- [TEXT7](TEXT7-a-status-button-leaves-a-blank-cell.md): a status button of two words is left out of its row
- [TEXT8](TEXT8-whole-json-is-refused.md): whole JSON is refused for its headers
- [TEXT9](TEXT9-a-probe-overflows-the-context.md): a page that fits is not read, if its probe gets HTTP 500
- [TIME1](TIME1-windows-race-while-dates-creep.md): after the clocks had been ahead, appeal windows ran eight times too fast
- [TIME2](TIME2-a-recovered-log-stays-halted.md): a recovered log stayed halted, after a clock had been ahead
- [POST3](POST3-a-released-vote-stops-its-signer.md): a validator that was left out halted a recovered log
- [TIME3](TIME3-a-halted-nodes-backup.md): the backup of a restored node that had halted replaced a newer one
- [TIME4](TIME4-an-upgraded-log-stays-halted.md): a log stayed halted after an upgrade or a recovery that lost nothing
- [TIME5](TIME5-a-trial-in-another-container.md): a trial in another container took a running node for stopped
- [TWIG5](TWIG5-printed-scores-are-cut.md): a PDF's tight table of scores is cut
- [TOOL1](TOOL1-restore-refused-empty-disks.md): restore refused empty disks at data/store and data/log
- [TOOL2](TOOL2-a-recovery-with-no-store.md): recover succeeded when nobody had a store
- [TOOL3](TOOL3-a-halted-node-gave-no-backup.md): a halted node gave no backup beside damaged data
- [TOOL4](TOOL4-a-backup-of-backups.md): a backup in the node's directory went into each later one
- [TOOL5](TOOL5-a-full-disk-of-statements.md): a full disk of statements made a node panic
- [TOOL6](TOOL6-served-before-the-halt.md): a node served a given-up payout just before it halted
- [TOOL7](TOOL7-windows-ran-with-no-state.md): nodes that needed a snapshot let appeal windows run
- [TWIN2](TWIN2-another-question-voids-a-claim.md): a question on a short closure voided the true claim on a long one
- [EVID1](EVID1-a-denial-binds-one-prompt.md): a remembered retraction bound only the prompt that had read it
- [EVID2 and EVID4](EVID2-a-correction-binds-one-edition.md): a correction did not bind an earlier edition, and a payer's template did
- [EVID3](EVID3-a-twin-with-no-review-left.md): a twin whose two reviews were used up was paid over a won appeal
- [EVID5](EVID5-a-paywall-undoes-a-correction-in-a-hold.md): a hold paid over retractions that every seat had read, once those went behind a paywall
- [EVID6](EVID6-a-row-leaves-the-payers-question.md): a payer voided a true claim by asking about the very second of a shock
- [EVID7](EVID7-a-try-ends-before-its-readers.md): a hold's tries ended before the readers of a correction had voted
- [EVID8](EVID8-an-old-watch-uses-up-an-offer.md): the old edition's watch closed a policy that pays once, with the lesser sum
- [REDO2](REDO2-an-old-watch-waits-for-a-dead-feed.md): an old edition's watch waited for ever for an offered feed that was down
- [REDO3](REDO3-other-submissions-refute-a-good-one.md): a bounty's first good submission was refuted by the appeals of others
- [REDO4](REDO4-a-deleted-aftershock-voids-the-shock.md): with no ids, a deleted aftershock voided the shock beside which it had been listed
- [REDO5](REDO5-a-won-appeal-is-refuted.md): a claim that had won its last appeal was refuted by its own earlier review
- [REDO7](REDO7-a-hushed-update-voids-a-claim.md): a hold voided a claim that no page had spoken against
- [TWIN3](TWIN3-a-payer-fills-the-claimants-room.md): a payer could fill the claimant's room in a policy's memory
- [UP1](UP1-a-store-that-was-set-aside.md): an upgrade did not notice a store that had been set aside
- [UPG1](UPG1-open-apis-spoil-a-stop-of-rules-3.md): no stop of rules 3 was quiet while clients kept asking
- [UPG2](UPG2-data-format-1-is-refused.md): data of format 1 was refused
- [UPG3](UPG3-a-replay-was-owed.md): only operators heard that rules 2 might owe a policy more
- [UPG4](UPG4-a-stray-folder.md): a killed upgrade left a folder beside a linked store
- [USE1](USE1-a-missed-recovery-posts-twice.md): a webhook at a node that missed a recovery posted one payout twice
- [HOOK1](HOOK1-a-false-last-block-posts-twice.md): after a recovery with a false `--last-block`, a webhook posted one payout twice
- [USE2](USE2-one-quicker-reply-pins-a-webhook.md): one quicker reply kept a slow receiver at one event at a time
- [USE3](USE3-a-deep-row-failed-a-batch.md): a row nested 2,000 deep failed a whole Python batch
- [VOTE1](VOTE1-a-later-day-drops-corrections.md): a claimant who names a later day is paid on a corrected figure
- [VOTE2](VOTE2-feed-host-down-is-silence.md): a feed service that is down for ten seconds closes a market as No
- [VOTE3](VOTE3-appeal-skips-cited-query.md): an appeal never fetches a cited article whose address has a query
- [VOTE4](VOTE4-one-moved-sitemap-voids.md): one site's redirected sitemap makes every vote "the sources conflict"
- [VOTE5](VOTE5-short-outage-keeps-a-wide-span.md): eight seconds of one site's outage cost a later claim its payout, for good
- [VOTE6](VOTE6-redirected-correction-dropped.md): a correction that is reached by a redirect is thrown away
- [VOTE7](VOTE7-linked-correction-unread.md): an appeal loads three linked corrections, reads none, and pays
- [VOTE8](VOTE8-skipped-site-causes-a-hold.md): a skipped site holds an appeal for three days, for a link that cannot matter
- [VOTE9](VOTE9-outage-called-disagreement.md): a site that is down for half of the validators is reported as a disagreement
- [VOTE10](VOTE10-rest-outlasts-the-patience.md): a model's fault that ended within the patience still voids the claim
- [VOTE11](VOTE11-predicate-on-a-dropped-field.md): identical answers disagree, since a predicate runs on a dropped field
- [VOTE12](VOTE12-normalised-keeps-punctuation.md): "F.C. Orvik" and "FC Orvik" do not settle under `normalised`
- [VOTE13](VOTE13-long-vote-becomes-a-conflict.md): sites that agree on a long answer end as "the sources contradict each other"
- [VOTE14](VOTE14-verify-rejects-after-a-move.md): `verify` rejects a true, paid record after a move that changes `order`
- [VOTE15](VOTE15-appeal-pays-on-rolled-feeds.md): an appeal of "too early" takes rolled feeds for silence, and pays a minority's report
- [VOTE16](VOTE16-outage-loses-a-listed-correction.md): an outage during an appeal loses a listed correction, and the old payout stands
- [VOTE17](VOTE17-primary-moves-on-press-unread.md): an appeal never reads the press if the primary has moved on, and voids a true payout
- [VOTE18](VOTE18-repeat-forgets-a-correction.md): an appeal forgets a correction that every seat has read, and pays
- [VOTE19](VOTE19-dead-sites-blind-the-network.md): three dead pages stopped all judging
- [VOTE20](VOTE20-clear-claims-join-a-waiting-repeat.md): clear claims are parked for an hour, for a site that only another policy needs
- [VOTE21](VOTE21-skipped-sites-are-not-cited.md): a site that was skipped as slow is never cited, so an appeal pays against the majority
- [VOTE22](VOTE22-long-addresses-are-not-cited.md): a vote names only 1 KiB of addresses, so an appeal misses retractions and pays
- [VOTE23](VOTE23-waiting-appeal-is-never-heard.md): an acknowledged appeal is never heard if the one ahead of it lapses
- [W12](W12-an-appeal-past-the-allowance.md): an appeal past the allowance was told to wait for too long
- [W36](W36-two-sizes-for-a-template.md): a template of the size that the API states was refused
- [WATCH1](WATCH1-skipped-sites-hid-a-correction.md): the sites that seats had not waited for kept a watch from following a correction

## Found in b06ceb11, and in its fixes

- [DAILY1](DAILY1-a-backup-replaced-another.md): `backup` destroyed the backup of other keys, and said "Saved"
- [VAULT4](VAULT4-a-killed-backup-kept-old-shares.md): a killed backup left old shares in the backup's folder for good
- [CLUE3](CLUE3-an-old-share-survived.md): a leaver said that its shares were destroyed, and kept one
- [CLUE4](CLUE4-a-failed-read-passed-for-no-votes.md): one failed read made `restore` delete a `signed` that showed votes
- [VAULT1](VAULT1-new-keys-lost-the-archived-votes.md): replacing a validator's keys lost every old vote in its archive
- [VAULT8](VAULT8-a-node-dropped-its-copy-before-keep.md): a node that had been off dropped its own copies long before `keep`
- [VAULT7](VAULT7-doctor-passed-an-empty-archive.md): `doctor` said "ok" of an archive that had lost everything
- [WIRE6](WIRE6-create-from-dropped-the-adjuster.md): `contract create --from FILE --adjuster NAME` made the policies with no adjuster
- [WIRE7](WIRE7-a-list-with-commas-became-one-number.md): an import read the list `100,200,300` as one number
- [WIRE14](WIRE14-rows-above-the-header-were-dropped.md): an import dropped the policies that stood above the header
- [FRONT1](FRONT1-queues-froze.md): the desk's Queues page froze, and looked current
- [HELM1](HELM1-damaged-keys-replaced-the-only-good-backup.md): damaged keys replaced the only good backup, and so did a missing share (HELM2, HELM4)
- [HELM5](HELM5-keys-decrypt-destroyed-the-key-to-a-share.md): `keys decrypt` destroyed the key to a share whose disk was not mounted
- [READY1](READY1-a-ready-node-lost-what-it-had-fetched.md): a node that had become ready lost the history that it had just fetched
- [HELM3](HELM3-a-restore-left-out-the-lost-file.md): `restore` said "Restored", and left out the file that was lost
- [HELM7](HELM7-a-full-disk-jammed-keys-encrypt.md): after one full disk, `keys encrypt` and `keys decrypt` never worked again
- [DUES1](DUES1-a-ruled-day-was-paid-twice.md): a ruling with the loss's true day was cut short, and the loss was paid twice
- [DUES2](DUES2-a-retry-after-a-keep-was-denied.md): after a move with `keep`, a retry was denied for a loss that was owed
- [DUES3](DUES3-a-vague-later-part-was-denied.md): a later part with a vague figure was called denied or awarded, while earlier terms might owe more
- [DUES5](DUES5-a-refuted-ruling-hid-its-claim.md): when a ruling ended `refuted`, its unpaid claim was on nobody's list
- [DUES6](DUES6-a-ruling-moved-a-signed-date.md): a ruling dated outside the signed or confirmed time denied the claim
- [DUES8](DUES8-another-closure-overturned-a-ruling.md): news of another closure turned a signed ruling into `denied`, for good
- [DUES9](DUES9-a-ruling-was-denied-while-an-edition-owed.md): a ruling was denied while another edition owed the loss
- [DAILY4](DAILY4-a-denied-retry-was-ruled-on.md): `adjust --alike` paid a claim whose retry validators had denied
- [DAILY6](DAILY6-no-extension-on-the-last-day.md): cover by the day could not be extended on its last day
- [WIRE3](WIRE3-an-amendment-was-called-unchanged.md): `import --update` dropped an amendment, and called the policy unchanged
- [CLUE9](CLUE9-a-last-date-was-not-covered.md): an imported policy with no zone did not cover its last date
- [CORE1](CORE1-a-recovery-redated-a-claim.md): a recovery gave an acknowledged claim a later date, and it was then denied
- [PLUG4](PLUG4-a-pause-redated-a-sweep.md): a pause gave an acknowledged sweep a later date, and its claims were denied
- [PLUG2](PLUG2-a-watch-slept-through-a-deadline.md): a watch slept through a deadline and the end of cover
- [PLUG1](PLUG1-a-move-made-a-watch-forget.md): a move made a watch pay against its own finding
- [PLUG7](PLUG7-an-overturned-finding-kept-a-market-open.md): an overturned finding kept a watched market open for good
- [PRESS1](PRESS1-an-updated-article-had-its-first-day.md): an updated article was dated by its first day
- [PRESS2](PRESS2-an-hour-with-no-zone-was-utc.md): an hour with no zone was taken for UTC
- [PRESS4](PRESS4-a-feeds-time-of-change-was-dropped.md): a feed's time of change was dropped
- [PRESS5](PRESS5-a-rewritten-preview-was-silence.md): a preview that was rewritten as the report counted as silence
- [PRESS6](PRESS6-an-eastern-markets-first-hours.md): a market east of UTC skipped the reports of its first hours
- [PRESS7](PRESS7-a-rolled-sitemap-with-an-old-entry.md): one old entry made a rolled sitemap silent
- [PRESS8](PRESS8-a-link-for-phones-replaced-the-address.md): a sitemap's link for phones replaced each address
- [PRESS9](PRESS9-a-latin-name-in-a-japanese-headline.md): a Latin name in a Japanese headline was not found
- [PRESS10](PRESS10-the-note-misstated-the-pages-time.md): the model was told a wrong time of publication
- [PRESS16](PRESS16-an-unknown-multiplier-was-dropped.md): "nearly 2 mln" was read as nearly 2
- [PRESS17](PRESS17-a-stale-copy-was-believed.md): a cached copy that said that it was stale was paid on
- [PRESS18](PRESS18-a-learned-field-locked-a-validator-out.md): a field that a validator added by itself locked it out of its provider
- [PRESS19](PRESS19-cached-tokens-were-taken-for-a-cut.md): tokens that a gateway counted as cached were taken for a cut prompt
- [PRESS20](PRESS20-a-smaller-context-went-unseen.md): a cut prompt was believed once the server's context had shrunk
- [PRESS24](PRESS24-a-429-inside-a-200-was-an-outage.md): a 429 inside a 200 was taken for an outage
- [CRATE1 to CRATE6](CRATE1-six-faults-in-the-fixes-of-backups-and-imports.md): six faults in the fixes of backups and imports
- [PRISM1](PRISM1-an-old-claim-had-no-retry-or-ruling.md): after the upgrade, an old claim could have no retry and no ruling
- [PRISM2](PRISM2-a-repeat-after-the-upgrade-was-refused.md): a creation or sweep that was taken got 422 when it was repeated after the upgrade
- [PRESS11](PRESS11-a-round-figure-replaced-an-exact-one.md): "about 500" replaced a site's exact 472
- [PRESS13](PRESS13-a-missing-fix-denied-a-direct-hit.md): one missing fix denied a hurricane's direct hit, and a distant fix with no wind voided one (PLUG8)
- [PRESS14](PRESS14-an-aftershock-denies-a-rolled-off-shock.md): an aftershock denies a main shock that has left the week's feed
- [PLUG9](PLUG9-a-market-past-its-cover-is-denied.md): a market whose cover has ended gives `denied` for a Yes (open)
- [PLUG6](PLUG6-a-sweep-misses-sites-in-another-order.md): a sweep leaves out a policy that lists its sites in another order (open)
- [PLUG5](PLUG5-a-watch-on-a-dead-feed-says-ok.md): a watch whose only feed is gone says that it is ok (open)
- [QUILL1](QUILL1-any-rough-number-revived-an-old-figure.md): any rough number in a passage revived a figure that had been superseded
- [QUILL2](QUILL2-a-count-of-people-was-refused.md): "more than 400,000 people" was refused in a field with no unit
- [CLUE8](CLUE8-K22-no-retry-after-outage.md): a true claim that met an outage is lost when the cover ends (open)
- [DUES4](DUES4-a-vague-date-costs-a-later-claim.md): a vague date cuts a later claim, and no result is `unresolved` (open)
- [JURY4](JURY4-an-update-that-changes-the-award-gets-no-time.md): an update that changes the award voids a true claim in three seconds, if it reaches some seats late (open)
- [HULL4](HULL4-a-claim-that-queued-gets-no-time-for-an-update.md): a claim that has queued gets no time for an update to spread, and is voided in two seconds (open)
- [JURY2](JURY2-a-neighbour-costs-a-claim-its-readings.md): a clear claim ends undetermined because another policy's claim leads its hearing (open)
- [JURY3](JURY3-the-kept-reading-is-never-made.md): with one validator down, a divided count waits out its patience and never reads the settled pages (open)
- [CLUE11](CLUE11-OLD19-passing-conflict.md): sites that conflict for 30 s void a claim, and a true answer under appeal (open)
- [HULL1](HULL1-an-old-draw-ignores-the-newcomers.md): after validators are added, open claims and appeals are voided while under a third are down (open)
- [PRESS3](PRESS3-so-far-outranks-the-final-figure.md): "20 hours so far" outranks the final 53 hours, if the follow-up is vaguely dated (open)
- [PRESS21](PRESS21-two-launches-split-the-validators.md): a market on something that happened twice ends undetermined, though all say Yes (open)
- [PRESS22](PRESS22-four-launches-are-a-conflict.md): four reports of Yes on one site are a conflict (open)
- [PRESS15](PRESS15-a-status-page-with-an-old-stamp.md): a status page with an old stamp can report no new closure (open)
- [PRESS23](PRESS23-a-space-in-a-time-is-a-dispute.md): a time with a stray space is never repaired, and is called a dispute (open)
- [CLUE5](CLUE5-PAY11-paid-twice.md): one closure is paid twice after a correction (open)
- [PLUG3](PLUG3-one-storm-is-paid-twice.md): `hurricane_cover` pays one storm twice when the archive adds its early days (open)
- [CLUE6](CLUE6-K10-barred-appeal.md): an insurer that has lost appeals cannot stop a wrong payout (open)
- [BRIM4](BRIM4-a-timely-appeal-is-refused-until-too-late.md): windows run on while every node refuses appeals, so a timely appeal is never heard (open)
- [HULL2](HULL2-a-claimants-links-crowd-out-a-correction.md): a claimant's links crowd the payer's correction out of an appeal, and it is paid (open)
- [HULL3](HULL3-a-dropped-payer-cannot-appeal.md): claims on a dropped application's policies are taken and paid, though it cannot appeal (open)
- [CLUE10](CLUE10-E89-first-page-denies.md): a first page of data, or a renamed field, denies a true claim (open)
- [PRESS12](PRESS12-an-abandoned-feed-is-silence.md): a feed that was abandoned long ago counts as silence, and closes a market on No (open)
- [JURY1](JURY1-a-second-reading-waits-for-a-needless-site.md): a second reading waits an hour for a site that cannot change the payment (open)
- [CLUE12](CLUE12-K30-claim-rests.md): a claim rests after its page has settled, and gives a false reason (open)
- [PLUG10](PLUG10-hurricane-cover-takes-eight-claims-a-second.md): `hurricane_cover` takes only eight claims a second (open)
- [HELM6](HELM6-the-log-stays-halted-after-vouch.md): the log stays halted after `vouch`, with three of four validators running (open)
- [BRIM2](BRIM2-seventeen-queues-saturate-the-hall.md): with over 16 queues, a backlog saturates every hall and stops draining (open)
- [BRIM3](BRIM3-a-stream-slows-with-others-results.md): a neighbour's ten results a second make your stream four times slower, or worse (open)
- [CORE4](CORE4-a-served-result-is-withheld-after-a-restart.md): after a restart, a result that the node has served gets 503 for as long as the log is halted (open)
- [VAULT10](VAULT10-a-rejoin-refuses-the-only-copy.md): a wiped node never becomes ready, though a peer has every result of the lost pack (open)
- [VAULT6](VAULT6-a-later-archive-cannot-mend-the-first.md): an archive that was set up later cannot mend the first (open)
- [VAULT2](VAULT2-a-lost-pack-blocks-erasure.md): once a claim's pack is lost, its statement can never be erased (open)
- [VAULT5](VAULT5-a-slow-archive-stops-new-business.md): with a slow archive, four reads of old claims stop new policies, lists and events for everyone (open)
- [VAULT9](VAULT9-one-lost-pack-stops-everyones-lists.md): one lost pack and a restart stop the lists and totals of applications that had nothing in it (open)
- [VAULT3](VAULT3-backup-copies-the-archive.md): a backup copies an archive that is linked inside the validator's directory, and fails when that is away (open)
- [DAILY3](DAILY3-same-facts-two-outcomes.md): the same exact answer is `unresolved` once, and `awarded` the next time (open)
- [CORE3](CORE3-a-total-misses-a-claim-that-is-appealed-meanwhile.md): a total, or one page of a list, misses a claim that is appealed meanwhile (open)
- [CORE2](CORE2-a-wait-that-times-out-gets-503-on-distant-links.md): among distant validators, a wait that times out gets 503 and not 200 (open)
- [DUES10](DUES10-a-back-test-misses-a-lesser-quake.md): a back-test of `earthquake_cover` misses a loss that a network pays (open)
- [DUES7](DUES7-try-reads-cover-dates-in-utc.md): `contract try` denies the first day of cover that a network pays (open)
- [WIRE4](WIRE4-a-late-renewal-hangs-an-import.md): one late renewal hangs `import --update`, if replies take a second (open)
- [WIRE8](WIRE8-a-mistyped-adjuster-has-no-row.md): a mistyped adjuster fails an import with the wrong index, and stops `create_each` (open)
- [WIRE10](WIRE10-the-last-releases-verify-calls-results-false.md): the last release's `verify` calls true results false, and the changelog does not warn (open)
- [DAILY5](DAILY5-claims-cost-more-than-the-bill.md): claims are charged tokens for seats that read nothing (open)
- [DAILY7](DAILY7-open-ended-date-9999.md): a book that ends on 9999-12-31 imports, but cannot be back-tested or updated (open)
- [DAILY8](DAILY8-doctor-misses-a-removal.md): `doctor` tells a removed validator to fetch its share again (open)
- [FRONT2 to FRONT9](FRONT2-eight-faults-of-the-desk.md): eight faults of the claims desk (open)
- [LEDGE1](LEDGE1-an-appeal-makes-a-watch-forget-an-arrival.md): a claimant's appeal makes a watch forget an arrival, and pay at the deadline (open)
- [LEDGE2](LEDGE2-a-last-look-pays-a-loss-after-the-cover.md): a watch's last look pays a loss that began after the cover (open)
- [LEDGE3](LEDGE3-a-ruling-outlives-the-correction-of-its-date.md): a ruling outlives the correction of its date, so a closure is paid twice (open)
- [RAFT1](RAFT1-a-rescue-runs-a-sweep-again.md): a rescue runs a finished sweep again, and pays twice (open)
- [RAFT2](RAFT2-a-rescue-drops-an-appeal-unlisted.md): a rescue silently drops appeals on a sweep's or a watch's claims (open)
- [LEDGE4](LEDGE4-a-payer-takes-a-claim-off-the-adjusters-list.md): a payer takes an owed claim off the adjuster's list (open)
- [LEDGE5](LEDGE5-a-retry-after-a-keep-says-denied.md): after a keep, the retry of an owed loss now says `denied` (open)
- [RAFT3](RAFT3-a-rescue-redates-a-claim.md): a rescue changes the date of an acknowledged claim (open)
