# LEAD3: a `primary` whose feed is on another domain is outvoted by the press

Found by a tester of untried leads. An authority said 31 hours through a feed service, and the press paid 55.

**Cause.** The primary was the feed's domain, which never speaks.

**Fix.** A primary feed whose articles are all on one other site speaks with those, and `primary` may name that site. Refusing such policies, as was proposed, would have stopped those that exist.

**Test.** `TestThePrimaryDecides`.
