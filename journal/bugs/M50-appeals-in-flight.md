# M50: a payer that had lost no appeal was refused one, and a corrected report was paid

**Found by** an independent tester of the core.

**How it showed.** On real validators with every default, 500 claims were accepted on one report, which was then corrected. The payer appealed them all, lost none, and got 429 until windows closed. 45 false claims were paid.
With an allowance of 3 and a site that was down for 15 s, three of six were.

**Cause.** The allowance was charged when an appeal was filed, and given back at the verdict. So it bounded the appeals in flight, which a fault can hold for a whole patience.

**Fix.** It is charged when an appeal is lost (`Books.Appealed`). An application can then lose more than an hour's allowance at once, and is refused until the excess is made up, or for a day at most, since an allowance cannot be raised.
The old bound also kept a party from filling the front of a line with appeals. So an appeal stands there only while its application has no more undecided there than its allowance. Otherwise it keeps its question's place, as a holder's does.

**Test.** `TestAppealsThatAreUndecidedUseNoAllowance`, in `internal/hall`. `TestAHolderAsksWithinARationAndAlwaysAppeals` took two undecided appeals to use the allowance up, and now has them lost.

**Cost.** An application can have every open question to which it is a party heard again at once, on its own bill. If it loses them all, it can do so again a day later. An account has a new field.
An application that has in fact lost its allowance is still refused, whatever it has to appeal.

## What the fix broke

**Found by** an independent tester of the fix, on four real validators. Both came of losing the bound on appeals in flight. The fix was kept, since to pay false claims was worse.

**One application's appeals filled another's line.** An owner appealed 6,000 of a broker's claims while its own site hung. The broker's claims on a third application's healthy policy then took 141 to 161 s, where they had taken 0.8 s.
An appeal waited in the line and share of whoever had asked. Now undecided appeals are counted for each asker. Past the allowance, those of another's questions go to a line of the appellant's that has nothing else in it (`View.WaitsAs`).
The appellant's ordinary line would not do, since it could fill that to hold the claims up. Nor would one count for all askers, which would put a single appeal of a third party's claim behind the 6,000.

**A claim waited behind an appeal that had been parked before it came.** A payer appealed 9,000 of its own questions, and then one more, behind which the broker claimed. That appeal was heard after 199 s.
Whether it stood at the front was decided only when it was parked. Now the shelf lists, by contract, the parked appeals that are not at the front. They are moved there when another side takes a position behind them, as many as a block has time for (`Kernel.bringForward`).

With both changes, on four real validators, the broker's claims took 0.7 to 0.8 s throughout. The appeal was heard after 8.0 s, and after 7.3 s where the claim came first.

**Tests.** `TestAppealsInAnyNumberDoNotFillTheLineOfWhoeverAsked` and `TestAParkedAppealGoesToTheFrontWhenAClaimComesBehindIt`, in `internal/hall`, fail without the change.
`TestAppealsOfOneApplicationsClaimsDoNotHoldUpOtherAppeals` passed before too, and guards against the cure. `TestAppealsStandAtTheFrontOnlyWithinTheAllowance` pins the line on both sides of the allowance.

**Cost.** An application that appeals many of another's questions has one more share of the hearings while it does. The shelf has one more table, and an account counts its appeals by asker.
Appeals that are under way still take their askers' memory, and may take their turns at the validators' models.

Another tester filled that line with appeals of an accomplice's questions, and appeals of a third application's claims waited 140 s behind them. There is now a line for each appellant and asker, and they waited 0.3 s.
The test is `TestAppealsOfAnAccomplicesQuestionsDoNotHoldUpThoseOfAnothersClaims`. The cost is one more share for each such pair.

**Left.** A holder with no sponsor counts as the owner, so its claim brings such appeals forward only one at a time, and not to the front. That is under [M46](M46-a-holder-behind-its-payer.md).
