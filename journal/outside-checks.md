# Runs of the outside check

Earlier reviews wrote checkers that were not kept. This one is: [`scripts/check-promises`](../promises/check/README.md) holds a record of clients against
[the promises](../promises/PROMISES.md), while real validators fail under load. Each default run is on a new seed, and is listed here whether it passed or not.

CI runs only its self-test, and on a saved record. With a new record each time, a taken port or a slow machine could have failed it.

| commit | seed | acknowledged | appeals | faults | rows broken, of 80 | new bugs |
|---|---|---|---|---|---|---|
| fb83952 | 4242 | 129,118 | 8,289 | 95 | 8, and the waived one | none known; one case was not traced |
| fb83952 | 257654 | 131,508 | 8,602 | 103 | 10, and the waived one | none |

## Seed 257654, before any fix

An independent review, which wrote none of the code, made the default run once: 4, 7, 7 and 19 validators, on 32 cores that other work shared. It took ten minutes, and **it failed.**
No result changed, came out of order or was paid twice. Each broken row was matched to a known bug by what the record shows, and not by trying that bug's fix.

| row | broken | of | bug | what the record shows |
|---|---|---|---|---|
| `P1.ends` | 4 | 1,182,315 | X2 | At 19 validators, three claims on one subject whose sites conflict were still parked as "too slow" over three minutes after all had healed. A fourth waited behind one of them |
| `P8.link` | 82 | 166 | E4, X1 | A corrected answer became final. In each case the appellant's link was down |
| `P8.cited` | 79 | 167 | E4, X1 | The same, with the cited article down |
| `R17` | 858 | 123,464 | X3 | An answer cites no page. In each case one of the first two seats dissented or was silent, or a node restarted about then |
| `C3` | 418 | 124,254 | X4 | A hearing answered a claim though it was older than `max_age`. Each spans a fault that halts the log |
| `C3.stale` | 2 | 27,351 | X4, X5 | Such a hearing gave a report that had been corrected. Neither claim was paid |
| `L4` | 11 | 353 | X5 | A change that was sent during a halt is dated up to 7.4 s before it was sent |
| `A16` | 1 | 5,205 | X8 | An erased statement, which had also come with a refused request, is on one disk |
| `A22` | 19 | 1,408,426 | D19, X6 | A reader or a webhook lacks events. Each was at a node that had taken a snapshot |
| `A27` | 8 | 1,167 | D13, X7 | A revoked token read a policy. Each read was at a node whose links flickered |
| `A27.ended` | 13 | 1,009 | waived | A revoked token read a question that had ended |

One case of `C3.stale` needs two bugs together. A claim that was sent 6 s into a halt was dated before the halt (X5). So a hearing that was 7.2 s old seemed 1.1 s old,
by the blocks' times as well as by the hall's clock, and `max_age` was 3 s. Comparing the blocks' times, as was proposed for X4, would not refuse it.

Seed 4242 broke the same rows but for `P1.ends`, `C3.stale` and `A16`. It also broke `P8.reason` once: an appeal whose link was down ended in "the validators disagreed". That may be E4, and was not traced.
