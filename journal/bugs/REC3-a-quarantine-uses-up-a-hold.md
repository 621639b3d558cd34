# REC3: a quarantine uses up `link_hold`

**Found by** a tester of clients' records, who also showed it with an outage of the models, as REC7.

**How it showed.** An appeal was held for three links, and its policy was then in quarantine for the whole hold. The links loaded all that time, and were down for 10 s at the release. The payout stood.

**Cause.** A hold's end was fixed on the clock, whether or not its tries could be made.

**Fix.** It moves on by the time for which a try was overdue, in a quarantine, an outage or a line. The record still shows the length that the hold began with.

**Test.** `TestTimeInWhichNobodyLooksUsesUpNoWait`.

**Cost.** A hold outlasts any outage of the whole network.
