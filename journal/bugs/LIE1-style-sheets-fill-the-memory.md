# LIE1: four claims on pages with many small style sheets run every validator out of memory

A tester of hostile users found it. Four claims on pages with many small, packed sheets ran validators out of memory.

**Cause.** Parsed sheets were held until a page's last had come, and charged to nobody.

**Fix.** They count toward their application's share of the memory for downloads, and past that the read is busy.

**Test.** `TestParsedSheetsAreChargedUntilTheirPageIsRead`.

**Cost, and what was tried.** Requests for sheets and frames had also escaped the bound on sockets. They now share 1,024 (`TestSheetsTakeOnlySoManySockets`).
