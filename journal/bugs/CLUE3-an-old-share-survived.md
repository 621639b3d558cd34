# CLUE3: a leaver said that its shares were destroyed, and kept one

**Found by** a review of the code, and then shown by a tester.

**How it showed.** A share whose file had the mode 0640 stayed on the disk of a validator that had been removed. The node said that it had destroyed its shares.

**Cause.** `ForgetShares` destroyed only the files that it could read and show to be old. It skipped one that was open to others, damaged, or in a folder of its own.

**Fix.** The test is turned round. A validator that stays spares a share only if it is the present one, or is read as a later one. It mends the mode first, and returns an error if the disk refuses the read. A leaver destroys every file with a share's name unread. The node and `doctor` also say why a share cannot be read, where they called it missing.

**Cost.** A node stops at a change of validators if its disk cannot read an old share. A damaged share for a later change is destroyed too, and `change join` makes it again.

**Test.** `TestAnOldShareIsDestroyedWhateverStateItsFileIsIn`.
