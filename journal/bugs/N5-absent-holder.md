# N5: one liar, and one operator who was truly away, stopped the seals for good

**Found by** an independent review of keys and seals.

**How it showed.** Of four validators, one missed a ceremony, and a liar dealt it a false piece. The others named it as `--away`, and signed. Two honest shares were left, and a seal, a mend and another change each need three.

**Cause.** Whoever was named as away counted as having checked its pieces. A founding had no such guard at all, and only a warning in the guide.

**Fix.** The round "check" cannot close until those heard in it could seal without the faulty third. It is a rule of the minutes, which everyone checks, in a founding as in a change. `--away` now only says
whom not to wait for, and `change step` has lost that flag.

**Tests.** `TestAChangeWithOneTrulyAwayLeavesEnoughShares` now asserts the refusal, and that the change ends with three honest shares once the absent one has checked. `TestAFoundingWaitsUntilTheHonestCouldSealAlone` is new.
Five older tests staged a check round with fewer, which is this bug. In them one more now checks, or the network is larger, and `TestAClerkCannotPassOffTheCheatedAsAbsent` meets the refusal a round sooner.

**Cost.** New shares need about five sixths of the new set, and all of a set of four, where two thirds did. Those who stay away must be removed or replaced in the same change.
Keeping two thirds would take pieces that anyone can verify, which is another design.
