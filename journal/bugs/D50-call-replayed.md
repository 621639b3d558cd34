# D50: a validator that is asked in a search can read the statement

**How it showed.** A statement's only keeper was out of reach for a moment, so the reader's node asked the other validators. One of them sent the same message to the keeper, and was shown the words.
It was no keeper, and had never been sent the text.

**Cause.** A search sends the reader's signed call to each validator that it asks. The call names the question and a time, but no node, so a keeper takes it from anyone for two minutes.
A search goes past the keepers when they are slow or lack a text, and [after four seconds](D7-acknowledged-statement-lost.md#a-carriers-copy-could-be-hidden) it goes to all.

**Not fixed.** Two ways were weighed, and neither was written. To ask first who has the text does not help, since a liar can say that it has.
The call could name the node that it is sent to, and a keeper show the text only on that node's link. That changes what every SDK signs, and a client would need each node's number.

**Test.** `TestAValidatorThatIsAskedInASearchCannotReadTheStatement` is marked as expected to fail.
