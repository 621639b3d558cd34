# SUM5: with an aggregate deductible and a raised limit, claims out of order total less

Found by `TestHindsight`. **It is open.**

**How it shows.** The deductible and the limit are 400. A loss of 800 comes, the limit is raised, and another 800 comes. In order they are paid 400 and 800. If the second is claimed first, each is paid 400.

**Cause.** The deductible falls on the first claim to be settled. In order it falls on a loss whose limit would have withheld as much anyway.

**A cure, not tried.** Let a later incident claim back what `settle.pay` kept, as far as an earlier one's limit withholds. The earlier one must then be owed that much less, or the deductible would be borne by neither. `settle.pay` is any expression, so that sum has to come from running it again.

**Test.** `TestADeductibleAndARaisedLimitPayNoLessOutOfOrder`, which is expected to fail.
