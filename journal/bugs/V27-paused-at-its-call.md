# V27: a seat that was paused as it was called was named as withholding

**Found by** [the swarm](../swarm.md).

**How it showed.** In the swarm's trial 1040626, with slow models and pauses of 17 s, a reason named an honest validator 29 s into a question's eighth reading.

**Cause.** A pause renews a seat's last chance, but shows only when a seal goes unsigned. A repeat needs no seal, and nor does calling more seats. So on a quiet log the pause went unseen, and counted against the 20 s in which a seat must speak.
That was inferred from the trial's times, and the test stages it.

**Fix.** Every block that calls seats is sealed.

**Test.** `TestASeatThatIsPausedAtItsCallIsNotTakenToWithhold`, in `internal/hall`. In the story `replays`, the first answer now comes 2 s sooner, since that seal has the validators report again.

**Cost.** A quiet network seals a few more blocks for each question. A busy one seals all of them anyway.
