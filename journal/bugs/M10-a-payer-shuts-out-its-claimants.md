# M10: a payer could shut its claimants out for as long as it liked

Nine questions a second kept its ration empty, so every honest node refused its holders. And by letting junk contracts' states grow past its room, it had every question on all its contracts refused.

**Cause.** A holder's questions were charged to the owner's own ration and room, and the check on an owner's stored bytes applied to everyone's questions.

**Fix.** An owner's holders have a share of their own: time, memory, long votes, and a line for their turns. A policy with a holder or askers is charged from the start for the
largest state that it can have, so no question on it is refused for its owner's bytes.

**Tests.** `TestAPayerKeepsItsHolderOutWithItsOwnRation` and `TestAPayerShutsOutItsClaimantsByHoarding`, in `internal/accounts`.

**Cost.** An application and its holders together can use twice the time that it could. If a template's state can reach the full 4 kB, an application has room for about 240,000 such policies.

**Found later.** A payer could make itself the holder of 2,000 junk policies, and use up the holders' share, or fill their line, for as long as it liked. Nothing tells its keys from its customers'.

Two trials failed. One kept a reserve of time for policies that had not asked lately, and left the line as it was. The other let such policies join a longer line. But junk that hangs gets in before
the line looks long, and stays for hours.

Now the policies take turns. A holder with no question open always has a place in the line. Of the holders' time, memory and long votes, a policy that was just made or asked on may use half,
and 2% more for each doubling of the seconds since. A holder that is refused goes on gaining, and junk that gets in starts again.

The tests are `TestAPayerKeepsItsHolderOutWithHoldersOfItsOwn`, `TestAPayerKeepsItsHolderOutWithNewPolicies` and, in `internal/hall`, `TestAPayerKeepsItsHolderOutByFillingTheHoldersLine`, which now also asserts that the claim is paid.

That costs a burst of claims on new policies up to half of the holders' share. A holder's claim may wait for longer than the ten minutes that the door otherwise allows. Behind 2,000 questions
that hang, on a network with room for 20 hearings, it waited 4 hours 35 minutes. A policy's row has one more field.

**The order of the line.** A place in the line was at its end, so junk that was made after the real policy, or used again and again, held a claim up for hours. A holder's question now stands in the line as of when its
policy was made, or last had a question. So its first try waits for at most one turn of each policy that has been idle for as long, and for the tries that were due before then. The payer cannot add to those afterward.
The tests are `TestAHolderPassesPoliciesThatAreNewer` and `TestJunkPassesAHolderOnlyOnce`. In both the claim is paid within five minutes, and was not before.

That alone left a way round. An appeal passed the whole line, so appeals that hung, of answers saved up on newer junk, kept the room full. An appeal now keeps its question's place: `TestAppealsOnNewerPoliciesDoNotPassAHolder`.
So a holder's appeal can wait behind claims on older policies, even those that were asked after it. So can a payer's appeal of a holder's claim. That uses up no patience: `TestAnAppealOutlastsALineThatIsAheadOfIt`.

In a burst of honest claims, holders are now heard by the age of their policies, and not in the order of asking. A question's saved state has one more field.

**Still open.** Junk that is as old as the real policy, and has been saved, comes before it, once each. 12,000 such policies keep it out for over ten minutes, and 1,000 with a question that hangs keep it waiting for over 30:
`TestAPayerKeepsItsHolderOutWithPoliciesThatItHasSaved` and `TestAPayerDelaysItsHolderWithQuestionsThatHang`, which are expected to fail.
No order of serving can cure that. They look just like earlier customers with a claim each, and one of those must come last. Taking turns by the holder's key would cure nothing, since keys are free.
Only a price for a policy, or a bound on their number, would bound the delay, and policies are nearly free.

A claim that needs a second try, since its own sites were down, takes its place as of when that try is due. Junk of any age is then ahead of it: `TestAPayerDelaysItsHoldersSecondTry`, which is expected to fail.
Letting a try keep its first place was not done, since older junk would then pass a claim with every one of its tries.

A claimant that is an application, and is named in `askers`, is not affected.
