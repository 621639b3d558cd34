# VOTE22: a vote names only 1 KiB of addresses, so an appeal misses retractions and pays

Found by a tester of votes and appeals. Of ten long addresses an appeal fetched seven, and missed retractions.

**Cause.** A vote had 1 kB for addresses.

**Fix.** It has 4 kB, which is 250 bytes for each of 16 sites.

**Test.** `TestWhatWasReadStaysKnown`.

**Cost, and what is left.** Liars' votes and a round's articles can be four times as large. Longer addresses on so many sites are still cut.
