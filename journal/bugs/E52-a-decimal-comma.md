# E52: a decimal comma with three places was read as thousands

**Found by** an independent tester of the clients and connectors.

**How it showed.** A CSV file with semicolons gave `12,500` for three days. A drought cover took that for 37,500 mm, and did not pay.

**Cause.** Cells were read as a model's replies are, and a model is asked in English.

**Fix.** In data, a number with one comma before three digits, and no point, is refused. `1,234,567` and `6,400.5` leave no doubt.

**Tests.** Rows of `TestDataIsMappedWithNoModel`, in `internal/contract`.

**Cost.** A file that writes a thousand as `"1,000"` is unavailable. A point is still always a decimal point.
