# X18: a link that only some seats could read made a disagreement

**Open,** but only if that lasts for the whole patience.

**Found by** [the outside check](../outside-checks.md), which broke `P7.undetermined` once on seed 295110, among seven validators.

**How it showed.** A payer appealed with links to a correction. On a starved machine, the fetches of three seats timed out, so they voted for the old answer and said that they lacked the links. Four read the correction, and five were needed.
The second reading went the same way. The claim ended "the validators disagreed" after 23 s of a patience of 30 minutes. Nothing was paid.

**Cause.** Only a count that passes is [held for a link](E4-links-down.md). One that the link divided was taken for any other split, which gets two readings.

**Fix.** A count is divided by a link if some seats lack one that could change the payment, and the rest agree, but for those who could be lying (`DividedByLink`, in `certificate/hold.go`).
It may use all its rounds, spread over the patience. If it ends after that, the cause is a fault.

**Tests.** `TestALinkThatLoadsForOnlySomeSeatsIsWaitedFor` and `TestALinkThatNeverLoadsForSomeSeatsIsNoDisagreement`, in `internal/hall`. Both ended in a disagreement before.

**Cost.** Liars who say that they lack a link can make an appeal that is truly split take its patience, and end as a fault.

**Still open.** A link that nobody can read is waited for three days, and never ends a question. One that only some can read still ends it after the patience: `TestALinkThatLoadsForOnlySomeSeatsOutlastsThePatience` is expected to fail.
A hold needs a count to fall back on, and here none has passed. Falling back on the old answer would pay what many seats had seen corrected, so that was not tried.
