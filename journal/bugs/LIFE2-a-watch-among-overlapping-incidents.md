# LIFE2: a watch got less than claims by hand, where incidents overlap

Found by the rule `watch` of `TestHindsightInCrowds`, in 18 of 20,000 new lives.

| cause | fix | test |
|---|---|---|
| A hidden first part added no money, so it was not sought. But it would have moved its incident's charge off a spent limit | A stretch is also asked if that would free a limit. This costs some idle claims | `TestAWatchSeeksAFirstPartThatWouldFreeASpentLimit` |
| A stretch ran past the reach of its terms, so a greater loss there hid a later part | It ends where they reach | `TestAWatchSeeksALaterPartOnlyAsFarAsItsTermsReach` |
| A finding within two incidents was held against one, and settled in the other. It stayed due, so only the nearest stretch was ever asked | It is due only if it adds to both | `TestAFindingWithinTwoIncidentsDoesNotStopAWatchLookingBehindIt` |
