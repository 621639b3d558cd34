# H26: seats that found nothing gave the liars a new answer

**Found by** someone whom the record does not name.

**How it showed.** A sure answer of 90 minutes was appealed after its pages had gone. Liars were most of the draw, and gave 100 and 110. No honest seat found anything, and 100 took the old answer's place.

**Cause.** A seat that finds nothing stands for the old answer, and so it also agreed with any answer within the tolerance of that.

**Fix.** A count that does not uphold the old answer must pass without those seats.

**Tests.** `TestACountOfSilenceGivesNoNewAnswer`, the kernel's oracle, and a planted fault.

**Cost.** Such an appeal calls more seats.
