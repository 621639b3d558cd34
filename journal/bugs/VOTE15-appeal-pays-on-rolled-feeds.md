# VOTE15: an appeal of "too early" takes rolled feeds for silence, and pays a minority's report

Found by a tester of votes and appeals. An appeal of "too early" linked two papers of five, and was paid, since the other feeds had rolled.

**Cause.** A rolled feed was silence in any appeal.

**Fix.** It is unheard if the vote would otherwise make a new payout.

**Test.** `TestSilenceMustBeShown`.

**Cost, and what is left.** Such an appeal ends undetermined, as a new claim does.
