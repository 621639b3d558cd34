# VOTE2: a feed service that is down for ten seconds closes a market as No

Found by a tester of votes and appeals. Two papers' feeds were at one service, which gave 503 for ten seconds. The market closed as No.

**Cause.** A failed list counted only against sites that had a link, so the papers behind it were silent.

**Fix.** While such a list fails, a site with no source of its own is unheard.

**Test.** `TestSilenceMustBeShown`.

**Cost, and what is left.** More questions wait.
