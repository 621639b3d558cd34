# E52: a decimal comma with three places was read as thousands

**Found by** an independent tester of the clients and connectors.

**How it showed.** A CSV file with semicolons gave `12,500` for three days. A drought cover took that for 37,500 mm, and did not pay.

**Cause.** Cells were read as a model's replies are, and a model is asked in English.

**Fix.** In data, a number with one comma before three digits, and no point, is refused. `1,234,567` and `6,400.5` leave no doubt.

**Tests.** Rows of `TestDataIsMappedWithNoModel`, in `internal/contract`.

**Cost.** A file that writes a thousand as `"1,000"` is unavailable. A point is still always a decimal point.

## Found by an independent tester of the fix

**What got past it.** Numbers in a list were not checked. Now those in lists and objects are (`TestNoRowIsMisreadForItsForm`).

**Still open.** `12.000` is twelve, though a German file may mean twelve thousand. To refuse it would refuse every file with three decimal places.
`TestANumberWhoseMarksOrUnitAreInDoubtIsRefused` shows that, and what is left of [E53](E53-an-amount-misread.md).
