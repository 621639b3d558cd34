# T1: a payer answered another's check from its own pages

**Found by** an independent review of shared checks, before their release.

**How it showed.** A payer made a watched policy under a template that ignored one param, and booked a renewal with another value of it. It moved the policy to a rival's template,
in which that param names the feed, and then cancelled the renewal. On its turns, the shared check read the payer's own feed. What that said became the finding of the rival's watch, which opened no claim.
No wrong sum could be paid, since each claim has a count of its own.

**Cause.** A policy joins a subject by its newest terms, and its checks are asked under them. No amendment can change what is asked, but a move can make revisions differ in that, and a cancellation brings an earlier one back.
While each application had its own checks, that fooled only its owner.

**Fix.** Before a check is asked on a policy that has moved, its subject is worked out again. If that is another, the turn passes on, and the owner's watch says which policy must be watched afresh.
To refuse such a move would have forbidden honest ones. To let the watch follow would have let a cancellation, which is never refused, pass the limit on checks.

**Tests.** `TestAnInsurerCannotCheckAnothersSubjectOnItsOwnPages`.
