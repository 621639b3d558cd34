# OLD15: a plain renewal left days on which no loss was paid

Found by a tester of the documented limits.

**How it showed.** A loss was known only by the day of a renewal on the same terms. Its claim ended undetermined.

**Cause.** A span had to lie within one period, whether or not anything turned on that.

**Fix.** The payment is worked out under each version in the span, and the least is paid. It is charged to the first, as an incident that is dated by the day is. A claim that gives the hour moves the charge.

**Test.** `TestALossOnTheDayOfARenewalIsPaidWithinBothLimits`.

**What failed.** At first a repeated claim was paid the lower limit again, since that limit had not been charged. Each version is now tried as if it had borne all that the incident was paid.

**Rejected.** Charging both periods would deny a later loss its cover in one of them, for certain.
