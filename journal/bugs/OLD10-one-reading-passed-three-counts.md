# OLD10: one misreading passed all three of a watch's counts

Partly fixed.

**Found by** a tester of the known bugs. Seven models misread a page three times in ten, and a line of it changed every five seconds. Watches paid 4 of 12 policies in a minute, though none was owed.

**Cause.** A seat remembers what its model made of a text, so the check, the sure check and the claim were one roll of the dice. A test showed that a small network skipped the sure check too, since any count there may be sure.

**Fix.** Sure checks have a reading of their own, and claims another, and neither shares a hearing of another kind. Only a sure check changes a finding. Each reading is still remembered for the day: a fresh one for every hearing would let one remembered slip roll the dice at every turn.

**Test.** `TestNoOneReadingPassesTwoOfAWatchsCounts`, in `internal/hall`. With the script's dice rolled for each reading, rules 3 paid 4 of 12 policies in 66 s, and these rules none in 201 s. Each was run once.

**What is left.** The script as it stands has a model misread a text in the same way every time, and still pays 4 of 12. Five of seven then give the wrong figure in all three counts, just as they would after a true correction. Asking for more counts after many checks that said no was not tried: it would lose true reports that are brief.

**Cost.** Two more readings for each piece of news, and one more hearing before a small network's claims.
