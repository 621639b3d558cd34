# DUES3: a later part with a vague figure was called denied or awarded, while earlier terms might owe more

**Found by** a tester of sums and outcomes.

**How it showed.** A closure of "more than 30 hours" began just after the cover ended, and a day after a paid one. It was `denied`. With the exact figure, a new claim brought 9,000.

**Cause.** A result shows the ruling with the greatest sure award. Nothing read the most that the other versions of the terms might award.

**Fix.** Once the claim is paid, each open ruling is tried at its most on a copy of the ledger. If that would pay more, the claim has the note `beginning_in_doubt`. The note `at_least` would say it better, but that belongs to the ruling that is shown, which `verify` counts again.

**Cost.** One more pass over the nearby losses, for a vague claim near a change of terms. No sum changes.

**Test.** `TestAVagueLaterPartIsUnresolvedWhileEarlierTermsMayOweMore`.
