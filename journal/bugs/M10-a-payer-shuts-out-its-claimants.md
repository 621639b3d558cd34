# M10: a payer could shut its claimants out for as long as it liked

**Found by** an independent review of contracts and money.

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

**A second try.** A claim whose own sites were down took its next place as of when that try was due, behind junk of any age. To let every try keep its first place would let older junk pass a claim with each of
its tries. So the line is kept in both orders, and they have alternate turns. Newer junk now delays no try, and older junk at most twice as long as before. `TestAPayerDelaysItsHoldersSecondTry` has the claim
paid within ten minutes of its sites' return. If over 256 older policies are resting between tries, a try has only its ordinary turn.

**A debt from appeals.** No ration refuses a holder's appeal, but each was charged to the ration for holders' questions. So appeals on new junk ran up a debt of any size, and every holder was refused until it was paid.
That debt is now kept apart. While it lasts, each question pays for its appeals in advance, so about ten a second are still taken, the oldest policies first: `TestAPayerKeepsItsHolderOutWithAppealsOfItsOwn`.

**A debt from long votes.** Those are known only afterward, so junk of any age could run up a debt of any size, and every holder was refused until it was paid. While it lasts, each question now pays in advance for
eight hearings of the longest votes: `TestAPayerKeepsItsHolderOutWithLongVotes`. By that price, about one a second is then taken with 7 validators, and one in 11 seconds with 400, the oldest policies first.

**A sponsor.** A payer can make any number of holders, but no applications. So a holder may now ask in the name of any application that has added its key. The question is then in that application's ration, line and bill,
and the payer's junk is no matter to it. No format changed. `TestAPayerCannotKeepOutAHolderThatHasASponsor` and `TestAPayerCannotDelayAHolderThatHasASponsor` stage the two attacks below, and the claim is paid within 30 s.
`TestASponsorLendsItsHolderARationAndNothingElse` and `TestAHolderAsksThroughASponsor` show what it may and may not do. Such a question can have no statement.
Looking for ways round it found [M37](M37-a-decoy-at-the-head.md) and [M38](M38-a-payer-has-itself-held.md).

**Left, for a holder that has no sponsor.** Junk that is as old as the real policy, and has been saved, comes before it, at most twice each. The last section has what remains of that.

No design can cure that. Take a payer with N honest holders, who all claim at once, each on sites of its own. The network serves only so many a second, so under any rule one of them waits in proportion to N.
Now let the payer itself play all the others, with the same keys, policies, requests and pages, through the same nodes. The network sees just the same, so that holder waits just as long. It is no help to share by key, by site, by
carrier, by lot or by work done, since the payer can copy each. Two things break the likeness. One is an identity that the payer cannot make, which is the sponsor. The other is a bound on N, which the payer's room already
is, at some millions. A bound low enough to matter would refuse an honest insurer's book.

For the same reason such a holder has no name of its own at a site. If a site asks the payer to wait, its holders' claims and its watches wait too (M38). To give its holders together a second name would let one application have a host held for all
([E21](E21-retry-after-holds-all.md)).

## What the two worlds did not explain

It was called a limit for a while, and its two tests were given 40 minutes and five hours. That hid three faults, which are now mended.

- A site that put off the payer stopped its holders too ([OLD20](OLD20-payer-has-sites-put-off.md)).
- A backlog held up a claim that came after it, though nothing forces that ([OLD29](OLD29-a-holder-waits-behind-junk.md)).
- The refusals lasted as long as the junk was dear, though the holder's own claim was cheap. A policy's share of the ration now grows with its idle time over its question's price.
  `TestAPayerKeepsItsHolderOutWithPoliciesThatItHasSaved` passes within its ten minutes, where the holder used to wait for 34. A dear claim is not starved for that: `TestADearClaimIsNotKeptOutForItsPrice`.
  The cost is that a burst on a dear template is told to wait a little sooner.

## Why it is still open

A payer can save older policies, and go on asking on fresh ones after the claim. The claim is then neither the oldest nor the latest. Behind 1,000 questions that hang, with room for 20 hearings, it is paid after 4 hours 58 minutes
(`TestAClaimBehindQuestionsThatHangIsPaidInTheEnd`). `TestAPayerThatGoesOnAskingDelaysItsHolder` asks for 30 minutes, and is expected to fail.

No order of turns can meet that for every holder. Give each junk policy a key and sites of its own, and the real one's template. Whether a site hangs shows only when it is tried. So whichever claim a rule tries last, there is a world
in which that one was the real one, and validators saw the same until then. Sharing by key was not built for that reason. The same holds at the ration, for junk whose price is the claim's own.

What could still be shortened is each try. Sites that hang keep a hearing's room for three fetches or more. To cut that short would also cut short an honest claim on a slow site.
