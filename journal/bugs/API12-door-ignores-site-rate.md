# API12: the door took claims that would wait over half an hour

A tester of the API found it: 4,000 claims were taken on three sites, and two were answered a second.

**Cause.** Until a rate had shown, the door went by the models' slots alone.

**Fix.** `Steering.Overbooked` also prices a hearing at the default rate of one site, once a payer has twice as many as may be under way. A rate that it has shown still overrules both.

**Test.** `TestIdleModelsDoNotOpenTheDoorPastWhatSitesAllow`.

**Cost, and what was tried.** Among four validators, a sudden burst on over 1,200 subjects gets some 429s until its first hearings have ended, even if its sites are quick. With a short patience, those 1,200 can wait for over half of it.
