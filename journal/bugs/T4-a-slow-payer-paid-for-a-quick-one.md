# T4: a payer that checked daily paid for a quicker one's sure checks

**Found by** an independent review of shared checks, before their release.

**How it showed.** Two applications watched one subject, daily and every 10 s, and its report kept changing. In five minutes the daily one paid for 31 of the 60 checks. Nobody need be hostile.

**Cause.** When a check called for a sure one, every sharer was due that. A turn lasts for 16 of a sharer's own periods, so the daily one could keep its turn for 16 days.

**Fix.** A sharer is due no sure check once its own period has had an answer that left no doubt. Until then it is, so another cannot blind it by spoiling that check.
One that wants a finding heard again, for a claim that fell short, goes first. The daily one now pays for two at most.

**Tests.** `TestAnInsurerDoesNotPayForAnothersPace`, and `TestAnInsurerCannotBlindAnotherWithItsSureCheck` for what must stay.
