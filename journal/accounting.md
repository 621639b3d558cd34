# What became of each known fault

A review of 249af7a7 listed 70 faults. It reopened 20 stated limits, which are R1 to R20 here, and found 38 places where one document weakened another's promise, W1 to W38.
This table accounts for each. It comes from reading the bugs' pages, the documents and parts of the code, and its verdicts are model-labelled. The bugs' scripts were not run again for it.

- **Fixed** links to the bug's page, which names its test.
- **Open** gives the id in the [known issues](../README.md#known-issues).
- **Limit** gives the proof, or links to it.
- **Mended** means that a document was wrong, and the code was right.
- **Set aside** is a feature or speed work that [waits](set-aside.md).

| row | what | state | where |
|---|---|---|---|
| 1 | An appeal's link is down for three days, or gives 404 | Fixed, and a limit | [OLD5](bugs/OLD5-short-404-in-an-appeal.md), [HEAR1](bugs/HEAR1-an-invented-link-hid-a-correction.md), [HEAR8](bugs/HEAR8-one-side-used-up-the-hold.md). After three days it looks invented: [E4](bugs/E4-links-down.md) |
| 2 | A page that was read gives 404 in an appeal | Fixed, and a limit | [OLD5](bugs/OLD5-short-404-in-an-appeal.md), [RUN3](bugs/RUN3-a-404-at-the-end-of-an-outage.md). After a whole patience it looks deleted: [E23](bugs/E23-appeals-voided.md) |
| 3 | A first hearing takes a 404 for silence at once | Fixed | [OLD6](bugs/OLD6-short-404-at-first.md), [OLD16](bugs/OLD16-short-404-closes-a-market.md), [HEAR13](bugs/HEAR13-a-404-near-the-threshold.md), [CURE2](bugs/CURE2-an-old-article-voids-a-new-loss.md) |
| 4 | A report is withdrawn without a word | Limit | It looks like an expired page: [H53](bugs/H53-one-silent-site-overturns.md) |
| 5 | Words that a style hides are paid on | Fixed | [OLD3](bugs/OLD3-hidden-page-is-paid.md), [OLD4](bugs/OLD4-forbidden-sheet-pays.md) |
| 6 | A reader's post in the paper's own markup | Limit | The bytes are the same: [E14](bugs/E14-reader.md) |
| 7 | A first page with no sign of a next; a renamed `optional` member | Limit | The bytes are those of sound data: [E89](bugs/E89-a-first-page.md), [E50](bugs/E50-a-filter-that-cannot-match.md) |
| 8 | A report or a correction is not fetched | Fixed, and a limit | [OLD7](bugs/OLD7-correction-in-plain-view.md), [VOTE16](bugs/VOTE16-outage-loses-a-listed-correction.md). A title with no hint looks like other news: [E71](bugs/E71-a-sitemap-of-numbers.md) |
| 9 | A stated time is believed | Limit | A report that is redated everywhere has the bytes of a new one |
| 10 | A PDF draws a figure from rules | Limit | It has the bytes of a table: [E78](bugs/E78-what-a-pdf-shows-beside-its-text.md) |
| 11 | A false quorum, a shared mistake or a planted order | Limit | Validators have [nothing else to go by](a-false-quorum.md) |
| 12 | The odds in small networks | Limit | [H11](bugs/H11-risk-spent-again.md). A template that asks for less risk is still taken, and told what the network reaches |
| 13 | Liars pass a wrong "no" one time in a hundred | Fixed, and a limit | [KNOWN13](bugs/KNOWN13-an-ordinary-count-closes-a-market.md), where it closes a market. Any other can be claimed again, and is within promise 7 |
| 14 | A watch misses a brief incident, pays by luck, or follows one edition | Fixed, a limit, and open | [OLD10](bugs/OLD10-one-reading-passed-three-counts.md), [OWE6](bugs/OWE6-keep-blinded-a-watch.md), [SUM8](bugs/SUM8-a-watch-gets-less-than-claims-by-hand.md). Nobody looks between two checks. Checks read earlier sources too: [MEM3](bugs/MEM3-a-watch-reads-one-edition.md). Open: LEFT7 and LEFT9 |
| 15 | A judged file is swapped | Fixed, and a limit | [OLD11](bugs/OLD11-swapped-work-wins.md), which also shows why it takes a pin |
| 16 | Close calls, and 60% who lie or misread | Limit | The votes are those of a true answer: [H60](bugs/H60-an-appeal-kept-an-old-figure.md) |
| 17 | Liars move a number or invent a passage; an old text stays | Limit | No money turns on them: [H62](bugs/H62-a-few-sites-corrected-an-answer.md) |
| 18 | One lying node loses a statement | Limit | No honest node saw it: [D7](bugs/D7-acknowledged-statement-lost.md) |
| 19 | Over two thirds lose their disks | Limit | No copy is left: [X9](bugs/X9-served-block-given-up.md) |
| 20 | Events that over two thirds lack | Limit | [ST-29](bugs/ST-29-liar-excused-beside-a-slow-donor.md) |
| 21 | An honest key signs twice | Limit | [ST-7](bugs/ST-7-old-image.md), [ST-28](bugs/ST-28-twin-votes-beside-the-older.md), [ST-40](bugs/ST-40-backup-from-before-joining.md) |
| 22 | An upgrade forgets refusals, and shows no old votes | Fixed in part | [OLD23](bugs/OLD23-refusal-is-forgotten-in-an-upgrade.md). Records of rules 3 show their votes, and older ones keep them encoded. The archive is set aside |
| 23 | Links that models refuse void a claim | Fixed, and a limit | [OLD17](bugs/OLD17-long-link-is-a-veto.md). A page that is refused for its content may be a correction: [E88](bugs/E88-a-link-that-the-model-rejects.md) |
| 24 | A link that half can load | Fixed, and a limit | [OLD18](bugs/OLD18-half-loaded-link-voids.md). If that lasts the whole hold: [X18](bugs/X18-a-link-that-only-some-can-read.md) |
| 25 | A payer keeps its holder out | Fixed, and open | [OLD20](bugs/OLD20-payer-has-sites-put-off.md). And [OLD29](bugs/OLD29-a-holder-waits-behind-junk.md). Open: M10, for a payer that goes on asking, or a very busy machine |
| 26 | Clients all but stop a small node | Fixed in part, and open | [V31](bugs/V31-clients-went-ahead-of-the-log.md): its links now last, and a door that heeds the processor failed |
| 27 | A party or a third holds up a contract | Limit | Each looks like a real outage: [E4](bugs/E4-links-down.md), [V18](bugs/V18-a-site-passed-for-a-line.md) |
| 28 | An outage outlasts the patience | Limit | The site may say either, and every question must end |
| 29 | An appeal meets a passing conflict, another incident or one dissent | Fixed, and open | [OLD19](bugs/OLD19-a-passing-conflict.md), [OLD12](bugs/OLD12-a-payer-waits-for-the-feed.md). For prose: [H50](bugs/H50-a-later-incident-overturns.md). For one dissent: [H53](bugs/H53-one-silent-site-overturns.md). Open: LEFT6 |
| 30 | A day or a span at an edge pays nothing | Fixed, and a limit | [OLD13](bugs/OLD13-cancel-on-the-day.md), [OLD14](bugs/OLD14-limit-change-voids.md), [OLD15](bugs/OLD15-renewal-leaves-a-hole.md), [SUM7](bugs/SUM7-a-lesser-loss-voided-a-greater.md), [OWE10](bugs/OWE10-keep-cuts-a-day.md). At an edge that was fixed before the loss: [M58](bugs/M58-a-date-is-midnight-in-utc.md) |
| 31 | An undetermined claim is a dead end | Set aside | Retries and the adjuster |
| 32 | Clear claims are voided in small networks | Limit | [H11](bugs/H11-risk-spent-again.md) |
| 33 | A stranger's figure, or two in no order, stop an answer | Limit | [READ30](bugs/READ30-a-body-after-an-introduction.md). Each [may be the correction](own-text-and-the-rest.md) |
| 34 | Rounds run out, or a claim is unclear | Limit | [X17](bugs/X17-links-come-back-late.md), [N17](bugs/N17-changes-strand-an-appeal.md), [H4](bugs/H4-made-up-no.md) |
| 35 | A burst ends late | Fixed, and open | [V1](bugs/V1-no-door.md#how-it-ended). Open: V1 |
| 36 | A third lose their disks or reboot | Limit | Each looks like an old image: [ST-62](bugs/ST-62-a-founder-that-starts-late.md) |
| 37 | Wrong clocks, withheld shares, or one operator | Limit | [ST-5](bugs/ST-5-wrong-clock.md), [H54](bugs/H54-one-family-alone.md). Each halt takes a third or more |
| 38 | Logging out clears the witness | Fixed, and a limit | [KNOWN38](bugs/KNOWN38-a-logout-cleared-the-witness.md) |
| 39 | A suspended application spoils an upgrade | Fixed, and open | From rules 4 on: [OLD22](bugs/OLD22-one-application-spoils-every-stop.md). Open for released programs: OLD22 |
| 40 | Slow appeals, late signers and absent seats hold claims | Limit | Each looks like an outage, and has a bound: [H38](bugs/H38-liars-answer-before-the-honest.md). The run of 284 s was not examined |
| 41 | Loads and runs that did not finish on a busy machine | Slow, and no hang | [Run again, starved, to their ends](bugs/KNOWN41-runs-that-did-not-finish.md). A starved payout still has ordinary claims refused |
| 42 | An `EventSource` stops for good | Fixed | [OLD25](bugs/OLD25-eventsource-stops-for-good.md) |
| 43 | Disks grow without end | Set aside | The archive. The cost of a flipped bit and of a lying donor was not examined |
| 44 | A revoked token reads | Fixed | [LOG6](bugs/LOG6-a-revoked-token-reads.md), [RUN2](bugs/RUN2-a-cut-off-node-went-on-sending.md) |
| 45 | A past set forges proofs | Limit | It takes [over a third of one epoch](../docs/OPERATING.md#what-a-past-set-could-still-do) |
| 46 | Floods from many addresses, and replays | Fixed, and a limit | [KNOWN46](bugs/KNOWN46-a-replay-held-up-retries.md) |
| 47 | Censors keep an appeal out | Fixed, and a limit | [KNOWN69](bugs/KNOWN69-the-default-window-was-too-short.md). At a window's very end: [H44](bugs/H44-censors-at-a-windows-end.md) |
| 48 | Junk, hostile pages and costs with no ration | Fixed, and a limit | [KNOWN48](bugs/KNOWN48-costs-with-no-ration.md), [API5](bugs/API5-page-keeps-parsers-for-ever.md), [LIE1](bugs/LIE1-style-sheets-fill-the-memory.md) |
| 49 | Lists have no proof, and a reply can be huge | Fixed, and a limit | [KNOWN49](bugs/KNOWN49-one-bound-for-every-reply.md). A status in a list takes over a third of the nodes, but one can cut a list short |
| 50 | What validators, watchers and strangers can learn | Fixed, and open | [OLD24](bugs/OLD24-a-watcher-saw-a-rivals-checks.md). Validators must read what they judge. Names and holders' lists were not examined |
| 51 | Liars move a bill, and a cap is soft | Limit | [Only a validator knows its tokens](counting-tokens.md). A hard cap would shut claims out |
| 52 | Late seats copy, and hints show | Limit | A seat that copies is faulty, so harm takes over a third |
| 53 | No audit, and seals are not signed in constant time | Fixed in part | [KNOWN53](bugs/KNOWN53-signing-took-a-time-that-followed-the-key.md). There has been [no audit](../docs/LIMITS.md#not-tried) |
| 54 | Missed targets at 400 | Set aside | Speed: [PERFORMANCE.md](../docs/PERFORMANCE.md#the-targets) |
| 55 | Scenarios miss their limits | Open | H57, H41 |
| 56 | Promise 4 is weaker than was asked; one source can decide; stale overviews | Limit | [H60](bugs/H60-an-appeal-kept-an-old-figure.md). A template must choose such a source. Stale history was not examined |
| 57 | `verify` refuses events | Fixed | [OLD26](bugs/OLD26-verify-refuses-events.md) |
| 58 | The desk misleads | Fixed in part | [KNOWN58](bugs/KNOWN58-the-desk-misled.md). A zone for exports is set aside |
| 59 | A byte-order mark, `math`, a git URL, a second secret, two metrics | Fixed in part | [KNOWN59](bugs/KNOWN59-a-byte-order-mark.md), [PAY21](bugs/PAY21-an-unknown-function-blames-math.md). The last two are set aside |
| 60 | 409 after an erasure; a 429's reach; a fixed deadline; no event for a proposal | Limit | [D21](bugs/D21-keys-across-tokens.md), [E21](bugs/E21-retry-after-holds-all.md), [M9](bugs/M9-terms-changed-midway.md). The event is a feature that nobody has built |
| 61 | The test of charged memory fails by chance | Fixed | [CI1](bugs/CI1-the-books-kept-their-largest-batch.md) |
| 62 | Tests time out under load | Not examined | [CI2](bugs/CI2-two-tests-failed-on-a-busy-machine.md) and [CI3](bugs/CI3-the-log-stood-still-with-no-teller.md) mend some such tests. Those that this row named were not traced |
| 63 | The test of the wronged is slow, and misses a limit | Open | H41. Its time and memory were not examined |
| 64 | `catastrophe` at 400 reported violations | Not examined | The lab's late shard is mended, but it has not run at 400 since |
| 65 | Failed outside checks, and rows with no case | Fixed in part | `P8.uncited` now has cases. Seed 221607 failed again, and 685034 has had no whole new run: see [the runs](outside-checks.md) |
| 66 | A flood's 429s; refusals in a rejoin; a trial rule's violations | Fixed in part | [API2](bugs/API2-flood-shuts-others-out.md). The other two were not examined |
| 67 | A corrected shock is paid | Fixed | [OLD1](bugs/OLD1-corrected-shock-is-paid.md) |
| 68 | Signs of a next page go unseen | Fixed | [READ7](bugs/READ7-first-page-with-a-nested-sign.md), [PAGE6](bugs/PAGE6-page-one-of-three-is-the-data.md) |
| 69 | The default window is 5 s | Fixed | [KNOWN69](bugs/KNOWN69-the-default-window-was-too-short.md) |
| 70 | A holder's key cannot be replaced | Fixed, and a limit | [KNOWN70](bugs/KNOWN70-a-holders-key-is-for-good.md), which also shows why a lost key cannot be |
| R1 | A corrected shock is paid | Fixed | [OLD1](bugs/OLD1-corrected-shock-is-paid.md) |
| R2 | A first page is taken as whole | Fixed, and a limit | [READ7](bugs/READ7-first-page-with-a-nested-sign.md), [PAGE6](bugs/PAGE6-page-one-of-three-is-the-data.md). With no sign at all: row 7 |
| R3 | A page that is hidden whole | Fixed | [OLD3](bugs/OLD3-hidden-page-is-paid.md) |
| R4 | A sheet that `robots.txt` forbids | Fixed | [OLD4](bugs/OLD4-forbidden-sheet-pays.md) |
| R5 | Half a minute of 404 hides a correction | Fixed | [OLD5](bugs/OLD5-short-404-in-an-appeal.md), [OLD6](bugs/OLD6-short-404-at-first.md), [CURE2](bugs/CURE2-an-old-article-voids-a-new-loss.md) |
| R6 | A correction in plain view | Fixed | [OLD7](bugs/OLD7-correction-in-plain-view.md) |
| R7 | A payer voids a payout by when it appeals | Fixed, and open | [OLD12](bugs/OLD12-a-payer-waits-for-the-feed.md). A row that nobody saw beside the report may be that report, revised, which is a limit. Open: LEFT6 |
| R8 | A payer cancels on the day of a loss | Fixed | [OLD13](bugs/OLD13-cancel-on-the-day.md) |
| R9 | A span across a change of limit | Fixed | [OLD14](bugs/OLD14-limit-change-voids.md) |
| R10 | A wrong "no", and the default window | Fixed | [KNOWN69](bugs/KNOWN69-the-default-window-was-too-short.md), [KNOWN13](bugs/KNOWN13-an-ordinary-count-closes-a-market.md) |
| R11 | The window is shorter than the margin against censors | Fixed | [KNOWN69](bugs/KNOWN69-the-default-window-was-too-short.md). Founders can still choose a short one |
| R12 | A revoked key reads | Fixed | [LOG6](bugs/LOG6-a-revoked-token-reads.md) |
| R13 | Sites conflict for a moment | Fixed, and a limit | [OLD19](bugs/OLD19-a-passing-conflict.md). No wait outlasts every conflict |
| R14 | A watch pays by luck | Fixed, and a limit | [OLD10](bugs/OLD10-one-reading-passed-three-counts.md) |
| R15 | A spoilt stop, and a forgotten refusal | Fixed, and open | [OLD22](bugs/OLD22-one-application-spoils-every-stop.md), [OLD23](bugs/OLD23-refusal-is-forgotten-in-an-upgrade.md). Open for released programs: OLD22 |
| R16 | A watcher sees a rival | Fixed, and open | [OLD24](bugs/OLD24-a-watcher-saw-a-rivals-checks.md). A bill that is shared shows that it is |
| R17 | A holder's key | Fixed | [KNOWN70](bugs/KNOWN70-a-holders-key-is-for-good.md) |
| R18 | A reply of 900 MB | Fixed, and a limit | [KNOWN49](bugs/KNOWN49-one-bound-for-every-reply.md). A true record can be that large |
| R19 | PDFs, refused reasons, replays and constant time | Fixed | [KNOWN46](bugs/KNOWN46-a-replay-held-up-retries.md), [KNOWN48](bugs/KNOWN48-costs-with-no-ration.md), [KNOWN53](bugs/KNOWN53-signing-took-a-time-that-followed-the-key.md). A PDF is killed after 30 s |
| R20 | Disks grow without end | Set aside | The archive |
| W1 | A final result stands, but a recovery can undo it | Limit | [X9](bugs/X9-served-block-given-up.md). The README and the promises' assumptions now say so. [SDK10](bugs/SDK10-lost-proofs.md) keeps it from passing for paid |
| W2 | Nothing acknowledged is lost, but a recovery can lose it | Limit | As W1 |
| W3 | Whether that takes over two thirds | Mended | It does. OPERATING.md had no bound |
| W4 | Liars cannot outvote the honest, but 40% of those suffice | Limit | A higher bar lets a third stop every claim: [H60](bugs/H60-an-appeal-kept-an-old-figure.md) |
| W5 | No source decides alone, but `primary` does | Mended | Only if the template asks for it. ARCHITECTURE.md says so |
| W6 | No cheater is paid, but small networks and watches may | Fixed, and a limit | [OLD10](bugs/OLD10-one-reading-passed-three-counts.md), [H11](bugs/H11-risk-spent-again.md) |
| W7 | No valid claim is stopped, but links and small networks can | Fixed, and a limit | Rows 23 and 32 |
| W8 | No fault keeps an appeal unheard, but a dead link does | Fixed, and a limit | Rows 1 and 2. Promise 8 now states both |
| W9 | An unread link never ends an answer | Fixed, and a limit | Row 24. PROTOCOL.md states the exception |
| W10 | The causes of "undetermined" | Mended | Promise 8 has all five. A liar's "I lack the link" looks like the truth, and [HEAR16](bugs/HEAR16-one-liar-blamed-a-link.md) bounds it |
| W11 | Each wait has an end, but a quarantine has none | Limit | It takes over two thirds to order one. For queues: [V18](bugs/V18-a-site-passed-for-a-line.md) |
| W12 | Appeals are taken, but for the allowance, censors and 5 s | Fixed, and a limit | Row 47. The 429 past the `allowance` falls only on whoever lost the appeals: [W12](bugs/W12-an-appeal-past-the-allowance.md) |
| W13 | Later claims are not stuck, but a link holds them | Limit | They are heard meanwhile. Promise 3 makes them wait to be final |
| W14 | Votes are secret, but hints and late seats show | Limit | Row 52 |
| W15 | A status never goes backward, among honest nodes | Limit | A liar can say anything, so the SDKs [ask for a proof](proving-what-is-open.md). History and paging were not examined |
| W16 | Proofs are checked, but not with no key or one node | Limit | No proof can be checked with no key. The desk's first trust was not examined |
| W17 | After 400 to 422 nothing changes, with exceptions | Fixed, and a limit | [LOG1](bugs/LOG1-a-422-is-not-for-good.md). A proxy's 400 looks like a node's, and a webhook's 409 speaks for one copy |
| W18 | A key names one question, but can get 409 | Limit | [D21](bugs/D21-keys-across-tokens.md) |
| W19 | A token is revoked at once | Fixed | Row 44 |
| W20 | Three keep a text, and erase it | Limit | [D7](bugs/D7-acknowledged-statement-lost.md). Nobody can force another to forget |
| W21 | A changed export fails, but some of it is the network's word | Mended | Both hold, since the seal covers what is not recomputed. API.md now speaks of older records |
| W22 | An incident pays once, within a limit | Fixed, and a limit | [PAY10](bugs/PAY10-a-payment-escapes-the-limit.md), [SUM5](bugs/SUM5-a-deductible-falls-on-the-first-claim.md). A final payment cannot be taken back, and a period never passes its highest limit. [The ledger](one-sum.md) has mended CASH12, DEBT8 and LEFT3 |
| W23 | A covered incident is paid, but a bare day may not be | Fixed, and a limit | Row 30 |
| W24 | A watched policy needs no claims | Fixed, a limit, and open | [SUM8](bugs/SUM8-a-watch-gets-less-than-claims-by-hand.md). Nobody looks between checks. A payer can still pause its watches, which was not examined. Open: LIFE7, and row 14 |
| W25 | A payer cannot shut its claimant out | Fixed, and open | Row 25 |
| W26 | A payer cannot move away from a loss | Fixed in part | [PAY9](bugs/PAY9-a-move-poisons-the-state.md), [PAY15](bugs/PAY15-a-move-holds-a-loss-for-months.md), [SUM1](bugs/SUM1-a-look-back-came-too-late.md), [SUM9](bugs/SUM9-a-kept-loss-is-outside-cover.md). For watches, see row 14. With no `incident`, nothing dates a loss |
| W27 | A change or a load is all or none, for one request | Fixed in part | [PAY6](bugs/PAY6-amend-by-filter-skips-silently.md) and [PAY7](bugs/PAY7-filters-cannot-be-run-again.md) make it safe to run again. One change across requests was not tried |
| W28 | Events are kept, and come at least once | Limit | [ST-29](bugs/ST-29-liar-excused-beside-a-slow-donor.md). A webhook that is newer than the backup was on the lost disk alone |
| W29 | A reboot of a third can need `vouch` | Limit | Row 36. MONITORING.md now says so |
| W30 | Two thirds suffice, but seals and changes can need more | Limit | Row 37. The five sixths for a change were not examined |
| W31 | An upgrade keeps policies, but some need a move | Fixed in part | [OPS1](bugs/OPS1-an-appeal-under-a-refused-template.md), [LEAD1](bugs/LEAD1-a-payer-moved-away-alone.md), [LEAD15](bugs/LEAD15-an-upgrade-forgot-what-was-paid.md). A template that the rules now refuse still needs a move, and nothing shows that it must |
| W32 | A bill is exact, but liars move it | Limit | Row 51. The changelog speaks only of rounding |
| W33 | The targets of speed | Open | V31, H57, and row 54 |
| W34 | Whose claims are in your lists | Mended | API.md holds. The OpenAPI document and the Python README were wrong |
| W35 | 100 checks a second, or up to 500 | Mended | POLICIES.md holds. The OpenAPI document was wrong |
| W36 | A template of 64 KiB, or 32 | Fixed | [W36](bugs/W36-two-sizes-for-a-template.md) |
| W37 | Which id to store | Mended | A result's `seq`. The OpenAPI document was wrong |
| W38 | What exit code 7 means | Mended | API.md holds. EXPLORER.md was too narrow |
| DUE5 | A later find: an offered award that splits off into another incident | Not examined | [DUE5](bugs/DUE5-a-retake-lost-the-standby.md) leaves that case untested |
