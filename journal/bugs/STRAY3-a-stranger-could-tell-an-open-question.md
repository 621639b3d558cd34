# STRAY3: a stranger could tell whether a private question was open

**Found by** a tester of the core, who recorded clients' requests.

**How it showed.** On a policy that has a holder, a made-up key's appeal took twice as long to be refused if the question was open. Of 300 such appeals nearly all got 503, and none if it had ended.

**Cause.** Since [LEDG4](LEDG4-a-new-keys-refusal-is-not-noted.md) such a refusal is noted on the log, out of the strangers' ration. The books say "it has ended" before they look at the party, and that needs no note.

**Fix.** The node carries a stranger's appeal as often either way, and charges the same for it. It seeks no proof of the refusal, which it never showed, and whose copy was carried outside that ration.

**Test.** `TestAStrangersAppealFaresAlikeWhetherOrNotTheQuestionHasEnded`.

**Cost.** A stranger's appeal of an ended question also goes on the log, within the same ration.
