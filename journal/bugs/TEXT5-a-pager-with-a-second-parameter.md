# TEXT5: page one is whole if its pager adds a second parameter, or a cursor

A tester of the reader's fixes found it. A link to `?page=2&sort=date` did not cut its page.

**Cause.** The fix of LEAD6 wanted every added parameter to be a small number, and knew only the English "Next".

**Fix.** A pager may add any parameters, if it keeps the page's own. Its word is known in eight languages.

**Test.** `TestASecondPageIsNoticedHoweverItIsNumbered`.

**Cost, and what is left.** A gallery whose "Next" adds to the query cuts its page too.
