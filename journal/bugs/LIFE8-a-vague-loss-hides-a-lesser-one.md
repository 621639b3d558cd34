# LIFE8: a vaguely dated loss hides a lesser one from a watch

**Open. Found by** the rule `watch_in_full`, which 19 of 600 lives with vague spans break. Two of those were shrunk, and both have this cause.

**How it shows.** A source gives only its greatest loss, and gives no date for it, so it pays nothing. A lesser loss, which is dated, begins an hour later. The watch never claims that one. A claim by hand that asks about its hour is paid 600.

**Cause.** The watch cuts time at the losses that it knows. It does not know where in its span the greater loss began, so each stretch that it asks about holds both, or neither.

**What was tried.** Nothing. A cure would halve the stretch until the two part, at the cost of many claims. Until then, claim the lesser loss by hand.

**Test.** `TestAWatchFindsALossWithinTheSpanOfAGreaterUndatedOne` is expected to fail. `TestHindsightWithVagueSpans` leaves out the rules on watches until it passes.
