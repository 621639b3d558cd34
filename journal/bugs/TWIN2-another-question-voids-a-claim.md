# TWIN2: a question on a short closure voided the true claim on a long one

**Found by** a tester of policies and appeals.

**How it showed.** A port closed for 60 hours, and five days later for 10. Once anyone had asked about the second day, each claim on the first was undetermined. No page had changed.

**Cause.** The later articles were remembered as opposing. Asked about the first day, a model rightly finds nothing in them. That was taken for a correction that had been removed, since both closures are one incident.

**Fix.** Under another prompt, a page that still has the question's words is missed only if it told of the report's own beginning, within the tolerance, or of its incident in answer to a question that named its dates. One that has only the words by which it was first sought is not missed.
Nor is one that has spoken only to a later edition's [own way of reading](EVID2-a-correction-binds-one-edition.md), which the payer wrote. The words for `page_moved` now cover a page that says less.

**Test.** `TestWhatAnsweredAnotherQuestionVoidsNoClaim`.

**Not taken.** Never to miss an unchanged page would pay a claimant who asks about a day that the report covers, and its correction does not.

**What failed.** To go by the beginning alone paid a claim on another day over a correction that had moved the date.

**The limits.** Each is a pair of worlds in which every page and every reply of the model is the same, so one row of that test shows both.

| row | one world | the other |
|---|---|---|
| a correction binds a claim on a day that it no longer covers | the article is a correction, and nothing is owed | it is on another berth, with the same words and beginning, and the claim is owed. It is undetermined, so `words` should name the subject |
| the payer asks for the latest closure | the article is on a second closure, and the first is owed | it is a correction that moved the beginning, and the model does not find it to bear on the day that is asked. That is paid |

**Cost.** A policy keeps each article's words, and not their mark.

**Since.** [The article's text](../what-a-policy-remembers.md) has taken the place of this fix. The model now compares such an article with the report, so neither row is a limit.
