# REDO4: with no ids, a deleted aftershock voided the shock beside which it had been listed

**Found by** a tester of the fixes to evidence.

**How it showed.** A 7.1 was claimed, and rolled off. Its aftershock was claimed with the same args, and then deleted. That claim's appeal left the 7.1 in a conflict.

**Cause.** Since [TWIN9](TWIN9-a-correction-gives-a-twins-beginning.md), two reports with no ids were one if they had the same subject, whatever had been seen beside the first.

**Fix.** A verdict keeps the marks of the row that fell. If the twin's seats saw that row beside its own at every source, the subject does not tie them.

**Test.** `TestSilenceUpholdsAShockThatWasSeenBesideTheOneThatFell`.

**The limit.** A row with no id that came, or was revised, after the shock was last read looks like the shock redated.
