# READ4: A linked heading vanishes, and its section joins the one above

A tester of the reader found it. One port's hours stood under another's heading, and were paid.

**Cause.** Lines that are links were dropped, and so were a button's words.

**Fix.** A heading that own text follows is kept. So is a button's text in a heading, a term, a cell or a sentence.

**Test.** `TestAModelIsShownWhatAPersonSees`.

**Cost, and what was tried.** The first try kept every such heading, and took in teasers' titles on eleven real pages. Long or boxed links are now left out. A few short titles of teasers remain.
