# POST1: one short stall held up new policies for half a minute more

**Found by** a tester of the fixes to writes.

**How it showed.** Three workers loaded 1,000 policies a call, and two of four validators were paused once for 6 s. For the next 22 s every call took over 5 s, single policies too, and some got 503. Seven loads were made, against 144 before the fix of [LEDG1](LEDG1-a-burst-shuts-out-appeals.md).

**Cause.** The outbox took one slow trip for the cost of the load that was on it, and spaced loads by 20 s, which only halved with each prompt trip. Short requests stood behind the long ones in their line.
Likewise, one slow trip made it drop waiting requests that would have had their receipts in time.

**Fix.** Slowness counts once it has shown twice running, the second time on a flight that left after the first was back, or in more than one block of a trip. Loads are spaced out only if they then take twice the aim, and one prompt trip ends that. Short requests have a line of their own.

**Test.** `TestOneStallSpacesNothingOut`, `TestOneStallCostsNoRequestItsPlace` and `TestAShortRequestDoesNotWaitForTheSpacingOfLongOnes`. The tester's script now makes 142 loads, and its slowest call takes 0.5 s.

**Cost.** Where loads do make blocks slow, one more may leave before they are spaced out. Two stalls that catch successive loads still look like that, and cost one rest of up to 20 s.
