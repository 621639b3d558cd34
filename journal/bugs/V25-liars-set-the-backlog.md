# V25: liars could shut the door while honest models were down

**Found by** someone whom the record does not name.

**How it showed.** A third of the validators had lost their models, and under a third said that they had a minute's queue. Every new question was then refused with 429, though no honest validator had a queue.

**Cause.** The network's backlog was the median of those who are present. Liars are under a third of all, but can be half of those.

**Fix.** It is never taken higher than what more validators report than could be lying. That is still the median while over two thirds are present.

**Test.** `TestLiarsCannotShutTheHallWhileHonestModelsAreDown`, in `internal/hall`.

**Cost.** With over a third away, a true queue counts only once a third of all the validators report it. Each node still refuses by its own queue.
