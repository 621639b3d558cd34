# OLD17: one long link is a payer's free veto, again and again

Found by a tester of the stated limits. A payer linked 20 kB on gardening, and voided a claim three times.

**Cause.** A page that the model refused left its site unheard.

**Fix.** A refused link is read in overlapping parts of 6 kB, which only object.

**Test.** `TestALinkThatIsTooLongForTheModelIsReadInParts`.

**Cost, and what is left.** An early figure in a long live blog objects. A part that is still refused pays nothing.
