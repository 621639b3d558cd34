# TEXT8: whole JSON is refused for its headers

A tester of the reader's fixes found it. A record with an empty list was refused under `X-Total-Count: 1`, as was one line of JSON under `$.mm`.

**Cause.** The fix of READ7 counted lists that were not the rows, and took `X-Next-Page: None` for a page. That of READ31 made a list of one line under any selector.

**Fix.** The selector counts its own rows, as in TEXT2, and "none" is none. A selector that begins with a name gets no list.

**Test.** `TestOneLineOfJSONIsARecordToASelectorThatNamesAMember`, `TestAStatedCountIsHeldAgainstTheRowsOfAnyFormat`.
