# KNOWN58: the desk misled in several small ways

**Found by** a trial of the desk as a clerk. The fixes are from the [work that was set aside](../set-aside.md).

| how it showed | cause | fix |
|---|---|---|
| A node could change a result's note, under "Proof checked" | The note was not among what is held against the proof | It is |
| A claim under a used number showed the old "Paid" page as if new | A repeat gets the same reply as the first request | The desk searches for the number first, and says that it was filed before. If the search fails, the claim is still sent, with no such note |
| "Serving 7 of 7" with three down | Who is absent comes from the log, which had halted | A node whose log stands still calls each validator when asked, at most once in five seconds |
| "Paid X of Y awarded" made repeats look owed | Awards were summed though an incident pays once | It shows only what was paid |
| "Cover from 2 Jan 1" | The calendar's first day stands for no beginning | It says "any date" |
| "Acme Freight" found no `acme-freight` | Search kept spaces and punctuation | It drops them |
| The page's `verify` command failed away from a dev cluster | It lacked the network's id and key | It has them |
| The focus was lost after an export or an appeal, a typed date took several steps of the history, and a phone cut off tabs | Buttons were disabled or removed, each digit was a change, and rows did not wrap | Each is mended where it arose |

**Tests.** In `TestExplorer`: "a clerk closes the month", "the desk names those who are down" and "a result that is not sealed is shown up".

**Left.** An export gives its times in UTC, and marks them so, whatever zone chose its days.
