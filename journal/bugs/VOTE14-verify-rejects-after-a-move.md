# VOTE14: `verify` rejects a true, paid record after a move that changes `order`

Found by a tester of hearings.

- **Steps, expected, got:** A policy's template has `order: submission`. While a claim waits for its sites, move the policy to a version with `order: acceptance`. Ask a second claim, which is paid. Expected its export to verify. Got exit 5: "the network sealed a record that breaks its own rules: it was not accepted when its count passed".

**Cause.** The docket held a claim behind another edition's, and `verify` read only the claim's own `order`.

**Fix.** A move cannot change `order`. A policy that made one under rules 3 is not mended.

**Test.** `TestAMoveLeavesAloneWhatEditionsShare`.
