# V15: seats that reported a queue could keep a question open for ever

**Found by** someone whom the record does not name.

**Cause.** Time in the models' queues uses up no patience ([V1](V1-no-door.md)). A hearing counts as being there while more of its seats have a queue than could be lying, since one is then honest and will come to it.
But a validator reports one queue for all of its seats, even for one that is stuck on something else. With liars who said the same, one busy validator with a stuck seat was enough, and nothing else ended the question.
A site that always answered 429 stuck every honest seat so, until [V13](V13-a-sites-rate-used-up-patience.md) bounded that wait.

**Fix.** The kernel excuses at most twelve hours of such queues in each stage. So a question ends whatever its seats say, and whatever else may come to hold one.

**Test.** `TestAQueueThatNeverEndsKeepsNoQuestionForEver`, in `internal/hall`.

**Cost.** A true queue of over twelve hours uses up patience from then on. The longest in the lab's bursts was twelve minutes.
