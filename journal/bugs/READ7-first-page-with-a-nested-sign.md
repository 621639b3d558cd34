# READ7: A first page that says so is taken for the whole

A tester of the reader found it. A first page in the forms of ArcGIS, OGC or Atom gave a final answer.

**Cause.** Signs of a next page were sought at seven fixed paths, and not in XML.

**Fix.** They are sought at any depth outside the rows, in both formats, and in more headers.

**Test.** `TestASignOfANextPageCountsAnywhereOutsideTheRows`.

**Cost, and what was tried.** A service that counts pages from 0 can look unfinished on its last.

**A second fix.** `X-WP-TotalPages` and `X-Total-Count` went unnoticed. A header now goes by the end of its name, and a count of rows is held against those that came: see TEXT2. The test is `TestHeadersThatSayAReplyIsNotThePage`.
