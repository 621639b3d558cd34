# V11: a count that a correction had divided was not read again while any seat was away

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

**Left.** A count that is given up in that way later than 20 s after its call does not get the reading that was kept. Giving it that was tried, and left 111 questions of the swarm's past failure 19385 open at the end of its drain.
`TestADividedCountThatIsGivenUpLateHasTheReadingThatWasKept` shows it, and is expected to fail. Corrections divide a claim's first four readings. Prompt validators pay it at the fifth.
If they take 25 s to read, it ends after the fourth, undetermined as a disagreement.

That trial ends 10 s before its drain does, and by luck: of seven other seeds, four left a question or two open before this fix. Its two sites conflict for good, and each reading takes about 30 s.
Its questions may have five readings and then three on appeal, after up to 90 s in an outage and its queue. Waiting less for benched seats in a new reading was tried. It ended the trial no sooner, and was not kept.
