# Y11: a closure that was redated within the tolerance was paid twice

**Found by** an independent review of payments, waiting and restarts.

**How it showed.** A closure at hour 94 joined the event of hour 0, and was paid 3,000. Redated to hour 98 it was a new event, and was paid 4,000.

**Cause.** A beginning that joined an event from beyond its hours left no trace in it.

**Fix.** Every settled beginning is kept in its event's range. An event still ends one tolerance beyond its hours, or it could swallow the next
([H12](H12-swallowed-incident.md)). So it also keeps what was due near each edge, and a closure that corrections carry over the edge starts its new event with that.

**Tests.** `TestAClosureThatIsRedatedWithinTheToleranceIsPaidTwice` and `TestAClosureThatIsRedatedOutOfAnIncidentKeepsWhatItHad`.

**Cost.** An event on the shelf has two more numbers, which changes its format.
