# LEAD22: one application's policy gives a shared hearing the wrong zone, so another's claims are paid and denied wrongly

Found by a tester of open leads.

- **Steps, expected, got:** An insurer's template has `incident.zone` and a `max_age` of a minute. Its policies are in Pago Pago. Another application makes a policy in Kiritimati, on its own template with no `incident.zone`. It renews that into Pago Pago, moves it to the insurer's template, and asks first. The papers give only a day. The insurer's claims share that hearing, and get Kiritimati's day. Expected 0 on a policy that ended before the day, and 1,000 on one that covers it. Got 1,000, and `outside_cover`. Both are final. No appeal was tried.

**Cause.** A case took its zone from its first terms, and its subject from the current ones. A move let those differ.

**Fix.** Both come from the current terms, and such a move is refused. The first test used a date, whose subjects differed already, so it passed without the fix.

**Test.** `TestCasesWithOneSubjectHaveOneZone`.
