# V11: a count that a correction had divided was not read again while any seat was away

**Found by** [the swarm](../swarm.md).

The swarm found this once it failed on missed limits. In trial 1010073, with the default pages and models, 118 of 283 payable claims ended undetermined.
A third of the validators lied, and some feigned an outage.

**Cause.** A divided count was read again only when nobody was left to wait for. So it waited for the liars for its whole patience, and then blamed a fault, or those who withheld.

**Fix.** From 20 s after its call it is also read again, if those who have answered are enough for the bar. One reading is kept for the return of those who are away.
And a count whose missing seats stand in the models' queues is not read again, which threw their work away.

**Test.** The story `divided_while_away`, in `internal/hall`. With a correction every 5 s, that trial lost 142 of its story's 391 claims, and now loses 31. With one every 10 s it lost 8 of 403, and now loses one.

**Cost.** A divided count that does need the missing seats is read up to three more times while it waits. The story `two_of_seven_down` shows those readings, and ends with the same answer half a second later.

**A second cause.** The trial itself still lost 34 of those 283, which was put down to its story being corrected every 2.7 s. An independent review traced them instead to the wait of 20 s.
A withheld reveal shows after about 12 s. If the seats that were away could not complete the count, it was given up then, after one reading. Now it is read again at that moment.
The story `divided_and_withheld` shows it, and the trial is among the swarm's past failures. With the default pages and models, its story lost 87 clear claims in one run before this, and none after.

**A third cause.** A count that was given up in that way later than 20 s after its call did not get the reading that was kept, so slow validators lost a claim that prompt ones paid.
Now it gets that reading whenever the withholding shows. `TestADividedCountThatIsGivenUpLateHasTheReadingThatWasKept` shows it.

That had been tried before, and left 111 questions of the swarm's past failure 19385 open at the end of its drain. The trial passed only by luck: 6 of 12 seeds left some open. It was slow for four reasons.

- Some of its sites conflict for good. Each seat then looks four times, so a reading takes 20 to 30 s, and a question had up to nine to no purpose. Now sites that have conflicted in three readings, over more than a minute,
  are not read again unless the reports are changing (`TestSitesThatConflictForGoodAreNotReadFiveTimesSlowly`). Stopping after two readings, or after three however quick, lost claims on a story whose sites were 12 s apart. This rule lost no more there.
- A commitment that came after the others was not closed until the silent liars were overdue, though its answer might have ended the reading. Now it is closed at once if few seats are still awaited.
- The door went by the rate at which first readings ended, though many only gave way to another ([V1](V1-no-door.md)).
- A seat that had stopped could be taken to be still at work ([V26](V26-slow-after-stopped.md)).

On eight seeds it now ends at least a minute before its drain does, and refuses over half of its questions, where it refused hardly any.

The past failure 1105 proved as lucky: four of six seeds left questions open. Its silent liars had a new last chance of 28 s in each reading, and another after the patience.
Now a seat that has been seen to withhold gets no other in the same draw's later readings. And once the patience is over, one that has let three readings pass without a word is waited for no longer than usual. On ten seeds nothing is left open.

Reading again from 20 s on without the seats that are merely late was tried too. It ended the trial no sooner, and lost more claims on that story.
