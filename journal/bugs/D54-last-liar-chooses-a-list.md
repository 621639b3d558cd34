# D54: the liar who answered last chose a list, and could hang it

**Found by** an attack on the fix of [D17](D17-status-backward.md).

**How it showed.** In an attack on the fix of [D17](D17-status-backward.md), in all three SDKs. A liar who answered after an honest node gave an empty page, and that was the list.
Liars can always be slow, so among many nodes they could have emptied nearly every list. One who listed an id that no honest node would repeat, such as one in capitals, hung the call until its deadline, as a test showed in Go.
Nothing but 64 MiB bounded how many invented questions were read again. And if a key was revoked after a page had been read, questions were left out of it with no error.

**Cause.** The page that was shown was the last witness's, as in [D46](D46-last-witness-chooses.md). Its ids were read again unchecked. Any 401 was taken to mean that a liar had listed the question.

**Fix.** The first page is shown, which comes from a node chosen by chance. A page with a misspelt id, or with over 1,000 questions, counts as a false proof. Bad credentials end the list with their error.

**Tests.** The cases "list" of [sdk/lies.json](../../sdk/lies.json), `TestALiarCannotHaveMoreThanAPageReadAgain`, `TestAListIsNotCutShortInSilenceByARevocation`, and their twins in TypeScript and Python.

**Cost.** None.

**Left.** A liar who is asked first can still leave questions out, or end a list early, as before D17's fix. It can also have up to 1,000 questions read again.

It can list a real question that the filter would not, but can no longer [repeat any](D57-rewound-list.md). `TestALiarWhoIsAskedFirstChoosesWhatAListLeavesOut` shows a list that is cut and ended, and that an invented question is dropped.

That breaks no promise. The guide has always called a list one node's word, as the SDKs and `tallyhall questions --help` do, and neither a command nor Brightwater acts on one.
Promises A18 and A19 are of what an honest node lists. The "result left out" of A29 is the stream's, which is proved to have no gap.
No small rule would mend it: honest nodes cut their pages at different heights, so merging pages would repeat questions, and cursors need not agree.
