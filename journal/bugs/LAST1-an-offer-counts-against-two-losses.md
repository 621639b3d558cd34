# LAST1: one offered payment counts against two separate losses

Found by a tester of the fixes to holds and offers. It is open.

- **Kind:** wrong answer (underpaid)
- **Takes:** a hostile payer, or an offered source that gives only a day
- **Promise:** L1, L7. drawing.go: "each sum counts against one true loss".
- **Steps:** incidents are within 96 hours.
  1. The payer moves to its own site, and claims 800 there, dated only as yesterday. It is paid.
  2. The holder claims 800 under edition 1, begun 80 hours before that day. It gets 0.
  3. A second loss of 800 begins after the move, 118 hours after the first. The holder claims it under edition 2.
- **Expected:** 1,600 in all. **Got:** 800. Both true losses are final as `already_paid`.
- **Scope:** edition 1 pays the second loss if its source reports it on the day that both editions share. Here it does not report it.
- **Cause:** accounts/drawing.go. `lend` keeps a copy of the lent money in the offered event. So does `draw` after `handOver`. The copy is meant for offered claims. But `overlooks` is false for a loss after the move under the newest edition, so that claim meets the copy too.
- **A cure, not yet tried:** keep the copy apart, and count it only where `onlyOffers`.
- **Test:** `scripts/check-bugs LAST1`, which is expected to fail.
