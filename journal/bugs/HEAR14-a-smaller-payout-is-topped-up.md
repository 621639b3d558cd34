# HEAR14: a short fault topped up a payout that a correction had lessened

A tester of hearings was paid for 50 hours, and claimed again while the corrections redirected to reports of 90. The rest was paid.

**Cause.** An article opposed only if its hearing paid nothing, or lowered an award.

**Fix.** Where a policy pays by the incident, every article that an award rested on opposes a larger one. A redirect is followed if its page has changed since.

**Test.** `TestACorrectionThatLessenedAPayoutIsNotPassedOver`.

**Cost.** A repeat of a paid claim can end undetermined, once most of its articles have gone.
