# DUES1: a ruling with the loss's true day was cut short, and the loss was paid twice

**Found by** a tester of sums and outcomes.

**How it showed.** A claim was too early. The loss began later that day, more than the hours clause afterward. The adjuster ruled with the true day, validators then found the hour, and both were paid. So it went with a signed day, and with a day that the sites had announced ahead.

**Cause.** A ruled span ended when its claim was made, and a reported one when it was first seen. One end served both to choose the terms and to tell losses apart.

**Fix.** A finding now has two ends: see [two ends of a span](../two-ends-of-a-span.md). It is valued as before, and takes up its stated time, to the end of the day on which it was ruled or seen.

**Cost.** A second loss soon after a running day is `unresolved` until the first is dated better. That was already so if the first was claimed a day later. Entries that earlier rules made keep their short ends.

**Tests.** `TestALossThatIsRuledByItsDayIsNotPaidAgainByItsHour`, `TestALossThatIsAnnouncedByItsDayIsPaidOnce` and `TestARulingTakesAllOfTheDayThatValidatorsHaveConfirmed`.
