# M48: a replay that was put off forgot a claim that came meanwhile, and a policy paid too much

**Found by** someone whom the record does not name.

**How it showed.** A template covered 62 claims, paid or not. Sixty were paid under amended terms. Two late ones were paid nothing, and the second came while the replay for the first was under way ([M42](M42-late-claims-in-flight.md)).
The next claim was the 63rd, and was paid 4,000.

**Cause.** A late outcome that is paid nothing lets the replay go on ([M47](M47-a-replay-restarted.md)). The replay had passed that outcome's tab, so the states which it left did not have it, and they were adopted.
Claims were settled by those until a second pass had finished.

**Fix.** Such an outcome is also applied to the states that the replay has already worked out, as one that was paid nothing. The second pass still puts it in its place.

**Tests.** `TestAReplayForgetsNoClaimThatCameMeanwhile`, in `internal/hall`, fails without the fix. `TestReplaysThatArePutOffComeToTheSameInAnyOrder` passed on 200 histories, with it and without, and keeps eight.
An independent review added `TestTheStateHasEveryClaimWhileReplaysArePutOff`, which checks the state after every claim of a random history, and also fails without the fix.

**Cost.** Such a claim advances each of its period's later states once more.
