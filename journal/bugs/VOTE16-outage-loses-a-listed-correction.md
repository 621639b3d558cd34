# VOTE16: an outage during an appeal loses a listed correction, and the old payout stands

Found by a tester of votes and appeals. Listed corrections left their feeds while the models, or the pages, were down.

**Cause.** A seat that started again forgot what the feeds had listed.

**Fix.** Each judge keeps what an appeal's lists have shown it, and fetches that again as links.

**Test.** `TestWhatWasReadStaysKnown`.

**Cost, and what is left.** It is kept in memory, so a seat that restarts during the outage relies on the others.
