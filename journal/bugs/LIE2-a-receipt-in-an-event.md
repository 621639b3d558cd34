# LIE2: `verify` showed a forged receipt inside an event as proved

**Found by** a tester of lying nodes.

**How it showed.** A node added a receipt to a true result, and `verify` exited 0.

**Cause.** A result's check leaves its receipt to the caller, and the check of events forgot it.

**Fix.** No event may have a receipt, and no result a side.

**Test.** `TestAnEventCarriesNothingUnprovedBesideAResult`.
