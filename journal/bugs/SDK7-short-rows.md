# SDK7: a sound book was refused because its rows were short

**Found by** a tester of the SDKs.

**How it showed.** None of 5,000 policies was made.

**Cause.** Lots were cut by bytes alone, and the books also limit a request's work.

**Fix.** Each SDK halves a lot whose refusal blames `contracts` as a whole.

**Test.** `TestABookOfShortRowsIsLoaded`, and its likes in Python and TypeScript.

**Cost.** A few more requests. Go keeps the halves from its check; the other two find them again.
