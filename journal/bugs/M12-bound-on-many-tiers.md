# M12: a bound was awarded nothing on a policy with many tiers

**Found by** an independent review of contracts and money.

**How it showed.** On `flight_delay`, "more than 3 hours" was paid with six tiers, and was awarded 0 with seven or eight, with the note `across_threshold`.

**Cause.** Trying the award around every threshold ran out of its 4,000 steps, and that was reported as if the bound were too vague.

**Fix.** It has 12,000 steps. If it still runs out, or needs over 64 tries, the note is `not_worked_out`.

**Tests.** `TestABoundIsAwardedNothingOnAPolicyWithManyTiers` and `TestAnAwardThatCannotBeWorkedOutOverABoundSaysSo`.

**Cost.** The steps beyond 4,000 are charged to the ration for counting, for each different bound in a hearing.
