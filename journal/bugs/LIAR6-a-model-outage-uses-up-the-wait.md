# LIAR6: an outage of the models uses up the wait for a missing page

**Found by** a tester of lying validators. A tester of clients' records found it too, as REC1, and with a quarantine as REC2.

**How it showed.** All models and one site were down for 45 s. That site then gave 404 for 15 s, which was taken for silence at once, and a claim was wrongly paid.

**Cause.** A parked hearing noted its downtime only until it was due. In an outage it is due at once, and comes back when that is over.

**Fix.** Downtime runs until the hearing does come back, and so does a quarantine or a wait in line. It counts for every site, unless the hearing was parked for want of pages.

**Test.** `TestAnOutageOfTheModelsUsesUpNoWaitForAMissingPage`.

**Cost.** A question that needs a missing page has its whole wait after an outage or a queue.
