# LIAR2: liars and one slip make a payout final while its correction is down

**Found by** a tester of lying validators.

**How it showed.** Sites said 49, 47 and 49 hours, and the link to the third one's correction was down. Three liars of ten and one honest seat read the second as 49, so they had no need of the link. The claim was paid with no hold.

**Cause.** A hold was skipped if more seats did without it than could be liars. That allowed for no slip.

**Fix.** They must be more than liars and slips could be, which is the bar that the count itself uses.

**Test.** `TestLiarsAndASlipSkipNoHold`.

**Cost.** Liars who feign an unread link can make an appeal climb further.
