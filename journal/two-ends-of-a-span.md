# Two ends of a span

**A loss is valued up to the moment at which it was seen or claimed. It takes up all of its stated time, to the end of that day.**

## The problem

A loss that is dated "today" has a span that is still running. The ledger cut that span at the moment of the claim or the report. If the loss truly began later that day, a report of its hour lay outside the entry, and both were paid: see [DUES1](bugs/DUES1-a-ruled-day-was-paid-twice.md). A plain day is 50 hours long, so any shorter hours clause was exposed.

## The options

We reasoned about these, and built only the last.

| option | why not, or why |
|---|---|
| Refuse a ruling whose date runs past its claim | It refuses the ordinary case, a loss that is claimed on its own day. It does nothing for validators' reports |
| Do not cut at all | The span would reach terms that have yet to begin, and that a payer can still change. A loss on the last day of cover would be in doubt, though it was reported before the cover ended |
| Cut at the ruling's own time | A loss that has only been announced is still paid twice |
| Value it as before, and let it take up the whole stated span | A report of "this year", or an adjuster's slip, would hold up every loss to come |
| **Value it as before, and let it take up its span until that day is over everywhere** | Chosen. The ledger needed one field, since it already has entries that outlast their terms |

A ruling is valued as of its claim, so its first end is when that claim was made. Its second end goes by the day of the ruling.

## What is left

A loss that is announced only by its week or month, and begins after the day of the report, can still be paid twice. So can one that an adjuster dates to an hour before the claim, if it truly began after the claim. In both cases the pages and the ruling look just like those of two real losses.
