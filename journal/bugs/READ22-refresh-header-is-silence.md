# READ22: A `Refresh` header's stub is read as the page

A tester of the reader found it. A stub with a `Refresh` header passed for silence.

**Cause.** Only the element was read.

**Fix.** Both go through `noteRefresh`.

**Test.** `TestHeadersThatSayAReplyIsNotThePage`.
