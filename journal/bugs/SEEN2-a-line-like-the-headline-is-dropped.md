# SEEN2: a line with the headline's words was dropped

A tester of the reader found it. On a page headed "Port of Tarn", the section of that name lost its heading, and its 53 hours were paid to a policy on Ulm. A board headed "Closed" lost each such value.

**Cause.** The headline is written first, and every line that equalled it was then passed over.

**Fix.** Such a line is passed over only while nothing else has been written.

**Test.** `TestALineWithTheHeadlinesWordsKeepsItsPlace`.

**Cost.** A headline under a banner or a byline comes twice. `banner.want` has that line now.

**Ruled out.** Passing over the headline's own line wherever it stands. A section's heading that matches the title is taken for the headline, and would still vanish.
