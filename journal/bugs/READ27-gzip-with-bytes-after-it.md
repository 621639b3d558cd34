# READ27: A line end after gzip makes a page unreadable

A tester of the reader found it. A line end after a whole gzipped page made it unreadable.

**Cause.** The reader expected another member.

**Fix.** Members are read one at a time, up to bytes that begin none.

**Test.** `TestBytesAfterGzipAreIgnored`.
