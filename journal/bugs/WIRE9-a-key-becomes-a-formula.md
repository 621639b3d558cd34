# WIRE9: a claimant's key became a formula in the payer's CSV export

**Found.** A tester of the clients found it. Where a spreadsheet parts cells at semicolons, the key `7;=2+5;` gave the cell `=2+5`. No spreadsheet was run.

**Cause.** Only the first character of the key and of the reason was guarded.

**Fix.** A formula's sign gets an apostrophe after a semicolon, tab or line break too. In JSON the semicolon is escaped instead, so the value is unchanged. A one-off's contract and template begin with `@`, and are guarded too.

**Cost.** Such a key differs from the true one by an apostrophe.

**Test.** `TestNoCellBeginsAsAFormulaWhereverARowIsParted` in `client`.
