# READ24: A JSON source is asked for HTML

A tester of the reader found it. An API sent the HTML that it was asked for, and was blamed.

**Cause.** Every request had one `Accept`.

**Fix.** It follows the read, and copies are kept by it.

**Test.** `TestHeadersThatSayAReplyIsNotThePage`.
