# Whose list, and whose turn

An independent review found several places where one application could take what belongs to another ([one-party attacks](one-party-attacks.md)).

## Being named is not subscribing

Anyone could make a policy that named an application, or a public one, and its claims then came in that application's lists, totals and events. The first kind came to its webhooks too.

| option | why not |
|---|---|
| Refuse a policy unless each party has agreed to its owner on the log | It needs a new kind of request and more state, and does nothing about public policies. |
| Tell applications to filter by `owner` | That is what we did before. The default was the unsafe one, and a webhook had no such filter. |

So naming an application gives it rights, and nothing more. Its lists and webhooks have its own policies and the questions that it asked, and others only when it names their owner or contract.
The price is that an application which may only appeal must now list its payers in its webhook, or it hears nothing.

A holder's own policies can now come from an index, since they no longer include the public ones. That takes one row on the shelf for each policy with a holder.
Among a million policies the search went from 2.0 s to 4 µs (`go test ./internal/accounts -run '^$' -bench AHoldersPolicies`, one run on a busy machine).

## Turns are shared by time

The API's queue had each client wait with itself first, which shares out the *number* of turns. We meant to reuse it as it was for the workers that parse pages.
But one PDF can take 30 s, so an honest application would have had one PDF read for each hostile one. The queue, now `internal/fairqueue`, gives the next turn to whoever holds
the fewest, and then to whoever has lately used least time. The API, webhooks' reading of history and the parsers all use it.

A page's wait no longer counts against its time to be parsed. Before, one slow PDF ahead of it used up all of that.
No job is interrupted, so each hostile application can still cost an honest PDF one wait of 30 s. A second worker would cost half a gigabyte more.

## The agenda

The hall's chores went strictly by time, so a hundred sweeps stood before any watch that fell due after them. The queue above has a clock and goroutines, so the hall cannot use it.
A block now divides its time for chores equally among the applications that have some due. Those with only short ones go first, and the rest get what they leave,
so a sweep that is alone is as quick as before (`TestAttackDelayingAnothersWatchWithSweeps`).
