# DRAIN1: a page that was briefly missing doubles the wait for an absent validator

**Found by** a random scenario with vague reports, seed 10000012, with a log delay of 397 ms. It had 15 validators, seven sites and a patience of 500 s. Two claims were still pending when its drain of 667 s ended. The vague reports were not the cause.

**How it showed.** The claims were borderline. Eight of the 14 seats that voted agreed, and nine were needed. The last seat was a liar who said that its model was down. The protocol waits one patience for such a seat.
With the same patience and a drain of 40 minutes, everything ended. Other claims with the same count ended undetermined after 500 s. These two did so after 1,001 s, and the checker reported that their stage had not ended near its patience.
So the questions do end, but the product is wrong, and the drain is not too short. The first guess, that claims had queued behind one that waited, was wrong: neither claim had been accepted, and each waited on its own hearing.

**Cause.** Three rules meet.

1. One site's page was missing, so a seat excused itself, and the hearing noted that in its `Lacks`. The seat voted at a later try. Only another excuse replaces that note (`Lacks.Stale`), and none came.
2. The hearing was parked again and again for the liar's model. Such time counts as time in which no site could be seen (`noteDowntime`, from [LIAR6](LIAR6-a-model-outage-uses-up-the-wait.md)).
3. At the end of the patience, `awaitGone` in `kernel/gone.go` saw a page that was noted as missing, on a site that had just been "down". It gave the page a whole patience from then ([RUN3](RUN3-a-404-at-the-end-of-an-outage.md)), though no seat was waiting for it.

The deadline moved by 440 s and then by 60 s. It cannot move by more than one patience, so with the default such a claim takes two hours in place of one. No answer is wrong.

**It is open.** `TestAPageThatWasBrieflyMissingEarnsNoSecondPatience` is expected to fail: it takes six minutes with a patience of three. The same story with a page that was briefly down passes.

**Rejected, on reasoning alone.** To ignore a note that no seat has renewed in the present try would undo LIAR6. Seats that have waited nearly a patience for a page renew nothing while they are down, so a short outage at the end would void the claim.
To ignore it only once an honest seat has voted does the same if half of the seats have voted when the rest go down.

**What should mend it.** The hearing must remember which seats excused themselves for a missing page, and drop the note once they have all voted. Taking a hearing off the shelf now clears each seat's trouble, so that needs a new stored field.
