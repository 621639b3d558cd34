# READ26: A `<meta>` in a comment sets the encoding

A tester of the reader found it. Málaga and a minus sign were garbled.

**Cause.** A pattern found the charset in a comment.

**Fix.** The page's start is read by tokens.

**Test.** `TestExtract`.
