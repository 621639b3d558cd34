# CASH12: a loss in the middle, claimed first, makes one incident of two

**Found by** the rule `order` of `TestHindsightInCrowds`, which 18 of 300 lives break if it is given losses that lie within the hours of two incidents.

**How it showed.** Three losses of 800 lie 60 hours apart, and an incident lasts 72. In order they are two incidents, and get 1,600. If the middle one is claimed first, by either side, they get 800. POLICIES said that claims out of order never total less.

**Cause,** by that trace. The middle loss founds the incident, which then takes in both others. It keeps the later one even once its beginning is known to be earlier.

**What was tried.** A loss beyond the reach of an event's earliest beginning founded its own, if all of the event's money was for a loss within that beginning's hours. That paid this case 1,600.
But four such losses, claimed third, second, fourth and first, then got 2,400, against 1,600 in order. `TestWhatIsSettledInDoubtIsWhatIsOwed` failed too, so it was undone.

**Fix.** [The ledger](../one-sum.md) has no hours that run from a first claim. It counts the losses that are apart and pay most.

**Test.** `TestClaimingTheMiddleOfThreeLossesFirstJoinsNoIncidents`. The rule `order` now takes every chain of losses.
