# M50: a payer that had lost no appeal was refused one, and a corrected report was paid

**Found by** an independent tester of the core.

**How it showed.** On real validators with every default, 500 claims were accepted on one report, which was then corrected. The payer appealed them all, lost none, and got 429 until windows closed. 45 false claims were paid.
With an allowance of 3 and a site that was down for 15 s, three of six were.

**Cause.** The allowance was charged when an appeal was filed, and given back at the verdict. So it bounded the appeals in flight, which a fault can hold for a whole patience.

**Fix.** It is charged when an appeal is lost (`Books.Appealed`). An application can then lose more than an hour's allowance at once, and is refused until the excess is made up, or for a day at most, since an allowance cannot be raised.
The old bound also kept a party from filling the front of a line with appeals. So an appeal stands there only while its application has no more undecided than its allowance. Otherwise it keeps its question's place, as a holder's does.

**Test.** `TestAppealsThatAreUndecidedUseNoAllowance`, in `internal/hall`. `TestAHolderAsksWithinARationAndAlwaysAppeals` took two undecided appeals to use the allowance up, and now has them lost.

**Cost.** An application can have every open question to which it is a party heard again at once, on its own bill. If it loses them all, it can do so again a day later. An account has a new field.
An application that has in fact lost its allowance is still refused, whatever it has to appeal.
