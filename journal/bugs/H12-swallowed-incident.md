# H12: a second incident was denied well outside the tolerance

**Found by** an independent review of the kernel.

**How it showed.** With outages at hours 0, 23 and 34, on a policy that counts 24 hours as one, the third was `already_paid`.

**Cause.** An event took in whatever began within twice the tolerance of any beginning that it had settled, even one that had paid nothing.

**Fix.** It takes in only what is within one tolerance of such a beginning, and nothing more than one tolerance beyond its hours. POLICIES.md now says so.

**Tests.** `TestASecondIncidentIsDeniedWellOutsideTheTolerance` and `TestOutagesThirtyFourHoursApartArePaidAsOne`.

**Left.** Two incidents that begin within one tolerance of each other, on either side of the edge, are paid as one. The template itself says that those beginnings cannot be told apart.
