# OLD10: one misreading passed all three of a watch's counts

**Found by** a tester of the known bugs. Seven models misread a page three times in ten, and a line of it changed every five seconds. Watches paid 4 of 12 policies in a minute, though none was owed.

**Cause.** A seat remembers what its model made of a text, so the check, the sure check and the claim were one roll of the dice. A test showed that a small network skipped the sure check too, since any count there may be sure.

**Fix.** Sure checks have a reading of their own, and claims another, and neither shares a hearing of another kind. Only a sure check changes a finding. Each reading is still remembered for the day: a fresh one for every hearing would let one remembered slip roll the dice at every turn.

**Test.** `TestNoOneReadingPassesTwoOfAWatchsCounts`, in `internal/hall`. With the script's dice rolled for each reading, rules 3 paid 4 of 12 policies in 66 s, and these rules none in 201 s. Each was run once.

**What is left is a limit.** The first script has a model misread a text in the same way every time, and still pays 4 of 12. Each text that paid had 45 to 61 model calls, where it had 15: five seats or more read three pages three times.
So five of seven validators gave the wrong figure in every count, and the promise allows for two. In another world the page gave that figure for five seconds, and the other two misread it. The log holds the same votes in both, and there the payment is owed.
More counts on that text would change nothing, and counts that wait for the next text would lose every true report that is brief.

A second claim on one text does use the first claim's reading, on purpose. It can only repeat that count's answer, so every payment of a finding still rests on readings that were made apart.

**Cost.** Two more readings for each piece of news, and one more hearing before a small network's claims.
