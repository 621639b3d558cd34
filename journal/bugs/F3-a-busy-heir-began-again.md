# F3: on a starved machine, a validator that had left never finished handing on its statements

**Found by** a failure of the outside check's own test, on a busy machine.

**How it showed.** At a load of over 300 on 32 cores, `TestTheChecksPassATrueTranscriptAndCatchEachLie` failed in two runs of three: a removed node was still running after two minutes.

**The cause.** The system's. A leaver sends up to 32 kB of texts in one message, and each heir looks every text up on its log. If one lookup failed, because that question was just being sealed, or if the heir's ten seconds ran out,
it kept none of them. The leaver sent them all again, and the heir began again, with those that it had long had. In one traced run a try at 168 texts took up to nine seconds, and five in a row failed.

**The fix.** An heir keeps what it has checked even if it fails, and passes over what it has. So each try leaves less for the next. It still says that it is done only when it has dealt with every text.

**Test.** `TestABusyHeirGetsFurtherWithEachTry`.

**Cost.** None.
