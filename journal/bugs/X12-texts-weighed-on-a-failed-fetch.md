# X12: a site that was down for seconds held a claim for its whole patience

**Found by** [an outside check](../outside-checks.md).

**How it showed.** In [the outside check](../outside-checks.md) on seed 477523, one claim was still parked for its pages five minutes after an outage of five seconds (row `P1.ends`).
Its template has a text that a model compares. Later claims on the same pages were answered.

**Cause.** A seat weighs texts by the sites that it heard on the subject, which it keeps. It kept a fetch that had failed too. So each time that the hearing was taken up again,
the seat met the same failure and excused itself, and never went back to the site. It also excused itself for a site that could not have borne a text out, as when the two others had refused a wrong model's.

The hearing's votes were not in the record, since it never ended. The cause was found by reading, and a trial that stages it gave the same sight.

**Fix.** A seat that gives up forgets the sites that it heard, and so fetches them afresh when it is called again (`judge/speak.go`). It waits for a site only if that could make a text's quorum (`judge/wording.go`).

**Tests.** The last two stories of `judge/testdata/stories/wordings.txt`. The outside check has the trial "worded, one site down". On four validators with no other fault, none of its four claims ended before the fix, and all three did after it.

**Cost.** A seat that was excused from weighing texts fetches its pages once more. One that a site's outage could affect now finishes its judgments before it votes.
