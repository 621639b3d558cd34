# RULED2: five ways in which an appeal or a move got around a ruling

**Found by** an independent test of [adjusters](../adjusters.md). All five are fixed, and their tests are in `internal/hall/rulings_disputed_test.go`.

| how it showed | cause | fix |
|---|---|---|
| Both sides signed a day, and the adjuster ruled. The payer appealed, the same vague pages were read, and 1,000 became 0 | A report left the ruling only if it held all 50 hours of that day | It leaves the ruling if it meets that time, and is no narrower |
| A misdated ruling fell, since the loss had been too short. A ruling on an earlier claim then paid that loss | The verdict counted only at the adjuster's wrong date | It also counts at the date that the validators found |
| A claimant won its appeal against a denial, and the new answer was vague. Every ruling was then refused as refuted | Any verdict that awarded less than the ruling barred it | One that took nothing away bars no ruling that pays |
| After a `keep`, a ruling on a loss from before the move was `denied`, as outside the cover | A ruling is not asked again under the kept edition, as a claim is | It is refused, and the refusal names that edition |
| A payer named itself adjuster, though its policy had `appellants` | Only those who must consent were counted as claimants | Appellants count too |

**What is left.** A policy keeps eight verdicts for each edition, and merges the older ones. A merged verdict has only the dates of what fell, so the second fix does not reach it.
