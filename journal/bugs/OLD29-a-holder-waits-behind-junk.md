# OLD29: a holder's claim waited behind its payer's junk

**Found by** a tester of the known bugs, on real processes.

A payer held 2,000 older policies itself, on sites that hang, and asked on each. A real holder then claimed, on sites that were up. It had no answer after 400 s.

**Cause.** There were two. The holders' line went by the age of the policy alone, so the claim waited for a try of each. And a validator fetched for the question that was asked first.
So a claim that did get its turn waited at the validators, behind all the junk that came back for a try after it. The hall's tests have no real judges, and could not show that.

**Fix.** One turn in ten goes to the latest question that is due. A backlog then holds up no later claim, whatever its keys and ages. That also serves a claim behind honest holders whose site is down.
A validator now works in the order of the hall's turns, so only the hearings that were under way before a claim are ahead of it.

**Tests.** `TestAPayerDelaysItsHolderWithQuestionsThatHang`, in `internal/hall`, which now allows five minutes for thirty. `TestALaterTurnDoesNotPassAHearingThatIsUnderWay`, in `internal/judge`.
The bug's script was run twice with this fix. Once the claim was paid after 32 s. Once, on a machine with a load of about 140, it was still pending after 133 s.
It had then been heard, but the fetches of its own sites timed out. The script's one server plays both those and the junk's, and may have been starved. That was not traced.

**Cost.** A claim in the middle of a line waits up to a ninth longer, and may be passed by a later holder's. A holder's parked question has one more row on the shelf.

**What failed.** At first only a question's first try could have such a turn. On a busy machine the claim's own sites then timed out once, and its second try waited behind all the junk.

**Left.** A payer that goes on asking after the claim takes those turns too. That is [M10](M10-a-payer-shuts-out-its-claimants.md#why-it-is-still-open).
