# API3: sites that agree on a long answer end as "the sources contradict each other"

Found by a tester of the API. Five sites gave one long list with slightly different hours, and conflicted.

**Cause.** A vote that did not fit 2 kB was replaced by a conflict.

**Fix.** Such a vote is deflated, from 16 kB at most. If it still does not fit, the longest odd voices are unheard, as `too_long`.

**Test.** `TestSilenceMustBeShown`.

**Cost, and what is left.** A liar's vote can unpack to eight times as much.
