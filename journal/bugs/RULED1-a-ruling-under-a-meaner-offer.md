# RULED1: a ruling paid only a meaner edition's award for an earlier loss

**Fixed. Found by** an independent test of [adjusters](../adjusters.md).

**How it showed.** A strike began on day 25, and the policy would pay 1,000 for it. On day 30 the payer offered an edition that pays 1, which needs no consent.
On day 70 the holder claimed, and the sites were down. The adjuster ruled that the strike began on day 25. The ruling was paid 1, though 999 more were owed.

**Cause.** A ruling was judged under its claim's edition alone. Nor could the holder have it judged under the old edition, unless the payer signed a date.
A ruled loss counts for all the time up to its claim, and the old edition had no cover for the part of that time after the move.

**Fix.** The adjuster's own date now says which editions may judge the loss, as the date that validators find does.

- An edition that an offer ended judges such a ruling as if the offer had not been made. The loss still counts for all its time, so it is never paid beside the true claim.
- If that edition asks the same question of the same sources, the ruling is judged under whichever edition gives more. The strike above is paid 1,000, in one result.
- If it asks anything else, the network asks the claim under that edition. If that question ends unresolved, the adjuster rules on it too, and it is paid the difference. No date need be signed.
- A ruling whose claim is asked again in that way is `unresolved`, with the note `beginning_in_doubt`. The first version of this fix called it `denied` or `awarded`, while the old edition might still owe 1,000. The validators' own results did that too: see [OFFER1](OFFER1-denied-while-an-earlier-edition-owes.md).
- A ruling with no date, such as "there was no strike", counts as one about all of its claim's time. So it does not close an earlier edition that asks another question.
- If validators replace a ruling in an appeal, or the claimant appeals one, the claim is asked under the policy's other editions too.

An earlier stopgap left every ruling on a loss from before an offer `unresolved`, with the note `beginning_in_doubt`. It has been deleted. [The page on adjusters](../adjusters.md#which-edition-judges-a-ruled-loss) has the options that were weighed.

**The price.** Say that the strike truly began on day 50, and the adjuster wrongly dates it on day 25. It is then paid the old edition's 1,000, and not 1.
With the sites down, that looks just the same as the story above, so no rule can pay both rightly. The payer can appeal, and a date that validators have found or both sides have signed binds the adjuster.

A ruling after a change of sources stays `unresolved` even if it was paid all that either edition could give, and it stays on the adjuster's list. The old sources might report other facts, so the books cannot tell that nothing more is owed.

**What has not changed.** An amendment is no offer, even if it is sent as a move. A ruling with no signed date still gets the least of the terms in its time, and is left `unresolved` if that is less. One across a `keep` is still refused.

**Tests.** `TestARulingUnderAMeanerOfferBringsWhatTheEarlierEditionOwes` and the others in `internal/hall/rulings_offered_test.go`, and the hindsight rules `offered` and `misdated` in `internal/accounts`.
