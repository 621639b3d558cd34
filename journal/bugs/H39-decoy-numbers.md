# H39: decoy numbers voided a clear claim whose award reads text

**How it showed.** Among 400, every honest seat agreed with a strike of 51.5 hours, and a strike pays over 50. Liars dragged the median down, and gave gales of just under 50, which pay from 48. The count was split, with 220 agreeing.

**Cause.** The search for the best supported answer went by numbers alone, and tried the texts on only one. More seats were near the liars' number than near any other, but no honest text fitted it. [H10](H10-a-text-brings-its-numbers.md) had foreseen this.

**Fix.** When texts cost an answer some of its support, the seats are divided by whether their texts fit it, and the search goes on without the smaller side (`Counter.sift`).
On a clear question the honest are the larger. One sifting so removes all the decoys that the award treats alike.

**Tests.** `TestACountIsNotVoidedByDecoysThatFitNoHonestText`, `TestDecoysUnderOtherTermsVoidNoClaim`, and a planted fault.

**Cost.** A search among such decoys rules on each different answer up to five more times. The price of a count allows for sixteen tries where it allowed for twelve.

**Left.** Three answers are tried, since every text with every answer would be 160,000 rulings. By reasoning, liars could still outlast that under an award that gives
four or more kinds of text different thresholds, all within one tolerance of the true number. That was not staged.
