# API7: after a move that drops `order: submission`, an honest export fails `verify`

Found by a tester of the API.

- **Steps:** A policy with `order: submission` has a claim that waits for its sites. Move the policy to a version without that order, and ask a second claim. Let both end, export them, and run `tallyhall verify`.
- **Expected:** both verify, or the move is refused.
- **Got:** the second exits 5: "the network sealed a record that breaks its own rules: it was not accepted when its count passed". An honest network is accused of breaking its rules.

**Cause.** The docket held a claim behind another edition's, and `verify` read only the claim's own `order`.

**Fix.** A move cannot change `order`. A policy that made one under rules 3 is not mended.

**Test.** `TestAMoveLeavesAloneWhatEditionsShare`.
