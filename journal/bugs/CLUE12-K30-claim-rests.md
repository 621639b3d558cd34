# CLUE12: a claim rests after its page has settled, and gives a false reason (K30)

**Open. Found by** a tester who followed the leads of a review.

**It takes** plain use

**How it shows.** A live page gives a new figure at each read, for nine rounds, and then settles. Every page and model replies at once. The claim should soon end, and say truly why it waits. A minute later it is still pending, and says "the models or the sources were too slow". A clear claim behind it, under `order: submission`, is pending too. If the page settled a round earlier, both ended 41 s later, with the same false reason.

**Cause.** `Steering.rest` in `internal/steering/repeats.go` spreads the last rounds over the patience. Its caller in `hearing.go` parks the hearing as `record.Slow`.

**A cure that has not been tried.** Have seats fetch the pages during a rest, and wake the hearing when they stop changing. Give the rest a reason of its own.

**Runs.** It showed in 2 of 2. One of those showed only the false reason. The control passed.

**Test.** `scripts/check-bugs CLUE12` is expected to show it.
