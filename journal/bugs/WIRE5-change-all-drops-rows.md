# WIRE5: `change_all` and `changeAll` took rows, renewed nothing and succeeded

**Found.** A tester of the clients found it. A call with a row of renewal returned empty lists, and sent nothing.

**Cause.** Both were written before rows, and send only the ids that a filter picks.

**Fix.** Both refuse rows, as Go's `ChangeAll` does.

**Cost.** Python and TypeScript still have no call for rows, so a program posts them over HTTP.

**Test.** "rows are not taken for a change by filter" in both SDKs.
