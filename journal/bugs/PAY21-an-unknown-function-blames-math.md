# PAY21: a call of `math.pow` was refused as if `math` did not exist

Found while writing templates.

**Cause.** CEL's type checker reads an unknown `math.pow(…)` as a method of a variable `math`, and reports that variable. An author who had just used `math.least` was misled.

**Fix.** The check of syntax, which comes first, names the function.

**Test.** The case of `math.pow` in `internal/contract/parse_test.go`.
